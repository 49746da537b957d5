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
