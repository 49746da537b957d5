package gather_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// besiege has droppers surround the first of three openers, on links so long that floods need most of a round. Two more openers make no calls.
// The lie is told as each of three rounds begins.
func besiege(t *testing.T, lie func(p *poll, droppers, idle []core.HostID, round int)) {
	p := newPoll(t, "grid118.csv", sized(5, 45, 43)...)
	idle := p.openers[3:]
	p.openers = p.openers[:3]
	p.think = func(voter core.HostID) time.Duration { return time.Duration(int(voter)*37%100*3) * time.Millisecond }
	p.delayLinks(14 * time.Millisecond)
	p.run()
	p.run()
	droppers := p.siege()
	p.corrupt(droppers, attacks[0].conduct(p))
	for round := range 3 {
		lie(p, droppers, idle, round)
		if took := p.run(); len(took) != len(p.openers) {
			t.Fatal("the droppers leave an opener no quorum")
		} else if slices.Contains(took, period) {
			t.Errorf("round %d was missed", round)
		}
	}
}

func TestDroppersAloneCostNoRoundOnLongLinks(t *testing.T) {
	tooltest.Slow(t)
	besiege(t, func(*poll, []core.HostID, []core.HostID, int) {})
}

func TestOpenersThatPretendToOrderFloodsHelpNoDropper(t *testing.T) {
	tooltest.Slow(t)
	besiege(t, func(p *poll, _, idle []core.HostID, round int) {
		const eachRound = 4
		for i := range eachRound {
			for at, opener := range idle {
				p.After(period/eachRound*time.Duration(i), func() {
					p.Hosts[opener].Do(func(n *node.Node) {
						m := gather.CallMessage{
							Incarnation: n.Env.Incarnation, Number: uint64(1 + round*eachRound + i), Authority: manifest.AuthorityID(len(p.openers) + at),
							FloodAll: true, Payload: []byte{0},
						}
						for v := range 16 {
							m.Audience.Add(len(p.Hosts) + v)
						}
						n.Env.Net.Cast(block.Course{}, core.PortGather, core.ClassRound, m.Encode())
					})
				})
			}
		}
	})
}

func TestDroppersThatSayThatLinksAreLostCostNoRoundOnLongLinks(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "PK3", "was missed")
	besiege(t, func(p *poll, droppers, _ []core.HostID, round int) {
		p.After(150*time.Millisecond, func() {
			for _, dropper := range droppers {
				p.Hosts[dropper].Do(func(n *node.Node) {
					var w wire.Writer
					around := p.Chain.Latest().Neighbours(dropper)
					wire.PutList(&w, []core.HostID{around[round%len(around)]}, wire.PutID)
					n.Env.Net.Flood(nil, core.PortCut, core.ClassRound, w)
				})
			}
		})
	})
}
