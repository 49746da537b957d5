package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

func TestOutsiderLearnsARetiredAuthoritysLastRoundOnlyFromAllWhoMayHoldIt(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	w.save()
	w.Partition(1)
	last := w.save()
	w.Run(time.Minute)
	w.amend(func(b *manifest.Body) {
		b.Authorities[0].Retired = true
		b.Drop(2, 3)
	})
	ask := func() (slot uint64, known bool) {
		w.Hosts[4].Do(func(n *node.Node) {
			if !n.Rounds.History.Log(0).EndsElsewhere() {
				t.Error("it would take its own word for the end")
			}
			n.Rounds.History.LastRound(0, func(said uint64, all bool) { slot, known = said, all })
		})
		w.Run(time.Minute)
		return slot, known
	}
	if _, known := ask(); known {
		t.Error("it knows, though a voter is cut off")
	}
	w.Heal()
	w.Run(time.Minute)
	if slot, known := ask(); !known || slot != last {
		t.Errorf("it says slot %d (%v), not %d", slot, known, last)
	}
}
