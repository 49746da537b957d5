package quarantine_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// behindCulprits convicts x and w, which alone join y to the rest. They then forget that, so they bring y no proof and sign that there is none.
func behindCulprits(t *testing.T) (mesh *sim.Mesh, backup *sim.Disk) {
	mesh = start("a-b b-c c-d d-a c-x d-w x-y w-y")
	backup = mesh.Host("y").Disk.Copy()
	for _, name := range []string{"x", "w"} {
		accuse(mesh.Host("a"), mesh.Host(name))
		if !mesh.RunUntil(time.Second, allHold(mesh.Hosts, mesh.Host(name))) {
			t.Fatal("the proof did not spread")
		}
	}
	mesh.Run(5 * time.Second)
	mesh.Host("y").Crash()
	for _, name := range []string{"x", "w"} {
		h := mesh.Host(name)
		h.Crash()
		h.Disk, h.Build = backup.Copy(), func(env *core.Env) *node.Node {
			n := node.New(env)
			take := env.Ports[core.PortProof]
			env.Ports[core.PortProof] = func(p core.Packet) {
				if p.Origin == mesh.Host("y").ID {
					take(p)
				}
			}
			return n
		}
		h.Start()
	}
	return mesh, backup
}

func TestHostBehindCulpritsLearnsOfThemAgainAfterALostOrRestoredDisk(t *testing.T) {
	for _, lost := range []bool{true, false} {
		mesh, disk := behindCulprits(t)
		y := mesh.Host("y")
		if y.Disk = disk; lost {
			y.Disk = sim.NewDisk()
		}
		y.Start()
		knows := func() bool { return len(y.Node.Quarantine.Records()) == 2 }
		if !mesh.RunUntil(20*time.Second, func() bool { return knows() || lost && y.Node.Env.CatchUp.Complete() }) || !knows() {
			t.Errorf("with a disk that is lost (%v), it holds %d of 2 proofs", lost, len(y.Node.Quarantine.Records()))
		}
		if !mesh.RunUntil(20*time.Second, y.Node.Env.CatchUp.Complete) {
			t.Errorf("it still waits for %q", y.Node.Env.CatchUp.Pending())
		}
	}
}

func TestBlankHostThatHearsOnlyCulpritsTakesNoCommandThoughItRestarts(t *testing.T) {
	hearOnlyCulprits(t, false)
}

func hearOnlyCulprits(t *testing.T, restored bool) {
	mesh, backup := behindCulprits(t)
	x, y := mesh.Host("x"), mesh.Host("y")
	for _, culprit := range []*sim.Host{x, mesh.Host("w")} {
		build := culprit.Node.Relay.Build
		culprit.Node.Relay.Build = func(draft *block.Draft) block.Built {
			for i := range draft.Slices {
				if draft.Slices[i].To != y.ID {
					draft.Slices[i].Packets = nil
				}
			}
			return build(draft)
		}
	}
	if y.Disk = sim.NewDisk(); restored {
		y.Disk = backup
	}
	y.Start()
	mesh.Run(10 * time.Second)
	y.Crash()
	y.Start()
	y.Do(func(n *node.Node) {
		n.Mailbox.Attach(mailbox.AgentID(y.ID), func(u mailbox.Update) bool {
			if len(u.Deliveries) > 0 {
				t.Error("the culprit's command was handed to an agent")
			}
			return true
		}, func(error) {}).Receive()
	})
	payloads, err := mailbox.Pack([][]byte{[]byte("open breaker 7")})
	if err != nil {
		t.Fatal(err)
	}
	x.Do(func(n *node.Node) {
		stream := mailbox.Stream{From: mailbox.AgentID(x.ID), To: mailbox.AgentID(y.ID), Session: 1}
		n.Mailbox.Attach(stream.From, func(mailbox.Update) bool { return true }, func(error) {}).Send(mailbox.Batch{Stream: stream, First: 1, Payloads: payloads, Expiry: time.Minute})
	})
	if mesh.RunUntil(time.Minute, y.Node.Env.CatchUp.Complete) {
		t.Error("it has caught up on the culprits' word")
	}
}

func TestBlankHostAsksBeyondAConfinedCulpritAtOnce(t *testing.T) {
	mesh := start("a-b b-x x-c c-d")
	a := mesh.Host("a")
	accuse(mesh.Host("b"), mesh.Host("x"))
	mesh.Run(5 * time.Second)
	a.Crash()
	a.Disk = sim.NewDisk()
	a.Start()
	if a.Node.Quarantine.Informed() || !mesh.RunUntil(400*time.Millisecond, a.Node.Quarantine.Informed) {
		t.Error("it did not wait, or waited for a second asking")
	}
}

func TestHostThatHasHeardOfTheProofsNeedsNoWitnessAfterAPowerCut(t *testing.T) {
	mesh := start("a-b b-c c-d")
	a := mesh.Host("a")
	for range 8 { // A crash may keep what was not synced.
		mesh.Heal()
		a.Crash()
		a.Disk = sim.NewDisk()
		a.Start()
		if !mesh.RunUntil(20*time.Second, a.Node.Quarantine.Informed) {
			t.Fatal("it heard no witnesses")
		}
		a.Crash()
		mesh.Partition(a.ID)
		if a.Start(); !a.Node.Quarantine.Informed() {
			t.Fatal("it waits for witnesses again")
		}
	}
}

func TestOneHostsQuestionsLeaveABlankHostItsAnswers(t *testing.T) {
	mesh := start("a-b x-b b-c c-d")
	a, x := mesh.Host("a"), mesh.Host("x")
	x.Node.Env.Ports[core.PortProof] = func(core.Packet) {}
	path := core.Path{x.ID, mesh.Host("b").ID, mesh.Host("c").ID, mesh.Host("d").ID}
	var pester func()
	pester = func() {
		x.Do(func(n *node.Node) {
			for _, way := range []core.Path{path[:3], path} {
				n.Env.Net.Send(way, core.PortProof, core.ClassRound, []byte{2, 0, 0, 0, 0, 0, 0, 0, 0})
			}
		})
		mesh.After(7*time.Millisecond, pester)
	}
	pester()
	mesh.Run(time.Second + 30*time.Millisecond)
	a.Crash()
	a.Disk = sim.NewDisk()
	if a.Start(); !mesh.RunUntil(2*time.Second, a.Node.Quarantine.Informed) {
		t.Error("it has heard too few witnesses")
	}
}
