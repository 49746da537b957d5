package round_test

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestHiddenClaimsSpoilNoRetryOfOneProposerAmongTwo(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "HC1", "needed a third round")
	w := worldBeforeARoguesSlot(t, 2*period, 1, 0)
	w.eachSlot(-period/2, func(n *node.Node, slot uint64) { claimTo(n, slot, 0, 3, 4, 5, 6) })
	w.nextSlot()
	var saved, rounds [2]int
	for last := w.slot() + 12; w.slot() < last; w.Run(period / 40) {
		for proposer := range saved {
			id := fmt.Sprintf("motion %d of proposer %d", saved[proposer], proposer)
			switch opened, err := w.try(1, question(id)); {
			case err != nil:
			case !opened.Repeated:
				if rounds[proposer]++; rounds[proposer] > 2 {
					t.Fatalf("%s needed a third round", id)
				}
			case w.known(1, opened.Motion.Slot.Number).State == round.Saved:
				saved[proposer], rounds[proposer] = saved[proposer]+1, 0
			}
		}
	}
}
