package main

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/grid"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// playGrid returns the story of a run that has passed. A stall between a trip and its reading rightly costs the permit.
// So a run that has no other fault, and in which a stall was measured, is followed by another.
func playGrid(t *testing.T) string {
	t.Helper()
	const mostRuns = 4
	stalls := tooltest.WatchStalls(t)
	for run := 1; ; run++ {
		began := time.Now()
		demo := lab(t, "grid")
		if !tooltest.Idle() { // Its sheds are valid for 1 s, and a sync can take longer on a disk that others use.
			demo.Env = append(demo.Env, "TMPDIR=/dev/shm")
		}
		output, err := demo.CombinedOutput()
		if err == nil {
			return string(output)
		}
		stallCostAPermit := strings.Contains(string(output), grid.ErrNoPermit.Error()) && stalls.Excuse(began, time.Now())
		if !stallCostAPermit || run == mostRuns {
			t.Fatalf("%v:\n%s", err, output)
		}
		t.Logf("excused by a stall:\n%s", output)
	}
}

func TestGridShedsInTwoStagesAndRestoresWhileAHostLies(t *testing.T) {
	tooltest.Alone(t)
	t.Parallel()
	output := playGrid(t)
	for _, line := range []string{
		"ridge is quarantined", "harbour, mill, quarry open their breakers: 30 MW", "ferry, orchard, dunes open their breakers: 60 MW",
		"orders restore", "harbour, quarry, ferry, orchard, dunes close their breakers", "on one command each",
	} {
		if !strings.Contains(output, line) {
			t.Errorf("the story lacks %q:\n%s", line, output)
		}
	}
}
