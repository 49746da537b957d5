package quarantine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Host x alone joins y and z to the rest. Without x, a quorum of five needs one of them.
func TestHostsBehindACompromisedCutVertexKeepVotingAndMessaging(t *testing.T) {
	var x *intruder.Foothold
	var saved *tally.Record
	body := sim.Layout("a-b b-c c-d d-a c-x x-y y-z")
	mesh := sim.New(sim.Options{Body: body, Seed: 1, Build: func(env *core.Env) *node.Node {
		foothold := intruder.Enter(env, func(intruder.Act) {})
		n := foothold.Node
		if body.Hosts[env.Self].Name == "x" {
			x = foothold
		}
		n.Rounds.Motions.Watch(func(open round.Open) {
			env.After(0, func() { n.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, 0) })
		})
		n.Rounds.Results.Watch(func(result round.Result) {
			if env.Self == 0 && result.State == round.Saved {
				saved = result.Record
			}
		})
		return n
	}})
	a, cut, y, z := mesh.Host("a"), mesh.Host("x"), mesh.Host("y"), mesh.Host("z")
	mesh.Run(4 * time.Second)

	var delivered int
	var state mailbox.State
	var sender *mailbox.Port
	a.Do(func(n *node.Node) {
		n.Mailbox.Attach(0, func(u mailbox.Update) bool {
			for _, delivery := range u.Deliveries {
				delivered += delivery.Payloads.Count()
			}
			return true
		}, func(error) {}).Receive()
	})
	z.Do(func(n *node.Node) {
		sender = n.Mailbox.Attach(mailbox.AgentID(z.ID), func(u mailbox.Update) bool {
			for _, receipt := range u.Receipts {
				if receipt.Last == 2 || receipt.State != mailbox.Undeliverable && state < mailbox.Acknowledged {
					state = receipt.State
				}
			}
			return true
		}, func(error) {})
	})
	send := func(number uint64) {
		payloads, err := mailbox.Pack([][]byte{[]byte("open breaker 7")})
		if err != nil {
			t.Fatal(err)
		}
		stream := mailbox.Stream{From: mailbox.AgentID(z.ID), To: 0, Session: 1}
		z.Do(func(*node.Node) {
			sender.Send(mailbox.Batch{Stream: stream, First: number, Payloads: payloads, Expiry: 10 * time.Second})
		})
	}

	cut.Do(func(*node.Node) {
		if err := x.Start(intruder.Attack{Do: "tamper-relay", Share: 1, Colluders: []int{int(cut.ID)}}); err != nil {
			t.Fatal(err)
		}
	})
	send(1)
	if !mesh.RunUntil(5*time.Second, allHold([]*sim.Host{a}, cut)) {
		t.Fatal("tampering at a cut vertex was not proved")
	}
	x.Stop("tamper-relay")
	mesh.Run(6 * time.Second)
	keeper := a.Node.Quarantine
	if got := keeper.Containment().Dependants(cut.ID); keeper.Carriage(cut.ID) != core.Confined || !slices.Equal(got, []core.HostID{y.ID, z.ID}) {
		t.Errorf("x is %v, with dependants %v", keeper.Carriage(cut.ID), got)
	}
	if delivered != 1 || state != mailbox.Acknowledged {
		t.Errorf("%d messages came through, and their sender was told %v", delivered, state)
	}

	mesh.Run(2*time.Second - mesh.Now()%(2*time.Second) + time.Millisecond)
	a.Do(func(n *node.Node) {
		if _, err := n.Rounds.Propose(0, tally.Question{ID: "shed", Options: []string{"yes", "no"}}); err != nil {
			t.Fatal(err)
		}
	})
	if !mesh.RunUntil(2*time.Second, func() bool { return saved != nil }) {
		t.Fatal("the round was not saved")
	}
	// Every agent votes for the first option, and host i has seat i.
	if seats := saved.Value.Tally.Sums[0].Seats; seats.Has(int(cut.ID)) || !seats.Has(int(y.ID)) && !seats.Has(int(z.ID)) {
		t.Errorf("the tally counts hosts %v", slices.Collect(seats.All()))
	}

	// Now x keeps its links up and drops everything, even the searches that a drop-relay attack lets through.
	build := cut.Node.Relay.Build
	cut.Node.Relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = nil
		}
		return build(draft)
	}
	send(2)
	mesh.Run(20 * time.Second)
	if delivered != 1 || state != mailbox.Undeliverable {
		t.Errorf("with x silent, %d messages came through, and their sender was told %v", delivered, state)
	}
}
