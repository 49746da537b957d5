package e2e

import (
	"os"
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

func (a *archived) installByHand(t *testing.T, host string, change func(*manifest.Body)) {
	a.Stop(host)
	a.installUnseen(t, host, a.signNext(t, time.Now(), change))
	a.Start(host)
}

// installUnseen keeps the command from seeing what the host knows, so that only the neighbours can refuse.
func (a *archived) installUnseen(t *testing.T, host, file string) {
	folder := a.Folder(host)
	must(t, os.Rename(folder.Data(), folder.Path("aside")))
	a.qmesh(t, host, "manifest", "install", file).Want(0)
	must(t, os.Rename(folder.Path("aside"), folder.Data()))
}

func (a *archived) manifestOn(host string) (number uint64) {
	a.Do(host, func(n *node.Node) { number = n.Env.Manifest().Number })
	return number
}

func TestManifestThatRetiresAllArchiversIsNotInstalledOnAStoppedHostThatHasPruned(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decideAndPrune(t)
	a.decide(t, "east", "second") // Its sync puts the mark on disk.
	a.Stop("a")
	before := a.Chain
	a.qmesh(t, "a", "manifest", "install", a.signNext(t, time.Now(), func(b *manifest.Body) { b.Drop(4, 5) })).Want(2, "retires all the archivers")
	a.Chain = before
	a.qmesh(t, "a", "manifest", "install", a.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Drop(4, 5)
		b.Hosts[4].Revoked, b.Hosts[5].Revoked = true, true
	})).Want(0)
}

func TestHarmlessManifestByHandSpreadsNoRefusedOneBeforeIt(t *testing.T) {
	t.Parallel()
	a := startArchived(t)
	a.decideAndPrune(t)
	a.Stop("b")
	a.Stop("c")
	refused := a.signNext(t, time.Now(), func(b *manifest.Body) { b.Drop(4, 5) })
	a.installUnseen(t, "b", refused)
	a.installUnseen(t, "c", refused)
	a.qmesh(t, "c", "manifest", "install", a.signNext(t, time.Now(), func(b *manifest.Body) { b.Authorities[2].Deadline += time.Second })).Want(0)
	a.Start("b")
	a.Start("c")
	hosttest.Eventually(t, "c to learn that b has taken the harmless one", func() bool { return a.Folder("c").ByHand() < 3 })
	if noted := a.Folder("c").ByHand(); noted != 2 {
		t.Errorf("c no longer says that manifest 2 was installed by hand, but %d", noted)
	}
}

func TestHostThatMissedAManifestWhichAllOthersGotByHandCatchesUp(t *testing.T) {
	t.Parallel()
	a := &archived{Mesh: hosttest.Start(t, sim.Layout("a-b b-c c-a c-d d-a e-a e-b"))}
	a.AwaitReady("a", "b", "c", "d", "e")
	for _, host := range []string{"a", "b", "c", "d", "e"} {
		a.Stop(host)
	}
	retirement := a.signNext(t, time.Now(), func(b *manifest.Body) { b.Drop(4) })
	for _, host := range []string{"a", "b", "c"} {
		a.qmesh(t, host, "manifest", "install", retirement).Want(0)
		a.Start(host)
	}
	a.Start("d")
	hosttest.Eventually(t, "d to take the manifest", func() bool { return a.manifestOn("d") == 2 })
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

// startWithALoneHolder starts hosts a, c, d and e. Only g, which is down, has voted for east. b has by hand a manifest that retires g, and that publish refuses.
func startWithALoneHolder(t *testing.T, links string, change func(*manifest.Body)) *archived {
	body := sim.Layout("a-b " + links)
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
	a.qmesh(t, "a", "manifest", "publish", refused).Want(2, "last copies", "draft that change alone")
	a.qmesh(t, "b", "manifest", "install", refused).Want(0)
	return a
}

const star = "a-c a-d a-e a-f a-g"

func TestNoRefusedManifestHoldsUpALaterOverride(t *testing.T) {
	t.Parallel()
	a := startWithALoneHolder(t, star, func(*manifest.Body) {})
	a.qmesh(t, "b", "manifest", "install", a.signNext(t, time.Now(), func(b *manifest.Body) {
		b.Authorities[0].ForcedFrom = b.Authorities[0].SlotAt(time.Now().Add(time.Hour))
	})).Want(0)
	a.Start("b")
	hosttest.Eventually(t, "the mesh to take both", func() bool { return a.manifestOn("c") == 3 })
}

func TestRevocationCarriesNoRefusedRetirement(t *testing.T) {
	t.Parallel()
	a := startWithALoneHolder(t, star, func(b *manifest.Body) {
		b.Drop(5)
		b.Hosts[5].Revoked = true
	})
	a.Start("b")
	time.Sleep(10 * time.Second) // A check ends in 6 s.
	if held := a.manifestOn("a"); held != 1 {
		t.Errorf("a has taken manifest %d", held)
	}
}

// The four that run are not most of the nine. Each must get the note with the manifest, or the last would give it to the holder unchecked.
func TestHostThatIsLeftBehindPassesNoManifestOnWithoutItsNote(t *testing.T) {
	t.Parallel()
	a := startWithALoneHolder(t, star+" b-h b-i", func(*manifest.Body) {})
	a.Start("b")
	hosttest.Eventually(t, "c to take the manifest", func() bool { return a.manifestOn("c") == 2 })
	if noted := a.Folder("c").ByHand(); noted != 2 {
		t.Errorf("c notes %d", noted)
	}
}
