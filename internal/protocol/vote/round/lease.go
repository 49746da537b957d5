package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// leaseAhead is the most that a lease reaches past a slot's start. A restart costs votes for that long.
	leaseAhead = 2500 * time.Millisecond
	// leaseBehind is how far back it keeps reaching, for authorities whose slots began earlier.
	leaseBehind = 10 * time.Second
	// maxInherited is how many earlier incarnations' leases are kept.
	maxInherited = 16
)

var leaseKey = []byte("lease")

// lease lets a host endorse without a sync. It syncs, ahead of use, a range of
// times in which the slots that it may vote in begin, and later incarnations stay
// out of that range whatever their clocks say. Older slots need no lease, because
// the same sync covered their entries in pendingTable. It is a range and not a
// high-water mark, so that a clock which once jumped ahead does not lock the host out.
type lease struct {
	env             *core.Env
	inherited       spans // In the order of their incarnations.
	written, synced span
}

func (l *lease) load(env *core.Env) {
	l.env = env
	stored, _ := tally.Decode(env.Disk.Get(markTable, leaseKey), readSpans)
	l.inherited = stored[max(0, len(stored)-maxInherited):]
}

func nanos(t time.Time) uint64 { return uint64(max(0, t.UnixNano())) }

// bars reports whether an earlier incarnation may have voted in a slot with this start.
func (l *lease) bars(start time.Time) bool {
	return slices.ContainsFunc(l.inherited, func(s span) bool { return s.has(nanos(start)) })
}

// barsFrom is bars for any slot from this start on.
func (l *lease) barsFrom(start time.Time) bool {
	return slices.ContainsFunc(l.inherited, func(s span) bool { return s.to >= nanos(start) })
}

// extend writes a lease that reaches from this slot into the next, for the next sync to cover.
func (l *lease) extend(a tally.Agreement) {
	want := span{nanos(a.Start()), nanos(a.Start().Add(min(a.Period, leaseAhead)))}
	if l.written.has(want.from) && l.written.has(want.to) {
		return
	}
	if behind := uint64(leaseBehind); l.written.to+behind >= want.from && want.to+behind >= l.written.to {
		want.to = max(want.to, l.written.to)
		want.from = min(want.from, max(l.written.from, want.to-behind))
	}
	l.written = want
	l.env.Disk.Put(markTable, leaseKey, tally.Encode(append(slices.Clip(l.inherited), want)))
}

// covers reports whether a crash now would keep the next incarnation out of a slot with this start.
func (l *lease) covers(start time.Time) bool {
	return l.synced.has(nanos(start)) && l.written.has(nanos(start))
}

// sync is Disk.Sync, and notes which lease it made durable.
func (l *lease) sync(done func(error)) {
	written := l.written
	l.env.Disk.Sync(func(err error) {
		if err == nil {
			l.synced = written
		}
		done(err)
	})
}
