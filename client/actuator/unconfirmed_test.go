package actuator_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestOrderThatOnlyAHandoverCanConfirmIsOfferedWhileInForceAndNeverHandedOver(t *testing.T) {
	tooltest.Slow(t)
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

// Host e has no vote, and f is to get the only one, but is down.
func TestOrderOfAWaitingHandoverIsOfferedInTimeOnAHostThatMissedItsRound(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a a-c d-e c-f")
		main := &body.Authorities[0]
		main.Voters, main.MaxValidity = main.Voters[:4], time.Minute
		m := hosttest.Start(t, body)
		m.AwaitReady("a", "b", "c", "d", "e")
		hosttest.KeepVoting(t, m.Agent("a"), m.Agent("b"), m.Agent("c"), m.Agent("d"))
		var offered atomic.Uint64
		r := run(t, actuator.Config{
			Host: m.Agent("e"), Network: m.Chain.Latest().NetworkID().String(), Authority: "main", State: filepath.Join(t.TempDir(), "state"),
			Unconfirmed: func(o *verify.Outcome) { offered.Store(max(offered.Load(), o.Slot)) },
			Seen:        func(orders []*verify.Outcome) { t.Errorf("%q is taken as an order", orders[0].ID) },
		})
		defer r.stop()
		time.Sleep(10 * time.Second)
		m.Stop("f")
		move := m.Chain.Latest().Next(time.Now(), "f takes over")
		move.Authorities[0].Voters = []manifest.AgentID{5}
		move.SetTerms(m.Chain.Latest())
		move.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		conn, _ := m.Dial("a")
		admin := client.Service(conn, m.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
		tooltest.Must(admin.InstallManifest(t.Context(), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: move.Encode(), Anyway: true})))
		for i := range 6 {
			time.Sleep(time.Duration(7+3*i) * time.Second)
			slot := saveUnconfirmed(t, m)
			if time.Sleep(2500 * time.Millisecond); offered.Load() != slot {
				t.Errorf("order %d is not offered", i)
			}
			if tooltest.Must(m.Agent("e").Result(t.Context(), "main", slot)).GetState() == client.Saved {
				t.Errorf("the host vouches for order %d", i)
			}
		}
	})
}

func saveUnconfirmed(t *testing.T, m *hosttest.Mesh) (slot uint64) {
	a, id := m.Agent("a"), tally.Dated("shed", m.Chain.Latest().Authorities[0].SlotAt(time.Now()))
	slot = tooltest.Must(a.Propose(t.Context(), &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}, ValidForMs: 10_000})).GetSlot()
	hosttest.Eventually(t, "the tally", func() bool { return tooltest.Must(a.Result(t.Context(), "main", slot)).GetUnconfirmed() })
	return slot
}
