package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (d *detour) lists() uint64 { return d.Host("a").Node.Gather.Stats().Retries }

func (d *detour) delay(by time.Duration, names ...string) {
	for _, host := range d.IDs(names...) {
		d.Conduct[host] = func(core.HostID, *core.Packet) time.Duration { return by }
	}
}

func TestListsComeEverMoreRarely(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.Host("v").Crash()
	d.call(d.series("a"), gather.Request{})
	if d.lists() != 5 {
		t.Errorf("a dead voter cost %d lists", d.lists())
	}
}

func TestVoterThatThinksLongNeedsNoFurtherListToFlood(t *testing.T) {
	for think := period / 20; think < period*3/4; think += period / 20 {
		d := newDetour(t)
		d.round()
		d.dropRouted("x", "q")
		d.answer(func(in *gather.Incoming) { d.After(think, func() { in.Reply(nil) }) })
		if took := d.call(d.series("a"), gather.Request{}); took > max(think, period/3)+period/20 {
			t.Errorf("a reply that was ready after %v came after %v", think, took)
		}
	}
}

func TestFarVoterThatTheQuorumDoesWithoutIsNotTakenForLost(t *testing.T) {
	p := newFork()
	clear(p.Conduct)
	p.Link(p.Host("m").ID, p.Host("v1").ID).Delay = 30 * time.Millisecond
	p.run()
	env := p.Host("a").Node.Env
	env.Net = tapped{env.Net, func(course block.Course, m gather.CallMessage) {
		if course.Beside != block.Never || len(m.Flood) > 0 {
			t.Errorf("the next round has the call %+v, on the course %+v", m, course)
		}
	}}
	p.run()
}

func TestTreeLeavesARelayThatMakesItLaterThanFloods(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.delay(period/25, "x")
	d.round()
	if took := d.call(d.series("a"), gather.Request{}); took > period/40 {
		t.Errorf("the next round's first call took %v", took)
	}
}

func TestTreeReturnsToTheShortWayAfterAnAttack(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.dropRouted("x")
	d.round()
	d.Conduct[d.Host("x").ID] = nil
	for range 60 {
		clear(d.Relayed)
		d.round()
	}
	if long := d.Relayed[d.Host("q").ID]; long > 0 {
		t.Errorf("two minutes later, %d replies of a round go the long way", long)
	}
}

func TestMeshWithLongRoundTripsStillFinishesInTimeWhenARelayStalls(t *testing.T) {
	d := newDetour(t)
	d.delay(period/12, "x", "q")
	d.round()
	d.delay(period, "x")
	s, took := d.series("a"), time.Duration(0)
	for range steps {
		took += d.call(s, gather.Request{})
	}
	if took > period*3/4 || d.lists() != 1 {
		t.Errorf("the round took %v, and %d lists", took, d.lists())
	}
}

func TestCallLateInARoundIsAnsweredSoonThoughItsTreeIsDead(t *testing.T) {
	d := newDetour(t)
	d.dropRouted("x", "q")
	s := d.series("a")
	d.Run(period * 6 / 10)
	if took := d.call(s, gather.Request{}); took > period/10 {
		t.Errorf("it took %v", took)
	}
}

func TestRoundWithLittleTimeOrNoGoodTreeStillEndsAfterOneList(t *testing.T) {
	for _, treeless := range []bool{false, true} {
		p, span, done := newFork(), period/8, false
		if treeless {
			span = period
			p.corrupt(p.IDs("z"), dropping(func(_ *poll, packet *core.Packet) bool { return !packet.Flooded })(p))
		}
		opener := p.Host("a").Node
		p.call(opener.Gather.NewSeries(0, opener.Env.Now()+span), 0, 0, func() { done = true })
		p.Run(span)
		if !done || p.stats().Retries != 1 {
			t.Errorf("given %v, the round ended: %v, with %+v", span, done, p.stats())
		}
	}
}

func TestLateStepUnderAttackDoesNotWaitForASlowTree(t *testing.T) {
	d := newDetour(t)
	d.dropRouted("x", "q")
	d.round()
	d.delay(period/14, "x", "q")
	s := d.afterServedCall()
	d.Conduct[d.Host("q").ID] = nil
	if took := d.call(s, gather.Request{}); took > period/20 {
		t.Errorf("it took %v", took)
	}
}

func TestJunctionChecksNoReplyAfterItsCallsDeadline(t *testing.T) {
	for _, lasts := range []time.Duration{period, period / 100} {
		d := newDetour(t)
		call := gather.CallMessage{Incarnation: d.Host("c").Node.Env.Incarnation, Number: 1, Lasts: lasts}
		near := wire.Bits{1<<d.Host("a").ID | 1<<d.Host("b").ID}
		d.Host("c").Do(func(n *node.Node) { n.Env.Net.Flood(near, core.PortGather, core.ClassRound, call.Encode()) })
		d.Run(period / 10)
		call.Lasts, call.FloodAll = period, true
		call.Audience.Add(int(d.Host("v").ID))
		d.hand("c", call)
		d.Run(period / 10)
		if checked := d.Host("a").Node.Gather.Stats().Junction.Checked; d.flooded() != 1 || (checked > 0) != (lasts == period) {
			t.Errorf("for a call that lasts %v, %d replies were flooded, and the junction checked %d", lasts, d.flooded(), checked)
		}
	}
}

// Links get slower from round to round, as on a mesh that is running out of CPU. Floods would only add to that.
func TestTreeThatIsSlowAndStillDeliversStartsNoFlood(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid300.csv", sized(1, 200, 1)...)
	for delay := 2 * time.Millisecond; delay < 40*time.Millisecond; delay = delay * 13 / 10 {
		for _, edge := range p.Graph.Edges() {
			p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay = delay
		}
		if took := p.run(); took[0] == period || p.stats().Retries > 0 {
			t.Fatalf("with links of %v the round took %v, and %d lists", delay, took[0], p.stats().Retries)
		}
	}
}

func TestVotersThatTheTreeMissesFloodOnlyTheirBallots(t *testing.T) {
	p := newPoll(t, "grid118.csv", sized(1, 60, 1)...)
	env, ordered := p.Hosts[p.openers[0]].Node.Env, [steps]int{}
	p.Hosts[p.voters[0][59]].Crash()
	p.Run(period) // A death within the round would excuse its tree.
	p.run()
	env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) { ordered[m.Payload[0]] += m.Flood.Count() }}
	p.run()
	if ordered[0] == 0 || ordered[1]+ordered[2] > 0 {
		t.Errorf("the steps ordered %v floods", ordered)
	}
}

// A step takes about 260 ms, and the first round over twice as long.
func TestTreeThatOnlyTricklesIsGivenUpSoonAfterItsUsualTime(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid118.csv", sized(1, 100, 1)...)
	for _, delay := range []int{60, 26, 26, 26, 26, 26} {
		for _, edge := range p.Graph.Edges() {
			p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay = time.Duration(delay) * time.Millisecond
		}
		p.run()
	}
	step := p.run()[0] / steps
	p.corrupt(p.Chain.Latest().Neighbours(p.openers[0]), attacks[2].conduct(p))
	env, began, listedAfter := p.Hosts[p.openers[0]].Node.Env, p.Now(), period
	env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) {
		if m.Attempt > 0 {
			listedAfter = min(listedAfter, p.Now()-began)
		}
	}}
	if p.run(); listedAfter > step*3/2 {
		t.Errorf("the first list left after %v, where a step took %v", listedAfter, step)
	}
}

func TestBusyOpenerEndsFloodsForASlowTreeWithRepliesToSpare(t *testing.T) {
	p := newFork()
	p.delayLinks(48 * time.Millisecond)
	victim := p.Host("v1").ID
	p.corrupt(p.IDs("m"), dropping(func(_ *poll, packet *core.Packet) bool {
		return packet.Port == core.PortGather && packet.Origin == victim
	})(p))
	p.Host("a").Overload = 100 * time.Millisecond
	for range 4 {
		p.run()
	}
	env, floods := p.Host("a").Node.Env, false
	env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) { floods = floods || m.FloodAll && m.Attempt == 0 }}
	if p.run(); floods {
		t.Error("all voters still flood")
	}
}

func TestSlowTreeThatStillLosesRepliesEndsNoFloods(t *testing.T) {
	for delay, wantFloods := range map[time.Duration]bool{2 * time.Millisecond: false, 48 * time.Millisecond: true} {
		p := newFork()
		for _, edge := range p.Graph.Edges() {
			p.Link(core.HostID(edge[0]), core.HostID(edge[1])).Delay = delay
		}
		victim := p.Host("v1").ID
		p.corrupt(p.IDs("m"), dropping(func(_ *poll, packet *core.Packet) bool {
			return packet.Port == core.PortGather && packet.Origin == victim
		})(p))
		for range 4 {
			p.run()
		}
		env, floods := p.Host("a").Node.Env, false
		env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) { floods = floods || m.FloodAll && m.Attempt == 0 }}
		if p.run(); floods != wantFloods {
			t.Errorf("with links of %v, all voters flood: %v", delay, floods)
		}
	}
}
