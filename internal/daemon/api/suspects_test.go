package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// ofSuspects are the metrics in alerts that a small, calm mesh lacks.
var ofSuspects = []string{"qmesh_suspect_level", "qmesh_host_avoided", "qmesh_accuser_alone"}

func TestOneScrapeOfAFarHostNamesSuspectsAccusersAndAvoidedHosts(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a d-e e-f f-g g-h h-i i-j j-k")
		body.Authorities[0].Voters, body.Avoided = body.Authorities[0].Voters[:4], []manifest.HostID{1}
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "k")
		mesh.Do("a", func(n *node.Node) {
			for host := range core.HostID(10) {
				n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{0, host}})
			}
		})
		time.Sleep(10 * time.Second)
		_, page := hosttest.HTTP(mesh.Socket("k"), http.MethodGet, "/metrics", credential.FirstViewer(mesh.Secrets[10]), "")
		for at, rest := range []string{`{host="c"} 3`, `{host="b"} 1`, `{host="a"} 9`} {
			if !strings.Contains(string(page), ofSuspects[at]+rest) {
				t.Errorf("want %s%s in\n%s", ofSuspects[at], rest, page)
			}
		}
	})
}
