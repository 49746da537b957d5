package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// A host takes up no round that is dated ahead of its clock. That is no reason to doubt anything.
func TestRoundDatedAheadInAStrandedTermCastsNoDoubt(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	w.save()
	w.nextSlot()
	w.installAt(0, func(b *manifest.Body) { b.Authorities[0].Voters = append(b.Authorities[0].Voters, 4) })
	w.Run(period / 4)
	w.Rekey(w.Hosts[3], w.Hosts[0], true)
	w.Run(period / 8)
	w.Hosts[1].Do(func(n *node.Node) {
		log, slot := n.Rounds.History.Log(0), tally.Slot{Term: 1, Number: w.slot()}
		if !log.Stranded(slot.Number) {
			t.Fatal("the slot is not stranded")
		}
		motion := &tally.Motion{Slot: slot, Opened: w.spec().SlotStart(slot.Number + 1).Add(-time.Millisecond)}
		if log.AccountFor(&history.OpenRound{Value: &tally.Value{Slot: slot, Motion: motion}}) {
			t.Error("the page counts without its round")
		}
	})
	w.Hosts[3].Start()
	w.Run(10 * period)
	if why, _ := w.Hosts[1].Node.Rounds.History.Log(0).Hindrance("no date"); why != "" {
		t.Errorf("an id with no date is refused: %s", why)
	}
}
