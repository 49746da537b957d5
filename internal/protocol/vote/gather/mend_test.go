package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newSlowFork is newFarFork with steps of about 160 ms.
func newSlowFork() *poll {
	p := newFarFork()
	p.delayLinks(20 * time.Millisecond)
	p.run()
	p.run()
	return p
}

func (p *poll) delayLinks(delay time.Duration) {
	for _, edge := range p.Graph.Edges() {
		p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay = delay
	}
}

func (p *poll) since(before gather.Stats) gather.Stats {
	now := p.stats()
	return gather.Stats{Retries: now.Retries - before.Retries, FloodedReplies: now.FloodedReplies - before.FloodedReplies}
}

// At these times the relay has yet to pass on a step's call, or its replies.
func TestRelayThatDiesInARoundOfASlowMeshStartsNoFlood(t *testing.T) {
	for _, at := range []int{10, 60, 180, 220, 340} {
		p := newSlowFork()
		before := p.stats()
		p.After(time.Duration(at)*time.Millisecond, p.Host("x").Crash)
		if took := p.run(); took[0] > period/2 || p.since(before) != (gather.Stats{}) {
			t.Errorf("with a death at %d ms the round took %v, and needed %+v", at, took, p.since(before))
		}
	}
}

func TestTreesThatGoRoundDeadHubsOfALargeMeshMayBeSlowerThanTheLast(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid118.csv", sized(1, 60, 1)...)
	p.delayLinks(8 * time.Millisecond)
	p.run()
	p.run()
	before := p.stats()
	for _, hub := range p.central(2) {
		p.Hosts[hub].Crash()
	}
	for _, neighbour := range p.Chain.Latest().Neighbours(p.openers[0]) { // As if the hubs that are left were full.
		p.Link(p.openers[0], neighbour).Delay = 120 * time.Millisecond
	}
	p.Run(200 * time.Millisecond)
	for range 2 {
		p.run()
	}
	if p.since(before) != (gather.Stats{}) {
		t.Errorf("the rounds needed %+v", p.since(before))
	}
}

func TestDroppersThatSayThatLinksAreLostCostNoRound(t *testing.T) {
	p := newSlowFork()
	p.corrupt(p.IDs("x"), attacks[1].conduct(p))
	for round := range 10 {
		p.After(5*time.Millisecond, func() {
			p.Host("x").Do(func(n *node.Node) {
				var w wire.Writer
				wire.PutList(&w, p.IDs([]string{"w", "m"}[round%2]), wire.PutID)
				n.Env.Net.Flood(nil, core.PortCut, core.ClassRound, w)
			})
		})
		if took := p.run(); took[0] == period {
			t.Errorf("round %d was missed", round)
		}
	}
}
