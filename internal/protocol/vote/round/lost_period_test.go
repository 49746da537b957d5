package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestLostPeriodOfBusyVotersIsClosedWhileEveryLaterRoundIsSavedInTime(t *testing.T) {
	tooltest.Slow(t)
	for _, voters := range []int{4, 5} {
		m := loseRounds(t, voters, crowd)
		lost := m.slot()
		m.openAll(8)
		for id := range manifest.AuthorityID(crowd) {
			for slot := lost; slot < lost+8; slot++ {
				if r := m.held(0, tally.Slot{Authority: id, Number: slot}); r.Record == nil || slot > lost && (r.State != round.Saved || r.Late) {
					t.Errorf("among %d voters, authority %d's slot %d after the lost one is %v; late: %v", voters, id, slot-lost, r.State, r.Late)
				}
			}
		}
	}
}
