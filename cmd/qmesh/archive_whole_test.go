package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func withStandby(b *manifest.Body) {
	b.Authorities[0].Openers, b.Authorities[0].Proposers = []manifest.HostID{0, 3}, []manifest.AgentID{0, 3}
}

func withoutArchivers(b *manifest.Body) { b.Archivers = nil }

// unheardOf has the standby d save "next", with a motion that names no round that was saved meanwhile, and is not pruned yet.
func (p pruning) unheardOf(validFor time.Duration, meanwhile func()) {
	var ports [core.NumPorts]func(core.Packet)
	time.Sleep(10 * time.Second)
	p.Do("d", func(n *node.Node) {
		ports = n.Env.Ports
		for _, port := range []int{int(core.PortGather), int(core.PortRound), int(core.PortHistory), int(core.PortBundles)} {
			n.Env.Ports[port] = func(core.Packet) {}
		}
	})
	meanwhile()
	time.Sleep(30 * time.Second) // Over a page of slots.
	var last uint64
	p.Do("a", func(n *node.Node) { last = n.Rounds.Latest(0, 1)[0].Slot })
	p.Do("d", func(n *node.Node) { n.Env.Ports, n.Env.Ports[core.PortHistory] = ports, func(core.Packet) {} })
	p.saveAt("d", "next", validFor)
	p.Do("d", func(n *node.Node) {
		if n.Env.Ports = ports; n.Rounds.Latest(0, 1)[0].Motion.Previous >= last {
			p.t.Error("the standby has heard of the last round")
		}
	})
}

// awaitHolding waits until each voter has pruned all but some rounds.
func (p pruning) awaitHolding(rounds int) {
	time.Sleep(time.Minute)
	for _, voter := range strings.Fields("a b c d") {
		hosttest.Eventually(p.t, "the voter to prune", func() (pruned bool) {
			p.Do(voter, func(n *node.Node) { pruned = len(n.Rounds.Known(0, 0, rounds+1)) <= rounds })
			return pruned
		})
	}
}

func (p pruning) archive(folder, host string) (string, error) {
	return typed("archive %s --dir %s", folder, p.Folder(host))
}

func (p pruning) listArchive(folder string) (string, error) {
	return typed("decisions --archive %s --network %s", folder, p.Chain.Latest().NetworkID())
}

func (p pruning) archiveWhole(folder string) {
	time.Sleep(10 * time.Second)
	wantStatus(p.t, nil, "")(p.archive(folder, "a"))
}

// wantStatus returns a check of what a command has said.
func wantStatus(t *testing.T, verdict error, words string) func(string, error) {
	return func(said string, err error) {
		t.Helper()
		if !errors.Is(err, verdict) || !strings.Contains(said, words) {
			t.Errorf("want %v and %q, got %v:\n%s", verdict, words, err, said)
		}
	}
}

func TestVoterFindsTheFirstRoundsThoughNoLaterMotionNamesThem(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder := startPruning(t, withStandby), t.TempDir()
		mesh.unheardOf(time.Millisecond, func() { mesh.save("unnamed", 40*time.Second) })
		mesh.awaitHolding(0)
		wantStatus(t, nil, "unnamed")(typed("decisions --dir %s", mesh.Folder("c")))
		tooltest.Must(mesh.archive(folder, "c"))
		wantStatus(t, nil, "unnamed")(mesh.listArchive(folder))
	})
}

func TestArchiveWaitsForAPrunedRoundThatNoLaterMotionNames(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder := startPruning(t, withStandby), t.TempDir()
		mesh.save("first", time.Millisecond)
		mesh.archiveWhole(folder)
		since := time.Now().Format(time.RFC3339Nano)
		mesh.unheardOf(time.Hour, func() { mesh.save("unnamed", 40*time.Second) })
		mesh.awaitHolding(1)
		mesh.Stop("e")
		mesh.Stop("f")
		wantStatus(t, needsAttention, "may lack")(typed("decisions --dir %s --from %s", mesh.Folder("c"), since))
		wantStatus(t, needsAttention, "stopped at")(mesh.archive(folder, "c"))
		mesh.Start("e")
		mesh.AwaitReady("e")
		mesh.archiveWhole(folder)
		wantStatus(t, nil, "unnamed")(mesh.listArchive(folder))
	})
}

func (p pruning) prune(folder, host string) (string, error) {
	return typed("prune %s --keep 0s --dir %s", folder, p.Folder(host))
}

func TestLostFileIsNotWrittenAgainWithoutARoundThatNoLaterMotionNames(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder := startPruning(t, withStandby, withoutArchivers), t.TempDir()
		mesh.save("first", time.Millisecond)
		mesh.archiveWhole(folder)
		var files []string
		mesh.unheardOf(time.Millisecond, func() {
			for _, id := range []string{"named", "unnamed"} {
				mesh.save(id, time.Millisecond)
				mesh.archiveWhole(folder)
			}
			files = tooltest.Must(filepath.Glob(folder + "/rounds-*"))
		})
		time.Sleep(10 * time.Second)
		for _, host := range strings.Fields("a b c d e f a b") {
			tooltest.Must(mesh.prune(folder, host))
		}
		mesh.archiveWhole(folder)
		for _, file := range files[len(files)-2:] {
			tooltest.Must(0, os.Remove(file))
		}
		said, _ := mesh.archive(folder, "a")
		if strings.Count(said, "second copy") != 2 {
			t.Errorf("with two files gone it says:\n%s", said)
		}
		wantStatus(t, needsAttention, "their file is gone")(mesh.listArchive(folder))
	})
}

func TestPruneKeepsWhatAnArchiveFromAnOlderCopyLacks(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder, older := startPruning(t, withoutArchivers), t.TempDir(), t.TempDir()
		mesh.save("monday", time.Millisecond)
		mesh.archiveWhole(folder)
		tooltest.Must(0, os.CopyFS(older, os.DirFS(folder)))
		mesh.save("tuesday", time.Millisecond)
		mesh.archiveWhole(folder)
		wantStatus(t, nil, "deleted 0")(mesh.prune(folder, "a"))
		for _, host := range strings.Fields("b c d e f") {
			tooltest.Must(mesh.prune(folder, host))
		}
		wantStatus(t, needsAttention, "deleted 1 ")(mesh.prune(older, "a"))
		mesh.archiveWhole(older)
		wantStatus(t, nil, "tuesday")(mesh.listArchive(older))
		wantStatus(t, nil, "deleted 1 ")(mesh.prune(older, "a"))
	})
}

func TestSourceVouchesForNothingThatANewerTrustedManifestPutsInDoubt(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder := startPruning(t), t.TempDir()
		mesh.save("monday", time.Hour)
		time.Sleep(10 * time.Second)
		before := time.Now().Add(-2 * time.Second).Format(time.RFC3339)
		after := func(change func(*manifest.Draft)) string { return signedAfter(t, mesh.Mesh, "unseen", change)[0] }
		ordinary := after(func(d *manifest.Draft) { d.Authorities[0].Voters = d.Authorities[0].Voters[:3] })
		doubts := map[string]string{
			"revoked": after(func(d *manifest.Draft) { d.Drop(4); d.Archivers = d.Archivers[1:] }),
			"forced":  after(func(d *manifest.Draft) { d.Authorities[0].ForcedFrom = d.Authorities[0].SlotAt(time.Now()) + 1 }),
			"founded": after(func(d *manifest.Draft) {
				south := d.Authorities[0]
				south.Name = "south"
				d.Authorities = append(d.Authorities, south)
			}),
		}
		time.Sleep(10 * time.Second)
		through := time.Now().Format(time.RFC3339)
		time.Sleep(10 * time.Second)
		tooltest.Must(mesh.archive(folder, "e"))
		check := "verify " + folder + " --manifest %s --through " + through
		tooltest.Must(typed(check, ordinary))
		for what, file := range doubts {
			if said, err := typed(check, file); !errors.Is(err, exitCode(3)) {
				t.Errorf("%s: verify gives %v:\n%s", what, err, said)
			}
			for _, source := range []string{"--archive " + folder, fmt.Sprint("--dir ", mesh.Folder("e"))} {
				list := "decisions " + source + " --manifest %s --to %s"
				wantStatus(t, nil, "monday")(typed(list, ordinary, through))
				wantStatus(t, nil, "monday")(typed(list, file, before))
				if said, err := typed(list, file, through); !errors.Is(err, needsAttention) && (what != "revoked" || strings.HasPrefix(source, "--archive")) {
					t.Errorf("%s: decisions %s gives %v:\n%s", what, source, err, said)
				}
			}
		}
	})
}

func TestArchiveIsNotJudgedWithoutTheManifestThatReplacedItsSignersKey(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder := startPruning(t), t.TempDir()
		mesh.save("monday", time.Hour)
		time.Sleep(10 * time.Second)
		tooltest.Must(mesh.archive(folder, "e"))
		time.Sleep(10 * time.Second)
		later := signedAfter(t, mesh.Mesh, "later", func(d *manifest.Draft) { d.Drop(4); d.Archivers = d.Archivers[1:] }, noChange)
		tooltest.Must(typed("verify %s --manifest %s --manifest %s", folder, later[0], later[1]))
		said, err := typed("verify %s --manifest %s", folder, later[1])
		if refusal := fmt.Sprint(err); !strings.HasPrefix(refusal, "cannot judge") || !strings.Contains(refusal, "give manifest 2 ") {
			t.Errorf("verify gives %v:\n%s", err, said)
		}
	})
}

func TestArchiveNamesTheTimeOfALeftBranchsTerm(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, left, kept, hosts := startPruning(t, withoutArchivers), t.TempDir(), t.TempDir(), strings.Fields("a b c d e f")
		mesh.save("monday", time.Millisecond)
		time.Sleep(10 * time.Second)
		right := signedAfter(t, mesh.Mesh, "right", noChange)
		rule := signedAfter(t, mesh.Mesh, "left", func(d *manifest.Draft) { d.Authorities[0].WinPermille = 600 })
		tooltest.Must(0, manifestCommand(mesh.Folder("a"), "publish", rule...))
		time.Sleep(15 * time.Second)
		mesh.save("left", time.Millisecond)
		mesh.archiveWhole(left)
		for _, host := range hosts {
			mesh.Stop(host)
		}
		for _, host := range hosts {
			leave(t, mesh.Mesh, mesh.Folder(host), right, "--archive", left)
		}
		for _, host := range hosts {
			mesh.Start(host)
		}
		mesh.AwaitReady(hosts...)
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
		time.Sleep(15 * time.Second)
		mesh.save("tuesday", time.Millisecond)
		time.Sleep(10 * time.Second)
		wantStatus(t, needsAttention, "went past")(mesh.archive(kept, "a"))
		wantStatus(t, needsAttention, "tuesday")(mesh.listArchive(kept))
	})
}

func TestArchiveThatIsCalledUpToDateHoldsTheRoundJustSaved(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPruning(t, withoutArchivers, func(b *manifest.Body) { b.Authorities[0].Deadline = 27 * time.Second }) // Its open slots fill a page.
		mesh.save("monday", time.Hour)
		for at, host := range []string{"a", "e"} {
			folder := t.TempDir()
			time.Sleep(time.Duration(1+at) * time.Second)
			mesh.save("before-"+host, time.Hour)
			wantStatus(t, nil, "")(mesh.archive(folder, host))
			if said, _ := mesh.listArchive(folder); !strings.Contains(said, "before-"+host) {
				t.Errorf("the archive of %s holds:\n%s", host, said)
			}
		}
	})
}
