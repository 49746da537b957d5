package host_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestAHostThatIsResumedFromASnapshotIsNotQuarantined(t *testing.T) { resumeSnapshot(t, true) }

func TestAResumedHostIsNotQuarantinedByANeighbourThatShowsItNothing(t *testing.T) {
	tooltest.ExpectFailure(t, "K17", "a is quarantined")
	resumeSnapshot(t, false)
}

func resumeSnapshot(t *testing.T, reminded bool) {
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := hosttest.Start(t, sim.Layout("a-b"))
		talk := func() {
			awaitLink(t, m, "a", 1)
			for range 50 {
				m.Do("a", func(n *node.Node) { n.Relay.Send(core.Path{0, 1}, core.PortRelay, core.ClassRound, nil) })
				time.Sleep(200 * time.Millisecond)
			}
		}
		if !reminded {
			m.Do("b", func(n *node.Node) { n.Env.Reminders = nil })
		}
		var snapshot *block.Builder
		m.Do("a", func(n *node.Node) { snapshot = n.Relay.Builder.Clone() })
		talk()
		m.Do("a", func(n *node.Node) {
			n.Env.LinkDown.Watch(func(neighbour core.HostID) {
				*n.Relay.Builder = *snapshot.Clone()
				n.Relay.Builder.Forget(neighbour)
			})
			n.Env.Links.Reset(1)
		})
		time.Sleep(10 * time.Second)
		talk()
		m.Do("b", func(n *node.Node) {
			if n.Env.Standing.Quarantined(0) {
				t.Error("a is quarantined")
			}
		})
	})
}
