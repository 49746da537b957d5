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
	// unheld holds the slots of which none has an outcome.
	unheld interval.Set
	// held holds those of which one has, and passedOver those between such a round and the one that it names.
	held, passedOver interval.Set
	wishes           wishes
	// unsure is set if some were silent at the last read, and retrying if that was a second try.
	unsure, retrying bool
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

// toRecall returns what is to be read before anything can be said of a pruned slot that a place lacks.
func (f *Feed) toRecall(p *place, slot uint64) interval.Set {
	if unasked := f.mayBeRecalled(p.authority, f.prunedUpTo(p, slot)); len(unasked) > 0 {
		return unasked
	}
	return f.beyond(p.authority, slot)
}

// recall has other hosts asked for the pruned slots that a place lacks, in their turn.
func (f *Feed) recall(p *place) {
	var wanted interval.Set
	for _, slot := range f.lacksPruned(p) {
		wanted = append(wanted, f.toRecall(p, slot)...)
	}
	if len(wanted) > 0 {
		f.recalledOf(p.authority).wishes.add(wanted.With(), f.env.Rand)
		f.recallNext(p.authority)
	}
}

// nextRecall returns the run whose last slots are to be read. After a read that met silence comes
// one that starts a wish over, so that neither those slots nor the ones before them wait for ever.
func (f *Feed) nextRecall(id manifest.AuthorityID) interval.Span {
	a := f.recalledOf(id)
	if a.retrying = a.unsure && !a.retrying && len(a.wishes) > 0; a.retrying {
		if again := f.mayBeRecalled(id, a.wishes[f.env.Rand.IntN(len(a.wishes))].all); len(again) > 0 {
			return again[f.env.Rand.IntN(len(again))]
		}
	}
	wanted := a.wishes.next(func(slots interval.Set) interval.Set { return f.mayBeRecalled(id, slots) })
	if wanted == nil {
		return interval.Span{}
	}
	return wanted[len(wanted)-1]
}

func (f *Feed) recallNext(id manifest.AuthorityID) {
	a := f.recalledOf(id)
	if a.busy {
		return
	}
	read := f.nextRecall(id)
	if read.Empty() {
		return
	}
	read.From = read.Below - min(fetchSlots, read.Below-read.From)
	pause := func(d time.Duration) {
		f.env.After(d, func() {
			f.fetchMore(id)
			a.busy = false
			f.recallNext(id)
		})
	}
	a.busy = true
	err := f.rounds.Slots(id, read.From, int(read.Below-read.From), func(results []round.Result) {
		f.fetcher.keepOutcomes(id, results)
		a.wishes.grant(read, results)
		pause(a.keep(results, f.hasArchivers()))
	})
	if err != nil {
		pause(fetchPause)
	}
}

// keep notes what a read has shown, and returns how long to wait for the next.
func (a *recalled) keep(results []round.Result, hasArchivers bool) (pause time.Duration) {
	if max(len(a.unheld), len(a.held)) > maxEmptyRuns {
		a.unheld, a.held, a.passedOver = nil, nil, nil
	}
	var unheld, held, passedOver interval.Set
	for _, r := range results {
		switch slot := (interval.Span{From: r.Slot, Below: r.Slot + 1}); {
		case r.Record != nil:
			held, passedOver = append(held, slot), append(passedOver, interval.Span{From: r.Motion.Previous + 1, Below: r.Slot})
		case r.Unheld, !hasArchivers:
			unheld = append(unheld, slot)
		default:
			pause = fetchPause
		}
	}
	a.unheld, a.held, a.passedOver = a.unheld.With(unheld...), a.held.With(held...), a.passedOver.With(passedOver...)
	if a.unsure && pause == 0 { // The silence has ended.
		a.wishes.startOver()
	}
	a.unsure = pause > 0
	return max(pause, time.Millisecond)
}
