package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// The call needs every reply, as in a close vote.
func TestVoterBehindADeclaredSlowLinkIsNotListedBeforeItsReplyIsDue(t *testing.T) {
	const delay = 120 * time.Millisecond
	body := sim.Layout("a-b a-c a-d a-far")
	body.Lines = map[manifest.Link]manifest.Line{{A: 0, B: 4}: {Delay: delay, HasDelay: true}}
	mesh := newMesh(body, 1)
	p := &poll{Mesh: mesh, openers: mesh.IDs("a"), voters: [][]core.HostID{mesh.IDs("a", "b", "c", "d", "far")}}
	p.Link(0, 4).Delay = delay
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) { in.Reply(in.Payload) })
	}
	p.run()
	p.Hosts[0].Do(func(n *node.Node) {
		n.Gather.NewSeries(0, n.Env.Now()+period).Call(gather.Request{Payload: []byte{0}, Voters: p.voters[0]})
	})
	if p.Run(period); p.stats() != (gather.Stats{}) {
		t.Errorf("the call needed %+v", p.stats())
	}
}

// Replies that trickle in hide a relay's silence for half of the round. Those behind it must have begun to think by then.
func TestVotersThatThinkLongHearACallAtOnceThoughTheTreeLosesIt(t *testing.T) {
	p := newFork()
	delete(p.Conduct, p.Host("x").ID)
	var began, heard time.Duration
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) {
			think := time.Duration(0)
			if in.Payload[0] == 0 {
				think, heard = time.Duration(min(int(h.ID)*150, 900))*time.Millisecond, p.Now()
			}
			h.Node.Env.After(think, func() { in.Reply(in.Payload) })
		})
	}
	p.run()
	p.corrupt(p.IDs("x"), attacks[0].conduct(p))
	began = p.Now()
	if p.run(); heard-began > period/20 {
		t.Errorf("the last voter heard the call after %v", heard-began)
	}
}
