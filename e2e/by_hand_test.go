package e2e

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func (a *archived) decideAndPrune(t *testing.T) {
	a.decide(t, "main", "first")
	hosttest.Eventually(t, "the round to be pruned", func() (empty bool) {
		a.Do("a", func(n *node.Node) { empty = len(n.Rounds.Known(0, 0, 1)) == 0 })
		return empty
	})
}

// installByHand gives a stopped host the office's manifests, starts it, and returns the newest that it runs on.
func (a *archived) installByHand(t *testing.T, host string) uint64 {
	args := []string{"manifest", "install"}
	for _, file := range a.Chain.Files() {
		args = append(args, writeFile(t, "given.manifest", string(file)))
	}
	a.qmesh(t, host, args...).Want(0)
	a.Start(host)
	return a.manifestOn(host)
}

func revoke(hosts ...manifest.HostID) func(*manifest.Body) {
	return func(b *manifest.Body) {
		b.Drop(hosts...)
		for _, host := range hosts {
			b.Hosts[host].Revoked = true
		}
	}
}

func (a *archived) manifestOn(host string) (number uint64) {
	a.Do(host, func(n *node.Node) { number = n.Env.Manifest().Number })
	return number
}

func TestManifestThatRetiresTheLastHoldersIsNotInstalledOnEveryStoppedHost(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decideAndPrune(t)
	a.signNext(t, time.Now(), func(b *manifest.Body) { b.Archivers = []manifest.HostID{1, 2} })
	file := a.signNext(t, time.Now(), func(b *manifest.Body) { b.Drop(4, 5) })
	a.signNext(t, time.Now(), func(b *manifest.Body) { b.Authorities[2].Deadline += time.Second })
	for _, host := range []string{"a", "b", "c", "d", "e", "f"} {
		a.Stop(host)
	}
	for _, host := range []string{"a", "b", "c"} {
		if held := a.installByHand(t, host); held != 2 {
			t.Errorf("%s runs on manifest %d", host, held)
		}
	}
	a.qmesh(t, "a", "manifest", "publish", "--anyway", file).Want(2, "last copies", "draft that change alone")
}

func TestHostThatMissedAManifestWhichAllOthersGotByHandCatchesUp(t *testing.T) {
	t.Parallel()
	a := &archived{Mesh: hosttest.Start(t, sim.Layout("a-b b-c c-a c-d d-a e-a e-b"))}
	a.AwaitReady("a", "b", "c", "d", "e")
	for _, host := range []string{"a", "b", "c", "d", "e"} {
		a.Stop(host)
	}
	a.signNext(t, time.Now(), revoke(4))
	for _, host := range []string{"a", "b", "c"} {
		a.installByHand(t, host)
	}
	a.Start("d")
	hosttest.Eventually(t, "d to take the manifest", func() bool { return a.manifestOn("d") == 2 })
}

// startWithALoneHolder starts hosts a, c, d and e. Only g, which is down, has voted for east. An earlier release has signed a manifest that retires g, and publish refuses that.
func startWithALoneHolder(t *testing.T, change func(*manifest.Body)) *archived {
	body := sim.Layout("a-b a-c a-d a-e a-f a-g")
	east := body.Authorities[0]
	east.Name, east.Voters = "east", east.Voters[6:7]
	body.Authorities[0].Voters = body.Authorities[0].Voters[:5]
	body.Authorities = append(body.Authorities, east)
	a := &archived{Mesh: hosttest.New(t, body)}
	for _, host := range []string{"a", "c", "d", "e"} {
		a.Start(host)
	}
	a.AwaitCaughtUp("a", "c", "d", "e")
	refused := a.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Authorities[1].Voters = b.Authorities[0].Voters
		b.Drop(6)
		change(b)
	})
	a.qmesh(t, "a", "manifest", "publish", "--anyway", refused).Want(2, "last copies")
	a.qmesh(t, "b", "manifest", "install", refused).Want(0, "manifest 2 is left out", "holds manifests 1 to 1")
	return a
}

func TestNoRefusedManifestHoldsUpALaterOverride(t *testing.T) {
	t.Parallel()
	a := startWithALoneHolder(t, func(*manifest.Body) {})
	a.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Authorities[0].ForcedFrom = b.Authorities[0].SlotAt(time.Now().Add(time.Hour))
	})
	a.installByHand(t, "b")
	hosttest.Eventually(t, "the mesh to take both", func() bool { return a.manifestOn("c") == 3 })
}

func TestRevocationCarriesNoRefusedRetirementAndLeavesNoHostUnlinked(t *testing.T) {
	t.Parallel()
	a := startWithALoneHolder(t, revoke(5))
	a.Start("b")
	a.AwaitCaughtUp("b")
	if held := a.manifestOn("a"); held != 1 {
		t.Errorf("a has taken manifest %d", held)
	}
}
