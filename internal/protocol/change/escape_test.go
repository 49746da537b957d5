package change_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNoForcedOrFirstTermIsPublishedThatSeatsARotatedCheat(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	proof := prooftest.Guilt(w.Hosts[3])
	w.at.Do(func(n *node.Node) { n.Quarantine.Report(proof) })
	w.Run(period)
	w.Rekey(w.Hosts[3], w.at, false)
	w.Hosts[3].Start()
	w.Chain = w.at.Chain
	w.Run(time.Minute)
	force := func(b *manifest.Body) {
		b.Authorities[0].ForcedFrom = b.Authorities[0].SlotAt(sim.Epoch.Add(w.Now() + time.Minute))
	}
	another := func(b *manifest.Body) {
		b.Authorities = append(b.Authorities, b.Authorities[0])
		b.Authorities[1].Name = "second"
	}
	for _, seat := range []func(*manifest.Body){force, another} {
		w.want(`gives "h3" a say`, w.at.Judge(w.signUnchecked(w.draft(seat))))
		w.want("", w.at.Judge(w.signUnchecked(w.draft(seat, revoke(3)))))
	}
}
