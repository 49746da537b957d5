package gather_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// besieged runs a calm period on a mesh whose authorities vote for each other, and then turns its busiest relays.
func besieged(t *testing.T, name string) *poll {
	t.Helper()
	p := newPoll(t, "grid800.csv", append(sized(8, 300, 1), "voting.placement=spread")...)
	p.run()
	p.corrupt(p.central(30), attacks[slices.IndexFunc(attacks, func(a attack) bool { return a.name == name })].conduct(p))
	return p
}

// period runs a period in which every winnable round must be won, and returns what it added to the counts.
func (p *poll) period(t *testing.T) gather.Stats {
	t.Helper()
	before := p.stats()
	if took := p.run(); len(took) < 4 || slices.Contains(took, period) {
		t.Fatalf("winnable rounds took %v", took)
	}
	after := p.stats()
	return gather.Stats{Retries: after.Retries - before.Retries, FloodedReplies: after.FloodedReplies - before.FloodedReplies}
}

func TestOneScoutSparesTheMissingTheirFloods(t *testing.T) {
	t.Parallel()
	if first := besieged(t, "drop replies").period(t); first.Retries == 0 || first.FloodedReplies > 12*first.Retries {
		t.Errorf("got %+v, want only the trial floods of each list", first)
	}
}

func TestRelaysThatPassOnlyScoutsCostNoRound(t *testing.T) {
	t.Parallel()
	if first := besieged(t, "pass only openers' floods").period(t); first.FloodedReplies < 100 {
		t.Errorf("got %+v, want the missing to flood", first)
	}
}

func TestOneFloodThatWentTheLongWayOutweighsManyThatDidNot(t *testing.T) {
	for _, wentRound := range []bool{false, true} {
		mesh := routetest.New(sim.Layout("a-b b-d d-e a-p p-q q-r r-s s-t t-u u-v v-w w-d"), 1)
		overhear := func(trail ...string) {
			path := mesh.IDs(trail...)
			mesh.Host("a").Node.Env.Ports[core.PortGather](core.Packet{Origin: path[0], Path: path, Flooded: true, Payload: gather.EncodeReplies()})
		}
		if wentRound {
			overhear("e", "d", "w", "v", "u", "t", "s", "r", "q", "p", "a")
		}
		for range 5 {
			overhear("d", "b", "a")
		}
		_, answered := ask(mesh, gather.Request{})
		if viaB := mesh.Relayed[mesh.Host("b").ID] > 0; answered == 0 || viaB == wentRound {
			t.Errorf("a flood went round: %v; %d answers, and one crossed b: %v", wentRound, answered, viaB)
		}
	}
}
