package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// A stranded slot may hold a tally that only its lost hosts learned, and then the survivors' locks are all that is left of it.
// Only a term's own voters keep its locks. So later voters and the archivers note which slots have one, and let no mark cover those.

// locked returns the slots of ended terms in which a peer has shown a lock on a tally, and which have no outcome here.
func (l *Log) locked() Spans {
	noted, _ := tally.Decode(l.env.Disk.Get(stateTable, l.key(rowLocked)), interval.ReadSet)
	if len(noted) == 0 {
		return nil
	}
	var decided []uint64
	for _, span := range noted {
		decided = append(decided, l.decided(span, interval.MaxSpans)...)
	}
	return noted.Minus(spansOf(decided)).Minus(l.archived())
}

// newLock reports whether a peer's round has such a lock, which this host has not noted.
func (l *Log) newLock(round *OpenRound) bool {
	slot := round.Slot.Number
	ended := slot < l.debt.start || l.spec().Retired
	return round.Lock != nil && round.Saved() && ended && !l.Archived(slot) && !l.locked().Has(slot)
}

// noteLock is given a verified round.
func (l *Log) noteLock(round *OpenRound) {
	if slot := round.Slot.Number; l.newLock(round) && round.Slot.Term == l.judge.TermAt(l.id, slot) {
		l.env.Disk.Put(stateTable, l.key(rowLocked), tally.Encode(l.locked().With(Span{From: slot, Below: slot + 1}).Newest()))
	}
}

// seekLock asks a voter of an ended term about its slots that are open here. Closers may have locked a tally since this host compared them.
func (l *Log) seekLock() {
	ended := Span{Below: l.debt.start}
	slots := l.openSlots().Within(ended).Minus(l.locked())
	if len(slots) == 0 {
		return
	}
	slot := l.drawOpen(slots, ended)
	if voters := l.holders(slot, true); len(voters) > 0 {
		l.copyPage(asking{to: voters[l.env.Rand.IntN(len(voters))]}, Span{From: slots[0].From, Below: slot + 1}, pageStyle{}, func(*page) {})
	}
}

// awaitsLockedTally reports whether an ended term may yet close a slot whose tally is only in its voters' locks. Those must stay until then.
func (l *Log) awaitsLockedTally() bool {
	return slices.ContainsFunc(l.locked(), func(span Span) bool { return !l.Stranded(span.From) })
}
