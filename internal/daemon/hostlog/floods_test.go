package hostlog_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOneNeighboursFloodPushesNoOtherTrafficOutOfTheLog(t *testing.T) {
	tooltest.Slow(t)
	floodTheLog(t, "r-a r-b r-x")
}

func TestTwoNeighboursEvenFloodsPushNoOtherTrafficOutOfTheLog(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN30", "packets are kept")
	floodTheLog(t, "r-a r-b r-x r-y")
}

// floodTheLog has all hosts after the third share one flood.
func floodTheLog(t *testing.T, links string) {
	const budget, relay, sender, receiver, flooder = 16 << 20, 0, 1, 2, 3
	mesh, dir := sim.New(sim.Options{Body: sim.Layout(links)}), hostlog.In(t.TempDir())
	var ring *hostlog.Ring
	restart := func() {
		mesh.Hosts[relay].Crash()
		ring = tooltest.Must(hostlog.Open(disk.OS{}, dir, budget, slog.New(slog.DiscardHandler)))
		mesh.Hosts[relay].Build = func(env *core.Env) *node.Node {
			n := node.New(env)
			n.Witness.Log = ring
			return n
		}
		mesh.Hosts[relay].Start()
		mesh.Run(2 * time.Second)
	}
	send := func(path core.Path, packets int) {
		mesh.Hosts[path[0]].Do(func(n *node.Node) {
			for range packets {
				n.Relay.Send(path, core.PortRelay, core.ClassMessage, nil)
			}
		})
	}
	letters := 0
	talk := func(steps, flood int) {
		for range steps {
			send(core.Path{sender, relay, receiver}, 1)
			flooders := mesh.Hosts[flooder:]
			for _, h := range flooders {
				send(core.Path{h.ID, relay}, flood/len(flooders))
				send(core.Path{h.ID, relay, receiver}, flood/len(flooders))
			}
			mesh.Run(200 * time.Millisecond)
			ring.Flush()
			letters++
		}
		tooltest.Must(0, ring.Close())
	}
	restart()
	talk(300, 0)
	for range 2 { // The flood is three times the budget.
		restart()
		talk(600, 500)
	}

	replay := hostlog.Replay{Chain: mesh.Chain, Keep: 1 << 20}
	tooltest.Must(0, replay.Run(func(from block.LogPosition) (block.Page, error) { return dir.Page(from, 1<<20) }))
	kept := 0
	for _, b := range replay.Latest {
		for _, out := range b.Sent {
			for _, p := range out.Packets() {
				if p.Entry.Origin() == sender && p.Entry.Port() == core.PortRelay {
					kept++
				}
			}
		}
	}
	var size int64
	for _, file := range tooltest.Must(filepath.Glob(string(dir) + "/*")) {
		size += tooltest.Must(os.Stat(file)).Size()
	}
	if kept < letters-2 || size > budget || replay.Thinned == 0 || replay.Damaged+replay.Torn > 0 || replay.Proof != nil {
		replay.Latest = nil
		t.Errorf("%d of %d packets are kept, in %d bytes: %+v", kept, letters, size, replay.Report)
	}
	for _, b := range replay.Latest {
		if !b.IsThinned && len(b.Received) > 1 {
			if _, err := block.DecodeRecord(b.Without(flooder)); err == nil {
				t.Fatal("a thinned record would answer an audit")
			}
		}
	}
}
