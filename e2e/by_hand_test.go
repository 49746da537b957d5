package e2e

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

func (a *archived) decideAndPrune(t *testing.T) {
	a.decide(t, "main", "first")
	hosttest.Eventually(t, "the round to be pruned", func() (empty bool) {
		a.Do("a", func(n *node.Node) { empty = len(n.Rounds.Known(0, 0, 1)) == 0 })
		return empty
	})
}

func (a *archived) installByHand(t *testing.T, host string, change func(*manifest.Body)) {
	a.Stop(host)
	a.qmesh(t, host, "manifest", "install", a.signNext(t, time.Now(), change)).Want(0)
	a.Start(host)
}

func (a *archived) manifestOn(host string) (number uint64) {
	a.Do(host, func(n *node.Node) { number = n.Env.Manifest().Number })
	return number
}

func TestManifestThatWasInstalledByHandSpreadsOnlyIfItLosesNothing(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decideAndPrune(t)
	a.installByHand(t, "b", func(b *manifest.Body) { b.Authorities[2].Deadline += time.Second })
	hosttest.Eventually(t, "a harmless manifest to spread, and its note to go", func() bool {
		return a.manifestOn("a") == 2 && a.manifestOn("c") == 2 && a.Folder("b").ByHand() == 0
	})

	a.installByHand(t, "b", func(b *manifest.Body) { b.Drop(4, 5) })
	time.Sleep(10 * time.Second) // A check ends in 6 s.
	if held := a.manifestOn("a"); held != 2 {
		t.Errorf("a has taken manifest %d, which retires both archivers", held)
	}
}
