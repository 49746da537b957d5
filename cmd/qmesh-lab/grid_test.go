package main

import (
	"strings"
	"testing"
)

func TestGridShedsWhatWasLostOnceWhileAHostLies(t *testing.T) {
	t.Parallel()
	output := wantStatus(t, lab(t, "grid"), 0)
	for _, line := range []string{"has sagged", "orders 40 MW", "ridge is quarantined", "is back at", "on one command each"} {
		if !strings.Contains(output, line) {
			t.Errorf("the story lacks %q:\n%s", line, output)
		}
	}
	if opened := strings.Count(output, "opens its breaker"); opened != 4 {
		t.Errorf("%d commands to breakers, want 4:\n%s", opened, output)
	}
}
