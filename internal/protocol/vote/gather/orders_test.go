package gather_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newFork returns a calm poll by a, whose tree brings four of nine voters' replies through x. They can also go round by y.
func newFork() *poll {
	mesh := routetest.New(sim.Layout("a-b a-c a-d a-e a-f a-x x-m m-v1 m-v2 m-v3 m-v4 a-y y-z z-m"), 1)
	p := &poll{Mesh: mesh, openers: mesh.IDs("a"), voters: [][]core.HostID{mesh.IDs("a", "b", "c", "d", "e", "f", "v1", "v2", "v3", "v4")}}
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) { in.Reply(in.Payload) })
	}
	p.run()
	p.corrupt(p.IDs("x"), attacks[1].conduct(p))
	return p
}

func TestTreeThatLosesAMinorityIsMendedWithoutFloods(t *testing.T) {
	p := newFork()
	if took := p.run(); took[0] > period/10 || p.stats().FloodedReplies > 0 || p.stats().Retries != 1 {
		t.Errorf("the round took %v, with %+v", took, p.stats())
	}
}

func TestListOrdersFloodsIfARetryWouldLeaveNoTimeForThem(t *testing.T) {
	p := newFork()
	var calls []gather.CallMessage
	opener := p.Host("a").Node
	opener.Env.Net = tapped{opener.Env.Net, func(m gather.CallMessage) { calls = append(calls, m) }}
	p.call(opener.Gather.NewSeries(0, opener.Env.Now()+period/8), 0, 0, func() {})
	p.Run(period)
	if calls[1].Attempt != 1 || calls[1].ReadyBy == 0 {
		t.Errorf("the first list is %+v", calls[1])
	}
}

// tapped shows the calls that a host floods.
type tapped struct {
	core.Net
	see func(gather.CallMessage)
}

func (n tapped) Flood(scope wire.Bits, port core.Port, class core.Class, payload []byte) bool {
	if m, err := gather.DecodeCall(payload); err == nil {
		n.see(m)
	}
	return n.Net.Flood(scope, port, class, payload)
}

// floodingRounds returns in how many of 30 rounds a caller that no reply reaches had v flood.
func floodingRounds(t *testing.T, caller string, overload time.Duration) (rounds int) {
	t.Helper()
	d := newDetour(t)
	d.Host(caller).Overload = overload
	for _, host := range d.IDs("x", "r") {
		d.Conduct[host] = attacks[1].conduct(nil)
	}
	for range 30 {
		d.bundles = nil
		d.call(d.series(caller), gather.Request{})
		if d.flooded() > 0 {
			rounds++
		}
	}
	return rounds
}

func TestOnlyAnOverloadedOpenerRestsFromFloodsThatHaveFailed(t *testing.T) {
	if calm, overloaded := floodingRounds(t, "a", 0), floodingRounds(t, "a", time.Millisecond); calm != 30 || overloaded < 3 || overloaded > 10 {
		t.Errorf("of 30 hopeless rounds, %d ordered floods, and %d under overload", calm, overloaded)
	}
}

func TestOverloadedCloserOrdersNoFloods(t *testing.T) {
	for _, overload := range []time.Duration{0, time.Millisecond} {
		d := newDetour(t)
		d.Host("r").Overload = overload
		d.dropRouted("x", "q")
		if took := d.call(d.series("r"), gather.Request{}); (took < period) != (overload == 0) {
			t.Errorf("with an overload of %v, a call that needs a flood took %v", overload, took)
		}
	}
}

func TestListedVoterRepliesTheWayThatTheListCame(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.Conduct[d.Host("x").ID] = func(core.HostID, *core.Packet) time.Duration { return routetest.Drop }
	if lists := d.round(); lists != 1 || d.flooded() > 0 {
		t.Errorf("the round took %d lists and %d flooded replies", lists, d.flooded())
	}
}

func TestListThatLeavesAVoterOutEndsItsFlood(t *testing.T) {
	d := newDetour(t)
	env := d.Host("a").Node.Env
	d.order(gather.CallMessage{Number: 1})
	d.Run(10 * time.Millisecond)
	list := gather.CallMessage{Incarnation: env.Incarnation, Number: 1, Attempt: 1, Lasts: period}
	env.Net.Flood(nil, core.PortGather, core.ClassRound, list.Encode())
	d.Run(period)
	if d.flooded() > 0 {
		t.Error("a reply that the caller has was flooded")
	}
}

func TestListsCannotMakeAVoterRouteALargeReplyOverAndOver(t *testing.T) {
	d := newDetour(t)
	d.answer(func(in *gather.Incoming) { in.Reply(make([]byte, gather.MaxPayload)) })
	for attempt := range 7 {
		d.order(gather.CallMessage{Number: 1, Attempt: attempt, AlsoBack: true})
		d.Run(period / 20)
	}
	if copies := d.Relayed[d.Host("x").ID]; copies != 2 {
		t.Errorf("a call and six lists brought %d copies, want 2", copies)
	}
}

func TestCallThatOrdersNoFloodsKeepsNearItsTree(t *testing.T) {
	d := newDetour(t)
	d.Host("c").Crash()
	d.Host("a").Overload = 400 * time.Millisecond
	crossed := 0
	d.Conduct[d.Host("q").ID] = func(core.HostID, *core.Packet) time.Duration {
		crossed++
		return 0
	}
	d.series("a").Call(gather.Request{Voters: d.IDs("b", "c")})
	for d.Host("a").Node.Gather.Stats().Retries < 2 {
		if crossed > 0 {
			t.Fatal("the call or its first list went far from the voters")
		}
		d.Run(time.Millisecond)
	}
	d.Run(period / 10)
	if crossed == 0 {
		t.Error("the second list did not")
	}
}

func TestSlowThinkersMakeNoSuspects(t *testing.T) {
	p := newPoll(t, "grid118.csv", sized(1, 60, 1)...)
	p.think = func(core.HostID) time.Duration { return period / 2 }
	for range 3 {
		p.run()
		if suspects := p.Hosts[p.openers[0]].Node.Gather.Suspects(); len(suspects) > 0 {
			t.Fatalf("it suspects %v", suspects)
		}
	}
}

func TestOnlyAHeavilyOverloadedCallerTriesRoutesAgainWhenTheyHaveBroughtNothing(t *testing.T) {
	for overload, want := range map[time.Duration]uint64{100 * time.Millisecond: 1, 400 * time.Millisecond: 2} {
		d := newDetour(t)
		d.round()
		d.Host("a").Overload = overload
		d.dropRouted("x", "q")
		if lists := d.round(); lists != want {
			t.Errorf("with an overload of %v, a round that needs floods took %d lists", overload, lists)
		}
	}
}

func TestOverloadedOpenerRestsFromFloodsThatNoTreeTakesOverFrom(t *testing.T) {
	d, flooding := newDetour(t), 0
	d.Host("a").Overload = time.Millisecond
	d.dropRouted("x", "q")
	for round := range 20 {
		end := d.Now() + period
		if d.call(d.series("a"), gather.Request{}) < period {
			flooding++
		} else if round < 3 {
			t.Errorf("it rests in round %d already", round)
		}
		d.Run(end - d.Now())
	}
	if flooding > 10 {
		t.Errorf("%d of 20 rounds had floods", flooding)
	}
}

// With floods rationed, trees must find the honest paths.
func TestOverloadedOpenersMissNoWinnableRound(t *testing.T) {
	for _, attack := range attacks {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= tooltest.Sweep(1, 4); seed++ {
				p := newPoll(t, "grid118.csv", sized(3, 45, seed)...)
				for _, opener := range p.openers {
					p.Hosts[opener].Overload = period / 20
				}
				p.run()
				p.corrupt(slices.Concat(p.random(10), p.central(1), p.siege(0)), attack.conduct(p))
				for i := range 8 {
					if took := p.run(); slices.Contains(took, period) {
						t.Errorf("seed %d, period %d: winnable rounds took %v", seed, i, took)
					}
				}
			}
		})
	}
}

func TestInALargeMeshFloodsAreHeldEvenForASlowTree(t *testing.T) {
	var spurs []string
	for i := range 700 {
		spurs = append(spurs, fmt.Sprintf("s%d-s%d", i/4, i+1))
	}
	d := newDetour(t, append(spurs, "spur-s0")...)
	d.dropRouted("x", "q")
	d.round()
	for _, host := range d.IDs("x", "q") {
		d.Conduct[host] = func(core.HostID, *core.Packet) time.Duration { return period / 14 }
	}
	s := d.afterServedCall()
	d.bundles = nil
	d.call(s, gather.Request{})
	s.Call(gather.Request{Listeners: d.IDs("v")})
	d.Run(period)
	if d.flooded() > 0 {
		t.Errorf("%d replies were flooded", d.flooded())
	}
}
