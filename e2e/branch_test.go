package e2e

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// fork publishes a change, and returns the file of another manifest with the same number.
func (s *fourVoters) fork(change func(*manifest.Body)) string {
	kept := s.Chain.Latest().Next(time.Now(), "kept")
	kept.SetTerms(s.Chain.Latest())
	kept.Sign(keys.Standard.NewSigner(s.Operator.Signing))
	s.amend(s.t, change)
	for _, host := range theFourVoters {
		hosttest.Eventually(s.t, "the manifest to spread", func() bool {
			return harness.Qmesh(s.t, "manifest", "show", s.Folder(host).ManifestFile(2)).Wait() == 0
		})
	}
	return writeFile(s.t, "kept.manifest", string(kept.Encode()))
}

func (s *fourVoters) leaveBranch(args ...string) {
	for _, host := range theFourVoters {
		s.Stop(host)
	}
	for _, host := range theFourVoters {
		s.qmesh(s.t, host, append([]string{"manifest", "install", "--leave-branch"}, args...)...).Want(0)
		s.Start(host)
	}
	s.AwaitReady(theFourVoters...)
}

func TestArchiveOfALeftBranchTakesNoMoreRunsAndStaysGenuine(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	kept := s.fork(func(*manifest.Body) {})
	s.save("tuesday")
	s.upTo("tuesday")
	left := writeFile(t, "left.manifest", string(s.Chain.Latest().File()))
	s.leaveBranch(kept)
	s.qmesh(t, "a", "archive", s.folder).Want(2, "another branch")
	harness.Qmesh(t, "verify", s.folder, "--manifest", left).Want(0, "1 saved")
}

func TestVotersKeepTheirTalliesWhenTheyLeaveABranchThatAddedAnAgent(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	saved := s.save("monday")
	kept := s.fork(func(b *manifest.Body) { b.Agents = append(b.Agents, manifest.Agent{Name: "logger", Host: 1}) })
	s.qmesh(t, "b", "manifest", "install", "--leave-branch", kept).Want(2, "--drop-messages")
	s.qmesh(t, "b", "manifest", "install", "--leave-branch", kept, "--drop-messages").Want(2, "must be stopped")
	s.leaveBranch(kept, "--drop-messages")
	hosttest.Eventually(t, "the tally to be read", func() bool {
		result, err := s.Agent("a").Result(hosttest.Context(t), "main", saved.GetSlot())
		return err == nil && result.GetState() == client.Saved
	})
}
