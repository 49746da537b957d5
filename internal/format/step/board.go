package step

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"
)

const (
	// farAhead is how far a date must lie ahead to be taken for that of clocks which were wrong.
	farAhead = time.Minute
	// keptSlots bounds the directives that a board knows by their slots.
	keptSlots = 32
	// MostMarked bounds each list of feeders that stands, so that a recap fits in a motion.
	MostMarked = 150
)

// Mark places a directive.
type Mark struct {
	Slot uint64    `json:"slot"`
	At   time.Time `json:"at"`
}

func (m *Mark) raise(to Mark) {
	if to.Slot > m.Slot {
		*m = to
	}
}

// Marked holds the slot of the directive that stands on each of some feeders.
type Marked map[int]uint64

func (m Marked) has(other Marked) bool {
	for at, slot := range other {
		if m[at] < slot {
			return false
		}
	}
	return true
}

func (m Marked) hasRoomFor(feeders []int) bool {
	return len(m)+len(slices.DeleteFunc(slices.Clone(feeders), func(at int) bool { return m[at] > 0 })) <= MostMarked
}

func markedIn(all entries[int]) Marked {
	m := Marked{}
	for at, e := range all {
		if e.stands() {
			m[at] = e.Set.Slot
		}
	}
	return m
}

// Standing is what directives have set, and none has ended.
type Standing struct {
	// Down holds each stand-down by its giver.
	Down   map[string]Mark `json:"down,omitempty"`
	Spared Marked          `json:"spared,omitempty"`
	// Opened holds the breakers that were opened by name.
	Opened Marked `json:"opened,omitempty"`
}

// IsZero reports whether nothing stands.
func (s Standing) IsZero() bool { return len(s.Down)+len(s.Spared)+len(s.Opened) == 0 }

// Givers names the dispatchers that have stood the authority down.
func (s Standing) Givers() []string { return slices.Sorted(maps.Keys(s.Down)) }

// Has reports whether it has all of another, or what has replaced that.
func (s Standing) Has(other Standing) bool {
	return s.Spared.has(other.Spared) && s.Opened.has(other.Opened) && !slices.ContainsFunc(other.Givers(), func(giver string) bool { return s.Down[giver].Slot < other.Down[giver].Slot })
}

func (s Standing) newest() (slot uint64) {
	for _, m := range s.Down {
		slot = max(slot, m.Slot)
	}
	for _, marked := range []Marked{s.Spared, s.Opened} {
		for _, set := range marked {
			slot = max(slot, set)
		}
	}
	return slot
}

// entry is the newest directive that has set something, and the newest up to which that is ended.
type entry struct {
	Set   Mark `json:"set,omitzero"`
	Ended Mark `json:"ended,omitzero"`
}

func (e entry) stands() bool { return e.Set.Slot > e.Ended.Slot }

type entries[K comparable] map[K]entry

func (all *entries[K]) raise(key K, set, ended Mark) {
	if *all == nil {
		*all = entries[K]{}
	}
	e := (*all)[key]
	e.Set.raise(set)
	e.Ended.raise(ended)
	(*all)[key] = e
}

// rewind puts what is dated far ahead of a directive just before it, and leaves it standing or ended.
func (all entries[K]) rewind(d *Directive) {
	for key, e := range all {
		switch {
		case e.Set.At.Sub(d.Opened) <= farAhead && e.Ended.At.Sub(d.Opened) <= farAhead:
		case e.stands():
			all[key] = entry{Set: Mark{d.Slot - 1, d.Opened}}
		default:
			delete(all, key)
		}
	}
}

// Board holds what an authority's directives say. The sequence in which it learns of them does not matter. The zero value is empty.
type Board struct {
	// Newest is the last directive.
	Newest Mark            `json:"newest,omitzero"`
	Down   entries[string] `json:"down,omitempty"`
	Spared entries[int]    `json:"spared,omitempty"`
	Opened entries[int]    `json:"opened,omitempty"`
	// Stops holds the last stand-downs by their slots. Down has the newest of each giver that stands.
	Stops map[uint64]stop `json:"stops,omitempty"`
	// Resumes name no stand-down, and may yet find a second. Agreed is as far as two have.
	Resumes []resume `json:"resumes,omitempty"`
	Agreed  Mark     `json:"agreed,omitzero"`
	// Resumed is the date of the last resume, and Recapped that of the last recap. Nothing from before that one need be read.
	Resumed  time.Time `json:"resumed,omitzero"`
	Recapped time.Time `json:"recapped,omitzero"`
	// Latest holds the slots of the last directives, and Outlived those that were saved while all clocks ran ahead. A restart gives them again.
	Latest   []uint64 `json:"latest,omitempty"`
	Outlived []uint64 `json:"outlived,omitempty"`
	// Spent is the slot of the last directive that has outranked such ones, or has found none. What came since has truly followed it.
	Spent uint64 `json:"spent,omitempty"`
}

// Add takes a saved directive that Switch has won and a table allows, expired or not, any number of times.
func (b *Board) Add(d *Directive, now time.Time) {
	if slices.Contains(b.Outlived, d.Slot) {
		return
	}
	if len(d.Ends) > 0 { // It can end nothing that is yet to be given, whatever its date.
		b.changeStops(func() { b.endNamed(d) })
	}
	switch ahead := d.Opened.Sub(now); {
	case ahead > farAhead && d.Do != StandDown && d.Do != Spare && !d.Holds(): // It would end what has yet to be given.
		return
	case ahead.Abs() <= farAhead && b.Ahead(d.Opened) > 0 && d.After >= b.Newest.Slot && d.Slot > b.Spent: // Under a slow clock an old one seems to come in its time.
		b.rewind(d)
	}
	if d.After > d.Slot && b.Ahead(d.Opened) == 0 {
		b.Spent = max(b.Spent, d.Slot)
	}
	b.Latest = highest(b.Latest, d.Slot)
	for _, w := range d.Words {
		b.Opened.raise(w.Feeders[0], Mark{}, Mark{w.Slot, d.Opened})
	}
	switch b.Newest.raise(d.mark()); d.Do {
	case Open, Inherited:
		b.Opened.raise(d.Feeders[0], d.mark(), Mark{})
	case Close, Closed:
	case StandDown:
		b.changeStops(func() { b.noteStop(d.Proposer, d.mark()) })
	case Spare:
		for _, at := range d.Feeders {
			b.Spared.raise(at, d.mark(), Mark{})
		}
	case Include:
		for _, at := range d.Feeders {
			b.Spared.raise(at, Mark{}, d.mark())
		}
	case Resume:
		if len(d.Ends) == 0 {
			b.changeStops(func() { b.endThrough(d) })
		}
	case Recap:
		b.Adopt(d.Standing, d.Opened)
		b.Recapped = later(b.Recapped, d.Opened)
	}
}

// highest returns a new list, so that clones may share the old one.
func highest(slots []uint64, more ...uint64) []uint64 {
	slots = slices.Compact(slices.Sorted(slices.Values(slices.Concat(slots, more))))
	return slots[max(0, len(slots)-keptSlots):]
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// Adopt takes what others say stands, unless that is known to have ended.
func (b *Board) Adopt(s Standing, now time.Time) {
	for at, slot := range s.Spared {
		b.Spared.raise(at, Mark{slot, now}, Mark{})
	}
	for at, slot := range s.Opened {
		b.Opened.raise(at, Mark{slot, now}, Mark{})
	}
	for giver, m := range s.Down {
		b.changeStops(func() { b.noteStop(giver, m) })
	}
}

// End takes others' word that some of what stands has ended. No order from before such a stand-down goes on.
func (b *Board) End(s Standing) {
	for at := range s.Spared {
		b.Spared.raise(at, Mark{}, b.Spared[at].Set)
	}
	for at := range s.Opened {
		b.Opened.raise(at, Mark{}, b.Opened[at].Set)
	}
	for giver, m := range s.Down {
		b.changeStops(func() { b.Down.raise(giver, Mark{}, m) })
	}
}

// Inherit takes over the marks of the feeders that a table has since renamed, or moved here from the authority of another board.
// That may be this one. It reports whether there was any. Another's gets the lowest slot that stands, so that the next word ends it.
func (b *Board) Inherit(t *Table, other *Board) (changed bool) {
	for into, from := range map[*entries[int]]entries[int]{&b.Opened: other.Opened, &b.Spared: other.Spared} {
		for was, e := range from {
			if !e.stands() {
				continue
			}
			at := t.Successor(was)
			here := (*into)[at]
			set, isLater := Mark{here.Ended.Slot + 1, e.Set.At}, e.Set.At.After(here.Ended.At)
			if b == other { // A mark that was adopted from gateways has only its slot.
				set, isLater = e.Set, e.Set.Slot > here.Ended.Slot
			}
			if t.Lists(at) && !here.stands() && isLater {
				into.raise(at, set, Mark{})
				changed = true
			}
		}
	}
	return changed
}

// MayBeInherited reports whether a mark of some slot on a breaker is the one that Inherit gives, and no directive has replaced it.
func (b *Board) MayBeInherited(at int, slot uint64) bool {
	return slot == b.Opened[at].Ended.Slot+1 && b.Opened[at].Set.Slot <= slot
}

// Ahead returns the slot of the newest directive if that is dated far ahead, and otherwise 0.
func (b *Board) Ahead(now time.Time) uint64 {
	if b.Newest.At.Sub(now) > farAhead {
		return b.Newest.Slot
	}
	return 0
}

// rewind lets a directive that comes in its own time outrank those that were saved while all clocks ran ahead.
func (b *Board) rewind(d *Directive) {
	b.Spared.rewind(d)
	b.Opened.rewind(d)
	far, _ := slices.BinarySearch(b.Latest, d.Slot+1)
	b.Newest, b.Resumes, b.Latest, b.Outlived = Mark{}, nil, b.Latest[:far], highest(b.Outlived, b.Latest[far:]...)
	b.changeStops(func() {
		if b.rewindStops(d); b.Agreed.At.After(d.Opened) {
			b.Agreed = Mark{}
		}
		for _, date := range []*time.Time{&b.Resumed, &b.Recapped} {
			if date.After(d.Opened) {
				*date = time.Time{}
			}
		}
	})
}

// Clone returns a copy that shares nothing which changes.
func (b *Board) Clone() *Board {
	c := *b
	c.Down, c.Spared, c.Opened, c.Stops = maps.Clone(b.Down), maps.Clone(b.Spared), maps.Clone(b.Opened), maps.Clone(b.Stops)
	return &c
}

// Equal reports whether two boards would be stored alike.
func (b *Board) Equal(other *Board) bool { return bytes.Equal(encode("", b), encode("", other)) }

// Standing returns a copy of what stands. The board may be nil.
func (b *Board) Standing() (s Standing) {
	if b == nil {
		return s
	}
	s.Down, s.Spared, s.Opened = map[string]Mark{}, markedIn(b.Spared), markedIn(b.Opened)
	for giver, e := range b.Down {
		if e.stands() {
			s.Down[giver] = Mark{e.Set.Slot, cmp.Or(b.Stops[e.Set.Slot].At, e.Set.At)}
		}
	}
	return s
}

// StandsDown reports whether a stand-down stands. The board may be nil, as in Spares.
func (b *Board) StandsDown() bool {
	return b != nil && slices.ContainsFunc(slices.Collect(maps.Values(b.Down)), entry.stands)
}

// Spares reports whether a feeder is spared.
func (b *Board) Spares(at int) bool { return b != nil && b.Spared[at].stands() }

// LastSparing returns the newest directive that has spared or included a feeder, or zero.
func (b *Board) LastSparing() (last Mark) {
	for _, e := range b.Spared {
		last.raise(e.Set)
		last.raise(e.Ended)
	}
	return last
}

// OpenedBy returns the directive by which a breaker stands open, or zero.
func (b *Board) OpenedBy(at int) Mark {
	if e := b.Opened[at]; e.stands() {
		return e.Set
	}
	return Mark{}
}

// SeenClosed reports whether a gateway's word has ended the directive of a slot that opened a breaker.
func (b *Board) SeenClosed(at int, slot uint64) bool { return b.Opened[at].Ended.Slot >= slot }

// Dates returns those of the last stand-down and of the last resume, or zero. One that lies far ahead would bar every order until then.
func (b *Board) Dates(now time.Time) (stopped, resumed time.Time) {
	for _, e := range b.Down {
		if e.Set.At.Sub(now) <= farAhead {
			stopped = later(stopped, e.Set.At)
		}
	}
	if resumed = b.Resumed; resumed.Sub(now) > farAhead {
		resumed = b.lastResume(now.Add(farAhead))
	}
	return stopped, resumed
}

// Halts reports whether an order that began at some date may take no further step. The board may be nil.
func (b *Board) Halts(began, now time.Time) bool {
	if b == nil {
		return false
	}
	_, resumed := b.Dates(now)
	return b.StandsDown() || began.Before(resumed)
}

// checkRecap lets none leave out what a voter knows, nor add to what it knows for sure.
func (b *Board) checkRecap(repeated Standing, sure bool) error {
	switch known := b.Standing(); {
	case !repeated.Has(known):
		return errors.New("the recap leaves out a directive that stands")
	case sure && !known.Has(repeated):
		return errors.New("the recap has a directive that does not stand")
	}
	return nil
}
