package history_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRetiredAuthorityIsPrunedAfterItsHostsHaveRotatedTheirKeys(t *testing.T) {
	tooltest.ExpectFailure(t, "UH6", "bug: ")
	w, slot := retiredAndRotated(t)
	if w.prune(slot+1, 0, 1, 2, 3); len(w.holders(slot)) > 0 {
		t.Error("bug: nothing is pruned")
	}
}
