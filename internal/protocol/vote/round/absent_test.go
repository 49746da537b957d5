package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestCloseVoteWaitsForNoVoterThatIsKnownToBeDown(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 10)
	for _, h := range w.Hosts {
		h.Do(func(n *node.Node) { n.Watch.Start() })
	}
	w.Hosts[9].Crash()
	for range 4 {
		w.propose(0)
	}
	w.Run(period / 2)
	lists := w.Hosts[0].Node.Gather.Stats().Retries
	w.want(round.Saved, w.closeVoteAt(10*time.Millisecond), period/10, 0)
	if more := w.Hosts[0].Node.Gather.Stats().Retries - lists; more > 0 {
		t.Errorf("the dead voter was listed %d times", more)
	}
}

func TestCloseVoteThatHasWaitedForTheDeadFloodsNoLaterStep(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 10)
	for _, h := range w.Hosts {
		h.Do(func(n *node.Node) { n.Watch.Start() })
	}
	w.delayLinks(100 * time.Millisecond)
	w.propose(0)
	w.want(round.Saved, w.propose(0), period, 0)
	w.Run(period / 2)
	w.Hosts[9].Crash()
	flooded := w.Hosts[1].Node.Gather.Stats().FloodedReplies
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/4)] }
	w.want(round.Saved, w.propose(0), period, 0)
	if more := w.Hosts[1].Node.Gather.Stats().FloodedReplies - flooded; more > 0 {
		t.Errorf("a voter flooded %d replies", more)
	}
}

func TestBusyOpenerWaitsNoLongerForTheDeadThanAnIdleOne(t *testing.T) {
	tooltest.Slow(t)
	took := func(overload time.Duration) time.Duration {
		w := newWorld(t, 11)
		w.delayLinks(120 * time.Millisecond)
		w.propose(0)
		w.want(round.Saved, w.propose(0), period, 0)
		w.Run(period / 2)
		w.Hosts[0].Overload = overload
		w.Hosts[10].Crash()
		w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/5)] }
		result := w.want(round.Saved, w.propose(0), period, 0)
		return w.Hosts[0].Node.Env.Wall().Sub(result.Motion.Opened)
	}
	if idle, busy := took(0), took(period/4); busy > idle+period/100 {
		t.Errorf("the round took %v, and %v on an idle opener", busy, idle)
	}
}

func TestReportAloneCostsNoVoterItsSay(t *testing.T) {
	tooltest.Slow(t)
	for name, before := range map[string]func(*world){
		"it answered the last round": func(w *world) { w.propose(0) },
		"it missed a round long ago": func(w *world) {
			w.Partition(9)
			w.propose(0)
			w.Run(period)
			w.Heal()
			w.Run(2 * period)
		},
	} {
		w := newWorld(t, 10)
		w.Hosts[0].Node.Env.Outages.Hosts.Add(9)
		before(w)
		slot := w.closeVoteAt(10 * time.Millisecond)
		w.stall(9, 600*time.Millisecond)
		if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes {
			t.Errorf("%s, and its deciding vote was not waited for", name)
		}
	}
}

// The acting host is dead, and its vote would decide. The standby listens for a rival before it opens.
func TestCloseVoteThatOpenedLateEndsWithinADeadlineOfItsProposal(t *testing.T) {
	w := newWorld(t, 10)
	w.want(round.Saved, w.propose(0), period, 0)
	w.Hosts[0].Crash()
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/5)] }
	slot := w.propose(1)
	result := w.want(round.Saved, slot, period, 1)
	proposed := w.Hosts[1].Chain.Latest().Authorities[0].SlotStart(slot)
	if opened, saved := result.Motion.Opened.Sub(proposed), w.Hosts[1].Node.Env.Wall().Sub(proposed); opened < period/10 || saved > period {
		t.Errorf("it opened after %v, and was saved after %v", opened, saved)
	}
}

func TestMotionOfAStandbyThatOpenedLateNeedsNoListToPassAStalledRelay(t *testing.T) {
	body := sim.Layout("a-b a-c b-c b-d b-e c-f d-g e-g f-g")
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 1}, nil
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.want(round.Saved, w.propose(0), period, 0)
	w.Hosts[0].Pause()
	w.Host("d").Pause()
	w.Host("e").Pause()
	heard := false
	w.Host("g").Node.Rounds.Motions.Watch(func(round.Open) { heard = true })
	w.propose(1)
	if w.Run(period / 20); !heard {
		t.Error("the voter behind the stalled relays has not heard the motion")
	}
}
