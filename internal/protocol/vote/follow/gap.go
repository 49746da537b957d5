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
		if f.hasArchivers() {
			why = "the hosts have pruned them, and no archiver holds an outcome there. A round was stranded and has none, or only an archive has it"
		}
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

// lacksPruned returns the pruned slots in which a place is known to lack a round, and which this host cannot give it yet.
func (f *Feed) lacksPruned(p *place) (slots []uint64) {
	log := f.rounds.History.Log(p.authority)
	for _, e := range p.early {
		slots = append(slots, e.slot)
	}
	if log.ArchivedBelow() > p.first {
		slots = append(slots, log.ArchivedBelow()-1)
		for at, s := range p.done {
			slots = append(slots, s.awaits, log.LastUnnamed(p.gap(at).Span))
		}
		slots = append(slots, log.LastUnnamed(interval.Span{From: p.gapStart(len(p.done)), Below: log.ArchivedBelow()}))
	}
	return slices.DeleteFunc(slots, func(slot uint64) bool {
		_, done := p.delivered(slot)
		return done || slot == 0 || !log.Pruned(slot) || f.fetcher.has(p.authority, slot)
	})
}

// prunedUpTo returns one of those slots, with the pruned ones before it that may hold other rounds which the place lacks.
// A slot that the marks have left open may still get its outcome.
func (f *Feed) prunedUpTo(p *place, slot uint64) interval.Set {
	log, from := f.rounds.History.Log(p.authority), slot
	if slot >= p.first {
		from = max(p.gapStart(p.find(slot)), log.LastDecided(slot)+1)
	}
	return log.ArchivedIn(interval.Span{From: from, Below: slot + 1})
}

// passPruned moves a place past pruned rounds that it is known to lack and that no host can give, and returns their slots.
// It takes one run, since an error names one span, which must not reach over a tally that can be had.
func (f *Feed) passPruned(p *place) interval.Set {
	log := f.rounds.History.Log(p.authority)
	for _, slot := range f.lacksPruned(p) {
		pruned := f.prunedUpTo(p, slot)
		if _, done := p.delivered(slot); done || len(f.mayBeRecalled(p.authority, pruned)) > 0 {
			continue
		}
		if at, early := p.findEarly(slot); early {
			p.early[at].given = true
			return pruned
		}
		if p.pass(pruned, log.LastDecided(slot), f.barren(p.authority)) {
			return pruned
		}
	}
	return nil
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
			recalling := f.owesPruned(p.authority, gap) && len(f.mayBeRecalled(p.authority, log.ArchivedIn(gap.Span))) > 0
			if !asked || recalling || log.LastDecided(gap.Below) >= gap.From || (!despiteRounds && log.LastUsed(gap.Below) >= gap.From) {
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

// owesPruned reports whether a gap is known to hold a round that has been pruned.
func (f *Feed) owesPruned(id manifest.AuthorityID, gap span) bool {
	log := f.rounds.History.Log(id)
	return (gap.awaits != 0 && log.Archived(gap.awaits)) || gap.Has(log.ArchivedBelow()-1) || log.LastUnnamed(gap.Span) != 0
}

// barren returns the test of whether a gap in an authority's slots may be closed.
func (f *Feed) barren(id manifest.AuthorityID) barren {
	log := f.rounds.History.Log(id)
	return func(gap span) bool {
		// Pruning settles nothing for a follower that was owed one of those rounds.
		if f.owesPruned(id, gap) {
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
