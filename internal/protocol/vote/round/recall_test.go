package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestDeadVoterAndANewDiskStopNoHandover(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[2].Crash()
	w.restart(1, sim.NewDisk())
	w.Run(5 * period)
	w.rekey(0, true, 3)
	w.wantTerm(2)
}

// Only host 2 keeps the lock, and it goes down once host 1 has seen it.
func TestVoterKeepsALockThatItWasShownOverARestart(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(host core.HostID, call *round.Call) bool {
		return host != 3 && call.Kind != round.CallOutcome && call.View == 0
	}
	w.setClocks(4 * time.Hour)
	w.want(round.Saved, w.propose(0), period/8, 0)
	w.setClocks(0)
	w.restart(0, sim.NewDisk()) // As a liar would, it shows nothing.
	w.restart(1, sim.NewDisk())
	w.Run(5 * period)
	w.Hosts[2].Crash()
	w.restart(1, nil)
	w.Run(5 * period)
	w.tap = func(_ core.HostID, call *round.Call) bool { return call.Kind != round.CallStop }
	w.publish(0, changeRules)
	w.Run(period)
	if ready := w.rogue().at(1, w.slot()+1).signedShares(&round.Call{Kind: round.CallMayStop}, 1); len(ready) > 0 {
		t.Error("the voter is ready to stop")
	}
}
