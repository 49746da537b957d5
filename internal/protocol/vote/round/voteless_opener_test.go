package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// The voters cannot close the slot, since one is dead and another has restarted.
func TestOpenerWithNoVoteGivesClosersTheTallyThatOnlyItHolds(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Voters, body.Authorities[0].Openers = body.Authorities[0].Voters[:4], []core.HostID{4}
	body.Authorities[0].Proposers = nil
	w := worldOf(t, sim.Options{Body: body})
	w.swallow(quorum.CallOutcome)
	slot := w.propose(4)
	w.want(round.Saved, slot, period/8, 4)
	w.Hosts[3].Crash()
	w.Partition(4)
	w.restart(1, nil)
	w.Run(2 * period)
	w.tap = nil
	w.Heal()
	w.want(round.Saved, slot, 5*time.Second)
}
