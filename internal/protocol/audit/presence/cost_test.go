package presence_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// farLoad has host e send d a packet from a higher incarnation five times a second. It returns
// the bytes a second on the far link a-b, after the first burst.
func farLoad(t *testing.T, quarantined bool, packet func(later *core.Env) []byte) int {
	t.Helper()
	mesh := start()
	rogue, far := mesh.Host("e"), mesh.Link(mesh.Host("a").ID, mesh.Host("b").ID)
	if quarantined {
		mesh.Host("d").Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(rogue)) })
	}
	env := rogue.Node.Env
	env.Ports[core.PortPresence] = func(core.Packet) {} // Or it would move past its own inventions.
	for _, host := range mesh.Hosts {
		host.Node.Env.Ports[core.PortWitness] = func(core.Packet) {}
	}
	mesh.Run(5 * time.Second)
	later := &core.Env{Self: env.Self, Incarnation: env.Incarnation, Signer: env.Signer, Chain: env.Chain}
	var send func()
	send = func() {
		later.Incarnation.Number++
		env.Net.Send(core.Path{rogue.ID, mesh.Host("d").ID}, core.PortPresence, core.ClassProof, packet(later))
		env.After(200*time.Millisecond, send)
	}
	rogue.Do(func(*node.Node) { send() })
	if !quarantined {
		mesh.Run(10 * time.Second)
	}
	far.Bytes = 0
	mesh.Run(300 * time.Second)
	return far.Bytes / 300
}

func TestEverHigherIncarnationsLoadNoFarLink(t *testing.T) {
	tooltest.Slow(t)
	calm := farLoad(t, true, func(*core.Env) []byte { return nil }) // Audits, and comparisons of proofs.
	for name, packet := range map[string]func(*core.Env) []byte{
		"large statements": func(later *core.Env) []byte {
			s := later.Sign("anything", make([]byte, 32000))
			return presence.EncodeOrphan(s.Encode())
		},
		"announcements": func(later *core.Env) []byte {
			s := later.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(sim.Epoch, core.Incarnation{}, keys.SealKey{}))
			return presence.EncodeNews(s.Encode())
		},
	} {
		unproved, removed := farLoad(t, false, packet), farLoad(t, true, packet)
		if unproved > calm+600 || removed > calm+20 {
			t.Errorf("%s: a far link carries %d bytes a second, and %d if the sender is removed; %d when calm", name, unproved, removed, calm)
		}
	}
}

func TestRemovedHostsStatementsGoNoFurtherThanItsNeighbours(t *testing.T) {
	mesh := start()
	b, e := mesh.Host("b"), mesh.Host("e")
	b.Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(e)) })
	mesh.Run(5 * time.Second)
	before := e.Node.Env.Incarnation
	e.Crash()
	e.Start()
	b.Crash() // A new connection compares all that its ends hold.
	b.Start()
	mesh.Run(5 * time.Second)
	if near, _ := mesh.Host("d").Node.Presence.Newest(e.ID); near != e.Node.Env.Incarnation {
		t.Error("its neighbour does not know its incarnation")
	}
	for _, name := range []string{"a", "b", "c"} {
		if far, _ := mesh.Host(name).Node.Presence.Newest(e.ID); far.Compare(before) > 0 {
			t.Errorf("%s was told of its restart", name)
		}
	}
}

func TestForgedAnnouncementsSpendOnlyTheirSendersChecks(t *testing.T) {
	suite := countingSuite{sim.Cheap, new(atomic.Int64)}
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c"), Suite: suite})
	mesh.Run(time.Second)
	liar, c := mesh.Host("a"), mesh.Host("c")
	suite.checks.Store(0)
	liar.Do(func(n *node.Node) {
		for number := range uint64(1000) {
			forged := core.Statement{Purpose: incarnation.PurposeAnnouncement, Manifest: 1, Host: c.ID, Incarnation: core.Incarnation{Number: 1<<63 + number},
				Body: incarnation.AnnouncementBody(sim.Epoch, core.Incarnation{}, keys.SealKey{})}
			n.Env.Net.Send(core.Path{liar.ID, 1}, core.PortPresence, core.ClassProof, presence.EncodeNews(forged.Encode()))
		}
	})
	c.Crash()
	c.Start()
	mesh.Run(900 * time.Millisecond)
	wantKnownEverywhere(t, mesh, c)
	if checks := suite.checks.Load(); checks > 100 {
		t.Errorf("1000 forgeries cost %d checks", checks)
	}
}
