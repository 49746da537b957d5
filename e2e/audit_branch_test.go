package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestAuditCallsNoBlockOfALeftBranchDamaged(t *testing.T) {
	t.Parallel()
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
	if audit := a.qmesh(t, "b", "audit", "a"); audit.Wait() != 2 || strings.Contains(audit.Output(), "Damaged") || !strings.Contains(audit.Output(), "cannot be checked from here") {
		t.Errorf("of a sound log it says %s", audit.Output())
	}
}
