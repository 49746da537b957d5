package presence_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// A host that restarts with its clock set back may vote at one instant twice, for two authorities.
func TestBallotsForTwoAuthoritiesAtOneInstantRaiseNoAlarm(t *testing.T) {
	body := sim.Layout("a-b b-c c-a")
	body.Authorities = append(body.Authorities, body.Authorities[0])
	body.Authorities[1].Name = "second"
	mesh := sim.New(sim.Options{Body: body})
	mesh.Run(time.Second)
	liar, b := mesh.Host("a"), mesh.Host("b")
	slot := tally.Slot{Term: 1, Number: mesh.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(time.Minute))}
	var ballots [2]core.Statement
	for i := range ballots {
		var signed wire.Writer
		slot.Put(&signed)
		ballots[i] = b.Node.Env.Sign(tally.PurposeBallot, signed)
		slot.Authority++
		b.Crash()
		b.Start()
		mesh.Run(time.Second)
	}
	mesh.Host("c").Do(func(n *node.Node) {
		n.Presence.Observe(&ballots[0])
		n.Presence.Observe(&ballots[1])
	})
	liar.Do(func(n *node.Node) {
		for kind := range incarnation.TwinSameSlot + 1 {
			n.Env.Net.Send(core.Path{liar.ID, 2}, core.PortPresence, core.ClassProof, presence.EncodeAlarm(incarnation.TwinEvidence(kind, &ballots[0], &ballots[1])))
		}
	})
	mesh.Run(time.Second)
	wantAlarms(t, mesh)
}

func TestOpenerThatShowsTwoMotionsFromTwoIncarnationsIsReportedAndThenLosesItsTurns(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d a-e b-c c-d d-e e-b")})
	mesh.Run(3 * time.Second)
	rogue, spec := mesh.Host("a"), &mesh.Chain.Latest().Authorities[0]
	// The two halves of the voters meet each other's motion only when they close the slot.
	showTwoMotions := func() {
		mesh.Run(spec.Period - mesh.Now()%spec.Period + 10*time.Millisecond)
		for half, id := range []string{"open", "close"} {
			rogue.Crash()
			rogue.Start()
			mesh.Run(100 * time.Millisecond)
			rogue.Do(func(n *node.Node) {
				m := &tally.Motion{
					Slot: tally.Slot{Term: 1, Number: spec.SlotAt(n.Env.Wall())}, Opened: n.Env.Wall(), VoteWithin: spec.Deadline / 2,
					Question: tally.Question{ID: id, Options: []string{"yes", "no"}},
				}
				m.Sign(n.Env.Sign)
				call := &quorum.Call{Kind: quorum.CallMotion, Slot: m.Slot, Value: &tally.Value{Slot: m.Slot, Motion: m}}
				n.Gather.NewSeries(0, n.Env.Now()).Call(gather.Request{Payload: call.Encode(), Listeners: []core.HostID{core.HostID(1 + 2*half), core.HostID(2 + 2*half)}})
			})
			mesh.Run(50 * time.Millisecond)
		}
		mesh.Run(3 * spec.Period)
	}
	wantRepeated := func(want bool) {
		t.Helper()
		wantAlarms(t, mesh, rogue.ID)
		for _, host := range mesh.Hosts[1:] {
			if host.Node.Presence.RepeatedTwin(rogue.ID) != want {
				t.Errorf("at %v, %s says that it has lost its turns: %t", mesh.Now(), host.Name, !want)
			}
		}
	}
	showTwoMotions()
	wantRepeated(false)
	showTwoMotions()
	wantRepeated(true)

	kept, lost := mesh.Host("b"), mesh.Host("c")
	mesh.Partition(kept.ID)
	kept.Crash()
	lost.Crash()
	lost.Disk = sim.NewDisk()
	kept.Start()
	lost.Start()
	mesh.Run(2 * time.Second)
	wantRepeated(true)
}
