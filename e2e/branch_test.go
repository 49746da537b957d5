package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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

func TestVotersKeepTheirTalliesWhenTheyLeaveABranchThatChangedARule(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	before := s.save("monday")
	kept := s.fork(func(b *manifest.Body) { b.Authorities[0].WinPermille = 600 })
	s.saveInTerm("a", 2)
	s.upTo("monday")
	early := s.copyFolder(t)
	s.saveOn("a", "tuesday")
	s.upTo("tuesday")
	s.saveOn("a", "wednesday") // Its sync puts the record before it on disk.
	s.upTo("wednesday")

	s.Stop("a")
	s.qmesh(t, "a", "manifest", "install", "--leave-branch", kept).Want(2, "keep that branch if you can")
	s.qmesh(t, "a", "manifest", "install", "--leave-branch", kept, "--archive", early).Want(2, "lacks slot", "--from")
	own := s.Folder("a").ManifestFile(2)
	left := tooltest.Must(os.ReadFile(own))
	must(t, os.WriteFile(own, tooltest.Must(os.ReadFile(kept)), 0o600))
	if err := host.Run(hosttest.Context(t), s.Options("a")); !errors.Is(err, config.ErrUnarchivedBranch) {
		t.Errorf("a host whose manifest was swapped by hand ends with %v", err)
	}
	must(t, os.WriteFile(own, left, 0o600))
	s.qmesh(t, "a", "manifest", "install", "--leave-branch", kept, "--archive", s.folder).Want(2, "--left")
	s.Start("a")

	keptChain := tooltest.Must(tooltest.Must(s.Chain.UpTo(1)).Extend(tooltest.Must(os.ReadFile(kept))))
	ends := keptChain.Latest().Next(time.Now().Add(time.Second), "") // A date has only whole seconds.
	tooltest.Must(change.NameLeftEnds(keptChain, s.Chain, &ends.Body))
	ends.Sign(keys.Standard.NewSigner(s.Operator.Signing))
	s.leaveBranch(kept, writeFile(t, "ends.manifest", string(ends.Encode())), "--archive", s.folder)
	hosttest.Eventually(t, "the tally to be read", func() bool {
		result, err := s.Agent("b").Result(hosttest.Context(t), "main", before.GetSlot())
		return err == nil && result.GetState() == client.Saved
	})
	hosttest.KeepVoting(t, s.Agent("a"), s.Agent("b"), s.Agent("c"), s.Agent("d"))
	s.saveInTerm("a", 1)
	if again := s.saveOn("a", "monday"); again.GetSlot() != before.GetSlot() {
		t.Errorf("the id is saved in slots %d and %d", before.GetSlot(), again.GetSlot())
	}
}
