package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// TestStepOfAReplacedOrderSwitchesNothing is its control.
func TestStepWaitsForTheOpenRoundBeforeIt(t *testing.T) {
	tooltest.ExpectFailure(t, "DP1b", "trip=1")
	onTable(t, tabled, func(b *bench) {
		b.rotate(theirs)
		first, restore := b.saved[0], b.stepOf(2, nil, nil)
		b.save(first) // It holds the restore's slot.
		crossing := b.stepAfter(first, []int{ours}, nil)
		crossing.Previous = restore.Slot
		b.give(crossing)
		time.Sleep(second)
		b.give(restore)
		b.want(5*second, "", "")
	})
}

// TestRotationOpensAFeederAndClosesItWithItsPermit is its control.
func TestFeederThatAStandbyTripsForAStepIsClosedAgain(t *testing.T) {
	tooltest.ExpectFailure(t, "AC15", "the feeder is still open")
	onTable(t, tabled, func(b *bench) {
		standby := b.addRemote(tabled)
		b.stop()
		trip := b.stepOf(1, []int{ours}, nil)
		b.save(trip)
		standby.g.enter([]*verify.Outcome{trip})
		time.Sleep(time.Minute)
		b.start()
		b.releaseAnew(2)
		time.Sleep(time.Minute)
		standby.g.locked(func() {
			if position, _ := standby.g.outputNamed("feeder").stands(); position != "closed" {
				t.Errorf("the feeder is still %s", position)
			}
		})
	})
}
