package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

func TestFalseRecordEndsNoRoundInTheBudget(t *testing.T) {
	for _, locked := range []bool{false, true} {
		r, lock := paddingRogue(t)
		if lock.Endorsed = sure(r.AddSignedShares(r.endorsements(&lock.Value, 1, 2, 3))); locked {
			r.commitments(lock, 1)
		}
		r.wantRefused(&tally.Record{Lock: *lock, Committed: lock.Endorsed})
		if r.world.Hosts[1].Node.Rounds.CountsAsEnded(r.Slot) {
			t.Errorf("locked: %t; the budget counts the round as ended", locked)
		}
	}
}
