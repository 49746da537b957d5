package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxAwaited bounds the slots that a report calls awaited, and those that a host remembers of the voters' reports.
const maxAwaited = 64

// ownAwaited returns this host's slots with a round that has no outcome and has not expired, newest first.
// An opener that was long cut off holds thousands that have expired, and each poll asks, so it looks only at the newest.
func (l *Log) ownAwaited() (slots []uint64) {
	for slot, looked := l.lastOpen(endOfTime), 0; slot > 0 && len(slots) < maxAwaited && looked < 4*maxAwaited; slot, looked = l.lastOpen(slot), looked+1 {
		if l.env.Wall().Before(l.expiryOf(slot)) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// expiries holds those of overdue rounds until a time, so that polls and surveys do not read each round again.
type expiries struct {
	bySlot map[uint64]time.Time
	until  time.Duration
}

func (l *Log) expiryOf(slot uint64) time.Time {
	const keptFor = 10 * time.Second
	e := &l.expiries
	if l.env.Now() >= e.until {
		*e = expiries{map[uint64]time.Time{}, l.env.Now() + keptFor}
	}
	if expires, known := e.bySlot[slot]; known {
		return expires
	}
	result, _ := l.Held(slot)
	if l.env.Wall().After(result.Deadline.Add(keptFor)) { // A rival's round may take its place until then.
		e.bySlot[slot] = result.Expires
	}
	return result.Expires
}

// Awaited returns the slots with a round that has not expired, and has no outcome here. Those that this host knows
// of only from the voters had none there when it asked them, at some time since the given one.
func (l *Log) Awaited(since time.Duration) []uint64 {
	slots := l.ownAwaited()
	for _, slot := range slices.Sorted(maps.Keys(l.heardAwaited)) {
		if l.heardAwaited[slot] >= since {
			slots = append(slots, slot)
		}
	}
	return slots
}

// awaitedUntil says when a round got its outcome on this host, or expired if that was sooner.
type awaitedUntil struct {
	slot  uint64
	until time.Duration
}

// noteAwaited leaves out what a host copies as it catches up, since those rounds ended long before. But a copy does not say
// when closers ended its round, so such a one counts as awaited until now: a follower may rather get it than miss it.
func (l *Log) noteAwaited(r *Result) {
	now := l.env.Wall()
	if closed := r.Record != nil && r.Record.View > 0; !now.After(r.Deadline) || l.owes() && !closed {
		return
	}
	l.wereAwaited = append(l.wereAwaited, awaitedUntil{r.Slot, l.env.Now() + min(0, r.Expires.Sub(now))})
	if len(l.wereAwaited) > 4*maxAwaited {
		first := slices.MinFunc(l.wereAwaited, func(a, b awaitedUntil) int { return cmp.Compare(a.until, b.until) })
		l.wereAwaited = slices.DeleteFunc(l.wereAwaited, func(was awaitedUntil) bool { return was == first })
		if first.slot == r.Slot {
			return
		}
	}
	// A new follower gets a round that ended sooner in any case.
	if now.Sub(r.Deadline) > l.spec().Period {
		l.storeAwaited()
	}
}

// storeAwaited keeps the ends by the wall clock, for a follower whose host asks only after this one has restarted.
func (l *Log) storeAwaited() {
	var w wire.Writer
	started := l.env.Wall().Add(-l.env.Now())
	wire.PutList(&w, l.wereAwaited, func(w *wire.Writer, was awaitedUntil) {
		w.Uint(was.slot)
		w.Int(started.Add(was.until).UnixMilli())
	})
	l.env.Disk.Put(stateTable, l.key(rowAwaited), w)
}

func (l *Log) loadAwaited() {
	started := l.env.Wall().Add(-l.env.Now())
	l.wereAwaited, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowAwaited)), func(r *wire.Reader) []awaitedUntil {
		return wire.List(r, 4*maxAwaited, func(r *wire.Reader) awaitedUntil {
			return awaitedUntil{r.Uint(), min(time.UnixMilli(r.Int()).Sub(started), 0)}
		})
	})
}

func (l *Log) reportAwaited(s survey) []uint64 {
	slots := l.ownAwaited()
	for _, was := range l.wereAwaited {
		if s.Since > 0 && l.env.Now()-was.until <= s.Since {
			slots = append(slots, was.slot)
		}
	}
	slots = slices.DeleteFunc(slots, func(slot uint64) bool { return slot >= s.From })
	return slots[:min(len(slots), maxAwaited)]
}

// AskAwaited has Awaited cover the slots below a given one that the voters have awaited since a time, though they may have ended.
// If it returns nil, it calls done once, later, with whether a quorum has answered.
func (l *Log) AskAwaited(below uint64, since time.Duration, done func(heard bool)) error {
	if since < 0 && l.oneOfMany() && !l.env.CatchUp.Complete() { // It cannot tell yet whether all hosts have started.
		return ErrTooManyLookups
	}
	k := l.newLookup(below, 1)
	k.unknown.Add(0)
	k.askedAt, k.looksBack, k.enough = since, true, k.heardAnyQuorum
	if since < 0 && l.turns.crowded() { // Followers come back after a blackout.
		k.takeItsTime()
	}
	return k.run(func() { done(k.heardAnyQuorum()) })
}

// hearAwaited keeps the slots that a report calls awaited, where an honest voter must have said so too.
func (k *lookup) hearAwaited(report *Report) {
	for _, slot := range report.Awaited {
		if at, had := k.heardAwaited[slot]; (had && at >= k.askedAt) || !k.honestlyAwaited(slot) {
			continue
		}
		if k.heardAwaited[slot] = k.askedAt; len(k.heardAwaited) > 2*maxAwaited {
			delete(k.heardAwaited, slices.Min(slices.Collect(maps.Keys(k.heardAwaited))))
		}
	}
}

func (k *lookup) honestlyAwaited(slot uint64) bool {
	lists := func(host core.HostID) bool {
		return k.reports[host] != nil && slices.Contains(k.reports[host].Awaited, slot)
	}
	return slices.ContainsFunc(k.electorates, func(a tally.Agreement) bool { return a.IncludesHonest(membersWhere(a, lists)) })
}
