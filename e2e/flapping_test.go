package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestLinkWhoseEveryConnectionIsResetAtOnceIsDownForAsLongAsThatLasts(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b b-c c-d d-a"))
		mesh.AwaitReady("a", "b", "c", "d")
		secondsDown := func(of int) (down int) {
			for range of {
				time.Sleep(time.Second)
				_, metrics := hosttest.HTTP(mesh.Socket("c"), http.MethodGet, "/metrics", credential.FirstViewer(mesh.Secrets[2]), "")
				down += strings.Count(string(metrics), `qmesh_link_down{a="a",b="b"}`)
			}
			return down
		}
		resets := true
		mesh.Do("a", func(n *node.Node) {
			n.Env.LinkUp.Watch(func(peer core.HostID) {
				if peer == 1 && resets {
					n.Env.Links.Reset(peer)
				}
			})
			n.Env.Links.Reset(1)
		})
		time.Sleep(10 * time.Second)
		if down := secondsDown(30); down != 30 {
			t.Errorf("it is down in %d of 30 scrapes", down)
		}
		mesh.Do("a", func(*node.Node) { resets = false })
		time.Sleep(5 * time.Second)
		if down := secondsDown(5); down != 0 {
			t.Errorf("once mended, it is down in %d scrapes", down)
		}
	})
}
