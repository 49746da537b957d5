package round_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

const forcedIn = 20

func (w *world) forceToSecondSite(b *manifest.Body) {
	a := &b.Authorities[0]
	toSecondElectorate(a)
	a.Openers, a.ForcedFrom = []manifest.HostID{4}, w.slot()+forcedIn
}

func revokeFirstSite(b *manifest.Body) { b.Drop(0, 1, 2, 3) }

// wantOrder asks a new voter, a verifier of its export, and an actuator.
func (w *world) wantOrder(want bool, when string, record *tally.Record) {
	w.t.Helper()
	if got := w.Hosts[5].Node.Rounds.Terms.Confirmed(record); got != want {
		w.t.Errorf("%s, a host confirms it: %v", when, got)
	}
	exported, evidence := w.export(5, record)
	actuator := w.verifier(5)
	actuator.Remember("main", 1)
	for who, network := range map[string]*verify.Network{"a verifier": exported, "an actuator": actuator} {
		if err := w.allows(network, evidence); (want && err != nil) || (!want && !errors.Is(err, verify.ErrNoBoundary)) {
			w.t.Errorf("%s, %s says %v", when, who, err)
		}
	}
}

func TestReplacedKeysGiveNoOrderBeforeAForcedHandoverIsDue(t *testing.T) {
	tooltest.Slow(t)
	for _, order := range []string{"together", "revoked first", "forced first"} {
		t.Run(order, func(t *testing.T) {
			w := realPilot(t)
			th := w.thief()
			w.Partition(0, 1, 2, 3)
			revoke := func(b *manifest.Body) {
				toSecondElectorate(&b.Authorities[0])
				b.Authorities[0].Openers = []manifest.HostID{4}
				revokeFirstSite(b)
			}
			for _, change := range map[string][]func(*manifest.Body){
				"together":      {func(b *manifest.Body) { w.forceToSecondSite(b); revoke(b) }},
				"revoked first": {revoke, w.forceToSecondSite},
				"forced first":  {w.forceToSecondSite, revoke},
			}[order] {
				w.publish(4, change)
				w.Run(4 * period)
			}
			forged := th.recordValidFor(w.slot(), time.Hour)
			if w.Hosts[5].Node.Rounds.Terms.HandoverWaits(0) {
				t.Fatal("the forced start is not certified")
			}
			w.wantOrder(false, "in the wait", forged)
			w.Run(forcedIn * period)
			w.wantOrder(false, "after the handover", forged)
			w.publish(4, func(*manifest.Body) {})
			w.Run(period)
			w.wantOrder(false, "after another manifest", forged)
		})
	}
}

func TestTallyOfAForcedWaitOutlivesItsKeys(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	th := w.thief() // Its keys are still the honest voters'.
	w.publish(4, w.forceToSecondSite)
	w.Run(4 * period)
	if status, _ := w.Hosts[1].Node.Rounds.StatusOf(0); !status.HandingOver || status.Unconfirmed {
		t.Errorf("the status is %+v", status)
	}
	brief, lasting := w.want(round.Saved, w.propose(0), period, 0).Record, th.recordValidFor(w.slot(), time.Hour)
	w.wantOrder(true, "in the wait", lasting)
	w.Run(forcedIn * period)
	w.publish(4, revokeFirstSite)
	w.Run(period)
	w.wantOrder(true, "after its voters are revoked", lasting)
	w.publish(4, func(*manifest.Body) {})
	w.Run(period)
	exported, evidence := w.export(5, brief)
	if o, err := exported.Outcome(evidence); err != nil || o.Unconfirmed {
		t.Errorf("old evidence gives %+v, %v", o, err)
	}
}

// Gateways make the sheds of such a wait that their own meters ask for, and the new voters keep its history.
func TestTallyOfRotatedKeysInAForcedWaitIsKeptAsUnconfirmed(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	w.rekey(7, true, 0, 1, 2, 3)
	w.tap = stallsTerm(1)
	w.publish(7, w.forceToSecondSite)
	w.Run(5 * period)
	record := w.want(round.Saved, w.propose(0), period, 0, 5).Record
	actuator := w.verifier(5)
	actuator.Remember("main", 1)
	if o, err := actuator.Provisional(w.Hosts[5].Node.Rounds.Terms.Evidence(record)); err != nil || !o.Unconfirmed {
		t.Errorf("got %+v, %v", o, err)
	}
}
