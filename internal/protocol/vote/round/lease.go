package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/term"
)

const (
	// leaseAhead is the most that a lease reaches past a slot's start. A restart costs votes for that long.
	leaseAhead = 2500 * time.Millisecond
	// leaseBehind is how far back it keeps reaching, so that a clock which steps back a little costs no sync.
	leaseBehind = 10 * time.Second
	// maxInherited is how many earlier incarnations' leases are kept.
	maxInherited = 16
)

// leaseRow begins the key of each authority's lease.
const leaseRow = "voting-lease"

// lease lets a host show a motion and cast a ballot without a sync. It syncs, ahead of use, a range of
// times in which the slots that it may vote in begin, and later incarnations stay
// out of that range whatever their clocks say. Older slots need no lease, because
// the same sync covered their entries in pendingTable. It is a range and not a
// high-water mark, so that a clock which once jumped ahead does not lock the host out.
type lease struct {
	env             *core.Env
	key             []byte
	inherited       []interval.Span // In the order of their incarnations.
	written, synced interval.Span
}

func loadLease(env *core.Env, id manifest.AuthorityID) *lease {
	key := append([]byte(leaseRow), core.RowPrefix(id)...)
	row := env.Disk.Get(term.MarkTable, key)
	stored, _ := tally.Decode(row, func(r *wire.Reader) []interval.Span { return wire.List(r, len(row), interval.ReadSpan) })
	l := &lease{env: env, key: key, inherited: stored[max(0, len(stored)-maxInherited):]}
	env.KeyEnded.Watch(l.giveUp)
	return l
}

// giveUp lets the next incarnation vote at once. A disk that has this last write also has every slot in which this one voted.
func (l *lease) giveUp() {
	l.written, l.synced = interval.Span{}, interval.Span{}
	l.env.Disk.Put(term.MarkTable, l.key, tally.Encode(interval.Set(l.inherited)))
}

func nanos(t time.Time) uint64 { return uint64(max(0, t.UnixNano())) }

// bars reports whether an earlier incarnation may have voted in a slot with this start.
func (l *lease) bars(start time.Time) bool {
	return slices.ContainsFunc(l.inherited, func(s interval.Span) bool { return s.Has(nanos(start)) })
}

// extend writes a lease that reaches from this slot into the next, for the next sync to cover.
func (l *lease) extend(a tally.Agreement) {
	want := interval.Span{From: nanos(a.Start()), Below: nanos(a.Start().Add(min(a.Period, leaseAhead))) + 1}
	if l.written.Has(want.From) && l.written.Has(want.Below-1) {
		return
	}
	if behind := uint64(leaseBehind); l.written.Below+behind > want.From && want.Below+behind >= l.written.Below {
		want.Below = max(want.Below, l.written.Below)
		want.From = min(want.From, max(l.written.From, want.Below-1-behind))
	}
	l.written = want
	l.env.Disk.Put(term.MarkTable, l.key, tally.Encode(interval.Set(append(slices.Clip(l.inherited), want))))
}

// covers reports whether a crash now would keep the next incarnation out of a slot with this start.
func (l *lease) covers(start time.Time) bool {
	return l.synced.Has(nanos(start)) && l.written.Has(nanos(start))
}

// sync is Disk.Sync, and notes which lease it made durable.
func (l *lease) sync(done func(error)) {
	written := l.written
	l.env.SyncVouched(func(err error) {
		if err == nil {
			l.synced = written
		}
		done(err)
	})
}
