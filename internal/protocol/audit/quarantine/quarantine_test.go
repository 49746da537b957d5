package quarantine_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func start(edges string) *sim.Mesh {
	mesh := sim.New(sim.Options{Body: sim.Layout(edges), Seed: 1})
	mesh.Run(time.Second)
	return mesh
}

func accuse(finder, culprit *sim.Host) {
	finder.Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(culprit)) })
}

// offer has a host vouch for a proof to all its neighbours, whatever it is.
func offer(from, accused *sim.Host, p core.Proof) {
	from.Do(func(n *node.Node) {
		vouch := n.Env.Sign(proof.PurposeVouch, proof.VouchBody(p, 1))
		for _, to := range n.Env.Manifest().Neighbours(from.ID) {
			n.Env.Net.Send(core.Path{from.ID, to}, core.PortProof, core.ClassProof, quarantine.EncodeOffer(accused.Signer.Public(), &vouch, p))
		}
	})
}

func allHold(hosts []*sim.Host, culprit *sim.Host) func() bool {
	return func() bool {
		for _, host := range hosts {
			if !host.Node.Quarantine.Quarantined(culprit.ID) {
				return false
			}
		}
		return true
	}
}

func TestQuarantineTakesTheVoteAtOnceAndTheLinksAfterRoundsDrain(t *testing.T) {
	mesh := start("a-b b-c c-d d-a d-e")
	b, d, e := mesh.Host("b"), mesh.Host("d"), mesh.Host("e")
	accuse(mesh.Host("a"), b)
	if !mesh.RunUntil(time.Second, allHold(mesh.Hosts, b)) {
		t.Fatal("the proof did not spread")
	}
	keeper := e.Node.Quarantine
	if got := keeper.Carriage(b.ID); got != core.Carries {
		t.Errorf("before the drain: %v", got)
	}
	mesh.Run(3 * time.Second)
	if got := keeper.Carriage(b.ID); got != core.Removed {
		t.Errorf("after the drain: %v", got)
	}
	accuse(e, d)
	mesh.Run(3 * time.Second)
	for _, host := range mesh.Hosts {
		if k := host.Node.Quarantine; k.Carriage(b.ID) != core.Confined || k.Carriage(d.ID) != core.Confined {
			t.Errorf("%s has b %v and d %v, and both are needed now", host.Name, k.Carriage(b.ID), k.Carriage(d.ID))
		}
	}
}

func TestSidesThatEachRemovedTheOthersLastPathStillMeet(t *testing.T) {
	mesh := start("a-x x-b a-y y-b")
	a, b, x, y := mesh.Host("a"), mesh.Host("b"), mesh.Host("x"), mesh.Host("y")
	mesh.Partition(a.ID)
	mesh.Partition(b.ID)
	accuse(a, x)
	accuse(b, y)
	mesh.Run(20 * time.Second)
	if a.Node.Quarantine.Carriage(x.ID) != core.Removed || a.Node.Quarantine.Quarantined(y.ID) {
		t.Fatal("the partition did not hold")
	}
	mesh.Heal()
	mesh.Run(10 * time.Second)
	for _, host := range []*sim.Host{a, b} {
		if k := host.Node.Quarantine; k.Carriage(x.ID) != core.Confined || k.Carriage(y.ID) != core.Confined {
			t.Errorf("%s has x %v and y %v", host.Name, k.Carriage(x.ID), k.Carriage(y.ID))
		}
	}
}

func TestQuarantineSurvivesRestartsAndLostDisks(t *testing.T) {
	tooltest.Slow(t)
	mesh := sim.New(sim.Options{Body: prooftest.Grid(t, "grid118"), Seed: 1})
	mesh.Run(time.Second)
	host, culprits := mesh.Hosts[0], mesh.Hosts[50:110]
	for _, culprit := range culprits {
		accuse(host, culprit)
	}
	mesh.Run(10 * time.Second)

	host.Crash()
	host.Start()
	if got := len(host.Node.Quarantine.Records()); got != len(culprits) {
		t.Errorf("%d proofs came back from the disk", got)
	}
	host.Crash()
	host.Disk = sim.NewDisk()
	host.Start()
	if !mesh.RunUntil(5*time.Second, host.Node.Env.CatchUp.Complete) {
		t.Fatalf("still waiting for %v", host.Node.Env.CatchUp.Pending())
	}
	if got := len(host.Node.Quarantine.Records()); got != len(culprits) {
		t.Errorf("caught up with %d proofs of %d", got, len(culprits))
	}
}

func TestVouchingForAFalseProofConvictsButRepeatingATrueOneDoesNot(t *testing.T) {
	mesh := start("a-b b-c c-d d-a a-e")
	a, b, c, e := mesh.Host("a"), mesh.Host("b"), mesh.Host("c"), mesh.Host("e")
	accuse(a, e)
	for variant := range uint64(20) {
		offer(c, e, prooftest.Fork(e, e.ID, variant))
		offer(c, a, core.Proof{Kind: 200, Evidence: []byte("a newer format")})
		mesh.Run(100 * time.Millisecond)
	}
	offer(b, a, prooftest.Fork(b, a.ID, 0))
	mesh.Run(time.Second)
	for _, host := range []*sim.Host{a, mesh.Host("d")} {
		if records := host.Node.Quarantine.Records(); len(records) != 2 || records[0].Finding.Host != e.ID || records[1].Finding.Host != b.ID {
			t.Errorf("%s holds %d proofs; want one against e, then one against b", host.Name, len(records))
		}
	}
}

func TestColludersFloodsDelayNoRealProof(t *testing.T) {
	tooltest.Slow(t)
	mesh := sim.New(sim.Options{Body: prooftest.Grid(t, "grid118"), Seed: 2})
	mesh.Run(time.Second)
	colludes := func(host int) bool { return host%5 == 1 }
	var colluders, honest []*sim.Host
	for i, host := range mesh.Hosts {
		host.WorkTime = 4 * time.Millisecond
		if colludes(i) {
			colluders = append(colluders, host)
		}
	}
	// A proof is owed to the hosts that honest paths join to its finder.
	for _, i := range mesh.Chain.Latest().Graph().Without(colludes).Components()[0] {
		honest = append(honest, mesh.Hosts[i])
	}
	culprit := honest[0]
	var variant uint64
	var flood func()
	flood = func() {
		for i, colluder := range colluders {
			for range 10 {
				variant++
				other := colluders[(i+int(variant))%len(colluders)]
				// Both name a culprit that nobody knows, so neither can be dropped unchecked.
				offer(colluder, culprit, prooftest.Fork(other, other.ID, variant))
				offer(colluder, honest[1], prooftest.Fork(colluder, honest[1].ID, variant))
			}
		}
		mesh.After(20*time.Millisecond, flood)
	}
	flood()
	mesh.Run(time.Second)

	accuse(honest[len(honest)-1], culprit)
	if !mesh.RunUntil(500*time.Millisecond, allHold(honest, culprit)) {
		t.Error("the real proof was held up")
	}
	for _, host := range honest {
		if k := host.Node.Quarantine; len(k.Records()) > len(colluders)+1 || k.Quarantined(honest[1].ID) {
			t.Fatalf("%s holds %d proofs", host.Name, len(k.Records()))
		}
	}
}
