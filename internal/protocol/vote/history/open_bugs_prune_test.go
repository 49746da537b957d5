//go:build open_bugs

package history_test

import "testing"

func TestRetiredAuthorityIsPrunedAfterItsHostsHaveRotatedTheirKeys(t *testing.T) {
	w, slot := retiredAndRotated(t)
	if w.prune(slot+1, 0, 1, 2, 3); len(w.holders(slot)) > 0 {
		t.Error("bug: nothing is pruned")
	}
}
