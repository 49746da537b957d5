package gather_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const townVoters, townQuorum = 60, 41

// newTown is a region in which a opens for voters behind a hub. It reaches that by x, by y and z, or through another region. The junction y opens for two more authorities.
func newTown(t *testing.T) *region { return newTownWith(t, " far39-hub") }

// newTownWith has the link that completes the way through the other region, or none.
func newTownWith(t *testing.T, longWay string) *region {
	tooltest.Slow(t)
	edges := "a-x x-hub a-y y-z z-hub y-x a-far0" + longWay
	for i := range 39 {
		edges += fmt.Sprintf(" far%d-far%d", i, i+1)
	}
	for i := range 4 {
		edges += fmt.Sprintf(" hub-stub%d", i)
	}
	for i := range 200 { // They fill the region, so that it does not take in the long way.
		edges += fmt.Sprintf(" stub%d-leaf%d", i%4, i)
	}
	for i := range townVoters - 1 {
		edges += fmt.Sprintf(" leaf%d-v%d", i%4, i)
	}
	body, r := sim.Layout(edges), &region{t: t, voters: []core.HostID{0}}
	for id := len(body.Hosts) - townVoters + 1; id < len(body.Hosts); id++ {
		r.voters = append(r.voters, core.HostID(id))
	}
	body.Agents, body.Authorities = nil, nil
	routetest.AddAuthority(&body, 0, r.voters)
	for range 2 {
		routetest.AddAuthority(&body, 3, []core.HostID{3})
	}
	r.Mesh = newMesh(body, 1)
	for _, voter := range r.voters {
		r.Hosts[voter].Node.Gather.Handle(func(in *gather.Incoming) {
			if in.Payload[0] != outcome {
				in.Reply(in.Payload)
			}
		})
	}
	for range 3 {
		r.round(townQuorum)
	}
	return r
}

// othersFlood has y order floods for its authorities, again and again. The far hosts that it names send nothing.
func (r *region) othersFlood(number uint64) {
	r.Host("y").Do(func(n *node.Node) {
		for id := range uint64(2) {
			m := gather.CallMessage{Incarnation: n.Env.Incarnation, Number: number + id, Authority: manifest.AuthorityID(1 + id), FloodAll: true, Payload: []byte{0}}
			for i := range 20 {
				m.Audience.Add(int(r.Host(fmt.Sprint("far", i)).ID))
			}
			n.Env.Net.Cast(block.Course{}, core.PortGather, core.ClassRound, m.Encode())
		}
	})
	r.After(period/4, func() { r.othersFlood(number + 2) })
}

func (r *region) lists() uint64 { return r.Host("a").Node.Gather.Stats().Retries }

func TestTreeThatOthersFloodsDelayAddsNoFloodsOfItsOwn(t *testing.T) {
	newTown(t).delayTreeAmidFloods()
}

func TestSpreadAuthorityOfALargeMeshAddsNoFloodsToOthers(t *testing.T) {
	r := newTownWith(t, "")
	if !scope.Of(r.Chain.Latest()).Spread(0) {
		t.Fatal("the authority is not spread")
	}
	r.delayTreeAmidFloods()
}

func (r *region) delayTreeAmidFloods() {
	r.othersFlood(1)
	r.Run(period)
	r.Conduct[r.Host("x").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		if isReply(p) {
			return period * 3 / 20
		}
		return 0
	}
	before := r.lists()
	if _, took := r.round(townQuorum); took >= period || r.lists() > before {
		r.t.Errorf("the round took %v, and %d lists", took, r.lists()-before)
	}
}

func TestOthersFloodsLeaveTimeToGetPastRelaysThatCutTheRegion(t *testing.T) {
	r := newTown(t)
	r.othersFlood(1)
	r.Run(period)
	r.drop(false, "x", "z")
	if _, took := r.round(townQuorum); took >= period {
		t.Error("the round failed")
	}
}

func TestOutcomeAmidOthersFloodsGoesWideOnlyIfNoLaterRoundHearsTheVoters(t *testing.T) {
	for _, heardLater := range []bool{true, false} {
		r := newTown(t)
		r.othersFlood(1)
		r.Run(period)
		wide := r.wideOnes()
		r.drop(false, "x")
		r.round(1)
		if clear(r.Conduct); heardLater {
			r.round(townQuorum)
		}
		r.Run(period)
		if slices.ContainsFunc(*wide, func(m gather.CallMessage) bool { return m.Payload[0] == outcome }) == heardLater {
			t.Errorf("the voters were heard later: %t; %d floods went wide", heardLater, len(*wide))
		}
	}
}
