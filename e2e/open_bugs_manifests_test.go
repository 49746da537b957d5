package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRevocationIsPublishedAfterAManifestThatWasRefused(t *testing.T) {
	tooltest.ExpectFailure(t, "SA1", "bug: ")
	a := startWithALoneHolder(t, star, func(*manifest.Body) {})
	revocation := a.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Drop(5)
		b.Hosts[5].Revoked = true
	})
	if a.qmesh(t, "a", "manifest", "publish", revocation).Wait() != 0 {
		t.Error("bug: the stolen host stays in the mesh")
	}
}

func TestAuditCallsNoBlockOfALeftBranchDamaged(t *testing.T) {
	tooltest.ExpectFailure(t, "SC2", "bug: ")
	a := &archived{Mesh: hosttest.New(t, sim.Layout("a-b"))}
	common := a.Chain
	left := a.signNext(t, time.Now(), func(b *manifest.Body) { b.Note = "left" })
	a.Chain = common
	kept := a.signNext(t, time.Now(), func(b *manifest.Body) { b.Note = "kept" })
	for _, install := range [][]string{{"manifest", "install", left}, {"manifest", "install", kept, "--leave-branch"}} {
		for _, host := range []string{"a", "b"} {
			a.qmesh(t, host, install...).Want(0)
			a.Start(host)
		}
		a.AwaitReady("a", "b")
		if install[2] == left {
			a.Stop("a")
			a.Stop("b")
		}
	}
	if audit := a.qmesh(t, "b", "audit", "a"); audit.Wait() == 1 && strings.Contains(audit.Output(), "Damaged") {
		t.Error("bug: a sound log is called damaged")
	}
}

func TestStatusCountsNoNewMachineAsAnOldVoterThoughItWasNotReadmitted(t *testing.T) {
	tooltest.ExpectFailure(t, "UC1", "bug: ")
	a := replaceDeadVoter(t, false)
	hosttest.Eventually(t, "e to hear of c", func() bool { return a.qmesh(t, "e", "hosts", "c").Wait() == 0 })
	status := a.qmesh(t, "e", "status")
	if status.Wait(); !strings.Contains(status.Output(), "too few of its 3 old") {
		t.Error("bug: the new machine counts as the old voter")
	}
}
