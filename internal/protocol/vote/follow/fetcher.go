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
	glances     int
}

// fetched is what has been read of one authority.
type fetched struct {
	// outcomes is in order of slot.
	outcomes         []round.Result
	empty, unsettled interval.Set
	retryAt          time.Duration
	// doubted holds the slots that may have failed though they were called empty, as heard since the last read ended.
	doubted interval.Set
	// from is the next slot to read. busy lasts from when it is wanted to the end of the pause after its read.
	from uint64
	busy bool
	// glance is set while its read waits or runs, and glanceUntil is when its followers can no longer be taken to be near the present.
	glance      core.Timer
	glanceUntil time.Duration
	glancing    bool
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

// want has the first slots read that a place lacks.
func (f *fetcher) want(p *place) {
	id, a := p.authority, f.of(p.authority)
	if a.busy {
		return
	}
	a.from = max(p.searchFrom(), 1)
	if a.oldestUnknown { // A place may begin at the first slot ever. That must not hold up the newer outcomes.
		firstDone := f.env.Manifest().Authorities[id].SlotAt(f.env.Wall())
		if len(p.done) > 0 {
			firstDone = p.done[0].From
		}
		a.from = max(a.from, firstDone-min(firstDone, fetchSlots/2))
	}
	for before := uint64(0); a.from != before; {
		before = a.from
		a.from, _ = p.delivered(a.unsettled.Skip(f.skipEmpty(id, a.from)))
	}
	a.busy, f.queue = true, append(f.queue, id)
	a.glance = f.env.After(fetchPause/2, func() { f.glanceAt(id) })
	if len(f.queue) == 1 {
		f.read()
	}
}

// glanceAt reads the slots whose rounds may be running. A read of older ones can wait for a dead voter until those have expired.
func (f *fetcher) glanceAt(id manifest.AuthorityID) {
	env, a := f.env, f.of(id)
	a.glance = env.After(fetchPause, func() { f.glanceAt(id) })
	if a.glancing || f.glances >= maxGlances || env.Now() >= a.glanceUntil {
		return
	}
	spec := &env.Manifest().Authorities[id]
	end := spec.SlotAt(env.Wall()) + 1
	count := min(fetchSlots, end-spec.SlotAt(env.Wall().Add(-spec.Deadline)))
	err := f.rounds.Slots(id, end-count, int(count), func(results []round.Result) {
		a.glancing, f.glances = false, f.glances-1
		f.keepOutcomes(id, results)
	})
	if err == nil {
		a.glancing, f.glances = true, f.glances+1
	}
}

func (f *fetcher) read() {
	id := f.queue[0]
	a, spec := f.of(id), &f.env.Manifest().Authorities[id]
	end := spec.SlotAt(f.env.Wall()) + 1
	var err error
	switch {
	case a.from >= end:
		f.env.After(0, func() { f.finish(true) })
	case a.oldest == 0 && !a.oldestUnknown && end-a.from > farBehind:
		a.askedAt = f.env.Now()
		err = f.rounds.History.Extent(id, func(e history.Extent) {
			a.oldest = min(e.Oldest, end-fetchSlots)
			a.oldestUnknown = a.oldest == 0
			f.finish(false)
		})
	default:
		err = f.rounds.Slots(id, a.from, int(min(fetchSlots, end-a.from)), func(results []round.Result) {
			f.finish(!f.keep(id, results) || results[len(results)-1].Slot+1 == end)
		})
	}
	if err != nil {
		f.env.After(0, func() { f.finish(true) })
	}
}

// keep notes what a read has found, and reports whether all its slots are over.
func (f *fetcher) keep(id manifest.AuthorityID, results []round.Result) (over bool) {
	a := f.of(id)
	var empty, unsettled interval.Set
	over = true
	for _, r := range results {
		switch slot := (interval.Span{From: r.Slot, Below: r.Slot + 1}); {
		case r.Record != nil:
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
	a.doubted = nil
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
		pause, a.glanceUntil = fetchPause, f.env.Now()+glanceFor
		if f.env.Manifest().Authorities[id].Retired && f.env.Wall().Sub(f.env.Manifest().Issued) > retiredPause {
			pause = retiredPause
		}
		if f.env.Now() >= a.retryAt {
			a.unsettled, a.oldestUnknown = nil, false
		}
	}
	f.env.After(pause, func() {
		a.busy = false
		f.idle(id)
	})
	if f.queue = f.queue[1:]; len(f.queue) > 0 {
		f.read()
	}
}
