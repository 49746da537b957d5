package escrow

// A restored host waits for every neighbour, and whoever restored it can end that wait. But damage to the store, or a new owner of the
// key file, looks the same, and may come with nobody at hand. One dead neighbour must not then keep the host's gateway from tripping.

// excusedKey has a row in stampTable while all signs of the present wait have such an explanation.
var excusedKey = []byte("excused")

// MayRead reports whether agents may read rounds. They may before Sure, in a wait that is excused, once the neighbours within reach have answered.
func (e *Escrow) MayRead() bool { return e.Sure() || e.heard }

// noteExcuse runs at a start, before any wait that this start begins for the key file.
func (e *Escrow) noteExcuse() {
	switch lost := e.env.PutBack() || e.env.BeganBlank; {
	case lost && !e.Damaged:
		e.note(excusedKey, []byte{0})
	case lost || !e.blank.Pending():
		e.note(excusedKey, []byte{1})
	}
}

// heardThoseInReach ends the wait of a host that has no sign of a restore.
func (e *Escrow) heardThoseInReach() {
	if len(e.Missing()) == 0 {
		e.BecomeSure()
	} else if row := e.env.Disk.Get(stampTable, excusedKey); len(row) == 1 && row[0] == 1 && !e.heard {
		e.heard = true
		e.Readable.Fire()
	}
}
