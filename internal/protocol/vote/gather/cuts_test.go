package gather_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// newFarFork is newFork with no attack, and with x no neighbour of the caller's.
func newFarFork() *poll {
	mesh := newMesh(sim.Layout("a-b a-c a-d a-e a-f a-w w-x x-m m-v1 m-v2 m-v3 m-v4 a-y y-z z-u u-m"), 1)
	p := &poll{Mesh: mesh, openers: mesh.IDs("a"), voters: [][]core.HostID{mesh.IDs("a", "b", "c", "d", "e", "f", "v1", "v2", "v3", "v4")}}
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) { in.Reply(in.Payload) })
	}
	p.run()
	return p
}

func TestRelayThatHasJustDiedCostsNoTimeout(t *testing.T) {
	p := newFarFork()
	p.Host("x").Crash()
	p.Run(100 * time.Millisecond)
	if p.run(); p.stats() != (gather.Stats{}) {
		t.Errorf("the round needed %+v", p.stats())
	}
}

func TestRelayThatDiesInARoundCostsOneTimeoutAndNoFloodsAfterIt(t *testing.T) {
	p := newFarFork()
	p.After(time.Millisecond, p.Host("x").Crash)
	took, during := p.run(), p.stats()
	if p.run(); took[0] > period/4 || during.Retries != 1 || p.stats() != during {
		t.Errorf("the round took %v and needed %+v, and with the next %+v", took, during, p.stats())
	}
}

func TestHostCanSayOnlyOfItsOwnLinksThatTheyAreLost(t *testing.T) {
	p := newFarFork()
	p.Host("z").Do(func(n *node.Node) {
		var w wire.Writer
		wire.PutList(&w, append(p.IDs("w", "x", "m"), 9999), wire.PutID)
		n.Env.Net.Flood(nil, core.PortCut, core.ClassRound, w)
	})
	p.corrupt(p.IDs("z"), attacks[1].conduct(p))
	p.Run(100 * time.Millisecond)
	if p.run(); p.stats() != (gather.Stats{}) {
		t.Errorf("the round needed %+v", p.stats())
	}
}

func TestLinkThatFlapsIsToldOfOnlyAFewTimes(t *testing.T) {
	p, told := newFarFork(), 0
	p.Host("a").Node.Env.Ports[core.PortCut] = func(core.Packet) { told++ }
	for range 30 {
		p.ResetLink(p.Host("x").ID, p.Host("m").ID)
		p.Run(time.Second)
	}
	if told == 0 || told > 6 {
		t.Errorf("its two ends told of it %d times", told)
	}
}
