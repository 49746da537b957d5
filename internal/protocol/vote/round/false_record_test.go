package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

func TestFalseRecordEndsNoRoundInTheBudget(t *testing.T) {
	r, lock := paddingRogue(t)
	lock.Endorsed = sure(r.AddSignedShares(r.endorsements(&lock.Value, 1, 2, 3)))
	before := r.world.Hosts[1].Node.Rounds.Counted(r.Slot)
	r.wantRefused(&tally.Record{Lock: *lock, Committed: lock.Endorsed})
	if r.world.Hosts[1].Node.Rounds.Counted(r.Slot) != before {
		t.Error("the budget counts the round as ended")
	}
}
