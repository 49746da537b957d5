package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// timeToLearn returns how long a round took to reach a voter, which from then on gets a
// turn only once in gap, and how much longer that voter took to tell its outcome.
func timeToLearn(t *testing.T, authorities int, gap time.Duration) (took, waited time.Duration) {
	body := sim.Layout("a-b b-c c-d d-e e-f f-g")
	if authorities > 1 {
		other := body.Authorities[0]
		other.Name = "other"
		body.Authorities = append(body.Authorities, other)
	}
	w, voter := worldOf(t, sim.Options{Body: body, Seed: 1}), 3
	heard := false
	w.tap = func(host core.HostID, call *round.Call) bool {
		heard = heard || (int(host) == voter && call.Kind == round.CallOutcome)
		return true
	}
	slot := w.propose(0)
	opened := w.Now()
	if !w.RunUntil(period, func() bool { return heard }) {
		t.Fatal("the record never came")
	}
	came := w.Now()
	for w.known(voter, slot).Record == nil && w.Now() < came+period {
		w.Hosts[voter].Pause()
		w.Run(gap)
		w.Hosts[voter].Resume()
	}
	return came - opened, w.Now() - came
}

func TestARecordGivesWayOnlyOnACrowdedMachineAndNotForLong(t *testing.T) {
	const calm, crowded, prompt = 50 * time.Microsecond, 2 * time.Millisecond, 10 * time.Millisecond
	if _, waited := timeToLearn(t, 2, calm); waited > prompt {
		t.Errorf("on a calm machine the record waited %v", waited)
	}
	if _, waited := timeToLearn(t, 1, crowded); waited > prompt {
		t.Errorf("with no other authority the record waited %v", waited)
	}
	if took, waited := timeToLearn(t, 2, crowded); waited < took/2 || waited > 2*took {
		t.Errorf("on a crowded machine the record of a round of %v waited %v", took, waited)
	}
}
