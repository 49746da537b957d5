package round_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// fourOfEight has four voters, and four hosts with no part.
func fourOfEight(t *testing.T, suite keys.Suite) *world {
	body := sim.Layout(complete(8))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
	return worldOf(t, sim.Options{Body: body, Suite: suite})
}

// growing has four voters, and a manifest that adds hosts 4 to 6, which are cut off. Host 7 has no part.
func growing(t *testing.T, suite keys.Suite, change func(*manifest.Authority)) *world {
	w := fourOfEight(t, suite)
	w.Partition(4, 5, 6)
	w.publish(1, func(b *manifest.Body) {
		b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 3, 4, 5, 6}
		change(&b.Authorities[0])
	})
	w.Run(2 * period)
	return w
}

// stalled has four voters, and a manifest with new rules. Its handover waits until the tap is taken off.
func stalled(t *testing.T, change func(*manifest.Authority)) *world {
	w := fourOfEight(t, keys.Standard)
	w.tap = stallsTerm(1)
	w.publish(1, func(b *manifest.Body) {
		changeRules(b)
		change(&b.Authorities[0])
	})
	w.Run(2 * period)
	return w
}

func stallsTerm(term uint64) func(core.HostID, *quorum.Call) bool {
	return func(_ core.HostID, call *quorum.Call) bool {
		return call.Kind != quorum.CallMayStop || call.Slot.Term != term
	}
}

func nothingElse(*manifest.Authority) {}

// verifier returns what a program makes of a host's manifests and boundaries.
func (w *world) verifier(host int) *verify.Network {
	h := w.Hosts[host]
	network := sure(verify.OpenTrusting([][]byte{h.Chain.Latest().File()}, h.Chain.Files()))
	if err := network.Learn(h.Node.Rounds.Terms.Boundaries()...); err != nil {
		w.t.Fatal(err)
	}
	return network
}

func (w *world) allows(network *verify.Network, evidence []byte) error {
	outcome, err := network.Outcome(evidence)
	if err != nil {
		return err
	}
	return outcome.Allows("main", "yes", sim.Epoch.Add(w.Now()))
}

func TestTallyOfAWaitIsAnOrderUntilALaterTermIsSeenToBegin(t *testing.T) {
	tooltest.Slow(t)
	w := stalled(t, nothingElse)
	record := w.want(round.Saved, w.propose(0), period, 0).Record
	evidence, actuator := w.Hosts[0].Node.Rounds.Terms.Evidence(record), w.verifier(0)
	if err := w.allows(actuator, evidence); !errors.Is(err, verify.ErrNoBoundary) {
		t.Errorf("a verifier with no memory says %v", err)
	}
	actuator.Remember("main", 1)
	if err := w.allows(actuator, evidence); err != nil || !actuator.Waiting("main") || !w.Hosts[0].Node.Rounds.Terms.Confirmed(record) {
		t.Fatalf("the tally is no order (%v), or the wait is not seen", err)
	}

	w.tap = nil
	w.Run(5 * period)
	w.wantTerm(2)
	w.Hosts[7].Do(func(n *node.Node) { n.Rounds.Terms.Boundaries() })
	w.Run(period)
	begun := w.verifier(7).Begun("main")
	if begun != 2 {
		t.Fatalf("a host outside the electorate shows that term %d has begun", begun)
	}
	// Its host now hides the boundaries. The thief holds keys that no manifest has replaced.
	restarted := sure(verify.Open(actuator.Identity(), w.Hosts[0].Chain.Files()...))
	restarted.Remember("main", begun)
	if err := w.allows(restarted, w.thief().record(w.slot()).Encode()); !errors.Is(err, verify.ErrNoBoundary) {
		t.Errorf("of a former quorum's record it says %v", err)
	}
}

// handedOverWithoutHost3 moves an authority from hosts 0 to 3 to other voters. Host 3 has the manifest, and hears nothing of the handover.
func handedOverWithoutHost3(t *testing.T, voters ...manifest.AgentID) *world {
	body := sim.Layout(complete(8))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0, 4}, nil
	w := worldOf(t, sim.Options{Body: body, Suite: keys.Standard})
	w.publish(3, func(b *manifest.Body) { b.Authorities[0].Voters = voters })
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 3 || call.Kind <= quorum.CallOverdue }
	ports := &w.Hosts[3].Node.Env.Ports
	ports[core.PortRound], ports[core.PortHistory] = func(core.Packet) {}, func(core.Packet) {}
	w.Run(5 * period)
	if len(w.Hosts[4].Node.Rounds.Terms.Boundaries()) == 0 || len(w.Hosts[3].Node.Rounds.Terms.Boundaries()) > 0 {
		t.Fatal("the handover has not ended, or host 3 has heard of that")
	}
	return w
}

// The thief holds hosts 0 to 2, whose keys no manifest has replaced.
func TestFormerQuorumMakesNoOrderWhereTheHandoverIsNotSeen(t *testing.T) {
	tooltest.Slow(t)
	for _, voters := range [][]manifest.AgentID{{4, 5, 6, 7}, {2, 4, 5, 6}} {
		w := handedOverWithoutHost3(t, voters...)
		forged, rounds := w.thief().record(w.slot()), w.Hosts[3].Node.Rounds
		w.tell(0, quorum.OutcomeCall(forged), 3)
		w.Run(period / 4)
		if rounds.Terms.Confirmed(forged) || !rounds.Status()[0].Unconfirmed {
			t.Errorf("with voters %v, a host that is cut off does not say that no actuator may act", voters)
		}
		actuator := w.verifier(3)
		actuator.Remember("main", 1)
		if err := w.allows(actuator, forged.Encode()); !errors.Is(err, verify.ErrNoBoundary) {
			t.Errorf("with voters %v, an actuator that is shown no boundaries says %v", voters, err)
		}
	}
}

// Hosts 2 and 3 stay in the electorate. Host 3 has not heard that the handover ended, and commits to the round of a thief who holds hosts 0 to 2.
func TestCutOffVoterThatStaysHelpsNoFormerQuorumToAnOrder(t *testing.T) {
	tooltest.Slow(t)
	w := handedOverWithoutHost3(t, 2, 3, 4, 5)
	r, th := w.rogue(), w.thief()
	th.envs[0] = r.env
	forged := th.recordValidFor(r.Slot.Number, period)
	shares := r.commitments(&forged.Lock, 3)
	for _, env := range th.envs {
		shares = append(shares, r.NewSignedShare(env.Signer, r.CommitDigest(&forged.Lock)))
		shares[len(shares)-1].Sign(env.Sign)
	}
	forged.Committed = sure(r.AddSignedShares(shares))
	if w.Hosts[3].Node.Rounds.Terms.Confirmed(forged) {
		t.Error("the host calls it confirmed")
	}
	actuator := w.verifier(3)
	actuator.Remember("main", 1)
	if err := w.allows(actuator, forged.Encode()); !errors.Is(err, verify.ErrNoBoundary) {
		t.Errorf("its actuator says %v", err)
	}
	if o, err := actuator.Provisional(forged.Encode()); err != nil || !o.Unconfirmed {
		t.Errorf("it is not offered as unconfirmed: %v", err)
	}
}

// Host 3 signs the next term's start, and hears neither the call to stop nor that the start was certified.
func TestVoterThatHasSignedAStartCommitsToNothingLaterInTheOldTerm(t *testing.T) {
	w := newWorld(t, 4)
	signed := false
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		signed = signed || (host == 3 && call.Kind == quorum.CallStart)
		return host != 3 || call.Kind <= quorum.CallOverdue || (call.Kind == quorum.CallStart && call.Boundaries == nil)
	}
	w.publish(3, changeRules)
	ports := &w.Hosts[3].Node.Env.Ports
	ports[core.PortRound], ports[core.PortHistory] = func(core.Packet) {}, func(core.Packet) {}
	w.Run(5 * period)
	if !signed || len(w.Hosts[3].Node.Rounds.Terms.Boundaries()) > 0 {
		t.Fatal("host 3 was not asked to start, or has heard the end")
	}
	r, th := w.rogue(), w.thief()
	th.envs[0] = r.env
	if forged := th.recordValidFor(r.Slot.Number, period); len(r.commitments(&forged.Lock, 3)) > 0 {
		t.Error("it commits")
	}
}

// The second term may have begun on hosts 4 to 7, of which the voters of the first and the third know nothing.
func TestTallyOfAWaitIsNoOrderIfATermInBetweenHasOtherVoters(t *testing.T) {
	w := queued(t, sim.Cheap, func(w *world) { w.Partition(4, 5, 6, 7) }, []manifest.AgentID{4, 5, 6, 7}, []manifest.AgentID{0, 1, 2, 3})
	if w.Hosts[0].Node.Rounds.Terms.Confirmed(w.want(round.Saved, w.propose(0), period, 0).Record) {
		t.Error("it is confirmed")
	}
}

// Hosts 0 to 2 are a quorum, and host 3 is the last to commit.
func TestOpenerOfAWaitCollectsTheVotersThatStay(t *testing.T) {
	tooltest.Slow(t)
	w := stalled(t, func(a *manifest.Authority) { a.Voters = []manifest.AgentID{1, 2, 3, 4} })
	w.Hosts[3].SyncTime = 50 * time.Millisecond
	if record := w.want(round.Saved, w.propose(0), period, 0).Record; !w.Hosts[0].Node.Rounds.Terms.Confirmed(record) {
		t.Errorf("the tally is no order, with commitments of %v", record.Committed.Members)
	}
}

// Too few voters stay for an order, and enough for any host to read the tally.
func TestOpenerOfAWaitCollectsTheVotersThatMakeItsTallyReadable(t *testing.T) {
	w := growing(t, sim.Cheap, func(a *manifest.Authority) { a.Voters = []manifest.AgentID{2, 3, 4, 5} })
	w.Hosts[3].SyncTime = 50 * time.Millisecond
	wantStates(t, w.slots(7, w.want(round.Saved, w.propose(0), period, 0).Slot, 1), round.Saved)
}

func TestOnlyVoterGivesOrdersWhileItWaitsForASecond(t *testing.T) {
	body := sim.Layout(complete(2))
	a := &body.Authorities[0]
	both := a.Voters
	a.Voters, a.Openers, a.Proposers = both[:1], []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Partition(1)
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].Voters = both })
	w.Run(2 * period)
	if record := w.want(round.Saved, w.propose(0), period, 0).Record; !w.Hosts[0].Node.Rounds.Terms.Confirmed(record) {
		t.Error("its tally is no order")
	}
}

func TestReplacedKeysMakeNoOrderWhileAHandoverWaits(t *testing.T) {
	tooltest.Slow(t)
	w := stalled(t, nothingElse)
	w.rekey(3, true, 1)
	w.Run(5 * period)
	actuator := w.verifier(3)
	actuator.Remember("main", 1)
	if err := w.allows(actuator, w.thief().record(w.slot()).Encode()); !errors.Is(err, verify.ErrNoBoundary) {
		t.Errorf("of a quorum that needs a replaced key it says %v", err)
	}
	w.Hosts[3].SyncTime = 50 * time.Millisecond // The rotated voter commits first.
	if err := w.allows(actuator, w.want(round.Saved, w.propose(0), period, 0).Record.Encode()); err != nil {
		t.Errorf("three voters kept their keys, and their tally is no order: %v", err)
	}

	w.rekey(3, true, 2)
	w.Run(5 * period)
	record, rounds := w.want(round.Saved, w.propose(0), period, 0).Record, w.Hosts[0].Node.Rounds
	if rounds.Terms.Confirmed(record) || !rounds.Status()[0].Unconfirmed {
		t.Error("with two of four keys replaced, the host does not say that no actuator may act")
	}
	actuator = w.verifier(0)
	actuator.Remember("main", 1)
	if o, err := actuator.Provisional(record.Encode()); err != nil || !o.Unconfirmed {
		t.Errorf("no gateway may shed by it, whatever its meter says: %v", err)
	}
	w.tap = nil
	w.Run(10 * period)
	if !rounds.Terms.Confirmed(record) || rounds.Status()[0].Unconfirmed {
		t.Error("the handover has not confirmed the tally")
	}
}

func TestEveryHostReadsATallyOfAWait(t *testing.T) {
	w := growing(t, sim.Cheap, nothingElse)
	w.Hosts[3].Crash()
	slot := w.propose(0)
	w.want(round.Saved, slot, period, 0)
	w.Run(period)
	w.Hosts[3].Start()
	w.want(round.Saved, slot, 5*period, 3)
	wantStates(t, w.slots(7, slot, 1), round.Saved)
}

func TestRotatedHostOpensAndVotesWhileAHandoverWaits(t *testing.T) {
	w := growing(t, sim.Cheap, nothingElse)
	w.rekey(1, true, 0)
	w.Run(5 * period)
	w.Hosts[3].Crash()
	w.want(round.Saved, w.propose(0), period, 0, 1, 2)
}

func TestNoTallyOfAWaitCountsAHostThatIsProvedUnderItsNextKey(t *testing.T) {
	w := growing(t, sim.Cheap, nothingElse)
	w.rekey(1, true, 3)
	w.Run(5 * period)
	culprit := w.Hosts[3]
	w.guilty[3] = true
	w.Hosts[1].Do(func(n *node.Node) { n.Env.Standing.Report(prooftest.Guilt(culprit)) })
	r := w.rogue()
	m := r.motion("open")
	ballot := r.NewBallot(culprit.OldSigners[0], 3, m, []int{yes})
	ballot.Sign(culprit.Node.Env.Sign)
	counted := r.tally(m, append(r.ballots(m, 1, 2), ballot))
	for _, reply := range r.ask(&quorum.Call{Kind: quorum.CallEndorse, Value: counted}, 1, 2) {
		if reply.Report != nil && reply.Report.Proof != nil {
			return
		}
	}
	t.Error("no voter refuses the tally, and shows the proof")
}

// The opener holds the stolen key of host 3, whose revocation waits for its handover.
func TestNoTallyOfAWaitCountsARevokedHost(t *testing.T) {
	w := newWorld(t, 4)
	stolen := w.Hosts[3].Node.Env
	w.Hosts[3].Crash()
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallMayStop }
	w.publish(1, func(b *manifest.Body) { b.Drop(3) })
	w.Run(2 * period)
	for _, counts := range []bool{false, true} {
		r := w.rogue()
		m := r.motion(fmt.Sprint(counts))
		ballots := r.ballots(m, 0, 1, 2)
		if counts {
			ballots = append(ballots, r.NewBallot(stolen.Signer, 3, m, []int{no}))
		}
		if endorsed := r.endorsements(r.tally(m, ballots), 1, 2); (len(endorsed) == 0) != counts || len(endorsed) == 1 {
			t.Errorf("with the revoked host counted (%v), %d voters endorse", counts, len(endorsed))
		}
	}
}

// A thief of the old key could have signed the same, so the new key stays free.
func TestRotatedHostThatCheatsUnderItsOldKeyLosesItsVoteInTheWait(t *testing.T) {
	w := growing(t, sim.Cheap, nothingElse)
	w.rekey(1, true, 3)
	w.Run(5 * period)
	culprit, r := w.Hosts[3], w.rogue()
	m := r.motion("open")
	cast := r.ballots(m, 3)[0]
	old := culprit.Node.Env.Author()
	old.Signer, old.Manifest = culprit.OldSigners[0], r.Manifest
	other := r.NewBallot(old.Signer, 3, m, []int{no})
	other.Sign(old.Sign)
	w.Hosts[1].Do(func(n *node.Node) { n.Env.Presence.Compare(&cast.Statement, &other.Statement) })
	w.Run(2 * period)
	for _, host := range []int{0, 1, 2, 7} {
		if k := w.Hosts[host].Node.Quarantine; k.Quarantined(3) || !k.RekeyedUnawares(3) {
			t.Errorf("host %d shuts the new key out: %v, and is alarmed: %v", host, k.Quarantined(3), k.RekeyedUnawares(3))
		}
	}
	if saved := w.want(round.Saved, w.propose(0), period, 0, 1, 2); saved.Count.Members.Has(3) {
		t.Error("an honest opener counts the guilty key")
	}

	r = w.rogue()
	m = r.motion("close")
	counted := r.tally(m, r.ballots(m, 1, 2, 3))
	if endorsed := r.endorsements(counted, 1, 2); len(endorsed) > 0 {
		t.Errorf("%d voters endorse a tally that counts the guilty key", len(endorsed))
	}
}

func TestVoterThatWasDownWhenTheManifestCameVotesWhileTheHandoverWaits(t *testing.T) {
	w := twoElectorates(t)
	w.Partition(5, 6, 7)
	w.Hosts[3].Crash()
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(2 * period)
	w.Hosts[3].Start()
	w.Run(6 * period)
	w.Hosts[2].Crash()
	w.want(round.Saved, w.propose(0), period, 0, 3)
}

// Host 1 votes in the old term. Host 7 has no part in it.
func TestIncomingOpenerOpensWhileAHandoverWaits(t *testing.T) {
	tooltest.Slow(t)
	for _, opener := range []int{1, 7} {
		w := stalled(t, func(a *manifest.Authority) { a.Openers = []manifest.HostID{manifest.HostID(opener)} })
		w.Hosts[0].Crash()
		w.Run(10 * period)
		record := w.want(round.Saved, w.propose(opener), period, opener, 2).Record
		network, evidence := w.export(2, record)
		network.Remember("main", 1)
		if err := w.allows(network, evidence); err != nil {
			t.Errorf("opened by host %d: %v", opener, err)
		}
	}
}

func TestIncomingOpenerSavesUnconfirmedTalliesWhileTheNewVotersAreAway(t *testing.T) {
	tooltest.Slow(t)
	for _, opener := range []int{1, 7} {
		w := growing(t, sim.Cheap, func(a *manifest.Authority) { a.Openers = []manifest.HostID{manifest.HostID(opener)} })
		w.Hosts[0].Crash()
		w.Run(10 * period)
		if record := w.want(round.Saved, w.propose(opener), period, opener, 2).Record; w.Hosts[2].Node.Rounds.Terms.Confirmed(record) {
			t.Errorf("host %d's tally is confirmed", opener)
		}
	}
}

func TestOutgoingOpenerGoesOnWhileAHandoverWaits(t *testing.T) {
	w := growing(t, sim.Cheap, func(a *manifest.Authority) { a.Openers = []manifest.HostID{4} })
	w.want(round.Saved, w.propose(0), period, 0)
	w.Heal()
	w.Run(5 * period)
	if _, err := w.try(0, question("m")); !errors.Is(err, round.ErrNotOpener) {
		t.Errorf("after the handover it got %v", err)
	}
}

func TestHostOutsideAnElectorateTellsWhetherItsHandoverWaits(t *testing.T) {
	tooltest.Slow(t)
	w := growing(t, sim.Cheap, nothingElse)
	for _, want := range []bool{true, false} {
		var waits bool
		for range 10 {
			w.Hosts[7].Do(func(n *node.Node) { waits = n.Rounds.Terms.HandoverWaits(0) })
			w.Run(period)
		}
		if waits != want {
			t.Errorf("it says %v, want %v", waits, want)
		}
		w.Heal()
	}
}

func TestUnusedSlotOfAWaitIsSoonEmpty(t *testing.T) {
	w := growing(t, sim.Cheap, nothingElse)
	slot := w.slot()
	w.Run(3 * period)
	for _, host := range []int{1, 7} {
		began := w.Now()
		wantStates(t, w.slots(host, slot, 4), round.Empty, round.Empty, round.InProgress, round.InProgress)
		if took := w.Now() - began; took > period/4 {
			t.Errorf("host %d took %v", host, took)
		}
	}
	w.Heal()
	w.Run(5 * period)
	w.wantTerm(2)
}

// The old voters have stopped, and hear nothing of the new term, which saves a tally.
func TestTermThatHasStoppedCallsNoSlotEmpty(t *testing.T) {
	w := twoElectorates(t)
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		return host >= 4 || call.Kind == quorum.CallMayStop || call.Kind == quorum.CallStop
	}
	for _, h := range w.Hosts[:4] {
		h.Node.Env.Ports[core.PortRound] = func(core.Packet) {}
	}
	w.publish(4, func(b *manifest.Body) {
		toSecondElectorate(&b.Authorities[0])
		b.Authorities[0].Openers, b.Authorities[0].Proposers = []manifest.HostID{4}, nil
	})
	w.RunUntil(time.Minute, func() bool { return len(w.Hosts[4].Node.Rounds.Terms.Boundaries()) > 0 })
	w.Partition(0, 1, 2, 3)
	if len(w.Hosts[1].Node.Rounds.Terms.Boundaries()) > 0 {
		t.Fatal("an old voter has heard of the new term")
	}
	w.Run(2 * period)
	slot := w.slot()
	w.Run(3 * period)
	wantStates(t, w.slots(1, slot, 1), round.CatchingUp)
}

func TestRestartedVoterSaysOfNoEarlierSlotThatItIsUnusedUntilItHasHeardItsReferees(t *testing.T) {
	for voters, want := range map[int]round.State{4: round.CatchingUp, 5: round.Empty} {
		w := newWorld(t, voters)
		w.Hosts[3].Crash()
		slot := w.slot()
		w.Run(period)
		w.restart(2, nil)
		w.Run(10 * period)
		if r := w.slots(1, slot, 1)[0]; r.State != want || r.Unused {
			t.Errorf("with %d voters it reads %v, unused: %v", voters, r.State, r.Unused)
		}
	}
}

func TestSlotOfABlackoutIsKnownToBeUnused(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Issued = sim.Epoch
	w := worldOf(t, sim.Options{Body: body})
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.Run(time.Hour)
	slot := w.slot() - 10
	w.restartAll()
	w.Run(5 * period)
	if r := w.slots(2, slot, 1)[0]; r.State != round.CatchingUp || !r.Unused {
		t.Errorf("it reads %v, unused: %v", r.State, r.Unused)
	}
}
