package round_test

import (
	"testing"
	"time"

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
