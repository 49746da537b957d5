package gather_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// takenOver has a find its way round the dropper x, by y, and then leaves the rounds to its standby b.
func takenOver() *poll {
	body := sim.Layout("a-b a-c a-x x-m m-v1 m-v2 m-v3 m-v4 a-y y-z z-m")
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 1}, nil
	mesh := newMesh(body, 1)
	p := &poll{Mesh: mesh, openers: mesh.IDs("a"), voters: [][]core.HostID{mesh.IDs("a", "b", "c", "v1", "v2", "v3", "v4")}}
	for _, h := range p.Hosts {
		h.Node.Gather.Handle(func(in *gather.Incoming) { in.Reply(in.Payload) })
	}
	p.run()
	p.corrupt(p.IDs("x"), attacks[1].conduct(p))
	for range 4 {
		p.run()
	}
	p.openers = p.IDs("b")
	return p
}

func TestStandbyTakesTheWayThatTheActingHostHasFound(t *testing.T) {
	p := takenOver()
	before := p.stats()
	p.run()
	if p.run(); p.stats() != before {
		t.Errorf("the counts went from %+v to %+v", before, p.stats())
	}
}

func TestBorrowedTreeThatFailsCostsOneTimeout(t *testing.T) {
	p := takenOver()
	clear(p.Conduct)
	p.corrupt(p.IDs("y"), attacks[1].conduct(p))
	if took := p.run(); took[0] > period/2 {
		t.Errorf("the round took %v", took)
	}
	p.run()
	before := p.stats()
	if p.run(); p.stats() != before {
		t.Errorf("the counts went from %+v to %+v", before, p.stats())
	}
}

// Suspicions fade within seconds, but droppers stay.
func TestOpenerPaysNoSecondTimeoutForTheSameDroppers(t *testing.T) {
	tooltest.Slow(t)
	p := newFork()
	p.run()
	before := p.stats().Retries
	for range 100 {
		p.run()
	}
	if lists := p.stats().Retries - before; lists > 0 {
		t.Errorf("it needed %d more lists", lists)
	}
}
