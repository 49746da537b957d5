package witness_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// A repeater with two thin links joins the site of y and z to a ring. A proof that only z holds would have to leave through y.
func TestRepeaterBetweenThinLinksProvesTheSiteBehindIt(t *testing.T) {
	body := sim.Layout("y-repeater repeater-a y-z a-b b-c c-a")
	body.Declare(manifest.Between(0, 1), manifest.Line{Rate: 256_000})
	body.Declare(manifest.Between(1, 2), manifest.Line{Rate: 256_000})
	w := newWorld(t, body, 1)
	w.stream(0, 1, 10)
	w.stream(0, 3, 10)
	w.attack(0, "drop-relay", 1)
	w.attack(0, "break-chain", 1)
	if w.Run(10 * time.Second); !w.Hosts[2].Node.Quarantine.Quarantined(0) {
		t.Error("the ring has no proof")
	}
}
