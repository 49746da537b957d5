package intake_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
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

func TestPassedProposalIsRefusedHoweverManyOthersAreUnsaved(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "OP1", "try 0 is told <nil>")
	o := newOrdering(t)
	o.passRestore()
	o.Hosts[0].Do(func(n *node.Node) {
		for i := range intake.MaxPlaces {
			n.Proposals.Reserve(queued(0, fmt.Sprint(i)))
		}
	})
	o.wantPassed(o.ask("restore", false))
}

func TestOrderOfNamedSlotsOutlastsALostDisk(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "OP2", `\["second" "first"\]`)
	loseOrderOfNamedSlots(t, true)
}

func TestOrderOfNamedSlotsOutlastsARestart(t *testing.T) {
	tooltest.Slow(t)
	loseOrderOfNamedSlots(t, false)
}

// loseOrderOfNamedSlots has an agent book a slot, and later an earlier one. The host restarts before either, and both are given again.
func loseOrderOfNamedSlots(t *testing.T, losesDisk bool) {
	o := newOrdering(t)
	for i, id := range []string{"second", "first"} {
		p := o.inSlot(uint64(3-i), queued(0, id))
		o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(p) })
		o.Run(300 * time.Millisecond) // Its copies are made.
	}
	disk := o.Hosts[0].Disk
	if losesDisk {
		disk = sim.NewDisk()
	}
	o.restartOn(disk)
	o.give(queued(0, "first"), queued(0, "second"))
	o.Run(30 * time.Second)
	o.wantSaved([]string{"first", "second"})
}
