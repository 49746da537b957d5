package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// resumption is what befalls host a as its one link drops.
type resumption struct {
	// rewound puts its log back, and untold has its neighbour show it no block.
	rewound, untold bool
	// The two clocks move on by these.
	own, neighbours time.Duration
}

func TestAHostThatIsResumedFromASnapshotIsNotQuarantined(t *testing.T) {
	tooltest.Slow(t)
	resumption{rewound: true}.play(t)
}

func TestAResumedHostIsNotQuarantinedByANeighbourThatShowsItNothing(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "K17", "a is quarantined")
	resumption{rewound: true, untold: true}.play(t)
}

func TestAResumedHostThatIsShownNoBlockGoesByTheTimeThatItMissed(t *testing.T) {
	tooltest.Slow(t)
	t.Run("its clock was set", resumption{rewound: true, untold: true, own: 10 * time.Second, neighbours: 10 * time.Second}.play)
	t.Run("its clock is the snapshot's", resumption{rewound: true, untold: true, neighbours: 10 * time.Second}.play)
	t.Run("its neighbour hides the time", resumption{rewound: true, untold: true, own: 10 * time.Second}.play)
}

func TestAHostThatHasMissedTimeGoesOnOnceAllNeighboursShowBlocksThatItKnows(t *testing.T) {
	resumption{own: 10 * time.Second, neighbours: 10 * time.Second}.play(t)
}

func (r resumption) play(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.New(t, sim.Layout("a-b"))
		m.KeepVouchers = true
		var resumed atomic.Bool
		for i, step := range []time.Duration{r.own, r.neighbours} {
			m.Wall = func() time.Time {
				if resumed.Load() {
					return time.Now().Add(step)
				}
				return time.Now()
			}
			m.Start([]string{"a", "b"}[i])
		}
		talk := func() {
			awaitLink(t, m, "a", 1)
			for range 50 {
				m.Do("a", func(n *node.Node) { n.Relay.Send(core.Path{0, 1}, core.PortRelay, core.ClassRound, nil) })
				time.Sleep(200 * time.Millisecond)
			}
		}
		if r.untold {
			m.Do("b", func(n *node.Node) { n.Env.Reminders = nil })
		}
		var snapshot *block.Builder
		var first core.Incarnation
		m.Do("a", func(n *node.Node) { snapshot, first = n.Relay.Builder.Clone(), n.Env.Incarnation })
		talk()
		m.Do("a", func(n *node.Node) {
			n.Env.LinkDown.Watch(func(neighbour core.HostID) {
				if r.rewound {
					*n.Relay.Builder = *snapshot.Clone()
					n.Relay.Builder.Forget(neighbour)
				}
			})
			resumed.Store(true)
			n.Env.Links.Reset(1)
		})
		time.Sleep(10 * time.Second)
		talk()
		m.Do("b", func(n *node.Node) {
			if n.Env.Standing.Quarantined(0) {
				t.Error("a is quarantined")
			}
		})
		m.Do("a", func(n *node.Node) {
			if n.Env.Continues != 0 {
				t.Error("a trusts a disk that went back with its voucher")
			}
			if !r.rewound && n.Env.Incarnation != first {
				t.Error("a has started again for nothing")
			}
		})
	})
}
