package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// slowLaterSteps makes the links so slow from the next tally on.
func (w *world) slowLaterSteps(delay time.Duration) {
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		if call.Kind == quorum.CallEndorse {
			w.delayLinks(delay)
		}
		return true
	}
}

// closeVoteBesideAVoterThatHasJustDied has a busy opener wait for a ballot that never comes. The later steps then meet slower links.
func closeVoteBesideAVoterThatHasJustDied(w *world, later time.Duration) round.Result {
	w.Hosts[0].Overload = pace.MaxOverload
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/5)] }
	slot := w.propose(0)
	w.stall(10, 2*period)
	w.slowLaterSteps(later)
	return w.want(round.Saved, slot, 2*period, 0)
}

const usualDelay = 100 * time.Millisecond

func TestCloseVoteIsInTimeThoughItsLaterStepsTakeHalfAsLongAgain(t *testing.T) {
	w := newWorld(t, 11)
	w.delayLinks(usualDelay)
	w.saveSome(3)
	if closeVoteBesideAVoterThatHasJustDied(w, usualDelay*3/2).Late {
		t.Error("it was late")
	}
}

// After 31 ballots of 44 the rest come one by one, each just within a lull of the last. Eight more would decide.
func TestTrickleOfBallotsThatCannotDecideInTimeMakesNoRoundLate(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 44)
	w.delayLinks(270 * time.Millisecond)
	w.saveSome(2)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/16)] }
	slot := w.propose(0)
	for i := range 13 {
		w.stall(31+i, 400*time.Millisecond+time.Duration(i)*150*time.Millisecond)
	}
	if w.want(round.Saved, slot, 2*period, 0).Late {
		t.Error("it was late")
	}
}

func (w *world) saveSome(rounds int) {
	for range rounds {
		w.want(round.Saved, w.propose(0), period, 0)
	}
}
