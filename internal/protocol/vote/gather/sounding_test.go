package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// sound has a take a sounding, and reports whether that has shown an attack to have ended within a period.
func (d *detour) sound() bool { return d.soundIf(false) }

func (d *detour) soundIf(swamped bool) (ended bool) {
	d.Host("a").Do(func(n *node.Node) {
		n.Gather.Sound(gather.Sounding{Voters: d.IDs("v"), Deadline: period, Swamped: swamped, Ended: func() { ended = true }})
	})
	d.Run(period)
	return ended
}

func (d *detour) attackThePlainTree() {
	d.dropRouted("x")
	d.round()
	d.round()
}

func TestOpenerGoesBackToThePlainTreeOnceASoundingIsAnswered(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.attackThePlainTree()
	if d.sound() {
		t.Fatal("the attack was taken to have ended while it went on")
	}
	delete(d.Conduct, d.Host("x").ID)
	if !d.sound() {
		t.Fatal("its end was not noticed")
	}
	clear(d.Relayed)
	ordered := floodsInAdvance(d.Host("a").Node.Env)
	if lists := d.round(); lists > 0 || *ordered > 0 || d.Relayed[d.Host("x").ID] != steps {
		t.Errorf("the next round had %d lists, %d orders to flood, and %d replies by the plain tree", lists, *ordered, d.Relayed[d.Host("x").ID])
	}
}

func TestCalmOpenerTakesNoSounding(t *testing.T) {
	d := newDetour(t)
	d.round()
	clear(d.Relayed)
	if d.sound() || d.Relayed[d.Host("x").ID] > 0 {
		t.Errorf("%d replies were relayed", d.Relayed[d.Host("x").ID])
	}
}

func TestSoundingIsNotShownToTheRounds(t *testing.T) {
	d := newDetour(t)
	d.attackThePlainTree()
	delete(d.Conduct, d.Host("x").ID)
	d.answer(func(*gather.Incoming) { t.Error("it was") })
	if !d.sound() {
		t.Error("it was not answered")
	}
}

func TestSwampedOpenerFloodsNothingForLateRepliesJustAfterAnAllClear(t *testing.T) {
	for _, swamped := range []bool{false, true} {
		d := newDetour(t)
		d.round()
		d.attackThePlainTree()
		delete(d.Conduct, d.Host("x").ID)
		d.soundIf(swamped)
		d.delay(period/4, "x")
		if lists := d.round(); (lists == 0) != swamped {
			t.Errorf("if swamped is %v, it sent %d lists", swamped, lists)
		}
	}
}

func (d *detour) passOnlySoundings() {
	d.Conduct[d.Host("x").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		if reply, err := gather.DecodeLoneReply(p.Payload); !isReply(p) || err == nil && len(reply.Data) == 0 {
			return 0
		}
		return routetest.Drop
	}
	d.answer(func(in *gather.Incoming) { in.Reply([]byte("yes")) })
}

func TestRelayThatPassesOnlySoundingsIsBelievedEverLessOften(t *testing.T) {
	d := newDetour(t)
	d.passOnlySoundings()
	var believed []time.Duration
	for range 60 {
		if d.round(); d.sound() {
			believed = append(believed, d.Now())
		}
	}
	if last := len(believed) - 1; last < 1 || last > 8 || believed[last]-believed[last-1] < time.Minute {
		t.Errorf("it was believed at %v", believed)
	}
}

// lostToAFalseAllClear counts a swamped opener's calls that get no reply, in the second five minutes of an attack by such a relay.
func lostToAFalseAllClear(t *testing.T) (lost, calls int) {
	d := newDetour(t)
	d.passOnlySoundings()
	for d.Now() < 10*time.Minute {
		took := d.call(d.series("a"), gather.Request{})
		d.Run(period - took)
		if d.soundIf(true); d.Now() > 5*time.Minute {
			if calls++; took >= period {
				lost++
			}
		}
	}
	return lost, calls
}

func TestRelayThatPassesOnlySoundingsCostsASwampedOpenerATenthOfItsRoundsAtMost(t *testing.T) {
	if lost, calls := lostToAFalseAllClear(t); 10*lost > calls {
		t.Errorf("%d of %d calls got no reply", lost, calls)
	}
}

func TestRelayThatPassesOnlySoundingsCostsASwampedOpenerNoRound(t *testing.T) {
	tooltest.ExpectFailure(t, "SN1", "got no reply")
	if lost, calls := lostToAFalseAllClear(t); lost > 0 {
		t.Errorf("%d of %d calls got no reply", lost, calls)
	}
}

func TestRelayThatDropsAllAfterATrueAllClearCostsASwampedOpenerNoRound(t *testing.T) {
	tooltest.ExpectFailure(t, "SN1", "got no reply")
	for _, swamped := range []bool{false, true} {
		d := newDetour(t)
		d.round()
		d.attackThePlainTree()
		delete(d.Conduct, d.Host("x").ID)
		d.soundIf(swamped)
		d.dropRouted("x")
		if d.call(d.series("a"), gather.Request{}) < period {
			continue
		}
		if !swamped {
			t.Fatal("the control fails too")
		}
		t.Error("the call got no reply")
	}
}

func TestRelayThatHoldsRepliesBackGetsNoAllClear(t *testing.T) {
	for _, hold := range []time.Duration{period / 2, period * 5 / 4, 30 * period} {
		d := newDetour(t)
		d.round()
		d.Conduct[d.Host("x").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
			switch {
			case !isReply(p):
				return 0
			case hold > period && d.Rand.IntN(4) == 0:
				return routetest.Drop
			}
			return hold
		}
		for range 30 {
			d.round() // It fails if a call gets no reply.
			d.soundIf(true)
		}
	}
}

func TestSoundingThatWasLostLongAgoShowsNoEndOfAnAttack(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.attackThePlainTree()
	d.sound()
	delete(d.Conduct, d.Host("x").ID)
	for range 100 {
		d.round()
	}
	if d.soundIf(true) {
		t.Error("an attack has ended after 100 calm rounds")
	}
}

func TestLongSeriesSendsItsListWhenTheHushEnds(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.attackThePlainTree()
	delete(d.Conduct, d.Host("x").ID)
	d.soundIf(true)
	d.dropRouted("x")
	s, answered := d.series("a"), false
	s.Prolong(time.Minute)
	s.Call(gather.Request{Voters: d.IDs("v"), OnReply: func(core.HostID, []byte) { answered = true }})
	d.settle()
	if d.Run(4 * period); !answered {
		t.Error("the call got no reply")
	}
}

func TestOnlyAnOpenersSoundingIsAnswered(t *testing.T) {
	for caller, want := range map[string]int{"a": 1, "r": 0} {
		d := newDetour(t)
		d.Run(period)
		env, answers := d.Host(caller).Node.Env, 0
		env.Ports[core.PortGather] = func(core.Packet) { answers++ }
		m := gather.CallMessage{Incarnation: env.Incarnation, Number: 1, Sounding: true}
		m.Audience.Add(int(d.Host("v").ID))
		way := map[string]core.Path{"a": d.IDs("a", "x", "v"), "r": d.IDs("r", "q", "p", "v")}[caller]
		p := core.Packet{Origin: env.Self, Path: way, Up: way.Reversed(), Flooded: true, Payload: m.Encode()}
		d.Host("v").Do(func(n *node.Node) { n.Env.Ports[core.PortGather](p) })
		if d.Run(period); answers != want {
			t.Errorf("%s got %d answers", caller, answers)
		}
	}
}
