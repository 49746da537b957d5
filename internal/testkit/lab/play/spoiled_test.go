package play

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The winner has no vote to spare, and the disks are so slow that the proofs come before the endorsements leave.
func TestMotionOfASpoiledRoundIsRepeatedAndSaved(t *testing.T) {
	tooltest.Slow(t)
	r := playText(t, `event = [{at = "0s", do = "expose-self", only = "signed", by = "0s", hosts = ["3", "7", "8", "21"]}]`,
		"voting.yes_share=[0.54, 0.54]", "hosts.sync_time=20ms", "duration=10s")
	if len(r.Violations) > 0 || r.Figures["rounds.spoiled"] != 1 || r.Figures["excuses.saved_in_next_slot"] != 1 {
		t.Errorf("violations %v\nfigures %v", r.Violations, r.Figures)
	}
}
