package gather_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newFork returns a calm poll by a, whose tree brings four of nine voters' replies through x. They can also go round by y.
func newFork() *poll {
	mesh := newMesh(sim.Layout("a-b a-c a-d a-e a-f a-x x-m m-v1 m-v2 m-v3 m-v4 a-y y-z z-m"), 1)
	p := &poll{Mesh: mesh, openers: mesh.IDs("a"), voters: [][]core.HostID{mesh.IDs("a", "b", "c", "d", "e", "f", "v1", "v2", "v3", "v4")}}
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) { in.Reply(in.Payload) })
	}
	p.run()
	p.corrupt(p.IDs("x"), attacks[1].conduct(p))
	return p
}

func TestTreeThatLosesAMinorityCostsOneListAndIsMendedByTheNextRound(t *testing.T) {
	p := newFork()
	if took := p.run(); took[0] > period/10 || p.stats().Retries != 1 {
		t.Errorf("the round took %v, with %+v", took, p.stats())
	}
	p.run()
	before := p.stats()
	p.run()
	if p.stats() != before || before.Retries != 1 {
		t.Errorf("the counts went from %+v to %+v", before, p.stats())
	}
}

func TestOverloadPutsOffAFloodByNoMoreThanItself(t *testing.T) {
	outcome := func(overload time.Duration) (time.Duration, gather.Stats) {
		p := newFork()
		for _, h := range p.Hosts {
			h.Overload = overload
		}
		return p.run()[0], p.stats()
	}
	calm, calmStats := outcome(0)
	if took, stats := outcome(period / 4); took > calm+period/4+period/100 || stats != calmStats {
		t.Errorf("a round took %v with %+v, and under overload %v with %+v", calm, calmStats, took, stats)
	}
}

func TestCloserIsReachedByFloodsThoughItIsNoJunction(t *testing.T) {
	d := newDetour(t)
	d.dropRouted("x", "q")
	if took := d.call(d.series("r"), gather.Request{}); took > period/3 {
		t.Errorf("a call that needs a flood took %v", took)
	}
}

// tapped shows the calls that a host floods.
type tapped struct {
	core.Net
	see func(block.Course, gather.CallMessage)
}

func (n tapped) Cast(course block.Course, port core.Port, class core.Class, payload []byte) bool {
	if m, err := gather.DecodeCall(payload); err == nil {
		n.see(course, m)
	}
	return n.Net.Cast(course, port, class, payload)
}

func TestListThatLeavesAVoterOutEndsItsFlood(t *testing.T) {
	d := newDetour(t)
	env := d.Host("a").Node.Env
	d.order(gather.CallMessage{Number: 1})
	d.Run(10 * time.Millisecond)
	list := gather.CallMessage{Incarnation: env.Incarnation, Number: 1, Attempt: 1, Lasts: period}
	d.hand("a", list)
	d.Run(period)
	if d.flooded() > 0 {
		t.Error("a reply that the caller has was flooded")
	}
}

func TestListsCannotMakeAVoterSendALargeReplyOverAndOver(t *testing.T) {
	d := newDetour(t)
	d.answer(func(in *gather.Incoming) { in.Reply(make([]byte, gather.MaxPayload)) })
	for attempt := range 7 {
		d.order(gather.CallMessage{Number: 1, Attempt: attempt})
		d.Run(period / 20)
	}
	if copies := d.Host("v").Node.Gather.Stats().FloodedReplies + uint64(d.Relayed[d.Host("x").ID]); copies != 1 {
		t.Errorf("a call and six lists brought %d copies, want 1", copies)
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

func TestOverloadedOpenersMissNoWinnableRound(t *testing.T) {
	tooltest.Heavy(t)
	for _, attack := range attacks {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= tooltest.Sweep(1, 4); seed++ {
				p := newPoll(t, "grid118.csv", sized(3, 45, seed)...)
				for _, opener := range p.openers {
					p.Hosts[opener].Overload = period / 20
				}
				p.run()
				p.corrupt(slices.Concat(p.random(10), p.central(1), p.siege()), attack.conduct(p))
				for i := range 8 {
					if took := p.run(); slices.Contains(took, period) {
						t.Errorf("seed %d, period %d: winnable rounds took %v", seed, i, took)
					}
				}
			}
		})
	}
}

// The tree lost a call of a long round, and its list comes after the caller's later calls have been forgotten.
func TestCallThatWasNeverHeardIsNoReplayHoweverLateItsListComes(t *testing.T) {
	d, given := newDetour(t), 0
	d.answer(func(*gather.Incoming) { given++ })
	d.order(gather.CallMessage{Number: 2})
	d.Run(15 * time.Second)
	d.order(gather.CallMessage{Number: 1, Attempt: 1, Age: 16 * time.Second})
	if d.Run(period); given != 2 {
		t.Errorf("v was given %d of 2 calls", given)
	}
}

// A caller can make a voter flood all that its own allowances let it, and junctions must take that much.
func TestCallerCannotPushAVoterOverTheJunctionsAllowance(t *testing.T) {
	tooltest.Slow(t)
	for _, period := range []time.Duration{2 * time.Second, 250 * time.Millisecond} {
		body := sim.Layout("a-b b-c a-x x-v v-p p-q q-r r-a")
		body.Authorities[0].Period, body.Authorities[0].Deadline = period, period
		d := &detour{Mesh: newMesh(body, 1), t: t}
		d.answer(func(in *gather.Incoming) { in.Reply(make([]byte, 600)) })
		for number := range uint64(600) {
			m := gather.CallMessage{Number: number + 1, Lasts: time.Second, FloodAll: true}
			m.Audience.Add(int(d.Host("v").ID))
			d.hand("x", m)
			d.Run(time.Second / 30)
		}
		if stats := d.Host("a").Node.Gather.Stats().Junction; stats.Limited > 0 || stats.Checked < 50 {
			t.Errorf("with a period of %v, a counts %+v", period, stats)
		}
	}
}

// floodedStepsOnATree counts a round's later calls that order all to flood, and those of them that also name a tree.
func floodedStepsOnATree(opener *node.Node, round func()) (flooded, onATree int) {
	opener.Env.Net = tapped{opener.Env.Net, func(course block.Course, m gather.CallMessage) {
		if m.FloodAll && m.Attempt == 0 && m.Ends != 0 {
			if flooded++; len(course.Tree) > 0 {
				onATree++
			}
		}
	}}
	round()
	return flooded, onATree
}

func TestFloodedStepsKeepATreeOnlyIfItBringsMostOfAQuorum(t *testing.T) {
	p := newFork()
	if flooded, onATree := floodedStepsOnATree(p.Host("a").Node, func() { p.run() }); flooded == 0 || onATree != flooded {
		t.Errorf("after the tree had brought 6 of 7, %d of %d flooded steps kept it", onATree, flooded)
	}
	d := newDetour(t)
	d.round()
	d.dropRouted("x", "q")
	if flooded, onATree := floodedStepsOnATree(d.Host("a").Node, func() { d.round() }); flooded == 0 || onATree > 0 {
		t.Errorf("after the tree had brought nothing, %d of %d flooded steps kept it", onATree, flooded)
	}
}
