package witness_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestOneHostsFetchesLeaveAnOperatorItsPlaceInLine(t *testing.T) {
	w, pages := newWorld(t, sim.Layout("a-b b-c"), 1), 0
	for i := range 1000 {
		w.Host("a").Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{0, 1, 2}, core.PortWitness, core.ClassAudit, witness.EncodeFetch(uint64(i), 0))
		})
		if w.Host("c").WorkTime = 100 * time.Millisecond; i%100 == 99 {
			w.Host("b").Do(func(n *node.Node) {
				n.Witness.Fetch(2, 0, func(_ block.Page, err error) {
					if err == nil {
						pages++
					}
				})
			})
		}
		w.Run(5 * time.Millisecond)
	}
	if w.Run(5 * time.Second); pages != 10 {
		t.Errorf("%d of 10 pages came", pages)
	}
}

func TestALongAuditLosesNoPageAndGivesWayToOverload(t *testing.T) {
	const asked, apart = 300, 10 * time.Millisecond
	pagesUnder := func(overload time.Duration) (pages int) {
		w := newWorld(t, sim.Layout("a-b"), 1)
		w.Host("b").Overload = overload
		for range asked {
			w.Host("a").Do(func(n *node.Node) {
				n.Witness.Fetch(1, 0, func(_ block.Page, err error) {
					if err == nil {
						pages++
					}
				})
			})
			w.Run(apart)
		}
		w.Run(time.Second)
		return pages
	}
	if pages := pagesUnder(0); pages != asked {
		t.Errorf("%d of %d pages came", pages, asked)
	}
	if pages := pagesUnder(time.Millisecond); pages == 0 || pages > asked/2 {
		t.Errorf("an overloaded host gave %d of %d pages, want some 40 a second", pages, asked)
	}
}
