package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
)

func (d *detour) lists() uint64 { return d.Host("a").Node.Gather.Stats().Retries }

func (d *detour) delay(by time.Duration, names ...string) {
	for _, host := range d.IDs(names...) {
		d.Conduct[host] = func(core.HostID, *core.Packet) time.Duration { return by }
	}
}

func TestOverloadRaisesTheCapOnATimeout(t *testing.T) {
	d := newDetour(t)
	d.Host("a").Overload = period / 5
	d.delay(period/8, "x", "q")
	d.round()
	if d.lists() > 0 {
		t.Errorf("steps of a quarter period made %d lists", d.lists())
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

func TestRestsFromFloodsStopGrowing(t *testing.T) {
	d, without := newDetour(t), 0
	d.Host("a").Overload = time.Millisecond
	d.dropRouted("x", "q")
	for range 150 {
		end := d.Now() + period
		without++
		if d.call(d.series("a"), gather.Request{}) < period {
			without = 0
		}
		if without > 17 {
			t.Fatal("it has rested for over 17 rounds")
		}
		d.Run(end - d.Now())
	}
}

func TestRetryThatFailsIsNotTriedAgainInThatRound(t *testing.T) {
	p := newFork()
	p.corrupt(p.IDs("z"), dropping(func(_ *poll, packet *core.Packet) bool { return !packet.Flooded })(p))
	done := false
	opener := p.Host("a").Node
	p.call(opener.Gather.NewSeries(0, opener.Env.Now()+period), 0, 0, func() { done = true })
	p.Run(period)
	if !done || p.stats().Retries != 2 {
		t.Errorf("the round ended: %v, with %+v", done, p.stats())
	}
}

func TestFarVoterThatTheQuorumDoesWithoutIsNotTakenForLost(t *testing.T) {
	p := newFork()
	clear(p.Conduct)
	p.Link(p.Host("m").ID, p.Host("v1").ID).Delay = 30 * time.Millisecond
	p.run()
	var calls []gather.CallMessage
	env := p.Host("a").Node.Env
	env.Net = tapped{env.Net, func(m gather.CallMessage) { calls = append(calls, m) }}
	p.run()
	if !calls[0].DownTree || len(calls[0].Flood) > 0 {
		t.Errorf("the next round's call is %+v", calls[0])
	}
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

func TestRoundAfterALossyOneAsksForBothRoutesAtOnce(t *testing.T) {
	d := newDetour(t)
	d.dropRouted("x", "q")
	d.round()
	var calls []gather.CallMessage
	env := d.Host("a").Node.Env
	env.Net = tapped{env.Net, func(m gather.CallMessage) { calls = append(calls, m) }}
	d.round()
	if !calls[0].AlsoBack {
		t.Errorf("its first call is %+v", calls[0])
	}
}

func TestMeshWithNoTimeForATimeoutNeedsNoneWhenARelayStalls(t *testing.T) {
	d := newDetour(t)
	d.delay(period/12, "x", "q")
	d.round()
	d.delay(period, "x")
	if lists := d.round(); lists > 0 {
		t.Errorf("the round took %d lists", lists)
	}
}
