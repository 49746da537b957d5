package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Age returns how much time has really passed since a slot began.
func (l *Log) Age(slot uint64) time.Duration {
	return l.passedSince(slot).Sub(l.spec().SlotStart(slot))
}

// ArchivedBelow returns the slot below which outcomes may have been pruned. The slot before it held a round.
func (l *Log) ArchivedBelow() uint64 {
	if below := l.archivedBelow(); below == 0 || l.Archived(below-1) {
		return below
	}
	return l.floor()
}

// SkipArchived returns the first slot from a given one on that is not archived. A mark leaves out the slots that were still open.
func (l *Log) SkipArchived(slot uint64) uint64 {
	below := l.ArchivedBelow()
	if open := l.marks.excepted.Within(Span{From: slot, Below: below}); len(open) > 0 {
		return open[0].From
	}
	return max(slot, below)
}

// ArchivedIn returns the archived part of a span.
func (l *Log) ArchivedIn(span Span) Spans { return l.archived().Within(span) }

// Pruned reports whether a slot is archived, and this host neither holds its outcome nor is about to copy it.
func (l *Log) Pruned(slot uint64) bool {
	copying := l.keeps(slot) && l.env.Disk.Err() == nil && ((l.rounds != nil && l.CatchingUp()) || (l.archives() && l.refilling()))
	return l.Archived(slot) && !l.Decided(slot) && !copying
}

// TermEnd returns the slot at which a later term took over from one, if this host knows it.
func (l *Log) TermEnd(term uint64) (slot uint64, known bool) { return l.judge.End(l.id, term) }

// AsksForEnd reports whether a later term has pruned, and its voters have yet to show where a term ended. They are then being asked.
func (l *Log) AsksForEnd(term uint64) bool {
	newest, err := l.Newest()
	prunedLater := slices.ContainsFunc(l.marks.held(), func(m *Mark) bool { return m.Slot.Term > term })
	if _, known := l.TermEnd(term); known || err != nil || !prunedLater {
		return false
	}
	if newest.IncludesHonest(membersWhere(newest, func(host core.HostID) bool { return l.showedStarts.Has(int(host)) })) {
		return false
	}
	l.AskStarts(newest, lookupWait)
	return true
}
