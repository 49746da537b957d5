package history_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// An honest voter names such an id if it has missed that the slot failed.
func TestPrunedIDThatOneHostNamesCastsNoDoubtOnOthers(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(5 * period)
	w.prune(slot+2, 0, 1, 2, 3)
	w.Hosts[2].Do(func(n *node.Node) { n.Rounds.History.Log(0).NotePrunedID(slot+1, "named") })
	w.replaceDisk(1, sim.NewDisk())
	w.Run(5 * period)
	doubts := func(id string) bool { return w.Hosts[1].Node.Rounds.History.Log(0).Recall(id, 1).Doubts != 0 }
	if !doubts("named") || doubts("another") {
		t.Errorf("it doubts the id that was named: %v, and another: %v", doubts("named"), doubts("another"))
	}
	w.restart(1, nil)
	if w.Run(5 * period); !doubts("named") {
		t.Error("a restart has ended the doubt")
	}
}
