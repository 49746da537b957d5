package term

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// The operator's override takes the place of the old quorum's stop, and of nothing else. Old voters that have the manifest stop at its slot.
// The new quorum still certifies its start, in a slot that has not begun, so a manifest that comes late undoes no tally that was saved meanwhile.

// findForced looks for overrides in the terms that have no certificate. Each is looked at once, since old manifests are slow to read.
func (t *Terms) findForced() {
	t.overrides = slices.DeleteFunc(t.overrides, func(forced tally.Agreement) bool { return forced.Slot.Term <= t.certified.Last().Term })
	for term := t.Next(max(t.looked, t.First(), t.certified.Last().Term)); term != 0; term = t.Next(term) {
		if electorate, err := tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: term}); err == nil && electorate.ForcedFrom != 0 {
			t.overrides = append(t.overrides, electorate)
		}
		t.looked = term
	}
	t.refresh()
}

// Overridden reports whether an override has stopped a term at a slot. The certificate of a later start gives the slot back.
func (p *Part) Overridden(slot tally.Slot) bool {
	return slices.ContainsFunc(p.terms.overrides, func(forced tally.Agreement) bool {
		return forced.Slot.Term > max(slot.Term, p.terms.certified.Last().Term) && forced.ForcedFrom <= slot.Number
	})
}

// forcedStart returns the start to ask for, if a forced term waits for one.
func (p *Part) forcedStart() (start tally.Slot, waits bool) {
	for _, forced := range p.terms.overrides {
		if forced.Slot.Term > p.terms.starts.Last().Term {
			start, waits = tally.Slot{Authority: p.id, Term: forced.Slot.Term, Number: forced.ForcedFrom}, true
			if start.Number <= p.terms.Present() { // The margin lets the manifest reach old voters that are still at work.
				start.Number = forced.SlotAt(p.env.Wall().Add(quorum.Pace(forced)/2)) + 1
			}
		}
	}
	return start, waits
}

// askPassedTerms asks the voters of the terms before a forced one whether those have begun, so that its boundaries list them. It reports whether it has asked just now.
func (p *Part) askPassedTerms(forced uint64) bool {
	if p.driver.passing == forced {
		return false
	}
	p.driver.passing = forced
	var asked wire.Bits
	for _, term := range slices.Backward(p.env.Chain.Terms(p.id)) {
		if term >= forced || term <= max(p.terms.First(), p.terms.certified.Last().Term) {
			continue
		}
		passed, err := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: term})
		if err != nil {
			continue
		}
		for _, host := range passed.HostIDs() {
			if !asked.Has(int(host)) && host != p.env.Self && p.env.Manifest().Active(host) {
				asked.Add(int(host))
				p.askVoterOf(term, host)
			}
		}
	}
	return asked.Count() > 0
}

// SavedSince returns the newest slot that has begun, from a given one on, in which this host holds a tally, or 0.
func (b *Book) SavedSince(id manifest.AuthorityID, from uint64) uint64 {
	l, present := b.History.Log(id), b.env.Manifest().Authorities[id].SlotAt(b.env.Wall().Add(tally.ClockAllowance))
	for slot := l.LastDecided(present + 1); slot >= max(from, 1); slot = l.LastDecided(slot) {
		if record := l.Record(slot); record != nil && record.Saved() {
			return slot
		}
	}
	return 0
}

// mayStartAt reports whether a slot is one that a driver could have chosen just now for a term's start.
func (p *Part) mayStartAt(start tally.Agreement) bool {
	if number := start.Slot.Number; quorum.AwaitsStart(start) {
		return number > p.terms.Present() && (number == start.ForcedFrom || p.isNear(start))
	}
	return p.isNear(start)
}
