package play

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Both meshes have an authority for each 20 hosts, with the 30 nearest as voters. So a host has as much to decide in either.
func TestCalmHostsCostGrowsNoFurtherWithTheMesh(t *testing.T) {
	tooltest.Slow(t)
	const slack = 1.1
	for hosts, bounds := range map[int]map[string]float64{
		118: {"work.bytes.mean": 32_138, "work.frames.mean": 33.7},
		300: {"work.bytes.mean": 30_212, "work.frames.mean": 33.2},
	} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			t.Parallel()
			r := playText(t, "", fmt.Sprintf("mesh.topology=../topologies/grid%d.csv", hosts), fmt.Sprint("voting.authorities=", (hosts+10)/20),
				"voting.placement=regional", "warmup=6s", "duration=10s")
			if r.Figures["rounds.saved_share"] != 1 {
				t.Errorf("not every round was saved: %v", r.Violations)
			}
			for key, bound := range bounds {
				if got := r.Figures[key]; got == 0 || got > slack*bound {
					t.Errorf("%s is %.1f, and was %g", key, got, bound)
				}
			}
		})
	}
}
