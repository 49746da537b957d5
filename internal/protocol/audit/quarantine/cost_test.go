package quarantine_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/gossip"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// every has a host act at each interval, for as long as it runs.
func every(interval time.Duration, host *sim.Host, act func(*node.Node)) {
	host.Do(func(n *node.Node) {
		act(n)
		n.Env.After(interval, func() { every(interval, host, act) })
	})
}

type countingSuite struct {
	keys.Suite
	checks *int
}

func (s countingSuite) Verify(key keys.Public, digest keys.Hash, sig keys.Signature) bool {
	*s.checks++
	return s.Suite.Verify(key, digest, sig)
}

func TestFalseProofsWithoutAVouchCostOnlyTheirSenderItsTurn(t *testing.T) {
	suite := countingSuite{sim.Cheap, new(int)}
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d"), Suite: suite})
	mesh.Run(time.Second)
	a, liar, culprit, honest := mesh.Host("a"), mesh.Host("b"), mesh.Host("c"), mesh.Host("d")
	*suite.checks = 0
	every(time.Millisecond, a, func(n *node.Node) { n.Quarantine.ReportFrom(liar.ID, prooftest.Fork(liar, honest.ID, 0)) })
	mesh.Run(2 * time.Second)
	if *suite.checks > 20 {
		t.Errorf("2000 false proofs cost %d checks", *suite.checks)
	}
	a.Do(func(n *node.Node) { n.Quarantine.ReportFrom(honest.ID, prooftest.Guilt(culprit)) })
	if !mesh.RunUntil(100*time.Millisecond, allHold(mesh.Hosts, culprit)) {
		t.Error("another host's true proof was held up")
	}
}

func TestNeighbourThatKeepsAskingForAllProofsGetsThemAtALimitedRate(t *testing.T) {
	for _, c := range []struct {
		removed bool
		most    int
	}{{false, 65}, {true, 8}} {
		mesh := start("a-b a-c")
		a, asker := mesh.Host("a"), mesh.Host("b")
		accuse(a, mesh.Host("c"))
		if c.removed {
			accuse(a, asker)
		}
		mesh.Run(5 * time.Second)
		offers := 0
		asker.Node.Env.Ports[core.PortProof] = func(p core.Packet) {
			if _, err := quarantine.DecodeOffer(p.Payload); err == nil {
				offers++
			}
		}
		every(100*time.Millisecond, asker, func(n *node.Node) {
			n.Env.Net.Send(core.Path{asker.ID, a.ID}, core.PortProof, core.ClassProof, gossip.EncodeSummary(nil))
		})
		every(5*time.Second, asker, func(n *node.Node) { n.Env.Links.Reset(a.ID) })
		mesh.Run(time.Minute)
		if answers := offers / len(a.Node.Quarantine.Records()); answers == 0 || answers > c.most {
			t.Errorf("removed %t: 600 summaries were answered %d times", c.removed, answers)
		}
	}
}

func TestRemovedHostGetsATrickleThoughItReconnectsAndReachesNoOtherCore(t *testing.T) {
	mesh := start("a-b a-c")
	a, rogue := mesh.Host("a"), mesh.Host("b")
	accuse(a, rogue)
	mesh.Run(5 * time.Second)
	taken := 0
	a.Node.Env.Ports[core.PortPresence] = func(p core.Packet) { taken += len(p.Payload) }
	for port := range core.NumPorts {
		if port != core.PortPresence && port != core.PortProof {
			a.Node.Env.Ports[port] = func(p core.Packet) {
				if p.Origin == rogue.ID {
					t.Fatalf("its packet reached port %d", port)
				}
			}
		}
	}
	rogue.Node.Env.LinkUp.Watch(func(core.HostID) {
		env := rogue.Node.Env
		for port := range core.NumPorts {
			env.Net.Send(core.Path{rogue.ID, a.ID}, port, core.ClassProof, []byte{9})
		}
		for range 30 {
			env.Net.Send(core.Path{rogue.ID, a.ID}, core.PortPresence, core.ClassProof, make([]byte, core.MaxPayload))
		}
		env.After(20*time.Millisecond, func() { env.Links.Reset(a.ID) })
	})
	mesh.ResetLink(a.ID, rogue.ID)
	mesh.Run(30 * time.Second)
	if rate := taken / 30; rate == 0 || rate > 300<<10 {
		t.Errorf("its neighbour took %d bytes a second", rate)
	}
}
