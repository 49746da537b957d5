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

const square = "a-b b-c c-x x-a a-c b-y"

func TestReadmittedHostHoldsEveryProofBeforeItVotes(t *testing.T) {
	for _, restarts := range []int{0, 8} {
		mesh := start(square)
		a, x, y := mesh.Host("a"), mesh.Host("x"), mesh.Host("y")
		accuse(a, x)
		accuse(a, y)
		mesh.Run(5 * time.Minute)
		for range restarts {
			x.Crash()
			x.Start()
			mesh.Run(2 * time.Second)
		}
		mesh.Rekey(x, a, true)
		x.Start()
		if !mesh.RunUntil(5*time.Second, x.Node.Env.CatchUp.Complete) || !x.Node.Quarantine.Quarantined(y.ID) {
			t.Errorf("after %d restarts: it holds %d proofs, and waits for %q", restarts, len(x.Node.Quarantine.Records()), x.Node.Env.CatchUp.Pending())
		}
	}
}

func TestReplacedKeyVouchesForNothing(t *testing.T) {
	mesh := start(square)
	a, x := mesh.Host("a"), mesh.Host("x")
	old, guilt := x.Node.Env.Author(), prooftest.Guilt(mesh.Host("y"))
	mesh.Rekey(x, a, false)
	x.Start()
	mesh.Run(5 * time.Second)
	for _, p := range []core.Proof{prooftest.Fork(x, a.ID, 0), guilt} {
		vouch := old.Sign(proof.PurposeVouch, proof.VouchBody(p, 1))
		x.Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{x.ID, a.ID}, core.PortProof, core.ClassProof, quarantine.EncodeOffer(a.Signer.Public(), &vouch, p))
		})
		mesh.Run(time.Second)
	}
	for _, record := range a.Node.Quarantine.Records() {
		t.Errorf("a took the word of a replaced key, and holds that a host %s", record.Finding.Offence)
	}
}

func TestProofAgainstAReplacedKeyAlarmsEveryHostAndSparesTheNewKey(t *testing.T) {
	mesh := start(square)
	a, x, y := mesh.Host("a"), mesh.Host("x"), mesh.Host("y")
	guilt := prooftest.Guilt(x)
	mesh.Rekey(x, a, false)
	x.Start()
	mesh.Run(5 * time.Second)
	alarms := 0
	y.Node.Quarantine.Added.Watch(func(*quarantine.Record) { alarms++ })
	a.Do(func(n *node.Node) { n.Quarantine.Report(guilt) })
	mesh.Run(time.Second)
	if alarms != 1 || y.Node.Quarantine.Quarantined(x.ID) {
		t.Errorf("%d alarms, and the new key is quarantined: %v", alarms, y.Node.Quarantine.Quarantined(x.ID))
	}
	if !y.Node.Quarantine.RekeyedUnawares(x.ID) {
		t.Error("the operator is not told")
	}
	mesh.Rekey(x, a, true)
	mesh.Run(time.Second)
	if y.Node.Quarantine.RekeyedUnawares(x.ID) {
		t.Error("a rebuild has not ended the alarm")
	}
}

// The operator's tools refuse such a rotation. If it gets in, all hosts agree, whatever their disks and clocks.
func TestRotatedCulpritAlarmsEveryHostUntilItIsReadmitted(t *testing.T) {
	mesh := start(square)
	a, b, c, x, y := mesh.Host("a"), mesh.Host("b"), mesh.Host("c"), mesh.Host("x"), mesh.Host("y")
	guilty := x.Signer.Public()
	accuse(a, x)
	mesh.Run(time.Second)
	c.Crash() // It is handed the manifests while it is stopped.
	for range 2 {
		mesh.Rekey(x, a, false)
		x.Start()
		mesh.Run(5 * time.Second)
	}
	b.Crash()
	y.Crash()
	c.Chain, y.Disk = a.Chain, sim.NewDisk()
	for _, h := range []*sim.Host{b, c, y} {
		h.Start()
	}
	mesh.Run(5 * time.Second)
	for _, h := range []*sim.Host{a, b, c, y} {
		if k, number := h.Node.Quarantine, h.Node.Env.Manifest().Number; number != 3 || k.Quarantined(x.ID) || !k.RekeyedUnawares(x.ID) {
			t.Errorf("%s has manifest %d, shuts the new key out: %v, and is alarmed: %v", h.Name, number, k.Quarantined(x.ID), k.RekeyedUnawares(x.ID))
		}
		if _, _, convicted := h.Node.Quarantine.Convicted(guilty); !convicted {
			t.Errorf("the rotation has cleared the guilty key on %s", h.Name)
		}
	}
	mesh.Rekey(x, a, true)
	x.Start()
	mesh.Run(5 * time.Second)
	mesh.Rekey(x, a, false)
	x.Start()
	mesh.Run(5 * time.Second)
	for _, h := range mesh.Hosts {
		if k := h.Node.Quarantine; k.Quarantined(x.ID) || k.RekeyedUnawares(x.ID) {
			t.Errorf("%s still holds the proof against x after its readmission", h.Name)
		}
	}
}

func TestThiefOfARetiredKeyCannotBackdateAQuarantine(t *testing.T) {
	mesh := start(square)
	a, b, x := mesh.Host("a"), mesh.Host("b"), mesh.Host("x")
	old, guilt := x.Signer.Public(), prooftest.Guilt(x)
	mesh.Rekey(x, a, false)
	x.Start()
	mesh.Run(5 * time.Second)
	b.Do(func(n *node.Node) {
		vouch := n.Env.Sign(proof.PurposeVouch, proof.VouchBody(guilt, 1))
		n.Env.Net.Send(core.Path{b.ID, a.ID}, core.PortProof, core.ClassProof, quarantine.EncodeOffer(old, &vouch, guilt))
	})
	mesh.Run(time.Second)
	a.Crash()
	a.Start()
	mesh.Run(time.Second)
	for _, h := range []*sim.Host{a, mesh.Host("c")} {
		if k := h.Node.Quarantine; k.Quarantined(x.ID) || !k.RekeyedUnawares(x.ID) {
			t.Errorf("%s quarantines the new key: %v, and is alarmed: %v", h.Name, k.Quarantined(x.ID), k.RekeyedUnawares(x.ID))
		}
	}
}

func TestReadmissionRaisesNoAlarmOnHostsThatLearnOfTheProofAfterwards(t *testing.T) {
	mesh := start(square)
	a, b, x, y := mesh.Host("a"), mesh.Host("b"), mesh.Host("x"), mesh.Host("y")
	accuse(a, x)
	mesh.Run(time.Second)
	mesh.Rekey(x, a, true)
	mesh.Run(time.Second)
	b.Crash()
	y.Crash()
	y.Disk = sim.NewDisk()
	b.Start()
	y.Start()
	mesh.Run(5 * time.Second)
	if k := y.Node.Quarantine; len(k.Records()) != 1 || k.RekeyedUnawares(x.ID) {
		t.Errorf("y holds %d proofs, and is alarmed: %v", len(k.Records()), k.RekeyedUnawares(x.ID))
	}
}

// A true proof under a false label convicts nobody new, and its check may have rebuilt a manifest.
func TestNeighbourThatMislabelsAProofWaitsLongForItsNextCheck(t *testing.T) {
	mesh := start("a-x a-y a-z")
	a, x, y, z := mesh.Host("a"), mesh.Host("x"), mesh.Host("y"), mesh.Host("z")
	accuse(a, y)
	offer(x, a, prooftest.Guilt(y))
	offer(x, z, prooftest.Guilt(z))
	if mesh.RunUntil(5*time.Second, allHold(mesh.Hosts[:1], z)) || !mesh.RunUntil(10*time.Second, allHold(mesh.Hosts[:1], z)) {
		t.Errorf("the next offer was checked after %v", mesh.Now())
	}
}

func TestThiefOfARetiredKeyShutsNobodyOutThroughAHostThatMissedTheRotation(t *testing.T) {
	for _, clockError := range []time.Duration{0, -time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) { stealRetiredKey(t, clockError) })
	}
}

func stealRetiredKey(t *testing.T, clockError time.Duration) {
	mesh := start("a-x a-b b-y")
	a, b, x, y := mesh.Host("a"), mesh.Host("b"), mesh.Host("x"), mesh.Host("y")
	y.ClockError = clockError
	guilt := prooftest.Guilt(x)
	b.Crash()
	mesh.Rekey(x, a, false)
	x.Start()
	mesh.Run(5 * time.Second)
	y.Do(func(n *node.Node) { n.Quarantine.Report(guilt) })
	mesh.Run(time.Second)
	b.Start()
	for range 2 {
		mesh.Run(5 * time.Second)
		for _, h := range []*sim.Host{a, b, y} {
			if k := h.Node.Quarantine; k.Quarantined(x.ID) || !k.RekeyedUnawares(x.ID) {
				t.Errorf("%s shuts the new key out: %v, and is alarmed: %v", h.Name, k.Quarantined(x.ID), k.RekeyedUnawares(x.ID))
			}
		}
		y.Crash()
		y.Start()
	}
}

func TestFurtherRotationsEndNoAlarm(t *testing.T) {
	mesh := start(square)
	a, x := mesh.Host("a"), mesh.Host("x")
	rotate := func() {
		mesh.Rekey(x, a, false)
		x.Start()
		mesh.Run(2 * time.Second)
	}
	rotate()
	guilt := prooftest.Guilt(x)
	rotate()
	a.Do(func(n *node.Node) { n.Quarantine.Report(guilt) })
	mesh.Run(time.Second)
	rotate()
	for _, h := range mesh.Hosts {
		if !h.Node.Quarantine.RekeyedUnawares(x.ID) {
			t.Errorf("%s no longer tells the operator", h.Name)
		}
	}
}

func TestAllHostsLearnTheAnnouncementOfAHostThatIsReadmittedLater(t *testing.T) {
	mesh := start(square)
	a, x, y := mesh.Host("a"), mesh.Host("x"), mesh.Host("y")
	accuse(a, x)
	mesh.Run(time.Second)
	mesh.Rekey(x, a, false)
	x.Start()
	mesh.Run(5 * time.Second)
	draft := a.Chain.Latest().Next(sim.Epoch, "")
	draft.SetRotations(a.Chain.Latest(), x.ID)
	draft.Sign(a.Chain.Latest().Suite.NewSigner(mesh.Operator.Signing))
	a.Install(tooltest.Must(a.Chain.Extend(draft.Encode())))
	mesh.Run(5 * time.Second)
	if _, err := y.Node.Presence.Shared(x.ID); err != nil {
		t.Errorf("y cannot seal a message for x: %v", err)
	}
}
