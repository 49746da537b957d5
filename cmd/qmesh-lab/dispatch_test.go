package main

import (
	"regexp"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestDispatcherShedsInRotationPastAStuckBreakerALiarAndALostCentre(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	output := wantStatus(t, lab(t, "dispatch"), 0)
	for _, line := range []string{"failed to open: [^;]*mill 1", "silent: [^;]*ridge 1", "it is quarantined", "the backup centre goes on", "ordered 0, off .* closed", "no hospital's breaker got any"} {
		if !regexp.MustCompile(line).MatchString(output) {
			t.Errorf("the story lacks %q:\n%s", line, output)
		}
	}
}
