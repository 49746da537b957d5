//go:build open_bugs

package witness_test

import (
	"testing"
	"time"
)

func TestForkIsProvedThoughTheNeighbourThatSawItRestartsAtOnce(t *testing.T) {
	restartAfterAFork(t, 500*time.Millisecond, 1)
}
