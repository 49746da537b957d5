package main

import (
	"regexp"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestStatusNamesTheRefereeThatAHandoverWaitsFor(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a a-c a-e")
		five := body.Authorities[0].Voters
		body.Authorities[0].Voters = five[:4]
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b", "c", "d", "e")
		mesh.Stop("d")
		mesh.Stop("b")
		mesh.Start("b")
		time.Sleep(time.Minute)
		next := signedAfter(t, mesh, "five", func(d *manifest.Draft) { d.Authorities[0].Voters = five })
		tooltest.Must(0, manifestCommand(mesh.Folder("a"), "publish", next[0], "--anyway"))
		time.Sleep(time.Minute)
		if said, _ := typed("status --dir %s", mesh.Folder("a")); !regexp.MustCompile(`hand\s+over\s+without\s+d:`).MatchString(said) {
			t.Errorf("it says:\n%s", said)
		}
	})
}
