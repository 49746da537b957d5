package main

import (
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/internal/operator/incident"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestIncidentReportsOnATermThatBeginsWhileItRuns(t *testing.T) {
	tooltest.Slow(t)
	inquireAcrossATerm(t, true)
}

func TestIncidentReportsOnATermThatBeganBeforeIt(t *testing.T) {
	tooltest.Slow(t)
	inquireAcrossATerm(t, false)
}

func inquireAcrossATerm(t *testing.T, meanwhile bool) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPruning(t)
		mesh.save("monday", time.Minute)
		beginTerm := sync.OnceFunc(func() {
			next := signedAfter(t, mesh.Mesh, "three", func(d *manifest.Draft) { d.Authorities[0].Voters = d.Authorities[0].Voters[:3] })
			tooltest.Must(0, manifestCommand(mesh.Folder("a"), "publish", next...))
			time.Sleep(15 * time.Second)
			mesh.save("tuesday", time.Minute)
		})
		if !meanwhile {
			beginTerm()
		}
		q := &incident.Inquiry{Host: "b", Rounds: &archive.Decisions{From: time.Unix(0, 0), To: archive.Never, Open: new(verifier).orHostsOwn()}}
		tooltest.Must(0, inquireAtHost(t.Context(), &target{folder: new(mesh.Folder("a"))}, q))
		conn, credential := mesh.Dial("a")
		q.Read = func() error {
			return q.Rounds.FromHost(t.Context(), io.Discard, interrupted{client.Service(conn, credential, agentService), beginTerm})
		}
		dir := filepath.Join(t.TempDir(), "report")
		if r, err := q.Write(t.Context(), dir); err != nil || r.Rounds != 2 {
			t.Fatalf("the report is %+v: %v", r, err)
		}
		if said, err := typed("verify %s --network %s", dir, mesh.Chain.Latest().NetworkID()); err != nil {
			t.Errorf("%v: %s", err, said)
		}
	})
}

func TestHostThatPrunesSettlesTheUnusedSlotsOfARetiredAuthority(t *testing.T) {
	tooltest.Slow(t)
	archiveAfterARetirement(t, "a", 2) // The first run files the motion, and the second goes by it.
}

func TestArchiverSettlesTheUnusedSlotsOfARetiredAuthority(t *testing.T) {
	tooltest.Slow(t)
	archiveAfterARetirement(t, "e", 1)
}

// The first motion comes over a page after the slots that the first run goes past.
func archiveAfterARetirement(t *testing.T, host string, runs int) {
	hosttest.Test(t, func(t *testing.T) {
		mesh, folder := startPruning(t), t.TempDir()
		mesh.Convict("d", "a")
		time.Sleep(5 * time.Second)
		if said, _ := typed("archive %s --dir %s", folder, mesh.Folder("e")); !strings.Contains(said, "went past") {
			t.Fatalf("the first run went past no slot: %s", said)
		}
		time.Sleep(30 * time.Second)
		mesh.save("monday", time.Second)
		retirement := signedAfter(t, mesh.Mesh, "retire", func(d *manifest.Draft) { d.Authorities[0].Retired = true })
		tooltest.Must(0, manifestCommand(mesh.Folder("a"), "publish", retirement...))
		time.Sleep(20 * time.Second)
		mesh.awaitPruned("a")
		var run string
		for range runs {
			run, _ = typed("archive %s --dir %s", folder, mesh.Folder(host))
		}
		if said, err := typed("decisions --archive %s --network %s", folder, mesh.Chain.Latest().NetworkID()); err != nil || !strings.Contains(said, "monday") {
			t.Errorf("after the run\n%s\nthe list is\n%s", run, said)
		}
	})
}
