package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
)

// gapError returns the error that ends a follow which cannot be given every outcome, or nil.
// It names the slots, and ends with a cursor that goes on without them.
func (f *Feed) gapError(who *Follower) error {
	for _, p := range who.cursor.places {
		if err := f.gapAt(who, p); err != nil {
			return err
		}
	}
	return nil
}

func (f *Feed) gapAt(who *Follower, p place) error {
	if !who.serves(&p) || (p.use == left && f.rounds.History.Log(p.authority).AsksForEnd(p.lastTerm)) {
		return nil
	}
	p.done, p.early = slices.Clone(p.done), slices.Clone(p.early)
	why := "the hosts have pruned them, so read them from an archive"
	if f.hasArchivers() {
		why = "the hosts have pruned them, and no archiver holds an outcome there. A round was stranded and has none, or only an archive has it"
	}
	missed := f.passPruned(&p)
	if len(missed) == 0 {
		missed, why = f.passForsaken(&p), "they are stranded. The follower has every outcome that is left there, but others may be lost with their voters"
	}
	if len(missed) == 0 {
		missed, why = f.passUnsettled(&p), "too few voters are up to say which of them held rounds, and the cursor is full"
	}
	if len(missed) == 0 {
		missed, why = f.passLate(&p), "rounds have failed there after the cursor had passed the slots as empty, so list them. None has a tally"
	}
	if len(missed) == 0 {
		return nil
	}
	past := who.cursor
	past.places = slices.Clone(past.places)
	*past.place(p.authority) = p
	return &Gap{f.env.Manifest().Authorities[p.authority].Name, interval.Span{From: missed[0].From, Below: missed[len(missed)-1].Below}, why, past.String()}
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
			slots = append(slots, s.awaits, f.lastSuspect(p, p.gap(at).Span))
		}
		slots = append(slots, f.lastSuspect(p, f.tail(p)))
	}
	end := f.end(p)
	return slices.DeleteFunc(slots, func(slot uint64) bool {
		_, done := p.delivered(slot)
		return done || slot == 0 || slot >= end || !log.Pruned(slot) || f.fetcher.has(p.authority, slot)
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
		if _, done := p.delivered(slot); done || len(f.toRecall(p, slot)) > 0 {
			continue
		}
		if at, early := p.findEarly(slot); early {
			p.early[at].given = true
			return pruned
		}
		if p.pass(pruned, log.LastDecided(slot), f.barren(p)) {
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
			asked := log.Surveyed(gap.Span) || (f.fetches(p) && f.fetcher.asked(p.authority, gap.Span))
			recalling := f.owesPruned(p, gap) && len(f.mayBeRecalled(p.authority, log.ArchivedIn(gap.Span))) > 0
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
func (f *Feed) owesPruned(p *place, gap span) bool {
	log := f.rounds.History.Log(p.authority)
	return (gap.awaits != 0 && log.Archived(gap.awaits)) || gap.Has(log.ArchivedBelow()-1) || f.lastSuspect(p, gap.Span) != 0
}

// barren returns the test of whether a place's gap may be closed.
func (f *Feed) barren(p *place) barren {
	log := f.rounds.History.Log(p.authority)
	return func(gap span) bool {
		// Pruning settles nothing for a follower that was owed one of those rounds, and no later term speaks for voters that are lost.
		if f.owesPruned(p, gap) || len(f.forsakenIn(p, gap.Span)) > 0 {
			return false
		}
		if log.SkipArchived(gap.From) < min(gap.Below, log.ArchivedBelow()) { // A mark left this slot open.
			return false
		}
		if f.fetches(p) {
			return f.fetcher.empty(p.authority, gap.Span) && log.LastUsed(gap.Below) < gap.From
		}
		return log.Settled(gap.Span) && log.LastUsed(gap.Below) < gap.From
	}
}
