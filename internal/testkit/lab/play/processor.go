package play

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// processor is the loop of one incarnation, on which work takes the time that `qmesh plan` reckons with.
// Timers ring late while it is busy, and its overload follows from that, as on a real host.
type processor struct {
	core.Loop
	member  *member
	machine *machine
	node    *node.Node

	votes int
	// paid is the price of the work that it has waited for. busy is set while it waits.
	paid time.Duration
	busy bool
	// worked is how long all that took, without the waits for a core.
	worked time.Duration

	overload pace.Overload
	use      pace.Busy
	rangAt   time.Duration
}

// newProcessor comes before the cores, so that a batch is paid for before its frames are written.
func newProcessor(m *member, p *machine, env *core.Env) *processor {
	c := &processor{Loop: env.Loop, member: m, machine: p}
	env.Loop = c
	env.Flush.Watch(c.pay)
	return c
}

func (c *processor) meter(n *node.Node) {
	c.node = n
	n.Rounds.Motions.Watch(func(round.Open) { c.votes++ })
}

// work returns all that the incarnation has done.
func (c *processor) work() sizing.Work {
	s, junction := c.node.Relay.Stats(), c.node.Gather.Stats().Junction
	return sizing.Work{
		Blocks: float64(s.Blocks), Frames: float64(s.FramesSent + s.FramesReceived), KiB: float64(s.BytesSent+s.BytesReceived) / 1024,
		Signatures: float64(s.Signatures), Bundles: float64(junction.Checked),
		Packets: float64(s.Delivered[core.ClassRound].Packets), Votes: float64(c.votes),
	}
}

// pay holds the host's events and frames back for as long as its work since the last batch takes.
func (c *processor) pay() {
	m, p, total := c.member, c.machine, c.work().Price()
	if total == c.paid {
		return
	}
	m.charge(total - c.paid)
	work := m.takes(total - c.paid)
	wait := m.cores.take(m.mesh.Now(), work)
	c.paid, c.busy, p.BusyUntil = total, true, m.mesh.Now()+wait
	p.Pause()
	m.mesh.After(wait, func() {
		c.busy, c.worked = false, c.worked+work
		m.pauseOrResume(p)
	})
}

// After implements core.Loop. The first timer of a batch says how late the host is.
func (c *processor) After(d time.Duration, f func()) core.Timer {
	due := c.Now() + max(d, 0)
	return c.Loop.After(d, func() {
		if now := c.Now(); now != c.rangAt {
			c.rangAt = now
			c.overload.Note(now, now-due)
		}
		f()
	})
}

// Overload implements core.Loop.
func (c *processor) Overload() time.Duration { return c.overload.Wait() }

// Used implements core.Loop.
func (c *processor) Used() time.Duration { return c.worked }

// Busy implements core.Loop.
func (c *processor) Busy() time.Duration {
	all, idle := c.member.cores.times(c.member.mesh.Now())
	return c.use.Total(c.Now(), pace.ProcessorTimes{Idle: idle, All: all, Wanted: c.worked})
}
