package presence_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// thinRate is in bytes a second. All announcements of a crowd would fill such a link for eight seconds.
const crowd, thinRate = 200, 4000

// startCrowd starts a tree of hosts at once. A thin spur and a thin backup end at its root, and only the last two hosts vote with the spur's.
func startCrowd(t *testing.T) (mesh *sim.Mesh, spur *sim.Host) {
	tooltest.Slow(t)
	var edges strings.Builder
	for host := 1; host < crowd; host++ {
		fmt.Fprintf(&edges, "%d-%d ", (host-1)/3, host)
	}
	body := sim.Layout(edges.String() + "0-spur 0-4")
	body.Authorities[0] = manifest.Authority{Name: "main", Voters: []manifest.AgentID{crowd - 2, crowd - 1, crowd}, Openers: []core.HostID{crowd - 1}, Proposers: []manifest.AgentID{crowd - 1}}
	thin := manifest.Line{Rate: 8 * thinRate}
	body.Lines = map[manifest.Link]manifest.Line{manifest.Between(0, crowd): thin, manifest.Between(0, 4): thin}
	mesh = sim.New(sim.Options{Body: body, Seed: 1})
	mesh.Link(0, crowd).BytesPerSecond, mesh.Link(0, 4).BytesPerSecond = thinRate, thinRate
	return mesh, mesh.Hosts[crowd]
}

func knows(a, b *sim.Host) bool { return a.Node.Presence.Announced(b.ID) == b.Node.Env.Incarnation }

// heard counts the bytes about starts that a host gets from the root.
func heard(host *sim.Host) *int {
	bytes, ports := new(int), &host.Node.Env.Ports
	receive := ports[core.PortPresence]
	ports[core.PortPresence] = func(p core.Packet) {
		if p.Origin == 0 {
			*bytes += len(p.Raw)
		}
		receive(p)
	}
	return bytes
}

func TestStartOfAllHostsLeavesSlowLinksRoomForVotes(t *testing.T) {
	mesh, spur := startCrowd(t)
	bySpur, byBackup := heard(spur), heard(mesh.Hosts[4])
	mesh.Run(4 * time.Second)
	if !knows(spur, mesh.Hosts[crowd-1]) || !knows(spur, mesh.Hosts[crowd-2]) {
		t.Error("the announcements of its fellow voters did not come first")
	}
	if *bySpur > 4*thinRate/2 {
		t.Errorf("they have taken %d bytes of the spur", *bySpur)
	}
	if mesh.Run(2 * time.Minute); slices.ContainsFunc(mesh.Hosts, func(h *sim.Host) bool { return !knows(spur, h) }) {
		t.Error("the host on the spur still lacks some")
	}
	if *byBackup > *bySpur/4 {
		t.Errorf("the backup has carried %d bytes of them, and the spur %d", *byBackup, *bySpur)
	}
}

func TestHostBehindASlowLinkSoonGetsTheAnnouncementThatItNeeds(t *testing.T) {
	mesh, spur := startCrowd(t)
	far := mesh.Hosts[crowd-3]
	spur.Do(func(n *node.Node) { n.Presence.Newest(far.ID) })
	if mesh.Run(3 * time.Second); !knows(spur, far) || knows(spur, mesh.Hosts[crowd-4]) {
		t.Errorf("it holds the one that it needs: %t; and the one before that: %t", knows(spur, far), knows(spur, mesh.Hosts[crowd-4]))
	}
}
