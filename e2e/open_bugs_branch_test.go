//go:build open_bugs

package e2e

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

func TestVotersKeepTheirTalliesWhenTheyLeaveABranchThatChangedARule(t *testing.T) {
	s := startFourVoters(t, 3*time.Second)
	s.save("monday")
	kept := s.fork(func(b *manifest.Body) { b.Authorities[0].WinPermille = 600 })
	s.Stop("a")
	if leaving := s.qmesh(t, "a", "manifest", "install", "--leave-branch", kept); leaving.Wait() != 0 {
		leaving.Want(2, "move it away")
		t.Error("bug: each voter must give up the tallies from before the fork")
	}
}
