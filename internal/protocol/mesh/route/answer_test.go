package route_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// pester has all the dead ends but the first search for d, as often as d answers one asker.
func (e *echoes) pester() {
	for _, h := range e.Hosts[4:] {
		h.Do(func(n *node.Node) {
			search := route.Search{To: e.Host("d").ID, Serial: n.Env.Rand.Uint64(), Port: core.PortMail, Payload: []byte{question}}
			n.Env.Net.Flood(nil, core.PortRoute, core.ClassMessage, search.Encode())
		})
		e.Run(500 * time.Millisecond / time.Duration(len(e.Hosts[4:])))
	}
}

func TestAnswersToSearchesSpendNothingThatAHostsOwnFloodsNeed(t *testing.T) {
	e, heard := withEchoes(routetest.NewRelayed(sim.Layout(spurs(13)), 1, func(n *node.Node) { n.Routes = route.New(n.Env) })), 0
	e.Host("y").Node.Env.Ports[core.PortClaim] = func(core.Packet) { heard++ }
	for range 12 {
		e.pester()
		for range 2 {
			e.Host("d").Do(func(n *node.Node) { n.Env.Net.Flood(nil, core.PortClaim, core.ClassMessage, nil) })
		}
	}
	if e.Run(time.Second); heard != 24 {
		t.Errorf("%d of 24 floods came", heard)
	}
}

func TestGreedyAskersLeaveAModestOneItsFloodedAnswer(t *testing.T) {
	e, answers := crowdOf(13), 0
	modest := e.Hosts[3]
	modest.Node.Env.Ports[core.PortMail] = func(core.Packet) { answers++ }
	for i := range 32 {
		if e.pester(); i > 0 && i%8 == 0 { // That is just under its even share.
			modest.Do(func(n *node.Node) {
				search := route.Search{To: e.Host("d").ID, Serial: uint64(i), Port: core.PortMail, Payload: []byte{question}}
				n.Env.Net.Flood(nil, core.PortRoute, core.ClassMessage, search.Encode())
			})
		}
	}
	if answers != 3 {
		t.Errorf("%d of 3 searches were answered", answers)
	}
}
