package round_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// realPilot has four voters on eight hosts, with real keys.
func realPilot(t *testing.T) *world {
	body := sim.Layout(complete(8))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	return worldOf(t, sim.Options{Body: body, Suite: keys.Standard})
}

func retire(b *manifest.Body) { b.Authorities[0].Retired = true }

// export returns a record's evidence, and the network as a verifier of the host's export would open it.
func (w *world) export(host int, record *tally.Record) (*verify.Network, []byte) {
	h := w.Hosts[host]
	evidence := h.Node.Rounds.Terms.Evidence(record)
	files := sure(sure(tally.DecodeEvidence(evidence)).Excerpt(h.Chain))
	return sure(verify.Open(h.Chain.Latest().NetworkID().String(), files...)), evidence
}

func TestLaterManifestGivesARetiredAuthoritysKeysNoMoreSlots(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		revoked []int
		want    error
	}{"revoked": {[]int{0, 1, 2}, verify.ErrCannotJudge}, "kept": {nil, verify.ErrDoNotAct}} {
		t.Run(name, func(t *testing.T) {
			w := realPilot(t)
			genuine := w.want(round.Saved, w.propose(0), period, 0).Record
			w.Run(period)
			w.publish(7, retire)
			w.Run(3 * period)
			forged := w.thief().record(w.slot())
			w.Run(period)
			w.rekey(7, false, c.revoked...)
			w.Run(period)
			if err := w.allows(w.verifier(7), forged.Encode()); !errors.Is(err, c.want) {
				t.Errorf("of a tally from after the retirement: %v", err)
			}
			network, evidence := w.export(7, genuine)
			if _, err := network.Outcome(evidence); err != nil {
				t.Errorf("of one from before it: %v", err)
			}
		})
	}
}

func TestTallySavedBetweenTheDraftAndThePublishingOfARetirementVerifies(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	w.Partition(7)
	w.publish(7, retire)
	last := w.want(round.Saved, w.propose(0), period, 0).Record
	w.Heal()
	w.Run(3 * period)
	if _, err := w.verifier(7).Outcome(last.Encode()); err != nil {
		t.Error(err)
	}
}

func TestCapThatIsRaisedAgainRevivesNoTally(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	q, high := question("shed"), w.Chain.Latest().Authorities[0].MaxValidity
	q.ValidFor = high
	w.nextSlot()
	saved := w.want(round.Saved, sure(w.try(0, q)).Motion.Slot.Number, period, 0)
	var early [][]byte
	for _, limit := range []time.Duration{high / 2, period, high, high - period} {
		chain := w.publish(0, func(b *manifest.Body) { b.Authorities[0].MaxValidity = limit })
		if w.Run(3 * period); early == nil {
			early = sure(tally.Evidence{Record: saved.Record}.Excerpt(chain))
		}
	}
	exported, evidence := w.export(0, saved.Record)
	older := sure(verify.OpenTrusting([][]byte{w.Hosts[0].Chain.Latest().File()}, early))
	for name, network := range map[string]*verify.Network{"an export": exported, "an older export": older, "the whole chain": w.verifier(0)} {
		if err := w.allows(network, evidence); !errors.Is(err, verify.ErrDoNotAct) {
			t.Errorf("by %s: %v", name, err)
		}
	}
	if expires := w.known(0, saved.Slot).Expires; !expires.Equal(saved.Deadline.Add(period)) {
		t.Errorf("its host lets it last for %v", expires.Sub(saved.Deadline))
	}
}

func TestExportAllowsATallyThatHasOutlastedSeveralTerms(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	q := question("shed")
	q.ValidFor = w.Chain.Latest().Authorities[0].MaxValidity
	w.nextSlot()
	saved := w.want(round.Saved, sure(w.try(0, q)).Motion.Slot.Number, period, 0)
	for range 4 {
		w.publish(0, changeRules)
		w.Run(3 * period)
	}
	if err := w.allows(w.export(0, saved.Record)); err != nil {
		t.Error(err)
	}
}

func TestSecondOverrideEndsTheTermThatTheFirstLeftRunning(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	w.publish(7, func(b *manifest.Body) { b.Authorities[0].ForcedFrom = w.slot() + 300 })
	w.Run(period)
	w.publish(7, func(b *manifest.Body) { b.Authorities[0].ForcedFrom = w.slot() + 2 })
	w.Run(4 * period)
	network := sure(verify.Open(w.Chain.Latest().NetworkID().String(), w.Hosts[7].Chain.Files()...))
	network.Remember("main", 1)
	if err := w.allows(network, w.thief().record(w.slot()).Encode()); !errors.Is(err, verify.ErrNoBoundary) {
		t.Errorf("got %v", err)
	}
}

func TestTallyOfAWaitVerifiesAfterAnOverridePassesTheWaitingTerm(t *testing.T) {
	tooltest.Slow(t)
	w := growing(t, keys.Standard, nothingElse)
	record := w.want(round.Saved, w.propose(0), period, 0).Record
	w.publish(0, func(b *manifest.Body) {
		a := &b.Authorities[0]
		a.Voters, a.ForcedFrom = a.Voters[:4], w.slot()+2
	})
	w.Run(4 * period)
	for range 2 {
		w.publish(0, changeRules)
		w.Run(4 * period)
	}
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) }) // It waits, so the term before it signs the boundaries.
	w.Run(period)
	network, evidence := w.export(0, record)
	if _, err := network.Outcome(evidence); err != nil {
		t.Error(err)
	}
}

func TestHostAndExportAgreeOnTheExpiryOfAnEndedTermsTally(t *testing.T) {
	tooltest.Slow(t)
	for limit, lasts := range map[time.Duration]time.Duration{2 * time.Hour: 30 * time.Minute, time.Minute: time.Minute} {
		w := realPilot(t)
		q := question("shed")
		q.ValidFor = 30 * time.Minute
		w.nextSlot()
		slot := sure(w.try(0, q)).Motion.Slot.Number
		w.Run(period)
		w.publish(0, func(b *manifest.Body) { b.Authorities[0].MaxValidity = limit })
		w.Run(3 * period)
		held := w.known(0, slot)
		network, evidence := w.export(0, held.Record)
		if want, got := held.Deadline.Add(lasts), sure(network.Outcome(evidence)).Expires; !held.Expires.Equal(want) || !got.Equal(want) {
			t.Errorf("under a cap of %v, the host says %v and the export %v, want %v", limit, held.Expires, got, want)
		}
	}
}
