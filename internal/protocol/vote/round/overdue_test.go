package round_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// slotsPolledAtOnce leaves 20 slots overdue, lets no closer finish, and returns the most slots that were polled in one turn.
func slotsPolledAtOnce(t *testing.T, authorities int) (most int) {
	body := sim.Layout(complete(4))
	for i := 1; i < authorities; i++ {
		body.Authorities = append(body.Authorities, body.Authorities[0])
		body.Authorities[i].Name = fmt.Sprint("idle-", i)
	}
	w := worldOf(t, sim.Options{Body: body})
	w.tap = func(_ core.HostID, call *round.Call) bool { return call.Kind == round.CallMotion }
	for range 20 {
		w.propose(0)
	}
	w.Run(10 * period)
	polled := map[uint64]map[uint64]bool{}
	w.tap = func(_ core.HostID, call *round.Call) bool {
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
	if alone, crowded := slotsPolledAtOnce(t, 1), slotsPolledAtOnce(t, 15); alone < 2 || alone > 4 || crowded != 1 {
		t.Errorf("closers took %d slots at once, and %d on hosts with 15 authorities", alone, crowded)
	}
}

func TestVotersSendNoNoticeToACloserThatHasBegunByItself(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Deadline = period / 2
	w, notices := worldOf(t, sim.Options{Body: body}), 0
	w.swallow(round.CallEndorse)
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
	a, value := w.overdueSlot(func(_ core.HostID, call *round.Call) bool { return call.Turn == far })
	far = round.NextTurn(a, 3, sim.Epoch.Add(w.Now()+time.Hour))
	w.Run(period)
	w.guilty[3] = true
	replies := 0
	poll := &round.Call{Kind: round.CallPoll, Slot: a.Slot, Value: value, View: 1, Turn: far}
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
		w.swallow(round.CallEndorse)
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
	w.swallow(round.CallEndorse, 4)
	w.want(round.Saved, w.propose(0), 15*time.Second)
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
	w.overdueSlot(func(core.HostID, *round.Call) bool {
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
	a, _ := w.overdueSlot(func(_ core.HostID, call *round.Call) bool {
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
