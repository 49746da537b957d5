package round_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// slotsPolledAtOnce leaves 20 slots overdue, lets no closer finish, and returns the most slots that were polled in one turn.
func slotsPolledAtOnce(t *testing.T, authorities int) (most int) {
	body := sim.Layout(complete(4))
	for i := 1; i < authorities; i++ {
		body.Authorities = append(body.Authorities, body.Authorities[0])
		body.Authorities[i].Name = fmt.Sprint("idle-", i)
	}
	w := worldOf(t, sim.Options{Body: body})
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
	for range 20 {
		w.propose(0)
	}
	w.Run(10 * period)
	polled := map[uint64]map[uint64]bool{}
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		if polled[call.Turn] == nil {
			polled[call.Turn] = map[uint64]bool{}
		}
		polled[call.Turn][call.Slot.Number] = true
		most = max(most, len(polled[call.Turn]))
		return false
	}
	w.Run(5 * period)
	return most
}

func TestBacklogThatDoesNotCloseIsTakenUpAFewSlotsAtATime(t *testing.T) {
	tooltest.Slow(t)
	if alone, crowded := slotsPolledAtOnce(t, 1), slotsPolledAtOnce(t, 15); alone != 1 || crowded != 1 {
		t.Errorf("closers took %d slots at once, and %d on hosts with 15 authorities", alone, crowded)
	}
}

func TestNoticesGetNoCloserPastItsShare(t *testing.T) {
	w := newWorld(t, 4)
	w.Run(30 * period)
	r, polled := w.rogue(), map[uint64]bool{}
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		polled[call.Slot.Number] = true
		return false
	}
	w.Partition(2, 3)
	for range 100 {
		w.Run(period / 5)
		clear(polled)
		for back := range uint64(20) {
			call := r.madeUp(r.Slot.Number-3-back, "noise")
			call.Kind, call.Turn = quorum.CallOverdue, round.NextTurn(r.Agreement, 1, r.env.Wall())
			r.env.Net.Send(core.Path{0, 1}, core.PortRound, core.ClassRound, quorum.Notice(r.env, call))
		}
		w.Hosts[0].Do(func(*node.Node) {})
		// Host 0's own closer may have its share too.
		if w.Run(period / 10); len(polled) > 8 {
			t.Fatalf("%d slots were polled at once", len(polled))
		}
	}
}

func TestVotersSendNoNoticeToACloserThatHasBegunByItself(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Deadline = period / 2
	w, notices := worldOf(t, sim.Options{Body: body}), 0
	w.swallow(quorum.CallEndorse)
	for _, h := range w.Hosts {
		h.Node.Env.Ports[core.PortRound] = func(core.Packet) { notices++ }
	}
	w.want(round.Failed, w.propose(0), period)
	if notices > 0 {
		t.Errorf("%d notices were sent", notices)
	}
}

func TestCloserMayNotCallInATurnThatIsFarOff(t *testing.T) {
	w := newWorld(t, 4)
	var far uint64
	a, value := w.overdueSlot(func(_ core.HostID, call *quorum.Call) bool { return call.Turn == far })
	far = round.NextTurn(a, 3, sim.Epoch.Add(w.Now()+time.Hour))
	w.Run(period)
	w.guilty[3] = true
	replies := 0
	poll := &quorum.Call{Kind: quorum.CallPoll, Slot: a.Slot, Value: value, View: 1, Turn: far}
	w.Hosts[3].Do(func(n *node.Node) {
		n.Gather.NewSeries(0, n.Env.Now()+period/20).Call(gather.Request{Payload: poll.Encode(), Voters: span(0, 3), OnReply: func(core.HostID, []byte) { replies++ }})
	})
	w.Run(period)
	if replies > 0 {
		t.Errorf("%d voters answered", replies)
	}
}

func TestLongDeadlineDoesNotMakeADeadCloserCostMore(t *testing.T) {
	for dead := range 4 {
		body := sim.Layout(complete(4))
		body.Authorities[0].Deadline = 10 * period
		w := worldOf(t, sim.Options{Body: body})
		w.swallow(quorum.CallEndorse)
		slot := w.propose(0)
		w.Run(10*period - time.Second)
		w.Hosts[dead].Crash()
		w.want(round.Failed, slot, 5*time.Second)
	}
}

func TestStandbyThatMissedARecordAndHearsNoCloserFetchesIt(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 4}, nil
	body.Authorities[0].Voters = body.Authorities[0].Voters[:4]
	w := worldOf(t, sim.Options{Body: body})
	w.Hosts[4].Node.Env.Ports[core.PortRound] = func(core.Packet) {}
	w.swallow(quorum.CallEndorse, 4)
	w.want(round.Saved, w.propose(0), 15*time.Second)
}

func TestStandbyAsksAgainForAnOutcomeThatItsPeersLackedAtFirst(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 4}, nil
	body.Authorities[0].Voters = body.Authorities[0].Voters[:4]
	w := worldOf(t, sim.Options{Body: body})
	w.Hosts[4].Node.Env.Ports[core.PortRound] = func(core.Packet) {}
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
	slot := w.propose(0)
	w.Run(15 * time.Second)
	w.tap = func(host core.HostID, _ *quorum.Call) bool { return host != 4 }
	w.want(round.Failed, slot, 20*time.Second)
}

func TestOneAuthoritysOverdueSlotGivesTheNextRoundsAShortStart(t *testing.T) {
	body := sim.Layout(complete(4))
	for _, name := range []string{"second", "third"} {
		other := body.Authorities[0]
		other.Name = name
		body.Authorities = append(body.Authorities, other)
	}
	w := worldOf(t, sim.Options{Body: body})
	var began time.Duration
	w.overdueSlot(func(core.HostID, *quorum.Call) bool {
		began = cmp.Or(began, w.Now())
		return true
	})
	overdue := w.Now()
	w.Run(period)
	if waited := began - overdue; waited < period/8 || waited > period/2 {
		t.Errorf("closing began after %v", waited)
	}
}

func TestAgentsGetMoreTimeOnceStepsHaveProvedQuick(t *testing.T) {
	w := newWorld(t, 10)
	w.want(round.Saved, w.propose(0), period)
	if result := w.want(round.Saved, w.closeVoteAt(1150*time.Millisecond), period, 0); result.Count.Winner != yes {
		t.Errorf("winner %d", result.Count.Winner)
	}
}

// closersOf counts the turns in which closers call about one overdue slot, on links with the given delay.
func closersOf(t *testing.T, delay time.Duration) int {
	w, turns := newWorld(t, 7), map[uint64]bool{}
	a, _ := w.overdueSlot(func(_ core.HostID, call *quorum.Call) bool {
		turns[call.Turn] = true
		return true
	})
	w.RunUntil(period, func() bool { return len(turns) > 0 })
	w.Run(time.Millisecond)
	w.delayLinks(delay)
	w.want(round.Failed, a.Slot.Number, time.Minute)
	return len(turns)
}

func TestCloserWhoseStepsAreSlowIsLeftAloneForLonger(t *testing.T) {
	if closers := closersOf(t, 550*time.Millisecond); closers > 1 {
		t.Errorf("%d closers took the slot up on slow links", closers)
	}
}

// Three voters restart and the fourth is dead, so no slot from before can close. Only host 4, which has no vote, knows of the new one.
// It may also keep telling closers of an old one, before they can choose for themselves.
func TestSlotsThatCannotCloseKeepNoOtherFromItsFirstCloser(t *testing.T) {
	tooltest.Slow(t)
	for _, pesters := range []bool{false, true} {
		body := sim.Layout(complete(5))
		a := &body.Authorities[0]
		a.Openers, a.Proposers, a.Voters = []manifest.HostID{4}, nil, a.Voters[:4]
		for i := range 15 {
			body.Authorities = append(body.Authorities, body.Authorities[0])
			body.Authorities[1+i].Name = fmt.Sprint("idle-", i)
		}
		w := worldOf(t, sim.Options{Body: body})
		w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
		stuck := w.propose(4)
		w.propose(4)
		w.Run(period)
		w.Hosts[3].Crash()
		for host := range 3 {
			w.restart(host, nil)
		}
		w.tap = func(_ core.HostID, call *quorum.Call) bool {
			return call.Kind != quorum.CallMotion && call.Kind != quorum.CallGaveUp
		}
		var pester func()
		pester = func() {
			w.Hosts[4].Do(func(n *node.Node) {
				m := w.known(4, stuck).Motion
				for closer := range 3 {
					turn := round.NextTurn(sure(tally.Of(w.Chain, m.Slot)), closer, n.Env.Wall())
					call := &quorum.Call{Kind: quorum.CallOverdue, Slot: m.Slot, Value: &tally.Value{Slot: m.Slot, Motion: m}, Turn: turn}
					n.Env.Net.Send(core.Path{4, core.HostID(closer)}, core.PortRound, core.ClassRound, quorum.Notice(n.Env, call))
				}
			})
			w.After(period/50, pester)
		}
		if pesters {
			pester()
		}
		w.Run(5 * period)
		w.want(round.Failed, w.propose(4), 5*period)
	}
}

// A closer's time is bounded, so several take their turns here. Each goes on from where the last had got.
func TestSlotClosesThoughEachStepTakesMostOfADeadline(t *testing.T) {
	if closers := closersOf(t, 900*time.Millisecond); closers > 5 {
		t.Errorf("%d closers took the slot up", closers)
	}
}
