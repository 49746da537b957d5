package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

func TestCloseVoteWaitsForNoVoterThatIsKnownToBeDown(t *testing.T) {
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

func TestReportAloneCostsNoVoterItsSay(t *testing.T) {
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
