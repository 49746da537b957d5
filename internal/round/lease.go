package round

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/tally"
	"github.com/quarantine-mesh/qmesh/internal/wire"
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

// span is a range of numbers, both ends included.
type span struct{ from, to uint64 }

func (s span) has(n uint64) bool { return s.from <= n && n <= s.to && s != span{} }

// lease lets a host endorse without a sync. It syncs, ahead of use, a range of
// times in which the slots that it may vote in begin, and later incarnations stay
// out of that range whatever their clocks say. Older slots need no lease, because
// the same sync covered their entries in pendingTable. It is a range and not a
// high-water mark, so that a clock which once jumped ahead does not lock the host out.
type lease struct {
	env             *core.Env
	inherited       []span
	written, synced span
}

func (l *lease) load(env *core.Env) {
	l.env = env
	spans, _ := tally.Decode(env.Disk.Get(markTable, leaseKey), func(r *wire.Reader) []span {
		return wire.List(r, maxInherited+1, func(r *wire.Reader) span { return span{r.Uint(), r.Uint()} })
	})
	l.inherited = spans[max(0, len(spans)-maxInherited):]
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
	var w wire.Writer
	wire.PutList(&w, append(slices.Clip(l.inherited), want), func(w *wire.Writer, s span) {
		w.Uint(s.from)
		w.Uint(s.to)
	})
	l.env.Disk.Put(markTable, leaseKey, w)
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

// maxSpans bounds a spans.
const maxSpans = 256

// spans is a set of slots that may overstate: when full, it closes its narrowest gap.
type spans []span

func (s spans) has(n uint64) bool {
	at, found := s.search(n)
	return found || (at > 0 && s[at-1].to >= n)
}

func (s spans) search(n uint64) (int, bool) {
	return slices.BinarySearchFunc(s, n, func(s span, n uint64) int { return cmp.Compare(s.from, n) })
}

func (s *spans) add(n uint64) {
	if s.has(n) {
		return
	}
	at, _ := s.search(n)
	if at > 0 && (*s)[at-1].to+1 == n {
		(*s)[at-1].to = n
		return
	}
	all := slices.Insert(*s, at, span{n, n})
	if len(all) > maxSpans {
		narrowest := 1
		for i := 2; i < len(all); i++ {
			if all[i].from-all[i-1].to < all[narrowest].from-all[narrowest-1].to {
				narrowest = i
			}
		}
		all[narrowest-1].to = all[narrowest].to
		all = slices.Delete(all, narrowest, narrowest+1)
	}
	*s = all
}
