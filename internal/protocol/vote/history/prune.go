package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Work on many rows is done a batch at a time, so that rounds go on meanwhile.
const (
	batch      = 256
	batchPause = 10 * time.Millisecond
)

// Show notes that the operator's archive holds all that this host does of the slots below the given one, and returns
// how far it has now been shown. That stops short of a slot that is still open here, or that may not have passed yet.
func (h *History) Show(id manifest.AuthorityID, below uint64) uint64 {
	l := h.Log(id)
	for _, slot := range l.openSlots(Span{0, below}) {
		below = slot
	}
	if below > l.marks.shown && l.hasPassed(below) {
		l.marks.shown = below
		l.storeMarks()
	}
	return l.marks.shown
}

// Prune is Show, and then asks the voters for a mark and deletes what that allows. It calls done with the number of outcomes
// that it deleted. If too few voters have been shown an archive yet, this host deletes the rest by itself once they have.
func (h *History) Prune(id manifest.AuthorityID, below uint64, done func(deleted int)) {
	l := h.Log(id)
	m, before := &l.marks, l.marks.deleted
	h.Show(id, below)
	m.certifier.waiting = append(m.certifier.waiting, func() {
		m.idle = append(m.idle, func() { done(m.deleted - before) })
		l.deleteSome()
	})
	h.env.After(0, func() { l.certify(l.claim(), false) })
}

// deleteBelow returns the slot below which this host deletes outcomes. An archiver deletes none. Where there are not two of
// them, a host deletes only what its own operator has shown it, so that each host keeps for as long as it was told to.
func (l *Log) deleteBelow() uint64 {
	switch {
	case l.archives():
		return 0
	case len(l.env.Manifest().Archivers) >= 2:
		return l.marks.deletable
	}
	return min(max(l.marks.deletable, l.marks.dropped), l.marks.shown)
}

// mayDropOwn reports whether this host may delete its copies below a slot though no mark covers them, as its operator
// has asked. It may if all the other voters, or a quorum of them, have just said that they keep theirs. That is
// no worse than one lost disk. Once over a third have been asked to, the rest are no quorum, and it takes a mark.
func (l *Log) mayDropOwn(a tally.Agreement, keepers wire.Bits, below uint64) bool {
	return below <= l.marks.shown && len(l.env.Manifest().Archivers) < 2 && l.othersSuffice(a, keepers)
}

func (l *Log) dropOwn(below uint64) {
	l.marks.floor, l.marks.dropped = max(l.marks.floor, below), max(l.marks.dropped, below)
	l.storeMarks()
	if l.rounds != nil {
		l.rounds.Forget(Span{0, below})
	}
	l.deleteSome()
}

// DeletesBelow returns the slot below which this host deletes an authority's outcomes.
func (h *History) DeletesBelow(id manifest.AuthorityID) uint64 { return h.Log(id).deleteBelow() }

// deleteSome deletes archived outcomes, a batch at a time, until none is left.
func (l *Log) deleteSome() {
	m := &l.marks
	if m.deleting {
		return
	}
	slots := l.decided(Span{0, l.deleteBelow()}, batch)
	for _, slot := range slots {
		if record := l.Record(slot); record != nil {
			l.pruneID(record)
		}
	}
	if len(slots) > 0 {
		l.removeBelow(slots[len(slots)-1] + 1)
	}
	m.deleted += len(slots)
	moreIDs := l.forgetIDs()
	if len(slots) > 0 || moreIDs {
		m.deleting = true
		l.env.Disk.Sync(func(error) {
			l.env.After(batchPause, func() {
				m.deleting = false
				l.deleteSome()
			})
		})
		return
	}
	idle := m.idle
	m.idle = nil
	for _, done := range idle {
		done()
	}
}

// archives reports whether this host is an archiver.
func (h *History) archives() bool { return slices.Contains(h.env.Manifest().Archivers, h.env.Self) }
