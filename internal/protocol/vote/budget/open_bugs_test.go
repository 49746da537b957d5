package budget_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOpenersThatAreMostlyIdleLeaveSlotsOutForFullRelays(t *testing.T) {
	tooltest.ExpectFailure(t, "K26", "rounds were saved a period")
	m := newMachine(0, alike(3*fits/2))
	m.heldUp, m.calm = 0.8, true
	m.run(10)
	wantRounds(t, m.run(10), 0.6)
}
