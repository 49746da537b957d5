package e2e

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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

// Host e was down when d was proved a cheat, so it has no proof by which to refuse d's new key.
func TestRotationThatWasInstalledByHandFreesNoCulprit(t *testing.T) {
	t.Parallel()
	offerACulpritsRotation(t, func(*archived) {})
}

func TestNeighbourThatIsAloneFreesNoCulprit(t *testing.T) {
	t.Parallel()
	offerACulpritsRotation(t, func(a *archived) {
		a.Stop("b")
		a.Stop("c")
		time.Sleep(4 * time.Second) // For its first 3 s no host counts as left behind.
	})
}

func offerACulpritsRotation(t *testing.T, before func(*archived)) {
	a := &archived{Mesh: hosttest.New(t, sim.Layout("a-b b-c c-a a-d a-e"))}
	refusal, options := &logWatch{words: "--readmit d"}, a.Options("a")
	options.Log = slog.New(slog.NewTextHandler(refusal, nil))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = host.Run(ctx, options) })
	a.Start("b")
	a.Start("c")
	a.AwaitCaughtUp("a", "b", "c")
	a.Convict("d", "a")
	hosttest.Eventually(t, "the proof", func() bool {
		hosts := a.qmesh(t, "a", "hosts", "d")
		hosts.Wait()
		return strings.Contains(hosts.Output(), "removed")
	})
	last := a.Chain.Latest()
	a.qmesh(t, "e", "manifest", "install", a.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Hosts[3] = setup.Enrol("d", b.Hosts[3].Address, keys.Standard.NewSigner(keys.NewSecret().Signing), len(b.Hosts[3].Seats))
		b.SetRotations(last)
	})).Want(0)
	before(a)
	a.Start("e")
	hosttest.Eventually(t, "a verdict", func() bool { return refusal.seen.Load() || a.manifestOn("a") == 2 })
	if a.manifestOn("a") != 1 {
		t.Error("a has taken the manifest that frees d")
	}
}
