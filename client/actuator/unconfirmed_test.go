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

func TestOrderThatOnlyAHandoverCanConfirmIsOfferedWhileInForceAndNeverHandedOver(t *testing.T) {
	t.Parallel()
	hosttest.Test(t, offerWhileAHandoverWaits)
}

func offerWhileAHandoverWaits(t *testing.T) {
	m := startMesh(t, 2*time.Second)
	began := time.Now().Add(-time.Second)
	brief, lasting := decide(t, m, "main", "brief", "feeder 1", time.Second), decide(t, m, "main", "lasting", "feeder 2", 4*time.Minute)
	move := m.Chain.Latest().Next(began, "e takes over")
	move.Authorities[0].Voters = []manifest.AgentID{4}
	move.SetTerms(m.Chain.Latest())
	move.Sign(keys.Standard.NewSigner(m.Operator.Signing))

	s := newScript(t, tooltest.Must(m.Chain.Extend(move.Encode())), time.Now().Add(time.Minute))
	var offered []*verify.Outcome
	config := s.config()
	config.Unconfirmed = func(o *verify.Outcome) { s.with(func() { offered = append(offered, o) }) }
	config.Seen = func(orders []*verify.Outcome) { t.Errorf("%q is taken as an order", orders[0].ID) }
	r := run(t, config)
	s.send(brief, lasting)
	s.await("the order to be offered again", func() bool { return len(offered) > 1 })
	r.stop()
	for _, o := range offered {
		if o.Slot != lasting.GetSlot() || !o.Unconfirmed {
			t.Errorf("%q is offered, with the mark %v", o.ID, o.Unconfirmed)
		}
	}
}
