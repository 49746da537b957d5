package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
)

// Slots whose voters are lost may hold tallies that no host will ever give, and that no motion names.
// A follower gets all that is left of them, and then one error for the rest.

// forsakenIn returns such slots of a span, but for those that a quorum has called empty in time.
func (f *Feed) forsakenIn(p *place, slots interval.Span) interval.Set {
	forsaken := f.rounds.History.Log(p.authority).Forsaken(slots)
	if len(forsaken) == 0 {
		return nil
	}
	return forsaken.Minus(f.fetcher.of(p.authority).empty)
}

// lacksForsaken returns those in which a place is still owed an outcome.
func (f *Feed) lacksForsaken(p *place) interval.Set {
	forsaken := f.forsakenIn(p, interval.Span{From: p.searchFrom(), Below: f.end(p)})
	if len(forsaken) == 0 {
		return nil
	}
	return forsaken.Within(f.lacks(p)...)
}

// passForsaken moves a place past them once none of their outcomes can be had, and returns them.
func (f *Feed) passForsaken(p *place) (missed interval.Set) {
	lacking := f.lacksForsaken(p)
	if len(lacking) == 0 || len(f.lacksPruned(p)) > 0 || slices.ContainsFunc(lacking, func(run interval.Span) bool { return f.mayGive(p, run) }) {
		return nil
	}
	for i, e := range p.early {
		if lacking.Has(e.slot) {
			p.early[i].given, missed = true, append(missed, interval.Span{From: e.slot, Below: e.slot + 1})
		}
	}
	for _, run := range lacking.Without(interval.Span{Below: p.first}) {
		if p.pass(interval.Set{run}, 0, f.barren(p)) {
			missed = append(missed, run)
		}
	}
	return missed
}

// mayGive reports whether this host has an outcome in some forsaken slots, or may yet get one.
func (f *Feed) mayGive(p *place, slots interval.Span) bool {
	log := f.rounds.History.Log(p.authority)
	if slots.Below > f.oldestRunning(p.authority, 0) || log.LastDecided(slots.Below) >= slots.From {
		return true
	}
	if f.fetches(p) {
		return !f.fetcher.forsakes(p.authority, slots)
	}
	return !log.HoldsAllLeft()
}
