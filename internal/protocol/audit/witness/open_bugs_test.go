package witness_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestForkIsProvedThoughTheNeighbourThatSawItRestartsAtOnce(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KS7", "the fork stayed hidden")
	restartAfterAFork(t, 500*time.Millisecond, 1, false)
}

func TestFalsifierWhoseAnswersDoNotArriveIsProvedWithinTenSeconds(t *testing.T) {
	tooltest.ExpectFailure(t, "K20", "it is not proved")
	wantProofOf(t, "refuse-audit", "falsify-log")
}

func TestFalsifierWhoseAnswersArriveIsProvedWithinTenSeconds(t *testing.T) {
	wantProofOf(t, "falsify-log")
}

func wantProofOf(t *testing.T, attacks ...string) {
	w := newWorld(t, sim.Layout("f-a f-b a-x x-b"), 1)
	f := w.Host("f").ID
	w.chatter(20*time.Millisecond, w.around(f)...)
	for _, do := range attacks {
		w.attack(f, do, 1)
	}
	if !w.RunUntil(10*time.Second, w.proved(f)) {
		t.Error("it is not proved")
	}
}

func TestFalsifiedLogOfAHostOnARestingSpurComesOutWithinTenSeconds(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN15", "it was free for")
	falsifyOnARestingSpur(t, 10*time.Second)
}
