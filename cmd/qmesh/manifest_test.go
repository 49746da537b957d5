package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// signedAfter returns the files of manifests that follow the mesh's first, one for each change.
func signedAfter(t *testing.T, mesh *hosttest.Mesh, note string, changes ...func(*manifest.Draft)) (paths []string) {
	chain := mesh.Chain
	for _, change := range changes {
		draft := chain.Latest().Next(time.Now(), note)
		change(draft)
		draft.SetTerms(chain.Latest())
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		chain, paths = tooltest.Must(chain.Extend(draft.Encode())), append(paths, filepath.Join(t.TempDir(), note))
		tooltest.Must(0, os.WriteFile(paths[len(paths)-1], draft.Encode(), 0o600))
	}
	return paths
}

// leave has a folder leave its branch for another. If its own has begun terms, one more manifest names their ends.
func leave(t *testing.T, mesh *hosttest.Mesh, folder config.Folder, right []string, flags ...string) {
	kept, _, err := adoptAll(mesh.Chain, right, false)
	tooltest.Must(0, err)
	draft := kept.Latest().Next(time.Now(), "ends")
	if tooltest.Must(change.NameLeftEnds(kept, tooltest.Must(folder.Chain()), &draft.Body)) > 0 {
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		right = append(slices.Clip(right), filepath.Join(t.TempDir(), "ends"))
		tooltest.Must(0, os.WriteFile(right[len(right)-1], draft.Encode(), 0o600))
	}
	tooltest.Must(0, manifestCommand(folder, "install", slices.Concat(right, flags, []string{"--leave-branch"})...))
}

func noChange(*manifest.Draft) {}

func manifestCommand(folder config.Folder, verb string, args ...string) error {
	command := newManifestCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(append([]string{verb, "--dir", string(folder)}, args...))
	return command.Execute()
}

func wantFailure(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Fatalf("want %q, got %v", cause, err)
	}
}

func TestHostLeavesABranchWithItsData(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b"))
		left, right := signedAfter(t, mesh, "left", noChange, noChange), signedAfter(t, mesh, "right", noChange)
		folder := mesh.Folder("a")
		tooltest.Must(0, manifestCommand(folder, "install", left...))
		tooltest.Must(0, manifestCommand(mesh.Folder("b"), "install", right...))
		mesh.Start("b")
		runAndKeep := func() {
			mesh.Start("a")
			synced := make(chan error, 1)
			mesh.Do("a", func(n *node.Node) { n.Env.Disk.Sync(func(err error) { synced <- err }) })
			tooltest.Must(0, <-synced)
		}
		runAndKeep()
		mesh.Stop("a")
		wantFailure(t, manifestCommand(folder, "install", right...), "--leave-branch")
		leave(t, mesh, folder, right)
		runAndKeep()
		mesh.AwaitReady("a")

		// The store, which mends a lost file, has left the branch too.
		mesh.Stop("a")
		tooltest.Must(0, os.Remove(folder.ManifestFile(2)))
		mesh.Start("a")
		mesh.Do("a", func(n *node.Node) {
			if m := n.Env.Manifest(); m.Number != 2 || m.Note != "right" {
				t.Errorf("it holds manifest %d of the %s", m.Number, m.Note)
			}
		})
	})
}

func TestLogOfALeftBranchIsNoDamage(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b"))
		left, right := signedAfter(t, mesh, "left", noChange, noChange), signedAfter(t, mesh, "right", noChange)
		for _, name := range []string{"a", "b"} {
			tooltest.Must(0, manifestCommand(mesh.Folder(name), "install", left...))
			mesh.Start(name)
		}
		mesh.AwaitReady("a")
		mesh.Stop("a")
		folder := mesh.Folder("a")
		leave(t, mesh, folder, right)
		checkLog := func() error {
			command := newLogCommand()
			command.SetOut(io.Discard)
			command.SetErr(io.Discard)
			command.SetArgs([]string{"--dir", string(folder)})
			return command.Execute()
		}
		if err := checkLog(); err != nil {
			t.Errorf("with the left manifests: %v", err)
		}
		tooltest.Must(0, os.RemoveAll(tooltest.Must(filepath.Glob(folder.Path("manifests-left-*")))[0]))
		if checkLog() == nil {
			t.Error("blocks that no manifest at hand bears out pass for sound")
		}
	})
}

func TestNoBranchIsLeftThatAloneHasShutOutAKey(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		revoke := func(d *manifest.Draft) { d.Drop(2); d.Hosts[2].Revoked = true }
		for _, meant := range []bool{true, false} {
			mesh := hosttest.New(t, sim.Layout("a-b b-c c-a"))
			folder, right := mesh.Folder("a"), signedAfter(t, mesh, "right", noChange, revoke)
			tooltest.Must(0, manifestCommand(folder, "install", signedAfter(t, mesh, "left", revoke)...))
			wantFailure(t, manifestCommand(folder, "install", "--leave-branch", right[0]), `shut out the key of "c"`)
			if meant {
				leave(t, mesh, folder, right[:1], "--trust-again", "c")
			} else {
				leave(t, mesh, folder, right)
			}
		}
	})
}

func rotating(mesh *hosttest.Mesh, seed byte) func(*manifest.Draft) {
	return func(d *manifest.Draft) {
		d.Hosts[2].Key = keys.Standard.NewSigner([32]byte{seed}).Public()
		d.SetRotations(mesh.Chain.Latest())
	}
}

func TestRotationOnTheKeptBranchIsNoRevocation(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b b-c c-a"))
		right := signedAfter(t, mesh, "right", rotating(mesh, 7))[0]
		revoke := func(d *manifest.Draft) { d.Drop(2); d.Hosts[2].Revoked = true }
		tooltest.Must(0, manifestCommand(mesh.Folder("a"), "install", signedAfter(t, mesh, "left", revoke)...))
		wantFailure(t, manifestCommand(mesh.Folder("a"), "install", "--leave-branch", right), `shut out the key of "c"`)
		tooltest.Must(0, manifestCommand(mesh.Folder("b"), "install", signedAfter(t, mesh, "left", rotating(mesh, 8))...))
		leave(t, mesh, mesh.Folder("b"), []string{right})
	})
}

func TestNoHostIsReadmittedUnderTheKeyThatIsProvedGuilty(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b b-c c-a"))
		folder, files := mesh.Folder("a"), signedAfter(t, mesh, "next", rotating(mesh, 7), func(d *manifest.Draft) { d.Rotations = nil })
		tooltest.Must(0, manifestCommand(folder, "install", files[0]))
		cheat := &sim.Host{ID: 2, Chain: tooltest.Must(chainIfAny(folder)), Signer: keys.Standard.NewSigner([32]byte{7})}
		tooltest.Must(0, folder.SaveProofs(tooltest.Must(protojson.Marshal(&qmeshv1.Bundle{Proofs: [][]byte{proof.Encode(prooftest.Guilt(cheat))}}))))
		wantFailure(t, manifestCommand(folder, "install", files[1]), "only with a new key")
	})
}

func TestNoBranchIsLeftThatHasAddedAnAgentOrAnArchiverElsewhere(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		adding := func(host manifest.HostID) func(*manifest.Draft) {
			return func(d *manifest.Draft) { d.Agents = append(d.Agents, manifest.Agent{Name: "tx", Host: host}) }
		}
		for want, changes := range map[string][2]func(*manifest.Draft){
			`move "tx" to "b"`:     {adding(1), adding(0)},
			`name "c" an archiver`: {func(d *manifest.Draft) { d.Archivers = []manifest.HostID{0, 2} }, func(d *manifest.Draft) { d.Drop(2) }},
		} {
			mesh := hosttest.New(t, sim.Layout("a-b b-c c-a"))
			tooltest.Must(0, manifestCommand(mesh.Folder("a"), "install", signedAfter(t, mesh, "left", changes[0])...))
			mesh.Start("a")
			mesh.Stop("a")
			wantFailure(t, manifestCommand(mesh.Folder("a"), "install", "--leave-branch", signedAfter(t, mesh, "right", changes[1])[0]), want)
		}
	})
}

func TestNoBranchIsLeftThatAloneHasRetiredAnAgent(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b")
		body.Agents = append(body.Agents, manifest.Agent{Name: "logger", Host: 1})
		mesh := hosttest.New(t, body)
		folder, right := mesh.Folder("a"), signedAfter(t, mesh, "right", noChange)[0]
		tooltest.Must(0, manifestCommand(folder, "install", signedAfter(t, mesh, "left", func(d *manifest.Draft) { d.Agents[2].Retired = true })...))
		wantFailure(t, manifestCommand(folder, "install", "--leave-branch", right), `agent "logger"`)
		leave(t, mesh, folder, []string{right}, "--trust-again", "logger")
	})
}

func TestNoBranchIsLeftThatAloneHasTakenARightAway(t *testing.T) {
	tooltest.Slow(t)
	type change = func(*manifest.Draft)
	retire := func(retired bool) change { return func(d *manifest.Draft) { d.Agents[3].Retired = retired } }
	hosttest.Test(t, func(t *testing.T) {
		for want, changes := range map[string][]change{
			`agent "logger"`:      {retire(true), retire(false)},
			`"clerk" to propose`:  {func(d *manifest.Draft) { d.Authorities[0].Proposers = []manifest.AgentID{0} }},
			`dispatcher "a"`:      {func(d *manifest.Draft) { d.Grants[0].LimitKW, d.Grants[0].AloneKW = 10, 10 }},
			`"Hospital" by order`: {func(d *manifest.Draft) { d.Feeders[0].Ordered = false }},
			`gateway "logger"`:    {func(d *manifest.Draft) { d.Feeders[0].Gateways = []manifest.AgentID{1} }},
		} {
			body := sim.Layout("a-b")
			body.Agents = append(body.Agents, manifest.Agent{Name: "clerk"}, manifest.Agent{Name: "logger", Host: 1})
			body.Authorities[0].Proposers = []manifest.AgentID{0, 2}
			body.Grants = []manifest.Grant{{Rotation: time.Minute, LimitKW: 100, AloneKW: 100}}
			body.Feeders = []manifest.Feeder{{Name: "Hospital", Substation: "north", Device: "rtu", Gateways: []manifest.AgentID{1, 3}, UsualKW: 50, Ordered: true}}
			if len(changes) == 2 {
				body.Feeders = nil
			}
			mesh := hosttest.New(t, body)
			folder, right := mesh.Folder("a"), signedAfter(t, mesh, "right", append([]change{noChange}, changes...)...)
			tooltest.Must(0, manifestCommand(folder, "install", signedAfter(t, mesh, "left", changes...)...))
			wantFailure(t, manifestCommand(folder, "install", "--leave-branch", right[0]), want)
			leave(t, mesh, folder, right)
		}
	})
}

func TestNoBranchIsLeftThatAloneKnowsWhereRoundsOrMessagesAre(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		for want, change := range map[string]func(*manifest.Draft){
			`name "b" an archiver`:     func(d *manifest.Draft) { d.Archivers = []manifest.HostID{1, 2} },
			`to "a", in manifest 2 or`: func(d *manifest.Draft) { d.Agents[2].Host = 0 },
		} {
			body := sim.Layout("a-b b-c c-a")
			body.Authorities[0].Voters, body.Authorities[0].Proposers, body.Authorities[0].Openers = []manifest.AgentID{0}, nil, []manifest.HostID{0}
			mesh := hosttest.New(t, body)
			folder, right := mesh.Folder("a"), signedAfter(t, mesh, "right", noChange, change)
			left := tooltest.Must(os.ReadFile(signedAfter(t, mesh, "left", change)[0]))
			tooltest.Must(0, folder.SaveChain(tooltest.Must(mesh.Chain.Extend(left))))
			mesh.Start("a")
			mesh.Stop("a")
			wantFailure(t, manifestCommand(folder, "install", "--leave-branch", right[0]), want)
			leave(t, mesh, folder, right)
		}
	})
}

func TestNoBranchIsLeftThatAloneHasProvedACheat(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		for _, rotated := range []bool{false, true} {
			mesh := hosttest.New(t, sim.Layout("a-b b-c c-a"))
			changes := []func(*manifest.Draft){func(*manifest.Draft) {}}
			left, folder := signedAfter(t, mesh, "left", changes...), mesh.Folder("a")
			if rotated {
				changes = append(changes, rotating(mesh, 7))
			}
			right := signedAfter(t, mesh, "right", append(changes, func(d *manifest.Draft) { d.Drop(2); d.Hosts[2].Revoked = true })...)
			tooltest.Must(0, manifestCommand(folder, "install", left...))
			cheat := &sim.Host{ID: 2, Chain: tooltest.Must(chainIfAny(folder)), Signer: keys.Standard.NewSigner(mesh.Secrets[2].Signing)}
			export := &qmeshv1.Bundle{Proofs: [][]byte{proof.Encode(prooftest.Guilt(cheat))}}
			tooltest.Must(0, folder.SaveProofs(tooltest.Must(protojson.Marshal(export))))
			for i := range changes {
				wantFailure(t, manifestCommand(folder, "install", append([]string{"--leave-branch"}, right[:i+1]...)...), "--revoke c")
			}
			leave(t, mesh, folder, right)
		}
	})
}

func TestTallyOfATermOnAnotherBranchIsNeitherReadNorDeleted(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b"))
		left := signedAfter(t, mesh, "left", func(d *manifest.Draft) { d.Authorities[0].WinPermille = 600 })
		right, folder := signedAfter(t, mesh, "right", noChange), mesh.Folder("a")
		for _, name := range []string{"a", "b"} {
			tooltest.Must(0, manifestCommand(mesh.Folder(name), "install", left...))
			mesh.Start(name)
		}
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"))
		hosttest.Eventually(t, "a tally of the left term", func() bool {
			result, _ := mesh.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "one", Options: []string{"shed", "hold"}})
			return result.GetState() == client.Saved
		})
		synced := make(chan error, 1)
		mesh.Do("a", func(n *node.Node) { n.Env.Disk.Sync(func(err error) { synced <- err }) })
		tooltest.Must(0, <-synced)
		mesh.Stop("a")
		wantFailure(t, manifestCommand(folder, "install", right[0], "--leave-branch"), "keep that branch")

		tooltest.Must(0, os.Rename(folder.Data(), folder.Path("old")))
		wantFailure(t, manifestCommand(folder, "install", right[0], "--leave-branch"), "--left")
		leave(t, mesh, folder, right, "--archive", t.TempDir())
		tooltest.Must(0, os.Rename(folder.Path("old"), folder.Data()))
		wantFailure(t, host.Run(hosttest.Context(t), mesh.Options("a")), "keep that branch")
	})
}

func TestOfficeWithALostManifestBeginsNoBranch(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b"))
		left, right := signedAfter(t, mesh, "left", noChange, noChange), signedAfter(t, mesh, "right", noChange)
		folder := mesh.Folder("a")
		tooltest.Must(0, manifestCommand(folder, "install", left...))
		tooltest.Must(0, os.Remove(folder.ManifestFile(2)))
		for _, args := range [][]string{{"draft", filepath.Join(t.TempDir(), "next")}, {"review", right[0]}, {"sign", right[0], "--key", "none"}} {
			wantFailure(t, manifestCommand(folder, args[0], args[1:]...), "000002.manifest is missing")
		}
		wantFailure(t, manifestCommand(folder, "install", right...), "does not agree")
		tooltest.Must(0, manifestCommand(folder, "install", left[0]))
	})
}
