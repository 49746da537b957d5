package round_test

import (
	"errors"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Host 1's ballots leak past a dropper, and nothing else does.
func TestStandbyWhoseTallyNobodyEndorsesLeavesTheNextSlotToTheHostThatSavedLast(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.want(round.Saved, w.propose(0), period/2)
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		return call.Kind == quorum.CallMotion || call.Value == nil || call.Value.Motion.Opener() != 1
	}
	w.proposeIn(1, w.slot()+1)
	w.nextSlot()
	w.nextSlot()
	if _, err := w.try(1, question("again")); !errors.Is(err, round.ErrNotItsTurn) {
		t.Errorf("the standby was told %v", err)
	}
	opened, err := w.try(0, question("next"))
	if err != nil {
		t.Fatal(err)
	}
	w.want(round.Saved, opened.Motion.Slot.Number, period)
}
