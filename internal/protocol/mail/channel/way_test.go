package channel

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func TestOneQuickRoundTripEndsTheMemoryOfAStall(t *testing.T) {
	w := way{path: core.Path{0, 1, 2}}
	for _, roundTrip := range []time.Duration{50 * time.Millisecond, 8 * time.Second, 50 * time.Millisecond} {
		w.measure(roundTrip, 2500*time.Millisecond, true, time.Minute)
	}
	if limit := w.timeLimit(); limit > 1500*time.Millisecond {
		t.Errorf("a packet on a path of 50 ms is waited for for %v", limit)
	}
}
