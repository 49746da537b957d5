package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// The operator's override takes the place of the old quorum's stop, and of nothing else. Old voters that have the manifest stop at its slot.
// The new quorum still certifies its start, in a slot that has not begun, so a manifest that comes late undoes no tally that was saved meanwhile.

// awaitsStart reports whether a term was forced in that way. In the first release it began at the operator's slot by itself.
func awaitsStart(term tally.Agreement) bool {
	return term.ForcedFrom != 0 && !term.Manifest.FirstLayout
}

// findForced looks for overrides in the terms that have no certificate. Each is looked at once, since old manifests are slow to read.
func (t *terms) findForced() {
	t.overrides = slices.DeleteFunc(t.overrides, func(forced tally.Agreement) bool { return forced.Slot.Term <= t.certified.Last().Term })
	for term := t.next(max(t.looked, t.first(), t.certified.Last().Term)); term != 0; term = t.next(term) {
		if electorate, err := tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: term}); err == nil && electorate.ForcedFrom != 0 {
			t.overrides = append(t.overrides, electorate)
		}
		t.looked = term
	}
	t.refresh()
}

// overridden reports whether an override has stopped a term at a slot. The certificate of a later start gives the slot back.
func (a *authority) overridden(slot tally.Slot) bool {
	return slices.ContainsFunc(a.terms.overrides, func(forced tally.Agreement) bool {
		return forced.Slot.Term > max(slot.Term, a.terms.certified.Last().Term) && forced.ForcedFrom <= slot.Number
	})
}

// forcedStart returns the start to ask for, if a forced term waits for one.
func (a *authority) forcedStart() (start tally.Slot, waits bool) {
	for _, forced := range a.terms.overrides {
		if forced.Slot.Term > a.terms.starts.Last().Term {
			start, waits = tally.Slot{Authority: a.id, Term: forced.Slot.Term, Number: forced.ForcedFrom}, true
			if start.Number <= a.currentSlot() { // The margin lets the manifest reach old voters that are still at work.
				start.Number = forced.SlotAt(a.env.Wall().Add(pace(forced)/2)) + 1
			}
		}
	}
	return start, waits
}

// askPassedTerms asks the voters of the terms before a forced one whether those have begun, so that its boundaries list them. It reports whether it has asked just now.
func (a *authority) askPassedTerms(forced uint64) bool {
	if a.driver.passing == forced {
		return false
	}
	a.driver.passing = forced
	var asked wire.Bits
	for _, term := range slices.Backward(a.env.Chain.Terms(a.id)) {
		if term >= forced || term <= max(a.terms.first(), a.terms.certified.Last().Term) {
			continue
		}
		passed, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term})
		if err != nil {
			continue
		}
		for _, host := range passed.HostIDs() {
			if !asked.Has(int(host)) && host != a.env.Self && a.env.Manifest().Active(host) {
				asked.Add(int(host))
				a.askVoterOf(term, host)
			}
		}
	}
	return asked.Count() > 0
}

// SavedSince returns the newest slot that has begun, from a given one on, in which this host holds a tally, or 0.
func (s *Service) SavedSince(id manifest.AuthorityID, from uint64) uint64 {
	l, present := s.Log(id), s.env.Manifest().Authorities[id].SlotAt(s.env.Wall().Add(tally.ClockAllowance))
	for slot := l.LastDecided(present + 1); slot >= max(from, 1); slot = l.LastDecided(slot) {
		if record := l.Record(slot); record != nil && record.Saved() {
			return slot
		}
	}
	return 0
}

// mayStartAt reports whether a slot is one that a driver could have chosen just now for a term's start.
func (a *authority) mayStartAt(start tally.Agreement) bool {
	if number := start.Slot.Number; awaitsStart(start) {
		return number > a.currentSlot() && (number == start.ForcedFrom || a.isNear(start))
	}
	return a.isNear(start)
}
