package play

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestDroppersInOneRegionCostNoRoundAndLittleFarAway(t *testing.T) {
	tooltest.Slow(t)
	const event = `event = [{at = "4s", do = "drop-relay", only = "votes", count = 5, pick = "central"}]`
	r := playText(t, event, "mesh.topology=../topologies/grid300.csv", "hosts.cpu_slowdown=5.0", "warmup=6s", "duration=16s",
		"voting.authorities=15", "voting.agents_per_authority=30", "voting.placement=regional", "voting.aligned=false")
	if len(r.Violations) > 0 || r.Figures["rounds.owed"] < 80 {
		t.Errorf("%g rounds were owed; violations: %v", r.Figures["rounds.owed"], r.Violations)
	}
	for key, most := range map[string]float64{"links.far_growth": 1.55, "rounds.learned_ms.max": 3000} {
		if got := r.Figures[key]; got == 0 || got > most {
			t.Errorf("%s is %g, and may be %g", key, got, most)
		}
	}
}
