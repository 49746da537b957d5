package actuator_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestTallyOfRevokedVotersInAForcedWaitIsOnlyOfferedAndIsNoTroubleOnceItHasExpired(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		m := startMesh(t, 2*time.Second)
		began := time.Now().Add(-time.Second)
		brief, lasting := decide(t, m, "main", "brief", "feeder 1", time.Second), decide(t, m, "main", "lasting", "feeder 2", 4*time.Minute)
		force := m.Chain.Latest().Next(began, "e takes over")
		for id := range force.Authorities {
			a := &force.Authorities[id]
			a.Voters, a.Openers, a.Proposers, a.ForcedFrom = []manifest.AgentID{4}, []manifest.HostID{4}, nil, a.SlotAt(began.Add(10*time.Minute))
		}
		force.Drop(0, 1)
		force.SetTerms(m.Chain.Latest())
		force.Sign(keys.Standard.NewSigner(m.Operator.Signing))

		s := newScript(t, tooltest.Must(m.Chain.Extend(force.Encode())), time.Now().Add(time.Minute))
		offered := map[uint64]int{}
		config := s.config()
		config.Unconfirmed = func(o *verify.Outcome) { s.with(func() { offered[o.Slot]++ }) }
		config.Seen = func(orders []*verify.Outcome) { t.Errorf("%q is taken as an order", orders[0].ID) }
		config.Stray = func(o *verify.Outcome) { t.Errorf("%q is taken as another program's order", o.ID) }
		r := run(t, config)
		s.send(brief, lasting)
		s.await("the order to be offered for five seconds", func() bool { return offered[lasting.GetSlot()] > 10 })
		trouble, _ := r.Trouble()
		if r.stop(); len(offered) != 1 || len(trouble) != 1 || trouble[0].GetSlot() != lasting.GetSlot() {
			t.Errorf("offered: %v; in trouble: %v", offered, trouble)
		}
	})
}
