package fleet

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Sample records what every process has used, and what every host has counted.
// A host that has not answered when ctx ends is left out. The samples are
// recorded as taken lead later, for a caller that samples that much early.
func (f *Fleet) Sample(ctx context.Context, lead time.Duration) {
	var asking sync.WaitGroup
	for _, m := range f.local {
		asking.Go(func() { m.sample(ctx, lead) })
	}
	asking.Wait()
}

func (m *Member) sample(ctx context.Context, lead time.Duration) {
	m.mu.Lock()
	for _, p := range m.running() {
		m.sampleUsage(p, lead)
	}
	m.record(func(r *history.Record, now history.Time) {
		for link, peer := range m.condition.State.Peers {
			r.LinkUse = append(r.LinkUse, history.LinkUse{From: m.Host, To: peer.Host, At: now + lead, Sent: m.fleet.meter.Sent(m.Host, link)})
		}
	})
	main, paused := m.main, m.condition.Paused
	m.mu.Unlock()
	if main == nil || paused {
		return
	}
	answer, err := m.Operator.Counters(ctx, connect.NewRequest(&qmeshv1.CountersRequest{}))
	if err != nil {
		return
	}
	c := answer.Msg
	m.record(func(r *history.Record, now history.Time) {
		r.Counters = append(r.Counters, history.Counters{
			Host: m.Host, Process: main.number, At: now + lead,
			VoteBytes: int64(c.GetVoteBytesRelayed()), Ballots: int64(c.GetBallotsRelayed()),
			LinkBytes: int64(c.GetLinkBytes()), AuditBytes: int64(c.GetAuditBytes()), AuditCPU: time.Duration(c.GetAuditCpuNs()),
		})
	})
}

// One host in queuedOneIn has its waits for a core read. To list all hosts' threads would hold up the next proposals on a full machine.
const queuedOneIn = 16

// sampleUsage needs m.mu. A twin's link and disk bytes count as the main process's, since they share a meter.
func (m *Member) sampleUsage(p *process, lead time.Duration) {
	if m.Host%queuedOneIn == 0 {
		p.queued = max(p.queued, p.Queued())
	}
	used := p.Usage()
	sample := history.Usage{Host: m.Host, Process: p.number, CPU: used.CPU, RSS: used.PeakRSS, KernelDiskBytes: used.Written, Queued: p.queued}
	if p == m.main {
		now := m.fleet.meter.Read(m.Host)
		sample.LinkBytes, sample.DiskBytes, sample.Emulation = now.Sent-p.before.Sent, now.Written-p.before.Written, now.Emulation-p.before.Emulation
	}
	m.record(func(r *history.Record, now history.Time) {
		sample.At = now + lead
		r.Usage = append(r.Usage, sample)
	})
}

// AwaitProfiles returns once the running hosts have written their profiles, or ctx ends.
func (f *Fleet) AwaitProfiles(ctx context.Context) {
	for _, m := range f.local {
		for m.profiling() && ctx.Err() == nil {
			time.Sleep(readyPoll)
		}
	}
}

func (m *Member) profiling() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.main != nil && !m.condition.Paused && !m.main.profiled.Load()
}
