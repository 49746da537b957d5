package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

const (
	// fetchSlots is how many slots one read covers. A host keeps two reads' outcomes of an authority, and maxEmptyRuns runs of its empty slots.
	fetchSlots, maxEmptyRuns = 256, 4096
	// fetchPause follows a read that has reached the present, and retiredPause takes its place once no new round is to be expected.
	fetchPause, retiredPause = time.Second, time.Minute
	// askAgainAfter is how long slots that a read left unsettled are passed over.
	askAgainAfter = 10 * time.Second
	// maxGlances bounds the reads of running rounds that are under way. An authority gets them until glanceFor after a read has reached its present.
	maxGlances, glanceFor = 8, time.Minute
	// farBehind is how many slots it is worth asking where the history begins for.
	farBehind = 8 * fetchSlots
)

// fetcher reads outcomes through the mesh, for those who follow an authority whose rounds do not come to this host.
// It has one read under way at a time, however many they are, and glances at the running rounds while that is held up.
type fetcher struct {
	env    *core.Env
	rounds *round.Service
	// found is given each outcome that is read, and idle is called when a read may be wanted again.
	found func(round.Result)
	idle  func(manifest.AuthorityID)

	authorities map[manifest.AuthorityID]*fetched
	queue       []manifest.AuthorityID
	// glances counts those that began while their authority had none, and extraGlances the others.
	glances, extraGlances int
}

// fetched is what has been read of one authority.
type fetched struct {
	// outcomes is in order of slot.
	outcomes         []round.Result
	empty, unsettled interval.Set
	retryAt          time.Duration
	// forsaken holds the stranded slots in which a read has found no outcome, and no hope of one.
	forsaken interval.Set
	// doubted holds the slots that may have failed though they were called empty, as heard since the last read ended.
	doubted interval.Set
	wishes  wishes
	// busy lasts from when a read is wanted to the end of the pause after it.
	busy bool
	// glance is set while its read waits or runs, and glanceUntil is when its followers can no longer be taken to be near the present.
	glance      core.Timer
	glanceUntil time.Duration
	glancing    int
	// oldest is a slot before which there is nothing to read, or 0 if the voters have not said.
	oldest uint64
	// askedAt is when they were asked. They could not speak of the slots that were then still to come.
	askedAt time.Duration
	// oldestUnknown is set from when they could not say until the present has been read.
	oldestUnknown bool
}

func (f *fetcher) of(id manifest.AuthorityID) *fetched {
	if f.authorities[id] == nil {
		a := &fetched{}
		f.authorities[id] = a
		f.rounds.History.Log(id).Doubted.Watch(func(slots interval.Span) { a.doubted = a.doubted.Overstated(slots) })
	}
	return f.authorities[id]
}

// way paces the reads, so that they leave a thin line to the outcomes that they find.
func (f *fetcher) way(id manifest.AuthorityID) manifest.Way { return f.rounds.History.Log(id).Way() }

// from returns the outcomes that have been read, from a slot on.
func (f *fetcher) from(id manifest.AuthorityID, slot uint64) []round.Result {
	outcomes := f.of(id).outcomes
	at, _ := slices.BinarySearchFunc(outcomes, slot, func(r round.Result, slot uint64) int { return cmp.Compare(r.Slot, slot) })
	return outcomes[at:]
}

func (f *fetcher) has(id manifest.AuthorityID, slot uint64) bool {
	later := f.from(id, slot)
	return len(later) > 0 && later[0].Slot == slot
}

// skipEmpty returns the first slot from a given one on that may have an outcome to read.
func (f *fetcher) skipEmpty(id manifest.AuthorityID, slot uint64) uint64 {
	a, log := f.of(id), f.rounds.History.Log(id)
	if askedIn := f.env.Manifest().Authorities[id].SlotAt(f.env.Wall().Add(a.askedAt - f.env.Now())); a.oldest+fetchSlots/2 > askedIn { // The clock was ahead.
		a.oldest = 0
	}
	for {
		next := log.SkipArchived(slot)
		if next >= log.ArchivedBelow() {
			next = max(next, a.oldest)
		}
		if next = a.empty.Skip(next); next == slot {
			return slot
		}
		slot = next
	}
}

func (f *fetcher) empty(id manifest.AuthorityID, slots interval.Span) bool {
	return f.skipEmpty(id, slots.From) >= slots.Below
}

// asked reports whether a read has left some of the slots unsettled.
func (f *fetcher) asked(id manifest.AuthorityID, slots interval.Span) bool {
	return f.of(id).unsettled.Has(f.skipEmpty(id, slots.From))
}

// forsakes reports whether no outcome is left to be read in some stranded slots.
func (f *fetcher) forsakes(id manifest.AuthorityID, slots interval.Span) bool {
	if read := f.from(id, slots.From); len(read) > 0 && read[0].Slot < slots.Below {
		return false
	}
	return !slices.ContainsFunc(interval.Set{slots}.Minus(f.of(id).forsaken), func(rest interval.Span) bool { return !f.empty(id, rest) })
}

// want has slots read, in their turn.
func (f *fetcher) want(id manifest.AuthorityID, slots interval.Set) {
	f.of(id).wishes.add(trim(slots, func(slot uint64) uint64 { return f.skipEmpty(id, slot) }), f.env.Rand)
	f.enqueue(id)
}

// trim drops the first slots of a set, for as long as skip passes over them.
func trim(slots interval.Set, skip func(uint64) uint64) interval.Set {
	for ; len(slots) > 0; slots = slots[1:] {
		if from := skip(slots[0].From); from < slots[0].Below {
			return slices.Concat(interval.Set{{From: from, Below: slots[0].Below}}, slots[1:])
		}
	}
	return nil
}

// nextSlot returns where the next read begins. That is a little early if it then serves other wishes too.
func (f *fetcher) nextSlot(id manifest.AuthorityID, end uint64) uint64 {
	a := f.of(id)
	unread := func(slots interval.Set) interval.Set {
		slots = trim(slots, func(slot uint64) uint64 {
			for before := uint64(0); slot != before; {
				before, slot = slot, a.unsettled.Skip(f.skipEmpty(id, slot))
			}
			return slot
		})
		return slots.Within(interval.Span{Below: end})
	}
	if a.oldestUnknown { // A place may begin at the first slot ever. That must not hold up the newer outcomes.
		for i, w := range a.wishes {
			below := min(w.all[0].Below, end)
			a.wishes[i].left = w.left.Without(interval.Span{Below: below - min(below, fetchSlots/2)})
		}
	}
	first := a.wishes.next(unread)
	if first == nil {
		return end
	}
	from := first[0].From
	for _, w := range a.wishes {
		if left := unread(w.left); len(left) > 0 && left[0].From+fetchSlots/2 >= first[0].From {
			from = min(from, left[0].From)
		}
	}
	return from
}

func (f *fetcher) enqueue(id manifest.AuthorityID) {
	a := f.of(id)
	if a.busy || len(a.wishes) == 0 {
		return
	}
	a.busy, f.queue = true, append(f.queue, id)
	a.glance = f.env.After(fetchPause/2+3*f.way(id).Lag(), func() { f.glanceAt(id) })
	if len(f.queue) == 1 {
		f.read()
	}
}

// glanceAt reads the slots whose rounds may be running. A read of older ones can wait for a dead voter until those have expired.
func (f *fetcher) glanceAt(id manifest.AuthorityID) {
	env, a := f.env, f.of(id)
	a.glance = env.After(fetchPause+2*f.way(id).Queue, func() { f.glanceAt(id) })
	running := &f.glances
	if a.glancing > 0 {
		if !f.rounds.Terms.Of(id).Uncertified() {
			return
		}
		running = &f.extraGlances // Each waits for the absent new voters, while the old ones go on saving rounds.
	}
	if *running >= maxGlances || env.Now() >= a.glanceUntil {
		return
	}
	spec := &env.Manifest().Authorities[id]
	end := spec.SlotAt(env.Wall()) + 1
	count := min(fetchSlots, end-spec.SlotAt(env.Wall().Add(-spec.Deadline)))
	err := f.rounds.Slots(id, end-count, int(count), func(results []round.Result) {
		a.glancing, *running = a.glancing-1, *running-1
		f.keepOutcomes(id, results)
	})
	if err == nil {
		a.glancing, *running = a.glancing+1, *running+1
	}
}

func (f *fetcher) read() {
	id := f.queue[0]
	a, spec := f.of(id), &f.env.Manifest().Authorities[id]
	end := spec.SlotAt(f.env.Wall()) + 1
	from := f.nextSlot(id, end)
	var err error
	switch {
	case from >= end:
		f.env.After(0, func() { f.finish(true) })
	case a.oldest == 0 && !a.oldestUnknown && end-from > farBehind:
		a.askedAt = f.env.Now()
		err = f.rounds.History.Extent(id, func(e history.Extent) {
			a.oldest = min(e.Oldest, end-fetchSlots)
			a.oldestUnknown = a.oldest == 0
			f.finish(false)
		})
	default:
		err = f.rounds.Slots(id, from, int(min(fetchSlots, end-from)), func(results []round.Result) {
			read := interval.Span{From: from, Below: from + fetchSlots}
			if read.Below >= end {
				read.Below = endless
			}
			a.wishes.grant(read, results)
			f.finish(!f.keep(id, results) || read.Below == endless)
		})
	}
	if err != nil {
		f.env.After(0, func() { f.finish(true) })
	}
}

// keep notes what a read has found, and reports whether all its slots are over.
func (f *fetcher) keep(id manifest.AuthorityID, results []round.Result) (over bool) {
	a := f.of(id)
	var empty, unsettled, forsaken interval.Set
	over = true
	for _, r := range results {
		switch slot := (interval.Span{From: r.Slot, Below: r.Slot + 1}); {
		case r.Record != nil:
			if a.forsaken.Has(r.Slot) {
				a.forsaken = a.forsaken.Without(slot)
			}
		case r.Forsaken:
			unsettled, forsaken = append(unsettled, slot), append(forsaken, slot)
		case r.State == round.InProgress:
			over = false
		case r.State == history.Empty:
			empty = append(empty, slot)
		default:
			unsettled = append(unsettled, slot)
		}
	}
	if len(a.unsettled) == 0 {
		a.retryAt = f.env.Now() + askAgainAfter
	}
	a.empty, a.unsettled = a.empty.With(empty...), a.unsettled.With(unsettled...)
	if again := a.empty.Within(a.doubted...); len(again) > 0 { // They are read again once the present has been.
		a.empty, a.unsettled, a.retryAt = a.empty.Minus(a.doubted), a.unsettled.With(again...), 0
	}
	a.doubted, a.forsaken = nil, a.forsaken.With(forsaken...)
	a.forsaken = a.forsaken[max(0, len(a.forsaken)-maxEmptyRuns):]
	a.empty, a.unsettled = a.empty[max(0, len(a.empty)-maxEmptyRuns):], a.unsettled[max(0, len(a.unsettled)-maxEmptyRuns):]
	f.keepOutcomes(id, results)
	return over
}

func (f *fetcher) keepOutcomes(id manifest.AuthorityID, results []round.Result) {
	a := f.of(id)
	outcomes := slices.DeleteFunc(slices.Clone(results), func(r round.Result) bool { return r.Record == nil })
	if len(a.outcomes)+len(outcomes) > 2*fetchSlots {
		a.outcomes = nil
	}
	a.outcomes = slices.Concat(a.outcomes, outcomes)
	slices.SortFunc(a.outcomes, func(x, y round.Result) int { return cmp.Compare(x.Slot, y.Slot) })
	a.outcomes = slices.CompactFunc(a.outcomes, func(x, y round.Result) bool { return x.Slot == y.Slot })
	for _, r := range outcomes {
		f.found(r)
	}
}

// finish ends the read at the head of the queue, and begins the next.
func (f *fetcher) finish(upToDate bool) {
	id, pause := f.queue[0], time.Duration(0)
	a := f.of(id)
	a.glance.Stop()
	if upToDate {
		pause, a.glanceUntil = max(fetchPause, f.way(id).Queue), f.env.Now()+glanceFor
		if f.env.Manifest().Authorities[id].Retired && f.env.Wall().Sub(f.env.Manifest().Issued) > retiredPause {
			pause = retiredPause
		}
		if f.env.Now() >= a.retryAt {
			a.unsettled, a.oldestUnknown = nil, false
		}
	}
	f.env.After(pause, func() {
		f.idle(id)
		a.busy = false
		f.enqueue(id)
	})
	if f.queue = f.queue[1:]; len(f.queue) > 0 {
		f.read()
	}
}
