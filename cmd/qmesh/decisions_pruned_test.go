package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestVoterListsTheDecisionsThatOnlyArchiversHold(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a e-a f-b")
		main := &body.Authorities[0]
		main.Voters, main.Period = main.Voters[:4], 100*time.Millisecond
		body.Archivers, body.Issued = []manifest.HostID{4, 5}, time.Now()
		mesh, hosts := hosttest.New(t, body), strings.Fields("a b c d e f")
		for _, host := range hosts {
			tooltest.Must(0, os.WriteFile(mesh.Folder(host).ConfigFile(), []byte("archive_keep_s = 1\n"), 0o600))
			mesh.Start(host)
		}
		mesh.AwaitReady(hosts...)
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"), mesh.Agent("d"))
		var between []string
		for n, pause := range []time.Duration{time.Second, 30 * time.Second, time.Second, time.Second} { // The long one is over a page of slots.
			id := tooltest.Must(mesh.Agent("a").Dated(t.Context(), "main", fmt.Sprint("round", n)))
			if result, err := mesh.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}, ValidForMs: 1}); result.GetState() != client.Saved {
				t.Fatal(err)
			}
			time.Sleep(pause)
			between = append(between, time.Now().Format(time.RFC3339Nano))
			time.Sleep(pause)
		}
		hosttest.Eventually(t, "the voter to prune", func() (empty bool) {
			mesh.Do("c", func(n *node.Node) { empty = len(n.Rounds.Known(0, 0, 1)) == 0 })
			return empty
		})
		want := func(flags, rounds string, verdict error) {
			t.Helper()
			said, err := typed("decisions --dir %s %s", mesh.Folder("c"), flags)
			if got := strings.Join(regexp.MustCompile(`round\d`).FindAllString(said, -1), " "); got != rounds || !errors.Is(err, verdict) {
				t.Errorf("with %q: want %q and %v, got %v:\n%s", flags, rounds, verdict, err, said)
			}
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
		want("", "", needsAttention)
	})
}
