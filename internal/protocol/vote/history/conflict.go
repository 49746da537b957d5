package history

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Past the hard limits, a forced handover can void a tally, and an id can be saved twice. Nothing mends that, so the operator must hear of it.

const (
	// conflictShownFor is how long a host reports a conflict.
	conflictShownFor = 24 * time.Hour
	// maxVoidSearch is how many outcomes after a term's start are searched for an earlier term's.
	maxVoidSearch = 1024
)

// Conflict is a tally that this host has called saved, and that the rest of the history contradicts.
type Conflict struct {
	Slot uint64
	ID   string
	// Again is another slot in which the id was saved. If it is 0, a later term holds Slot, and the tally is void.
	Again uint64
	// More counts those that were found after this one. The log names each.
	More uint64
	// foundIn is the slot in which the last was found.
	foundIn uint64
}

// Put appends the conflict.
func (c Conflict) Put(w *wire.Writer) {
	w.Uint(c.Slot)
	w.Uint(c.Again)
	w.Uint(c.More)
	w.Uint(c.foundIn)
	w.Raw([]byte(c.ID))
}

func readConflict(r *wire.Reader) Conflict {
	return Conflict{Slot: r.Uint(), Again: r.Uint(), More: r.Uint(), foundIn: r.Uint(), ID: string(r.Rest())}
}

// Conflict returns the first of those that this host has found of late.
func (l *Log) Conflict() (Conflict, bool) {
	return l.conflict, l.conflict.Slot != 0 && l.Age(l.conflict.foundIn) < conflictShownFor
}

func (l *Log) loadConflict() {
	l.conflict, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowConflict)), readConflict)
}

func (l *Log) noteConflict(c Conflict) {
	if first, found := l.Conflict(); found {
		c = first
		c.More++
	}
	c.foundIn = l.present()
	l.conflict = c
	l.env.Disk.Put(stateTable, l.key(rowConflict), tally.Encode(c))
}

// void reports whether a later term holds a record's slot.
func (l *Log) void(record *tally.Record) bool {
	return record.Slot.Term < l.judge.TermAt(l.id, record.Slot.Number)
}

// FindVoid notes the tallies from a slot on that lie past their terms' ends.
func (l *Log) FindVoid(from uint64) {
	for _, slot := range l.decided(Span{From: from, Below: endOfTime}, maxVoidSearch) {
		if record := l.Record(slot); record != nil && record.Saved() && l.void(record) {
			l.env.Log.Error("a saved tally is void, since a later term was forced to begin before it", "authority", l.spec().Name, "slot", slot, "id", record.Motion.ID)
			l.noteConflict(Conflict{Slot: slot, ID: record.Motion.ID})
		}
	}
}

// findSecondTally notes a saved record whose id was saved in another slot, at a time when it had to be remembered.
func (l *Log) findSecondTally(record *tally.Record) {
	id, slot := record.Motion.ID, record.Slot.Number
	other, indexed := l.env.GetNumber(idTable, l.idKey(id))
	if !indexed || other == slot || l.spec().SlotStart(slot).Sub(l.spec().SlotStart(other)).Abs() >= l.RememberFor {
		return
	}
	if first, taken := l.indexedRoundOf(id); taken && (first.State == Saved || (first.State == Archived && !l.onlyLocked().Has(other))) {
		l.env.Log.Error("an id was saved twice", "authority", l.spec().Name, "id", id, "slot", other, "again", slot)
		l.noteConflict(Conflict{Slot: min(slot, other), ID: id, Again: max(slot, other)})
	}
}
