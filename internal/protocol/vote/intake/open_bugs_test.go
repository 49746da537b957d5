package intake_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOrderOutlastsADiskThatIsLostBeforeAnyCopyHasLeft(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "OP1", "try 0 is told <nil>")
	o := newOrdering(t)
	o.Partition(0)
	o.give(o.inSlot(0, queued(0, "restore")))
	o.restartOn(sim.NewDisk())
	o.Heal()
	o.Run(20 * time.Second)
	_ = o.ask("shed", false)
	o.wantPassed(o.ask("restore", false))
}
