package history

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Extent says where the history that the mesh holds of an authority begins.
type Extent struct {
	// Oldest is a slot before which no outcome can be read, or 0 if no quorum has said where that is.
	Oldest uint64
	// ArchivedBelow is the slot below which outcomes may have been pruned.
	ArchivedBelow uint64
}

// Extent asks the voters where an authority's history begins. If it returns nil, it calls done once, later.
func (h *History) Extent(id manifest.AuthorityID, done func(Extent)) error {
	l := h.Log(id)
	return l.askOldest(func(oldest uint64) {
		own := append(l.decided(Span{From: 0, Below: endOfTime}, 1), endOfTime)[0]
		ended := l.spec().SlotAt(h.env.Wall().Add(-l.spec().Period - l.spec().Deadline - justEnded))
		if oldest == 0 && l.Stranded(l.present()) && l.holdsAll() { // No quorum will ever answer.
			oldest = endOfTime
		}
		open := l.openSlots().First(Span{From: l.archivedBelow(), Below: endOfTime}) // It may yet get an outcome.
		extent := Extent{min(oldest, own, open, ended), l.archivedBelow()}
		if own < extent.ArchivedBelow && l.startsHistory(own) {
			extent.ArchivedBelow = 0
		}
		done(extent)
	})
}

// holdsAll reports whether this host keeps the authority's history, and has all of it that is left in the mesh.
func (l *Log) holdsAll() bool {
	if l.archives() {
		return l.debt.comparison == nil && !l.refilling()
	}
	return l.rounds != nil && l.debt.comparison == nil && !l.env.NoStore
}

// startsHistory reports whether the round in a slot says that it was the authority's first, and no mark knows better.
func (l *Log) startsHistory(slot uint64) bool {
	record := l.Record(slot)
	return record != nil && record.Motion.Previous == 0 && l.LastUnnamed(slot) == 0
}

// askOldest finds a slot before which a quorum holds no outcome above its marks. done is given 0 if no quorum answers.
func (l *Log) askOldest(done func(oldest uint64)) error {
	k := l.newLookup(l.present(), 1)
	k.unknown.Add(0)
	k.enough = func() bool { return k.oldestOfQuorum() != 0 }
	return k.run(func() { done(k.oldestOfQuorum()) })
}

// oldestOfQuorum goes by voters who say that theirs is the term in force. Those of one that waits have none of its rounds.
func (k *lookup) oldestOfQuorum() (oldest uint64) {
	for _, a := range k.electorates {
		word := func(host core.HostID) uint64 {
			if report := k.reports[host]; report != nil && report.since(a.Slot.Term, 0) && !report.since(a.Slot.Term+1, 0) {
				return report.Oldest
			}
			return 0
		}
		for _, host := range a.HostIDs() {
			if said := word(host); said > oldest && a.IsQuorum(membersWhere(a, func(other core.HostID) bool { return word(other) >= said })) {
				oldest = said
			}
		}
		if oldest != 0 {
			break
		}
	}
	return oldest
}
