package round_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// queued has hosts 0 to 3 vote in the first term. A term for the given voters waits, and then one for the third voters. Hosts 8 and 9 are down.
func queued(t *testing.T, suite keys.Suite, absent func(*world), second, third []manifest.AgentID) *world {
	body := sim.Layout(complete(10))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body, Suite: suite})
	w.Hosts[8].Crash()
	w.Hosts[9].Crash()
	absent(w)
	for _, voters := range [][]manifest.AgentID{second, third} {
		chain := w.publish(0, func(b *manifest.Body) { b.Authorities[0].Voters = voters })
		for _, h := range w.Hosts[4:8] {
			if h.Node != nil {
				h.Install(chain)
			}
		}
	}
	w.Run(3 * period)
	return w
}

func TestNoTermIsStoppedForOneThatCanOnlyWait(t *testing.T) {
	tooltest.Slow(t)
	w := queued(t, sim.Cheap, func(w *world) {
		w.Hosts[4].Crash()
		w.Hosts[5].Crash()
	}, []manifest.AgentID{0, 1, 4, 5}, []manifest.AgentID{8, 9})
	for _, step := range []struct {
		started []int
		term    uint64
	}{{[]int{4, 5}, 1}, {[]int{8, 9}, 3}} {
		for _, host := range step.started {
			w.Hosts[host].Chain = w.Hosts[0].Chain
			w.restart(host, nil)
		}
		w.Run(15 * period)
		if term := w.savesIn(0); term != step.term {
			t.Fatalf("with hosts %v up, a round is saved in term %d, want %d", step.started, term, step.term)
		}
	}
}

func TestOrderStaysInForceWhenAQueuedTermBeginsAndAnotherWaits(t *testing.T) {
	tooltest.Slow(t)
	w := queued(t, keys.Standard, func(w *world) { w.Partition(4, 5, 6, 7) }, []manifest.AgentID{4, 5, 6, 7}, []manifest.AgentID{4, 5, 6, 8})
	q := question("shed")
	q.ValidFor = 10 * time.Minute
	w.nextSlot()
	slot := sure(w.try(0, q)).Motion.Slot.Number
	record := w.want(round.Saved, slot, period, 0).Record
	w.tap = stallsTerm(2)
	w.Heal()
	w.Run(10 * period)
	w.wantTerm(2)
	for _, host := range []int{0, 5} {
		actuator := w.verifier(host)
		actuator.Remember("main", 2)
		if err := w.allows(actuator, record.Encode()); err != nil || w.known(host, slot).Record == nil || !w.Hosts[host].Node.Rounds.Terms.Confirmed(record) {
			t.Errorf("host %d lacks the order, or it is none: %v", host, err)
		}
		if w.allows(actuator, w.thief().record(w.slot()).Encode()) == nil {
			t.Errorf("host %d shows that the first term still holds the present slot", host)
		}
		actuator.Remember("main", 3)
		if w.allows(actuator, record.Encode()) == nil {
			t.Errorf("the boundaries of a term that has ended count on host %d", host)
		}
	}
}

func TestTallyOfAnAuthorityThatCameBackVerifiesAfterItsKeysAreRotated(t *testing.T) {
	tooltest.Slow(t)
	w := realPilot(t)
	w.publish(0, retire)
	w.Run(3 * period)
	between := w.thief().record(w.slot())
	w.Run(3 * period)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallMayStop }
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].Retired = false })
	w.Run(2 * period)
	record := w.want(round.Saved, w.propose(0), period, 0).Record
	w.tap = nil
	w.Run(5 * period)
	w.rekey(7, true, 1, 2)
	w.Run(5 * period)
	for r, genuine := range map[*tally.Record]bool{record: true, between: false} {
		if _, err := w.verifier(0).Outcome(r.Encode()); (err == nil) != genuine || r.Slot.Term != 1 {
			t.Errorf("of slot %v: %v", r.Slot, err)
		}
	}
}

// Each of the terms has other voters beside hosts 4 and 5, which are down. The others restart, and so will vote in none but the last.
func TestLongQueueOfTermsIsPassedInAFewSlots(t *testing.T) {
	tooltest.Heavy(t)
	if lost := roundsLostToAQueue(t, 16, true); lost > 3 {
		t.Errorf("%d rounds in a row were not saved", lost)
	}
}

// roundsLostToAQueue has some terms wait for two voters, which then start.
func roundsLostToAQueue(t *testing.T, terms int, restarts bool) (lost int) {
	body := sim.Layout(complete(9))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.want(round.Saved, w.propose(0), period, 0)
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	others := []manifest.AgentID{0, 1, 2, 3, 6, 7, 8}
	for i := range terms {
		voters := []manifest.AgentID{4, 5, others[i%7], others[(i+3)%7]}
		slices.Sort(voters)
		w.publish(0, func(b *manifest.Body) { b.Authorities[0].Voters = voters })
	}
	w.Run(period)
	for _, host := range others {
		if restarts {
			w.restart(int(host), nil)
		}
		w.Run(4 * period)
	}
	w.restart(4, nil)
	w.restart(5, nil)
	for term := uint64(0); term != uint64(terms+1) && lost < 40; {
		if term = w.savesIn(0); term == 0 {
			lost++
		}
	}
	return lost
}

func TestEvidenceOfAConfirmedTallyNeedsNoOtherBoundariesWhileTermsAreQueued(t *testing.T) {
	tooltest.Slow(t)
	w := queued(t, keys.Standard, func(w *world) { w.Partition(4, 5, 6, 7) }, []manifest.AgentID{4, 5, 6, 7}, []manifest.AgentID{4, 5, 6, 8})
	record := w.want(round.Saved, w.propose(0), period, 0).Record
	w.tap = stallsTerm(2)
	w.Heal()
	w.Run(10 * period)
	w.wantTerm(2)
	h := w.Hosts[0]
	evidence := h.Node.Rounds.Terms.Evidence(record)
	network := sure(verify.OpenTrusting([][]byte{h.Chain.Latest().File()}, h.Chain.Files()))
	if _, err := network.Outcome(evidence); !errors.Is(err, verify.ErrNoBoundary) {
		t.Errorf("a verifier with no memory says %v", err)
	}
	export := &qmeshv1.Bundle{Outcomes: [][]byte{evidence}, Manifests: sure(sure(tally.DecodeEvidence(evidence)).Excerpt(h.Chain))}
	if report, err := sure(verify.Open(network.Identity(), export.GetManifests()...)).Bundle(export); err != nil || !report.Outcomes[0].Unconfirmed {
		t.Errorf("the export is not just unconfirmed: %v", err)
	}
	network = sure(verify.OpenTrusting([][]byte{h.Chain.Latest().File()}, h.Chain.Files()))
	network.Remember("main", 1)
	if _, err := network.Outcome(evidence); err != nil || !h.Node.Rounds.Terms.Confirmed(record) {
		t.Errorf("the tally is not confirmed: %v", err)
	}
	if _, err := network.Outcome(w.thief().record(w.slot()).Encode()); err == nil {
		t.Error("the first term still holds the present slot")
	}
}

// The former voters fall silent as term 2 begins, so its hosts never get the last ids. Term 3 would lack no more than term 2 does.
func TestTermWithTheSameHostsWaitsForNoIDs(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	w.want(round.Saved, w.propose(0), period, 0)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallStop }
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(12 * period)
	w.tap = nil
	begun := func() uint64 { return w.Hosts[4].Node.Rounds.Terms.Of(0).Certified().Last().Term }
	for _, h := range w.Hosts[:4] {
		h.Node.Env.Ports[core.PortHistory] = func(core.Packet) {}
	}
	w.RunUntil(time.Minute, func() bool { return w.Hosts[4].Node.Rounds.Terms.Of(0).InForce() == 2 })
	w.restart(5, nil)
	w.restart(6, nil)
	w.Run(period / 8)
	w.publish(0, changeRules)
	if w.Run(period / 8); begun() != 3 {
		t.Errorf("term %d is the last that has begun", begun())
	}
}
