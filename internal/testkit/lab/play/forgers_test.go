package play

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// This is fifty-forgers on 118 hosts: ten forge at once, two of them side by side.
func TestForgersAtOnceAreAllProvedFrameNobodyAndCostNoOwedRound(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	r := playFile(t, "fifty-forgers", 0, "mesh.topology=../topologies/grid118.csv", "voting.authorities=4", "voting.agents_per_authority=60", "warmup=2s", "duration=18s",
		"event.1.count=1", "event.2.count=1", "event.3.count=2", "event.4.count=6", "event.5.count=1", "event.6.count=1", "event.7.count=1")
	if f := r.Figures; len(r.Violations) > 0 || f["quarantine.guilty"] < 10 || f["rounds.owed"] < 12 {
		t.Errorf("%v were proved, and %v rounds owed, with the violations %v", f["quarantine.guilty"], f["rounds.owed"], r.Violations)
	}
}
