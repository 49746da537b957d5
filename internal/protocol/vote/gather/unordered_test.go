package gather_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// One authority keeps to the foot of a ladder. Its voters vote in another too, which reaches far up, past a backup link.
func TestRepliesThatShareABundleTakeNoBackupOfEachOthersRegions(t *testing.T) {
	tooltest.Slow(t)
	edges := "l0-r0"
	for i := 1; i < 40; i++ {
		edges += fmt.Sprintf(" l%d-l%d r%d-r%d l%d-r%d", i-1, i, i-1, i, i, i)
	}
	const near, far, backupFrom, backupTo = 0, 50, 40, 43
	body := sim.Layout(edges + " l20-r21")
	body.Agents, body.Authorities = nil, nil
	body.Declare(manifest.Between(backupFrom, backupTo), manifest.Line{Rate: 256_000})
	p := &poll{openers: []core.HostID{near, far}, voters: [][]core.HostID{{near, 1, 2, 3}, {far, near, 1, 2, 3}}}
	for a, opener := range p.openers {
		routetest.AddAuthority(&body, opener, p.voters[a])
	}
	p.Mesh = newMesh(body, 1)
	crossed := 0
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) { // Both calls are answered at one instant.
			h.Node.Env.After(100*time.Millisecond-p.Now()%(100*time.Millisecond), func() { in.Reply(in.Payload) })
		})
		ports := &h.Node.Env.Ports
		calls, parcels := ports[core.PortGather], ports[core.PortBundles]
		ports[core.PortGather] = func(packet core.Packet) {
			if packet.Flooded {
				calls(packet)
			}
		}
		ports[core.PortBundles] = func(packet core.Packet) {
			if parcels(packet); packet.Origin == backupFrom && h.ID == backupTo {
				crossed++
			}
		}
	}
	p.run()
	crossed = 0
	for range 3 {
		if took := p.run(); took[1] == period {
			t.Fatalf("rounds took %v", took)
		}
	}
	if crossed > 0 {
		t.Errorf("%d parcels crossed it", crossed)
	}
}
