package gather_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func sized(authorities, voters, seed int) []string {
	return []string{
		fmt.Sprint("voting.authorities=", authorities), fmt.Sprint("seed=", seed),
		fmt.Sprint("voting.hosts_per_authority=", voters), fmt.Sprint("voting.agents_per_authority=", voters),
	}
}

func TestNoWinnableRoundIsMissedWhateverRelaysDo(t *testing.T) {
	tooltest.Slow(t)
	for _, mesh := range []struct {
		topology  string
		attackers int
	}{{"grid118.csv", 12}, {"rings.csv", 6}}[:tooltest.Sweep(1, 2)] {
		for _, attack := range attacks {
			t.Run(mesh.topology+"/"+attack.name, func(t *testing.T) {
				t.Parallel()
				winnable, retries := 0, uint64(0)
				for seed := 1; seed <= 3; seed++ {
					p := newPoll(t, mesh.topology, sized(3, 45, seed)...)
					p.run()
					// The attack begins in mid-round, and takes in the busiest relays and an authority's neighbours.
					p.After(time.Duration(seed)*15*time.Millisecond, func() {
						p.corrupt(slices.Concat(p.random(mesh.attackers), p.central(seed-1), p.siege()), attack.conduct(p))
					})
					for i := range 3 {
						took := p.run()
						winnable += len(took)
						if slices.Contains(took, period) {
							t.Errorf("seed %d, period %d: winnable rounds took %v", seed, i, took)
						}
					}
					retries += p.stats().Retries
				}
				if winnable < 9 || retries == 0 {
					t.Errorf("%d winnable rounds and %d retries prove too little", winnable, retries)
				}
			})
		}
	}
}

func TestVotersThatAQuorumCanDoWithoutAreStillHeard(t *testing.T) {
	tooltest.Slow(t)
	for _, attack := range attacks[:4] {
		p := newPoll(t, "grid118.csv", sized(1, 90, 1)...)
		p.corrupt(p.random(6), attack.conduct(p))
		for range 4 {
			p.run()
		}
		if len(p.reachable(0)) < p.quorum(0) {
			t.Fatal("the attackers leave no quorum")
		}
		for _, voter := range p.reachable(0) {
			if !p.heard[0].Has(int(voter)) {
				t.Errorf("%s: voter %d has an honest path, but is not heard", attack.name, voter)
			}
		}
	}
}

func TestLearnedTreeEndsTheFloods(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid118.csv", sized(1, 60, 1)...)
	p.run()
	p.corrupt(p.siege(), attacks[1].conduct(p))
	p.run()
	first := p.stats()
	p.run()
	second := p.stats()
	if took := p.run(); len(took) == 0 || first.FloodedReplies == 0 || p.stats().Retries != second.Retries {
		t.Errorf("rounds took %v; counts after each period: %+v, %+v, %+v", took, first, second, p.stats())
	}
}

// Only a voter that takes over a third of the round floods a reply that the tree has not lost.
func TestSlowThinkersFloodNothing(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid118.csv", sized(2, 60, 1)...)
	p.run()
	p.think = func(core.HostID) time.Duration { return time.Duration(p.Rand.IntN(600)) * time.Millisecond }
	for range 3 {
		if took := p.run(); slices.Contains(took, period) {
			t.Errorf("rounds took %v", took)
		}
	}
	if s := p.stats(); s.FloodedReplies > 0 || s.Retries > 3*2*8 {
		t.Errorf("got %+v, want no flooded reply and a few lists a round", s)
	}
}

// A voter that is listed after a third of the round floods its reply once it has it. That must not make the others flood.
func TestOnlyTheSlowestThinkersFloodAndEachOnlyOnce(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid118.csv", sized(2, 60, 1)...)
	p.run()
	slowest := uint64(0)
	p.think = func(core.HostID) time.Duration {
		think := time.Duration(p.Rand.IntN(1200)) * time.Millisecond
		if think > 600*time.Millisecond {
			slowest++
		}
		return think
	}
	for range 3 {
		if took := p.run(); slices.Contains(took, period) {
			t.Errorf("rounds took %v", took)
		}
	}
	if s := p.stats(); s.FloodedReplies > slowest || s.Retries > 3*2*8 {
		t.Errorf("got %+v with %d replies that took over 600 ms", s, slowest)
	}
}

func TestDeadVotersCostOnlyAFewListsARound(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid118.csv", sized(1, 30, 1)...)
	p.run()
	for _, voter := range p.voters[0][15:] {
		p.Hosts[voter].Crash()
	}
	for range 3 {
		p.run()
	}
	before := p.stats()
	p.Run(time.Minute)
	if before.Retries > 3*10 || before.FloodedReplies > 2*15 || p.stats() != before {
		t.Errorf("got %+v, and %+v a minute after the last deadline", before, p.stats())
	}
}

func TestOverloadFeedsNoStormOfFloods(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid300.csv", sized(4, 150, 1)...)
	p.run()
	for _, edge := range p.Graph.Edges() {
		p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay *= 8
	}
	p.run()
	sudden := p.stats()
	if took := p.run(); slices.Contains(took, period) {
		t.Errorf("rounds took %v", took)
	}
	if after := p.stats(); sudden.FloodedReplies > 600 || after.FloodedReplies != sudden.FloodedReplies {
		t.Errorf("600 voters suddenly slow: %+v in the first period, %+v after the second", sudden, after)
	}
}

// busiestRelay returns the most replies a step through any relay: before some hosts are
// quarantined, in the next period, in the one after, what shortest paths would then give, and what a cut vertex forces.
func busiestRelay(t *testing.T, quarantined ...core.HostID) (before, during, after, onShortest, forced int) {
	t.Helper()
	p := newPoll(t, "grid800.csv", sized(40, 100, 1)...)
	busiest := func() int {
		clear(p.Relayed)
		p.run()
		return slices.Max(p.Relayed) / steps
	}
	before = busiest()
	p.Quarantine(core.Confined, quarantined...)
	during, after = busiest(), busiest()
	shortest := make([]int, len(p.Hosts))
	for a, opener := range p.openers {
		tree := p.Honest().BFS(int(opener))
		for _, voter := range p.reachable(a) {
			for v := tree.Parent[voter]; v != int(opener); v = tree.Parent[v] {
				shortest[v]++
			}
		}
	}
	for relay, load := range shortest {
		if load <= forced {
			continue
		}
		without, cutOff := p.Honest().Without(func(v int) bool { return v == relay }), 0
		for a, opener := range p.openers {
			distance := without.BFS(int(opener)).Distance
			for _, voter := range p.reachable(a) {
				if int(opener) != relay && int(voter) != relay && distance[voter] < 0 {
					cutOff++
				}
			}
		}
		forced = max(forced, cutOff)
	}
	return before, during, after, slices.Max(shortest), forced
}

func TestRepliesSpreadOverRelaysBeforeAndAfterQuarantines(t *testing.T) {
	tooltest.Heavy(t)
	before, during, after, shortest, _ := busiestRelay(t,
		38, 60, 63, 75, 81, 97, 194, 197, 260, 296, 297, 356, 358, 384, 392, 478, 524, 545, 591, 598, 617, 621, 627, 630, 706, 763, 764, 767, 779, 785)
	if 2*max(during, after) > 3*before || 4*after > 3*shortest {
		t.Errorf("busiest relay: %d before, %d and %d after, %d on shortest paths", before, during, after, shortest)
	}
}

// These thirty make one relay the only way for so many replies that no routes could save a quarter of the peak.
func TestBalanceComesNearWhatANarrowCutAllows(t *testing.T) {
	tooltest.Heavy(t)
	before, during, after, _, forced := busiestRelay(t,
		22, 118, 123, 133, 174, 208, 219, 223, 231, 240, 249, 250, 260, 324, 398,
		413, 458, 467, 470, 476, 498, 503, 511, 533, 536, 543, 608, 714, 739, 791)
	if 2*max(during, after) > 3*before || 10*after > 11*forced {
		t.Errorf("busiest relay: %d before, %d and %d after, %d at least on any routes", before, during, after, forced)
	}
}

// ask makes one call from a to d, and returns how many times d was given it and a was answered.
func ask(mesh *routetest.Mesh, request gather.Request) (given, answered int) {
	mesh.Host("d").Node.Gather.Handle(func(in *gather.Incoming) {
		given++
		in.Reply([]byte("yes"))
	})
	request.Voters = mesh.IDs("d")
	request.OnReply = func(core.HostID, []byte) { answered++ }
	mesh.Host("a").Do(func(n *node.Node) { n.Gather.NewSeries(0, n.Env.Now()+period).Call(request) })
	mesh.Run(period)
	return given, answered
}

func TestCallWidensWhenTheNearbyWaysFail(t *testing.T) {
	mesh := newMesh(sim.Layout("a-b b-d a-p p-q q-r r-s s-t t-u u-v v-w w-d"), 1)
	if _, answered := ask(mesh, gather.Request{}); answered != 1 || mesh.Host("p").Node.Relay.Stats().FramesReceived > 0 {
		t.Errorf("calm call had %d answers, and p has %+v", answered, mesh.Host("p").Node.Relay.Stats())
	}
	mesh.Conduct[mesh.Host("b").ID] = func(core.HostID, *core.Packet) time.Duration { return routetest.Drop }
	if given, answered := ask(mesh, gather.Request{}); given != 1 || answered != 1 {
		t.Errorf("given %d times and answered %d", given, answered)
	}
}

func TestCallerThatOrdersFloodsInBadFaithRunsOutOfBudget(t *testing.T) {
	mesh := newMesh(sim.Layout("a-b b-c c-d"), 1)
	voter := mesh.Host("d").Node.Gather
	voter.Handle(func(in *gather.Incoming) { in.Reply(make([]byte, 400)) })
	for i := range uint64(200) {
		order := gather.CallMessage{Number: i + 1, Lasts: period, Audience: []byte{1 << 3}, FloodAll: true}
		mesh.Host("a").Do(func(n *node.Node) { n.Env.Net.Flood(nil, core.PortGather, core.ClassRound, order.Encode()) })
		mesh.Run(10 * time.Millisecond)
	}
	if s := voter.Stats(); s.FloodedReplies == 0 || s.FloodedReplies > 20 {
		t.Errorf("200 orders in 2 s gave %+v", s)
	}
}

func TestUnsignedCallsAndJunkAreIgnored(t *testing.T) {
	mesh := newMesh(sim.Layout("a-b b-c c-d"), 1)
	mesh.Host("d").Node.Gather.Handle(func(in *gather.Incoming) { t.Errorf("took a call from host %d", in.Caller) })
	env, call := mesh.Host("a").Node.Env, gather.CallMessage{Number: 1, Audience: []byte{1 << 3}}
	for _, payload := range [][]byte{call.Encode(), append(call.Encode(), make([]byte, gather.MACSize)...), nil, {gather.KindReply, 9}} {
		mesh.Host("a").Do(func(*node.Node) {
			env.Net.Send(mesh.IDs("a", "b", "c", "d"), core.PortGather, core.ClassRound, payload)
		})
	}
	mesh.Run(time.Second)
}

func TestVoterThatOnlyARemovedHostReachesKeepsItsVote(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid30.csv", sized(1, 30, 1)...)
	victim := p.voters[0][slices.IndexFunc(p.voters[0], func(v core.HostID) bool {
		around := p.Graph.Neighbours(int(v))
		return len(around) == 2 && p.Graph.BFS(int(p.openers[0])).Distance[v] > 2 && len(p.Graph.CutOff(around...)) == 1
	})]
	around := p.Chain.Latest().Neighbours(victim)
	p.Quarantine(core.Removed, around[0])
	p.corrupt(around[1:], attacks[0].conduct(p))
	for i := range 15 {
		p.run()
		if i >= 3 && !p.heard[0].Has(int(victim)) {
			t.Fatalf("period %d: voter %d is not heard", i, victim)
		}
	}
}

// Each step takes longer than the timeout's cap here, and nothing is lost.
func TestTreeThatIsStillDeliveringIsLeftAlone(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid300.csv", sized(1, 150, 1)...)
	for _, edge := range p.Graph.Edges() {
		p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay *= 20
	}
	if took := p.run(); took[0] < 3*period/5 || p.stats().Retries > 0 {
		t.Errorf("a round of %v made %+v", took[0], p.stats())
	}
}
