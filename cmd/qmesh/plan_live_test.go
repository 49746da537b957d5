package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// runningMesh has 13 voters, and can lose four. Ten are all linked to each other, and g lies behind x and y. It also returns a command that plans for it.
func runningMesh(t *testing.T) (mesh *hosttest.Mesh, plan string) {
	const linked = "abcdefhijk"
	var links string
	for at, one := range linked {
		for _, other := range linked[at+1:] {
			links += fmt.Sprintf("%c-%c ", one, other)
		}
	}
	links += "g-x g-y x-a y-b"
	body := sim.Layout(links)
	main := &body.Authorities[0]
	main.Openers, main.Proposers = []manifest.HostID{0, 1}, []manifest.AgentID{0}
	mesh = hosttest.Start(t, body)
	dir, inventory := t.TempDir(), "agent,host,authority,role\n"
	for at, name := range strings.Split(linked+"gxy", "") {
		mesh.AwaitReady(name)
		hosttest.KeepVoting(t, mesh.Agent(name))
		inventory += fmt.Sprintf("%s,%[1]s,main,%s\n", name, []string{"both", "voter"}[min(at, 1)])
	}
	for file, text := range map[string]string{"links.csv": "from,to\n" + strings.NewReplacer("-", ",", " ", "\n").Replace(links), "agents.csv": inventory} {
		tooltest.Must(0, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
	}
	time.Sleep(20 * time.Second)
	return mesh, fmt.Sprintf("plan %s/links.csv %[1]s/agents.csv", dir)
}

func wantAnswer(t *testing.T, fails bool, pattern, line string, args ...any) {
	t.Helper()
	said, err := typed(line, args...)
	if (err != nil) != fails || !regexp.MustCompile("(?s)"+pattern).MatchString(fmt.Sprint(said, err)) {
		t.Errorf("%s: want %q, got %v and\n%s", fmt.Sprintf(line, args...), pattern, err, said)
	}
}

func TestPlanCountsWhatIsDownAndQuarantined(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, plan := runningMesh(t)
		live := plan + " --dir " + string(mesh.Folder("a"))
		wantAnswer(t, false, "with 1 hosts to spare", "%s --stop c", live)
		mesh.Stop("d")
		mesh.Convict("x", "a")
		time.Sleep(20 * time.Second)
		wantAnswer(t, false, "Down or out of reach: d\nQuarantined: x.*with 0 hosts to spare", "%s --stop c", live)
		wantAnswer(t, true, "Cut off: g.*DOWN, unless quarantined hosts", "%s --stop c,y", live)
		wantAnswer(t, true, "DOWN: its hosts reach at most 8", "%s --stop c,e,f", live)
		wantAnswer(t, false, "decides.*assumes a sound mesh", "%s --stop c,e,f", plan)
		mesh.Convict("f", "a")
		wantAnswer(t, true, "DOWN", "%s --stop c,e", live)
	})
}

func TestPlanTakesNoAnswerFromAHostThatCannotKnow(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, plan := runningMesh(t)
		plan += " --stop c --dir " + string(mesh.Folder("g"))
		mesh.Stop("x")
		mesh.Stop("y")
		mesh.Stop("d")
		time.Sleep(time.Minute)
		wantAnswer(t, true, "hears no neighbour", "%s", plan)
		for _, comesBack := range []func(){func() { mesh.Start("x") }, func() { mesh.Stop("g"); mesh.Start("g") }} {
			comesBack()
			for range 60 {
				time.Sleep(250 * time.Millisecond)
				wantAnswer(t, true, "does not know|DOWN", "%s --stop e,f", plan)
			}
			wantAnswer(t, false, "with 0 hosts to spare", "%s", plan)
		}
	})
}

func TestDraftCountsWhatIsDownAndQuarantined(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, _ := runningMesh(t)
		mesh.Stop("d")
		mesh.Convict("x", "a")
		time.Sleep(20 * time.Second)
		for revoked, want := range map[string]string{"dx": "Cut off: none\nmain\tdecides", "y": "Cut off: g\nmain\tdecides", "yc": "DOWN", "cef": "left to hand over"} {
			draft := mesh.Chain.Latest().Next(time.Now(), "")
			for _, name := range revoked {
				id, _ := mesh.Chain.Latest().HostByName(string(name))
				draft.Drop(id)
			}
			draft.SetTerms(mesh.Chain.Latest())
			var said strings.Builder
			stopped := tooltest.Must(draftOutlook(t.Context(), &said, &target{folder: new(mesh.Folder("a"))}, mesh.Chain, &draft.Body, 0))
			if !strings.Contains(said.String(), want) || (stopped == nil) != strings.Contains(want, "decides") {
				t.Errorf("without %s, it stops %v, and want %q in%s", revoked, stopped, want, &said)
			}
		}
	})
}

func TestRevocationWaitsUntilARestartedHostKnowsWhatIsDown(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b b-c c-d d-e e-a a-c b-d"))
		mesh.Stop("e")
		time.Sleep(20 * time.Second)
		mesh.Stop("a")
		mesh.Start("a")
		hosttest.Eventually(t, "its socket", func() bool {
			status, _ := hosttest.HTTP(mesh.Socket("a"), "GET", "/readyz", "", "")
			return status != 0
		})
		draft := mesh.Chain.Latest().Next(time.Now(), "")
		draft.Drop(3)
		draft.SetTerms(mesh.Chain.Latest())
		wantFailure(t, guardVoting(t.Context(), io.Discard, &target{folder: new(mesh.Folder("a"))}, mesh.Chain, &draft.Body, true), "would stop the voting of main")
	})
}

func TestStatusTellsAVotersOwnTroubleFromTheAuthoritys(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, _ := runningMesh(t)
		proposer, proposed := mesh.Agent("a"), 0
		rounds := func(count int, viewer, never string) {
			for range count {
				proposed++
				hosttest.Win(t, proposer, &client.Proposal{Authority: "main", Id: fmt.Sprint(proposed), Options: []string{"shed", "hold"}})
				if said, _ := typed("status --dir %s", mesh.Folder(viewer)); strings.Contains(said, never) {
					t.Fatalf("every round is saved, and %s says:\n%s", viewer, said)
				}
			}
		}
		mesh.Convict("x", "a")
		mesh.Convict("y", "a")
		rounds(15, "a", "STOPPED")
		mesh.Do("g", func(n *node.Node) { // As behind relays that drop.
			for port, receive := range n.Env.Ports {
				n.Env.Ports[port] = func(p core.Packet) {
					if receive != nil && n.Env.Manifest().Linked(p.Origin, n.Env.Self) {
						receive(p)
					}
				}
			}
		})
		rounds(20, "g", "HAS STOPPED")
		wantAnswer(t, true, "NOT ABLE TO VOTE: [^\n]*hears nothing", "status --dir %s", mesh.Folder("g"))
		time.Sleep(30 * time.Second)
		wantAnswer(t, true, "HAS STOPPED.*: able to vote.*gone quiet", "status --dir %s", mesh.Folder("c"))
	})
}

func TestHostsThatAreCutOffTogetherDoNotClaimThatVotingHasStopped(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, _ := runningMesh(t)
		mesh.Stop("a")
		mesh.Stop("y")
		time.Sleep(20 * time.Second)
		wantAnswer(t, true, "^VOTING MAY HAVE STOPPED.*reaches no quorum", "status --dir %s", mesh.Folder("g"))
	})
}

func TestCommandsNameTheHostsWhoseAgentsHaveNeverConnected(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b b-c c-d d-a"))
		time.Sleep(35 * time.Second)
		wantAnswer(t, true, "c +agents silent", "hosts --dir %s", mesh.Folder("a"))
		if said, err := typed("status --dir %s", mesh.Folder("a")); err == nil || !strings.Contains(said, "only 0 of its 4 agents") || strings.Contains(said, "one more") {
			t.Errorf("it returns %v, and says:\n%s", err, said)
		}
	})
}
