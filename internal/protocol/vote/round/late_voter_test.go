package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Nine hosts vote at once: 5 yes, 3 no, 1 abstains. The tenth has two agents, could decide, and is faulty: it answers only just before each deadline.
func TestOneVoterThatAnswersLateCostsAnOverloadedOpenerNoRound(t *testing.T) {
	tooltest.Heavy(t)
	for _, overload := range []time.Duration{0, 200 * time.Millisecond, 400 * time.Millisecond} {
		body := sim.Layout(complete(10))
		body.Agents = append(body.Agents, manifest.Agent{Name: "second", Host: 9})
		body.Authorities[0].Voters = append(body.Authorities[0].Voters, 10)
		w, missed := worldOf(t, sim.Options{Body: body, Seed: 1}), 0
		w.choose = func(agent manifest.AgentID) int {
			return []int{tally.Abstain, no, no, no, yes, yes, yes, yes, yes, yes, yes}[agent]
		}
		w.want(round.Saved, w.propose(0), period, 0)
		w.Hosts[0].Overload = overload
		for range 10 {
			slot := w.propose(0)
			w.stall(9, period-5*time.Millisecond-10*time.Millisecond)
			w.Run(period - 20*time.Millisecond)
			w.RunUntil(10*time.Millisecond, func() bool { return w.known(0, slot).Record != nil })
			if w.known(0, slot).State != round.Saved {
				missed++
			}
		}
		if missed > 0 {
			t.Errorf("with an overload of %v, %d of 10 rounds were not saved in time", overload, missed)
		}
	}
}
