package main

import (
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestGridShedsInTwoStagesAndRestoresWhileAHostLies(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	output := wantStatus(t, lab(t, "grid"), 0)
	for _, line := range []string{
		"ridge is quarantined", "harbour, mill, quarry open their breakers: 30 MW", "ferry, orchard, dunes open their breakers: 60 MW",
		"orders restore", "harbour, quarry, ferry, orchard, dunes close their breakers", "on one command each",
	} {
		if !strings.Contains(output, line) {
			t.Errorf("the story lacks %q:\n%s", line, output)
		}
	}
}
