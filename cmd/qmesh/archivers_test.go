package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// pruning is four voters that keep a round for a second, and the archivers e and f.
type pruning struct {
	*hosttest.Mesh
	t *testing.T
}

func startPruning(t *testing.T, changes ...func(*manifest.Body)) pruning {
	body := sim.Layout("a-b b-c c-d d-a e-a f-b")
	main := &body.Authorities[0]
	main.Voters, main.Period, main.Deadline = main.Voters[:4], 100*time.Millisecond, 5*time.Second
	body.Archivers, body.Issued = []manifest.HostID{4, 5}, time.Now()
	for _, change := range changes {
		change(&body)
	}
	mesh, hosts := hosttest.New(t, body), strings.Fields("a b c d e f")
	for _, host := range hosts {
		tooltest.Must(0, os.WriteFile(mesh.Folder(host).ConfigFile(), []byte("archive_keep_s = 1\n"), 0o600))
		mesh.Start(host)
	}
	mesh.AwaitReady(hosts...)
	hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
	return pruning{mesh, t}
}

func (p pruning) save(id string, validFor time.Duration) { p.saveAt("a", id, validFor) }

func (p pruning) saveAt(host, id string, validFor time.Duration) {
	proposer := p.Agent(host)
	motion := &client.Proposal{Authority: "main", Id: tooltest.Must(proposer.Dated(p.t.Context(), "main", id)), Options: []string{"shed", "hold"}, ValidForMs: uint32(validFor.Milliseconds())}
	if result, err := proposer.Decide(hosttest.Context(p.t), motion); result.GetState() != client.Saved {
		p.t.Fatal(err)
	}
}

func (p pruning) awaitPruned(voter string) {
	hosttest.Eventually(p.t, "the voter to prune", func() (empty bool) {
		p.Do(voter, func(n *node.Node) { empty = len(n.Rounds.Known(0, 0, 1)) == 0 })
		return empty
	})
}

// With d in quarantine, no quorum can promise that the slots before the hosts' start were empty. Only the first motion shows it.
func TestArchiveSettlesTheSlotsThatItWentPastThoughTheirAuthorityHasRetiredSince(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder := startPruning(t), t.TempDir()
		mesh.Convict("d", "a")
		mesh.save("monday", 30*time.Second)
		if said, _ := typed("archive %s --dir %s", folder, mesh.Folder("e")); !strings.Contains(said, "went past") {
			t.Fatalf("the first run went past no slot: %s", said)
		}
		retirement := signedAfter(t, mesh.Mesh, "retire", func(d *manifest.Draft) { d.Authorities[0].Retired = true })
		tooltest.Must(0, manifestCommand(mesh.Folder("a"), "publish", retirement...))
		time.Sleep(time.Minute)
		run, _ := typed("archive %s --dir %s", folder, mesh.Folder("a"))
		if said, err := typed("decisions --archive %s --network %s", folder, mesh.Chain.Latest().NetworkID()); err != nil || !strings.Contains(said, "monday") {
			t.Errorf("after the run\n%s\nthe list is\n%s", run, said)
		}
	})
}

func TestVoterListsTheDecisionsThatOnlyArchiversHold(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPruning(t)
		var between []string
		for n, pause := range []time.Duration{time.Second, 30 * time.Second, time.Second, time.Second} { // The long one is over a page of slots.
			mesh.save(fmt.Sprint("round", n), time.Millisecond)
			time.Sleep(pause)
			between = append(between, time.Now().Format(time.RFC3339Nano))
			time.Sleep(pause)
		}
		mesh.awaitPruned("c")
		want := func(flags, rounds string, verdict error) string {
			t.Helper()
			said, err := typed("decisions --dir %s %s", mesh.Folder("c"), flags)
			if got := strings.Join(regexp.MustCompile(`round\d`).FindAllString(said, -1), " "); got != rounds || !errors.Is(err, verdict) {
				t.Errorf("with %q: want %q and %v, got %v:\n%s", flags, rounds, verdict, err, said)
			}
			return said
		}
		want("", "round0 round1 round2 round3", nil)
		want("--from "+between[1], "round2 round3", nil)
		want("--to "+between[1], "round0 round1", nil)
		want("--to "+between[0], "round0", nil)
		want("--from "+between[0]+" --to "+between[2], "round1 round2", nil)
		want("--to 1999-01-01", "", nil)
		mesh.Stop("e")
		mesh.Stop("f")
		mesh.Stop("c") // It forgets what it has read.
		mesh.Start("c")
		mesh.AwaitReady("c")
		if said := want("", "", needsAttention); !strings.Contains(said, "list them from an archive") {
			t.Errorf("with the archivers down it says:\n%s", said)
		}
	})
}

// interrupted lets something happen after a host has first given its manifests.
type interrupted struct {
	qmeshv1connect.AgentServiceClient
	meanwhile func()
}

func (i interrupted) Export(ctx context.Context, r *connect.Request[qmeshv1.ExportRequest]) (*connect.Response[qmeshv1.Bundle], error) {
	defer i.meanwhile()
	return i.AgentServiceClient.Export(ctx, r)
}

func TestListHoldsTheRoundsOfATermThatBeginsWhileItIsRead(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPruning(t)
		mesh.save("monday", time.Minute)
		conn, credential := mesh.Dial("a")
		agent := interrupted{client.Service(conn, credential, agentService), sync.OnceFunc(func() {
			next := signedAfter(t, mesh.Mesh, "three", func(d *manifest.Draft) { d.Authorities[0].Voters = d.Authorities[0].Voters[:3] })
			tooltest.Must(0, manifestCommand(mesh.Folder("a"), "publish", next...))
			time.Sleep(15 * time.Second)
			mesh.save("tuesday", time.Minute)
		})}
		var said strings.Builder
		list := &archive.Decisions{From: time.Unix(0, 0), To: archive.Never, Open: new(verifier).orHostsOwn()}
		if err := list.FromHost(t.Context(), &said, agent); err != nil || !strings.Contains(said.String(), "monday") || !strings.Contains(said.String(), "tuesday") {
			t.Errorf("it returns %v, and lists:\n%s", err, &said)
		}
	})
}
