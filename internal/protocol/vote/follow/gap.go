package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// gapError returns the error that ends a follow which cannot be given every outcome, or nil.
// It names the slots, and ends with a cursor that goes on without them.
func (f *Feed) gapError(who *Follower) error {
	for i, p := range who.cursor.places {
		if p.use != followed || !who.Results {
			continue
		}
		p.done, p.early = slices.Clone(p.done), slices.Clone(p.early)
		why := "the hosts have pruned them, so read them from an archive"
		missed := f.passPruned(&p)
		if len(missed) == 0 {
			missed, why = f.passUnsettled(&p), "too few voters are up to say which of them held rounds, and the cursor is full"
		}
		if len(missed) == 0 {
			missed, why = f.passLate(&p), "rounds have failed there after the cursor had passed the slots as empty, so list them. None has a tally"
		}
		if len(missed) == 0 {
			continue
		}
		past := who.cursor
		past.places = slices.Clone(past.places)
		past.places[i] = p
		return &Gap{f.env.Manifest().Authorities[p.authority].Name, interval.Span{From: missed[0].From, Below: missed[len(missed)-1].Below}, why, past.String()}
	}
	return nil
}

// passPruned moves a place past the rounds that it is known to lack and that have been pruned, and returns their slots.
func (f *Feed) passPruned(p *place) (missed interval.Set) {
	log := f.rounds.History.Log(p.authority)
	lost := func(slot uint64) bool {
		_, done := p.delivered(slot)
		return !done && slot != 0 && log.Pruned(slot) && !f.fetcher.has(p.authority, slot)
	}
	for i, e := range p.early {
		if lost(e.slot) {
			p.early[i].given, missed = true, missed.With(interval.Span{From: e.slot, Below: e.slot + 1})
		}
	}
	if log.ArchivedBelow() <= p.first {
		return missed
	}
	used := []uint64{log.ArchivedBelow() - 1}
	for at, s := range p.done {
		used = append(used, s.awaits, log.LastUnnamed(p.gap(at).Span))
	}
	used = append(used, log.LastUnnamed(interval.Span{From: p.gapStart(len(p.done)), Below: log.ArchivedBelow()}))
	for _, slot := range used {
		if lost(slot) {
			// A slot that the marks have left open may still get its outcome.
			held := log.LastDecided(slot)
			pruned := log.ArchivedIn(interval.Span{From: max(p.gapStart(p.find(slot)), held+1), Below: slot + 1})
			p.pass(pruned, held)
			missed = missed.With(pruned...)
		}
	}
	for len(p.done) > maxSpans {
		missed = missed.With(p.gap(1).Span)
		p.merge(1)
	}
	return missed
}

// passUnsettled makes room in a full place, by closing the gaps that a quorum has been asked about in vain, and returns their slots.
func (f *Feed) passUnsettled(p *place) (missed interval.Set) {
	if !p.heldBack {
		return nil
	}
	log := f.rounds.History.Log(p.authority)
	for _, despiteRounds := range []bool{false, true} {
		p.closeGaps(maxSpans/2, func(gap span) bool {
			asked := log.Surveyed(gap.Span) || (!f.holds(p.authority) && f.fetcher.asked(p.authority, gap.Span))
			if !asked || log.LastDecided(gap.Below) >= gap.From || (!despiteRounds && log.LastUsed(gap.Below) >= gap.From) {
				return false
			}
			missed = append(missed, gap.Span)
			return true
		})
		if len(missed) > 0 {
			break
		}
	}
	return missed
}

// barren returns the test of whether a gap in an authority's slots may be closed.
func (f *Feed) barren(id manifest.AuthorityID) barren {
	log := f.rounds.History.Log(id)
	return func(gap span) bool {
		// Pruning settles nothing for a follower that was owed one of those rounds.
		last := log.ArchivedBelow() - 1
		if (gap.awaits != 0 && log.Archived(gap.awaits)) || gap.Has(last) || log.LastUnnamed(gap.Span) != 0 {
			return false
		}
		if log.SkipArchived(gap.From) < min(gap.Below, log.ArchivedBelow()) { // A mark left this slot open.
			return false
		}
		if !f.holds(id) {
			return f.fetcher.empty(id, gap.Span) && log.LastUsed(gap.Below) < gap.From
		}
		return log.Settled(gap.Span) && log.LastUsed(gap.Below) < gap.From
	}
}

// pass records slots of one gap as done, though nothing was delivered. If the round before them is still owed, the next host may know of it only from here.
func (p *place) pass(slots interval.Set, before uint64) {
	for _, s := range slots {
		p.add(span{s, before})
	}
}
