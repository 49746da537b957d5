package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRetiredAuthorityIsPrunedAfterItsHostsHaveRotatedTheirKeys(t *testing.T) {
	tooltest.ExpectFailure(t, "UH6", "bug: ")
	w, slot := retiredAndRotated(t)
	if w.prune(slot+1, 0, 1, 2, 3); len(w.holders(slot)) > 0 {
		t.Error("bug: nothing is pruned")
	}
}

func TestRetiredAuthoritysLastHostsMayGoAfterBothArchiversHaveHadNewDisks(t *testing.T) {
	tooltest.ExpectFailure(t, "WA1", "bug: ")
	w := newWorld(t, withArchivers())
	w.save()
	w.Run(5 * period)
	slot := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true; b.Drop(2, 3) })
	for _, archiver := range []int{4, 5} {
		w.restart(archiver, sim.NewDisk())
		if w.Run(3 * time.Minute); w.held(archiver, slot).Record == nil {
			t.Fatal("an archiver has not refilled")
		}
	}
	if !w.mayRetire(4, false, 0, 1) {
		t.Error("bug: they may not go")
	}
}
