package core

// blankTable has a row for each thing that a store which began empty has yet to learn from other hosts.
const blankTable Table = "blank"

// Blank says that a store began empty, at this start or an earlier one, and that other hosts have yet to make up for that in some way.
// Such a store may have taken the place of one that knew better.
type Blank struct {
	env     *Env
	key     []byte
	pending bool
}

// NewBlank is for a core's constructor. The name is stored. nothingToKnow excuses an empty store, as on a host that has never run.
func NewBlank(env *Env, name string, nothingToKnow bool) *Blank {
	b := &Blank{env: env, key: []byte(name)}
	if env.BeganBlank && !nothingToKnow {
		b.Doubt()
	}
	b.pending = env.Disk.Get(blankTable, b.key) != nil
	return b
}

// Pending reports whether the store has yet to be filled.
func (b *Blank) Pending() bool { return b.pending }

// Doubt begins the wait, for a store that may be an old copy.
func (b *Blank) Doubt() {
	b.pending = true
	b.env.Disk.Put(blankTable, b.key, []byte{1})
}

// Filled ends the wait. Call it after what was learned has been written.
func (b *Blank) Filled() {
	if b.pending {
		b.pending = false
		b.env.Disk.Delete(blankTable, b.key)
	}
}
