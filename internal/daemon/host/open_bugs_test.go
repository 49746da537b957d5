//go:build open_bugs

package host_test

import "testing"

func TestQuarantineOutlastsALostDiskWithNoNeighbourToBringTheProof(t *testing.T) {
	if !remembersCulprit(t, true) {
		t.Error("bug: the culprit is free")
	}
}
