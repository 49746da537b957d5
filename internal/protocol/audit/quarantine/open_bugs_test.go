package quarantine_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestCulpritStaysOutAfterARotationThatTheToolsNeverSaw(t *testing.T) {
	tooltest.ExpectFailure(t, "KS2", "the culprit votes under its next key")
	mesh := start(square)
	a, x := mesh.Host("a"), mesh.Host("x")
	accuse(a, x)
	mesh.Run(time.Second)
	mesh.Rekey(x, a, false)
	x.Start()
	mesh.Run(5 * time.Second)
	if !a.Node.Quarantine.Quarantined(x.ID) {
		t.Error("the culprit votes under its next key")
	}
}
