package follow

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Where there are archivers, a pruned round is not lost. A host reads it from them, and tells a follower of a gap only once each has said
// that it holds nothing there. It reads backwards from a round that the follower is known to lack, since each motion names the one before.
// With no archivers it asks the voters, once, since one of them may have yet to delete the round.

// recalled is what others have said of an authority's pruned slots.
type recalled struct {
	// unheld holds the slots of which none has an outcome, and unsure those on which some were silent.
	unheld, unsure interval.Set
	// Every other read passes over the unsure slots, so that neither they nor those behind them wait for ever.
	retrying bool
	// busy lasts from a read to the end of the pause after it.
	busy bool
}

func (f *Feed) hasArchivers() bool { return len(f.env.Manifest().Archivers) > 0 }

func (f *Feed) recalledOf(id manifest.AuthorityID) *recalled {
	if f.recalled[id] == nil {
		f.recalled[id] = &recalled{}
	}
	return f.recalled[id]
}

// mayBeRecalled returns those of some pruned slots whose outcomes another host may hold.
func (f *Feed) mayBeRecalled(id manifest.AuthorityID, pruned interval.Set) interval.Set {
	if len(pruned) == 0 {
		return nil
	}
	if newest := pruned[len(pruned)-1].Below - 1; !f.hasArchivers() && f.recalledOf(id).unheld.Has(newest) { // Voters delete the oldest first.
		return nil
	}
	if pruned[0].From <= 1 { // A place may begin at the first slot ever, long before the authority did.
		pruned = pruned.Without(interval.Span{Below: min(f.beforeFirstTerm(id), pruned[len(pruned)-1].Below-1)})
	}
	return pruned.Minus(f.recalledOf(id).unheld)
}

// beforeFirstTerm returns a slot well before the date of an authority's first manifest, or 0.
func (f *Feed) beforeFirstTerm(id manifest.AuthorityID) uint64 {
	terms := f.env.Chain.Terms(id)
	if len(terms) == 0 {
		return 0
	}
	first, err := f.env.Chain.At(terms[0])
	if err != nil {
		return 0
	}
	return f.env.Manifest().Authorities[id].SlotAt(first.Issued.Add(-lookBack))
}

// recall has other hosts asked for the next pruned slots that a place lacks.
func (f *Feed) recall(p *place) {
	id := p.authority
	if p.use != followed || f.recalledOf(id).busy {
		return
	}
	var wanted interval.Set
	for _, slot := range f.lacksPruned(p) {
		wanted = wanted.With(f.mayBeRecalled(id, f.prunedUpTo(p, slot))...)
	}
	if len(wanted) == 0 {
		return
	}
	a := f.recalledOf(id)
	last := wanted[f.env.Rand.IntN(len(wanted))]
	fresh := wanted.Minus(a.unsure)
	if a.retrying = !a.retrying; !a.retrying && len(fresh) > 0 {
		last = fresh[len(fresh)-1]
	}
	count := min(fetchSlots, last.Below-last.From)
	pause := func(d time.Duration) {
		f.env.After(d, func() {
			a.busy = false
			f.recallMore(id)
		})
	}
	a.busy = true
	err := f.rounds.Slots(id, last.Below-count, int(count), func(results []round.Result) {
		f.fetcher.keepOutcomes(id, results)
		pause(a.keep(results, f.hasArchivers()))
	})
	if err != nil {
		pause(fetchPause)
	}
}

// keep notes the slots in which a read has found nothing, and returns how long to wait for the next.
func (a *recalled) keep(results []round.Result, hasArchivers bool) (pause time.Duration) {
	if len(a.unheld)+len(a.unsure) > maxEmptyRuns {
		a.unheld, a.unsure = nil, nil
	}
	var unheld, unsure interval.Set
	for _, r := range results {
		switch slot := (interval.Span{From: r.Slot, Below: r.Slot + 1}); {
		case r.Record != nil:
		case r.Unheld, !hasArchivers:
			unheld = append(unheld, slot)
		default:
			unsure, pause = append(unsure, slot), fetchPause
		}
	}
	a.unheld, a.unsure = a.unheld.With(unheld...), a.unsure.With(unsure...)
	return pause
}

// recallMore tells each follower of a gap that a read has shown, or reads on for it.
func (f *Feed) recallMore(id manifest.AuthorityID) {
	for who := range f.each {
		switch p := who.cursor.place(id); {
		case p == nil || !who.Results:
		case f.gapError(who) != nil:
			f.drop(who, ErrResume)
		default:
			f.recall(p)
		}
	}
}
