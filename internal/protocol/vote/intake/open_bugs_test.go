package intake_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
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

func TestUndatedIDThatAStandbySavedEarlyInALongCutIsNotCalledPassed(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "WC5", "does not get the saved round")
	o := withOpenerThatHasNoVote(t)
	o.Partition(0)
	o.Hosts[1].Do(func(n *node.Node) { n.Proposals.Add(queued(1, "early")) })
	o.Run(10 * time.Minute)
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Reserve(queued(0, "early")) })
	o.Heal()
	o.Run(6 * time.Second)
	_ = o.ask("later", false)
	o.wantRound("early")
}
