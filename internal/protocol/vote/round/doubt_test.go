package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestVoterThatCouldNotJudgeAnIDVotesOnceItsRefereesAnswerWithinTheRound(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Deadline = 20 * time.Second
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[3].Crash()
	w.Hosts[4].Pause()
	w.restart(2, sim.NewDisk())
	w.Run(40 * time.Second)
	slot := w.propose(0)
	w.Run(time.Second)
	w.Hosts[4].Resume()
	w.want(round.Saved, slot, 20*time.Second)
}

func TestCloseVoteWaitsForAVoterWhoseDoubtEndsWithinTheRound(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Authorities[0].Deadline = 20 * time.Second
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent)] }
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[3].Pause()
	w.restart(2, sim.NewDisk())
	w.Run(40 * time.Second)
	slot := w.propose(0)
	w.Run(time.Second)
	w.Hosts[3].Resume()
	if votes := w.want(round.Saved, slot, 20*time.Second).Count.Votes; votes[yes] != 3 {
		t.Errorf("the votes are %v", votes)
	}
}
