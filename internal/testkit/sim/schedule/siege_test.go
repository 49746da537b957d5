package schedule

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestSiegesDoNoHarm(t *testing.T) { besiege(t, 3) }

func TestFalseDocketsAreProvedAndAbusedOnesStopNoRound(t *testing.T) {
	if counts := besiege(t, 5); counts["sieges: replies flooded past abused dockets"] < 12 {
		t.Errorf("the sieges had hardly any dockets: %v", counts)
	}
}

func besiege(t *testing.T, first uint64) (counts map[string]int) {
	tooltest.Slow(t)
	counts = map[string]int{}
	calm := sim.New(sim.Options{Body: sim.Layout("a-b"), Stopped: true}) // A violation reads its clock.
	for i := range uint64(24) {
		w := &world{Mesh: calm, seed: first + i*siegeOneIn, chance: first + i*siegeOneIn, report: Report{Counts: counts}}
		func() {
			defer func() {
				if broken := recover(); broken != nil {
					t.Error(broken)
				}
			}()
			w.playSiege()
		}()
	}
	t.Log(counts)
	return counts
}
