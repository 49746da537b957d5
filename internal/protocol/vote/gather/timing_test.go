package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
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
	if took > period*9/10 || d.lists() != 1 {
		t.Errorf("the round took %v, and %d lists", took, d.lists())
	}
}
