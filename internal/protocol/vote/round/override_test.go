package round_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The manifest waits with host 7 while the old voters work on, past its slot.
func TestOverrideThatComesLateUndoesNoTally(t *testing.T) {
	w := twoElectorates(t)
	w.Partition(7)
	w.publish(7, func(b *manifest.Body) {
		toSecondElectorate(&b.Authorities[0])
		b.Authorities[0].ForcedFrom = w.slot() + 1
	})
	w.Run(2 * period)
	saved := w.propose(0)
	record := w.want(round.Saved, saved, period, 0).Record
	w.Run(period)
	w.Heal()
	w.Run(5 * period)
	w.want(round.Saved, saved, 5*period, 4, 5, 6, 7)
	if !w.Hosts[5].Node.Rounds.Terms.Confirmed(record) {
		t.Error("the new term's boundaries leave the tally out")
	}
	w.wantTerm(2)
}

func TestOverrideThatComesLateEndsNoOrder(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	w.Partition(7)
	w.publish(7, func(b *manifest.Body) { b.Authorities[0].ForcedFrom = w.slot() + 1 })
	w.Run(2 * period)
	record := w.want(round.Saved, w.propose(0), period, 0).Record
	w.Heal()
	w.Run(5 * period)
	network := w.verifier(0)
	if order := sure(network.Outcome(record.Encode())); !network.Expires(order).Equal(order.Expires) {
		t.Errorf("it ends at %v, want %v", network.Expires(order), order.Expires)
	}
}

func TestOldVoterStopsAtTheOverrideThoughTheNewTermIsOutOfReach(t *testing.T) {
	w := twoElectorates(t)
	w.Partition(4, 5, 6, 7)
	w.publish(0, func(b *manifest.Body) {
		toSecondElectorate(&b.Authorities[0])
		b.Authorities[0].ForcedFrom = w.slot() + 1
	})
	r := w.rogue()
	if ballots := r.ballots(r.motion("m"), 1); ballots[0] != nil {
		t.Error("it gave a ballot")
	}
}

func TestForcedTermStartsInNoSlotThatHasBegun(t *testing.T) {
	w := newWorld(t, 4)
	r := w.rogue()
	saved := w.slot()
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Slot.Number == saved } // No honest driver gets through.
	w.publish(1, func(b *manifest.Body) { b.Authorities[0].ForcedFrom = saved - 1 })
	w.Run(period / 4)
	if len(r.at(2, saved).signedShares(&quorum.Call{Kind: quorum.CallStart}, 1)) > 0 {
		t.Error("a voter signed that start")
	}
}

func TestTallyIsFoundBehindAnyNumberOfFailedRounds(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 4)
	saved := w.propose(0)
	w.Run(period / 2)
	w.swallow(quorum.CallEndorse)
	for range 40 {
		w.propose(0)
	}
	if got := w.Hosts[1].Node.Rounds.Terms.SavedSince(0, saved); got != saved {
		t.Errorf("got slot %d", got)
	}
}

// Two manifests have one number. Whatever the old voters sign for one must not do for the other.
func TestStopForOneManifestStartsNoOtherOfItsNumber(t *testing.T) {
	w := newWorld(t, 4)
	branch := func(permille int) *manifest.Chain {
		last := w.Chain.Latest()
		draft := last.Next(last.Issued, "")
		draft.Authorities[0].WinPermille = permille
		draft.SetTerms(last)
		draft.Sign(last.Suite.NewSigner(w.Operator.Signing))
		return sure(w.Chain.Extend(draft.Encode()))
	}
	one, other := branch(600), branch(700)
	old, th := sure(tally.Of(one, tally.Slot{Term: 1, Number: w.slot()})), w.thief()
	lock := &tally.Lock{Value: tally.Value{Slot: old.Slot, Ceded: true}, View: 1}
	for name, h := range map[string]*tally.Handover{
		"stop":    {Slot: old.Slot, Successor: 2, Stopped: th.certify(old, old.StopDigest(one, 2))},
		"cession": {Slot: old.Slot, Successor: 2, Only: lock, Stopped: th.certify(old, old.ClosingDigest(one, lock))},
	} {
		if own, foreign := h.Verify(one), h.Verify(other); own != nil || foreign == nil {
			t.Errorf("a %s on its own branch: %v; on the other: %v", name, own, foreign)
		}
	}
	if old.ReadyDigest(one, 2) == old.ReadyDigest(other, 2) {
		t.Error("readiness for one is readiness for the other")
	}
}

func TestOldVotersNameTheTallyThatAnOverrideHasVoided(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	w.Partition(0, 1, 2, 3)
	w.publish(4, func(b *manifest.Body) {
		toSecondElectorate(&b.Authorities[0])
		b.Authorities[0].ForcedFrom = w.slot() + 1
	})
	w.Run(5 * period)
	void := w.want(round.Saved, w.propose(0), period, 0, 1)
	w.want(round.Saved, w.propose(0), period, 0, 1)
	w.Heal()
	w.Run(10 * period)
	w.restart(1, nil)
	for _, host := range w.Hosts[:2] {
		if c, found := host.Node.Rounds.History.Log(0).Conflict(); !found || c.Slot != void.Slot || c.ID != void.Motion.ID || c.More != 1 {
			t.Errorf("%s reports %+v, and not the two tallies from slot %d on", host.Name, c, void.Slot)
		}
	}
}
