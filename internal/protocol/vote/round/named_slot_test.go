package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// decideIn proposes for one slot only, and reports whether host 1 saved the round. It returns at the tally or the deadline, or once the slot has ended with no round.
func (w *world) decideIn(slot uint64) bool {
	for ; w.slot() <= slot; w.Run(tick) {
		var opened round.Opened
		var err error
		w.Hosts[1].Do(func(n *node.Node) { opened, err = n.Rounds.ProposeIn(0, slot, question(fmt.Sprint("for ", slot))) })
		if err != nil {
			continue
		}
		for end := w.Now() + opened.Deadline.Sub(opened.Motion.Opened); w.Now() <= end && w.known(1, slot).State != round.Saved; {
			w.Run(tick)
		}
		return w.known(1, slot).State == round.Saved
	}
	return false
}

// worldBeforeARoguesSlot has host 1 acting, with host 0 as the owner of the next slot.
func worldBeforeARoguesSlot(t *testing.T, deadline time.Duration, openers ...manifest.HostID) *world {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers, body.Authorities[0].Deadline = openers, nil, deadline
	w := worldOf(t, sim.Options{Body: body})
	w.decide(1, 2)
	for w.nextSlot(); openers[(w.slot()+1)%uint64(len(openers))] != 0; {
		w.nextSlot()
	}
	return w
}

func TestHiddenClaimCostsAProposerThatNamesItsSlotsOnlyThatSlot(t *testing.T) {
	for _, openers := range [][]manifest.HostID{{1, 0}, {1, 0, 2}} {
		w := worldBeforeARoguesSlot(t, period, openers...)
		w.Hosts[0].Do(func(n *node.Node) { claimTo(n, w.slot(), 0, 3, 4, 5, 6) })
		w.nextSlot()
		if w.decideIn(w.slot()) {
			t.Fatal("the hidden claim spoiled nothing")
		}
		if !w.decideIn(w.slot()) {
			t.Errorf("with the openers %v, the slot after the spoiled one was lost too", openers)
		}
	}
}

func TestHiddenClaimsCannotSpoilEverySlotThatAProposerNames(t *testing.T) {
	tooltest.Slow(t)
	for _, deadline := range []time.Duration{period, 2 * period, 3 * period} {
		w := worldBeforeARoguesSlot(t, deadline, 1, 0, 2)
		w.eachSlot(-period/2, func(n *node.Node, slot uint64) { claimTo(n, slot, 0, 3, 4, 5, 6) })
		w.nextSlot()
		for last := w.slot() + 6; !w.decideIn(w.slot()); {
			if w.slot() > last {
				t.Fatalf("with a deadline of %v, nothing was saved in two turns", deadline)
			}
		}
	}
}
