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
