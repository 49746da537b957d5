package e2e

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// logWatch notes whether a log has had some words.
type logWatch struct {
	words string
	seen  atomic.Bool
}

func (w *logWatch) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.words) {
		w.seen.Store(true)
	}
	return len(line), nil
}

// startWithALog starts the hub a, whose log is watched, and b and c.
func startWithALog(t *testing.T, words string) (*archived, *logWatch) {
	a := &archived{Mesh: hosttest.New(t, sim.Layout("a-b b-c c-a a-d a-e"))}
	watch, options := &logWatch{words: words}, a.Options("a")
	options.Log = slog.New(slog.NewTextHandler(watch, nil))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = host.Run(t.Context(), options) })
	a.Start("b")
	a.Start("c")
	a.AwaitCaughtUp("a", "b", "c")
	return a, watch
}

// rekeyD signs a manifest with a new key for d, and puts that key in its folder.
func (a *archived) rekeyD(t *testing.T, rotated bool) string {
	last, secret := a.Chain.Latest(), keys.NewSecret()
	must(t, config.SaveKey(a.Folder("d").NextKeyFile(), secret))
	return a.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Hosts[3] = setup.Enrol("d", b.Hosts[3].Address, keys.Standard.NewSigner(secret.Signing), len(b.Hosts[3].Seats))
		if rotated {
			b.SetRotations(last)
		}
	})
}

func TestNewMachineThatStartsBeforeItsManifestIsPublishedWaitsForThat(t *testing.T) {
	t.Parallel()
	a, refusal := startWithALog(t, "has not been published")
	file := a.rekeyD(t, false)
	a.installByHand(t, "d")
	hosttest.Eventually(t, "a verdict", func() bool { return refusal.seen.Load() || a.manifestOn("a") == 2 })
	if a.manifestOn("a") != 1 {
		t.Fatal("a has taken the manifest unasked")
	}
	a.qmesh(t, "a", "manifest", "publish", file).Want(0)
	a.AwaitCaughtUp("d")
}

// Host e was down when d was proved a cheat, so it has no proof by which to refuse d's new key. Nor has d.
func TestRotationThatWasInstalledByHandFreesNoCulprit(t *testing.T) {
	t.Parallel()
	offerACulpritsRotation(t, func(*archived) {})
}

func TestNeighbourThatIsAloneFreesNoCulprit(t *testing.T) {
	t.Parallel()
	offerACulpritsRotation(t, func(a *archived) {
		a.Stop("b")
		a.Stop("c")
		tooltest.LetRun(4 * time.Second) // For its first 3 s no host counts as cut off.
	})
}

func offerACulpritsRotation(t *testing.T, before func(*archived)) {
	a, refusal := startWithALog(t, "--readmit d")
	a.Convict("d", "a")
	hosttest.Eventually(t, "the proof", func() bool {
		hosts := a.qmesh(t, "a", "hosts", "d")
		hosts.Wait()
		return strings.Contains(hosts.Output(), "removed")
	})
	a.rekeyD(t, true)
	before(a)
	a.installByHand(t, "d")
	a.installByHand(t, "e")
	hosttest.Eventually(t, "a verdict", func() bool { return refusal.seen.Load() || a.manifestOn("a") == 2 })
	if a.manifestOn("a") != 1 || a.manifestOn("e") != 1 {
		t.Error("a or e has taken the manifest that frees d")
	}
}
