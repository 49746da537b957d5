package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestSearchForAFellowVoterLeavesHomeOnlyWhenItIsRepeated(t *testing.T) {
	const hosts, far = 40, 20
	edges := ""
	for host := range hosts {
		edges += fmt.Sprintf(" h%d-h%d", host, (host+1)%hosts)
	}
	body := sim.Layout(edges)
	body.Agents, body.Authorities = nil, nil
	routetest.AddAuthority(&body, 0, []core.HostID{0, 2})
	mesh := routetest.NewRelayed(body, 1, func(n *node.Node) { n.Routes = route.New(n.Env) })
	abroad := 0
	mesh.Hosts[far].Node.Env.Ports[core.PortRoute] = func(core.Packet) { abroad++ }
	router := mesh.Hosts[0].Node.Routes
	for searches := range uint64(2) {
		for end := mesh.Now() + time.Minute; router.Floods() == searches && mesh.Now() < end; mesh.Run(time.Second) {
			mesh.Hosts[0].Do(func(*node.Node) {
				path, _ := router.Send(2, core.PortMail, core.ClassMessage, nil)
				router.Lost(path)
			})
		}
		if router.Floods() != searches+1 || uint64(abroad) != searches {
			t.Fatalf("%d of %d searches left home", abroad, router.Floods())
		}
	}
}
