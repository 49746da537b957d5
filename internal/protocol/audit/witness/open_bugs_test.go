package witness_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestForkIsProvedThoughTheNeighbourThatSawItRestartsAtOnce(t *testing.T) {
	tooltest.ExpectFailure(t, "KS7", "the fork stayed hidden")
	restartAfterAFork(t, 500*time.Millisecond, 1, false)
}
