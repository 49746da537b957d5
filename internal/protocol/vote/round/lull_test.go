package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// closeVote has three of the six "yes" voters of ten held up until the given times.
func closeVote(t *testing.T, resumes ...time.Duration) round.Result {
	t.Helper()
	w := newWorld(t, 10)
	w.choose = func(agent manifest.AgentID) int {
		if agent >= 3 && agent < 7 {
			return no
		}
		return yes
	}
	slot := w.propose(0)
	for i, after := range resumes {
		w.Hosts[7+i].Pause()
		w.After(after, w.Hosts[7+i].Resume)
	}
	return w.want(round.Saved, slot, period, 0)
}

func TestBallotsThatAreStillStreamingInAreWaitedFor(t *testing.T) {
	if result := closeVote(t, 1370*time.Millisecond, 1420*time.Millisecond, 1470*time.Millisecond); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

func TestBallotsThatHaveStoppedComingDoNotCostTheRound(t *testing.T) {
	if result := closeVote(t, 1370*time.Millisecond, 2*period, 2*period); result.Count.Winner != tally.Undecided || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}
