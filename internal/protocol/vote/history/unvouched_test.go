package history_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// nameAPrunedID has one voter name an id to host 1, whose disk is new. An honest voter names such an id if it has missed that the slot failed.
func nameAPrunedID(t *testing.T) (w *world, doubts func(id string) bool) {
	w = newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(5 * period)
	w.prune(slot+2, 0, 1, 2, 3)
	w.Hosts[2].Do(func(n *node.Node) { n.Rounds.History.Log(0).NotePrunedID(slot+1, "named") })
	w.replaceDisk(1, sim.NewDisk())
	w.Run(5 * period)
	return w, func(id string) bool { return w.Hosts[1].Node.Rounds.History.Log(0).Recall(id, 1).Doubts != 0 }
}

func TestPrunedIDThatOneHostNamesCastsNoDoubtOnOthers(t *testing.T) {
	w, doubts := nameAPrunedID(t)
	if !doubts("named") || doubts("another") {
		t.Errorf("it doubts the id that was named: %v, and another: %v", doubts("named"), doubts("another"))
	}
	w.restart(1, nil)
	if w.Run(5 * period); !doubts("named") {
		t.Error("a restart has ended the doubt")
	}
}

func TestPrunedIDThatOneHostNamesCastsNoDoubtOnOthersAfterARestart(t *testing.T) {
	tooltest.ExpectFailure(t, "EL6", "it doubts an id that nobody has named")
	w, doubts := nameAPrunedID(t)
	w.restart(1, nil)
	if w.Run(30 * period); doubts("another") {
		t.Error("it doubts an id that nobody has named")
	}
}
