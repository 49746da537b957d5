//go:build open_bugs

package witness_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestForkIsProvedThoughTheNeighbourThatSawItRestarts(t *testing.T) {
	w := newWorld(t, sim.Layout("f-a f-b a-x x-b"), 1)
	f, b := w.Host("f"), w.Host("b")
	w.attack(f.ID, "refuse-audit", 1)
	w.dropsFrom(f, b)
	w.dropsFrom(f, w.Host("a"))
	w.chatter(20*time.Millisecond, f.ID)
	w.Run(3 * time.Second)
	w.Partition(w.Host("x").ID)
	rejoin := fork(f, b)
	w.Run(5 * time.Second)
	b.Crash()
	rejoin()
	b.Start()
	w.Heal()
	if !w.RunUntil(2*time.Minute, w.proved(f.ID)) {
		t.Error("the fork stayed hidden")
	}
}
