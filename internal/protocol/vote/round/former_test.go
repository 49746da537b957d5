package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

func TestFormerVoterKeepsNoRoundThatOnlyItWasShown(t *testing.T) {
	w := newWorld(t, 6)
	w.publish(0, func(b *manifest.Body) {
		a := &b.Authorities[0]
		a.Voters, a.Openers, a.Proposers = a.Voters[:5], a.Openers[:2], nil
	})
	w.Run(3 * period)
	r := w.rogue().at(2, w.slot())
	r.ballots(r.motion("for a former voter"), 5)
	next := r.at(2, r.Slot.Number+1)
	w.Partition(5) // It tells no closer until the opener is quarantined.
	w.nextSlot()
	next.ballots(next.motion("open"), 1, 2)
	next.ballots(next.motion("close"), 3)
	w.Run(3 * period)
	w.Heal()
	w.wantQuarantined(0)
	if w.Run(10 * period); w.known(5, r.Slot.Number).State == round.Overdue {
		t.Error("the slot stays overdue there")
	}
}
