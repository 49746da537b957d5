package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Some pruned slots only may have held a round that no delivered motion will name: those that a mark has joined to its unnamed ones, and
// the last before a place's end. Such a slot is cleared once no archiver holds an outcome in it, and the next round that one does hold passes
// over it. Archivers that had lost their disks would show a round that names one which they lack.

// lastSuspect returns the highest slot of a place's gap that has, or may have, such a round, or 0.
func (f *Feed) lastSuspect(p *place, gap interval.Span) uint64 {
	log, end := f.rounds.History.Log(p.authority), f.end(p)
	gap.Below = min(gap.Below, end)
	if gap.Empty() || gap.From >= log.ArchivedBelow() {
		return 0
	}
	maybe, surely := log.Unnamed(gap)
	if gap.Below == end && end < log.ArchivedBelow() {
		maybe = log.ArchivedIn(gap)
	}
	if a := f.recalled[p.authority]; a != nil && len(maybe) > 0 && f.hasArchivers() {
		maybe = maybe.Minus(maybe.Within(a.passedOver...).Minus(f.mayBeRecalled(p.authority, maybe))).With(surely...)
	}
	if len(maybe) == 0 {
		return 0
	}
	return maybe[len(maybe)-1].Below - 1
}

// beyond returns the slots in which to look for the next round after one that no archiver holds, unless that has been read.
func (f *Feed) beyond(id manifest.AuthorityID, slot uint64) interval.Set {
	a := f.recalledOf(id)
	later := trim(f.rounds.History.Log(id).ArchivedIn(interval.Span{From: slot + 1, Below: endless}), a.unheld.Skip)
	if !f.hasArchivers() || len(later) == 0 || a.held.Has(later[0].From) {
		return nil
	}
	unread := interval.Span{From: later[0].From, Below: min(later[0].Below, later[0].From+fetchSlots)}
	for _, read := range slices.Concat(a.held, a.unheld).Within(unread) {
		unread.Below = min(unread.Below, read.From)
	}
	return interval.Set{unread}
}
