package host_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/link"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// besideB starts a mesh in which most hosts reach each other without b, and e reaches only b.
func besideB(t *testing.T) *hosttest.Mesh {
	m := hosttest.Start(t, sim.Layout("a-b b-c c-d d-a b-e"))
	m.AwaitReady("a", "b", "c", "d", "e")
	return m
}

// dropLinksAsKeyEnds has b's links fail just before it would hand a manifest on.
func dropLinksAsKeyEnds(m *hosttest.Mesh) {
	m.Do("b", func(n *node.Node) {
		neighbours := n.Env.Manifest().Neighbours(n.Env.Self)
		n.Env.KeyEnded.Watch(func() {
			for _, neighbour := range neighbours {
				n.Env.Links.Reset(neighbour)
			}
			_ = n.Env.Links.(*link.Links).Listener.Close() // Or a neighbour would dial again, and get it in the greeting.
			time.Sleep(time.Millisecond)
		})
	})
}

func TestPublishedRotationSpreadsThoughItsHostLosesItsLinksAsItTakesIt(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		at       string
		restarts bool
	}{
		"published there":      {"b", false},
		"published behind it":  {"e", false},
		"and then it restarts": {"b", true},
	} {
		t.Run(name, func(t *testing.T) {
			hosttest.Test(t, func(t *testing.T) {
				m := besideB(t)
				dropLinksAsKeyEnds(m)
				must(t, publish(t, m, c.at, rotateB(t, m)))
				if c.restarts {
					m.Stop("b")
					m.Start("b")
				}
				awaitManifest(t, m, "d", 2)
				awaitLink(t, m, "a", 1)
			})
		})
	}
}

func TestRotationThatAStoppedHostWasGivenByHandDoesNotSpread(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := besideB(t)
		m.Stop("b")
		m.Stop("e")
		must(t, m.Folder("b").SaveChain(tooltest.Must(m.Chain.Extend(rotateB(t, m)))))
		m.Start("b")
		time.Sleep(20 * time.Second)
		m.Do("a", func(n *node.Node) {
			if n.Env.Manifest().Number != 1 {
				t.Error("a has taken a rotation that nobody has judged")
			}
		})
	})
}

func TestRotationIsNotTakenForARestoreBesideADeadNeighbour(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := besideB(t)
		m.Stop("e")
		time.Sleep(30 * time.Second)
		m.Do("b", func(n *node.Node) { n.Env.DoubtDisk() })
		takeNewKeyAtB(t, m)
		time.Sleep(11 * time.Second)
		_, err := m.Agent("b").Describe(hosttest.Context(t))
		must(t, err)
	})
}
