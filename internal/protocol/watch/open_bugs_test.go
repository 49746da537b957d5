//go:build open_bugs

package watch_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

func TestAnOpenersLieAboutFailedRoundsMisleadsNoOutsider(t *testing.T) {
	w := newWorld(t, outsider(8, 3))
	motion := w.rounds(1)
	w.Hosts[0].Do(func(n *node.Node) {
		n.Rounds.Results.Fire(round.Result{Slot: motion.Slot.Number + 1, State: round.Failed, Motion: motion})
	})
	w.Run(3 * period)
	if last, _ := w.watches[7].Ledger(0).Last(); last.State != round.Saved {
		t.Errorf("a host with no vote believes in a failed round in slot %d, which had none", last.Slot)
	}
}
