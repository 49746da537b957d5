package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// unjudgedTally is saved while a handover to hosts 3 to 6 waits. Host 3, an old voter, has lost its disk in the wait.
func unjudgedTally(t *testing.T) (*world, uint64) {
	w := growing(t, sim.Cheap, func(a *manifest.Authority) { a.Voters = []manifest.AgentID{3, 4, 5, 6} })
	w.restart(3, sim.NewDisk())
	w.Run(5 * period)
	slot := w.want(round.Saved, w.propose(0), period, 0).Slot
	w.Run(3 * period)
	return w, slot
}

func TestHostThatCannotJudgeATallyYetDoesNotReadItAsOverdue(t *testing.T) {
	tooltest.Slow(t)
	w, slot := unjudgedTally(t)
	var read round.Result
	if err := w.Hosts[3].Node.Rounds.Read(0, slot, func(r round.Result) { read = r }); err != nil {
		t.Fatal(err)
	}
	if listed := w.slots(3, slot, 1)[0]; listed.State != round.CatchingUp || read.State != round.CatchingUp {
		t.Errorf("it is listed as %v, and read as %v", listed.State, read.State)
	}
	w.Heal()
	w.Run(10 * period)
	if state := w.slots(3, slot, 1)[0].State; state != round.Saved {
		t.Errorf("after the handover it is %v", state)
	}
}

func TestFollowerIsToldOfNoOverdueRoundWhoseTallyItsHostCannotJudgeYet(t *testing.T) {
	w, slot := unjudgedTally(t)
	status, _ := w.Hosts[3].Node.Rounds.StatusOf(0)
	if held := w.known(3, slot); held.State != round.CatchingUp || status.Overdue > 0 || status.Last.State != round.CatchingUp {
		t.Errorf("it holds the round as %v, and its status has %d overdue rounds and the last as %v", held.State, status.Overdue, status.Last.State)
	}
}
