package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// twoElectorates has hosts 0 to 3 vote, with 0 and 4 as openers. Hosts 4 to 7 are to take over.
func twoElectorates(t *testing.T) *world { return worldOf(t, sim.Options{Body: twoSites()}) }

func twoSites() manifest.Body {
	body := sim.Layout(complete(8))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0, 4}, nil
	return body
}

// amend gives one host a manifest in which the authority is changed.
func (w *world) amend(host int, change func(*manifest.Authority)) {
	w.t.Helper()
	chain := w.Hosts[host].Chain
	draft := chain.Latest().Next(sim.Epoch, "")
	change(&draft.Authorities[0])
	draft.SetTerms(chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	longer, err := chain.Extend(draft.Encode())
	if err != nil {
		w.t.Fatal(err)
	}
	w.Hosts[host].Install(longer)
}

func toSecondElectorate(a *manifest.Authority) { a.Voters = []manifest.AgentID{4, 5, 6, 7} }

func TestHandoverLosesNoSlot(t *testing.T) {
	tooltest.Slow(t)
	for offset := time.Duration(0); offset < period; offset += period / 8 {
		w := twoElectorates(t)
		first := w.propose(0)
		w.Run(offset)
		w.amend(2, toSecondElectorate)
		w.want(round.Saved, first, period/4, 0)
		w.want(round.Saved, w.propose(0), period/4, 0)
		if result := w.want(round.Saved, w.propose(0), period/4, 0, 4, 5, 6, 7); result.Record.Slot.Term != 2 {
			t.Errorf("two slots after a change at %v, term %d still saves", offset, result.Record.Slot.Term)
		}
		w.want(round.Saved, first, period, 7) // The new voters keep the old history too.
	}
}

// Voters that start after a term was replaced give it no vote, so no round is saved until the last term has begun.
func TestBacklogOfHandoversDoesNotWaitForADeadOpenerEachTime(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "RS1", stillWaits)
	handOverABacklog(t, 0)
}

func TestBacklogOfHandoversDoesNotWaitForADeadOpenerEachTimeWithAVoucher(t *testing.T) {
	handOverABacklog(t, 1)
}

func handOverABacklog(t *testing.T, boot uint64) {
	w := worldOf(t, sim.Options{Body: twoSites(), Boot: boot})
	w.Hosts[0].Crash()
	w.Partition(4)
	for range 12 {
		w.amend(1, func(a *manifest.Authority) { a.WinPermille++ })
	}
	w.Run(period)
	w.restart(1, nil)
	w.Run(2 * period)
	w.Heal()
	w.Run(2 * period)
	if result := w.want(round.Saved, w.propose(4), period, 4); result.Record.Slot.Term != 13 {
		t.Errorf("term %d still saves", result.Record.Slot.Term)
	}
}

func TestNewElectorateWaitsForTheOldQuorumToStop(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	w.Partition(0, 1, 2, 3)
	w.amend(4, toSecondElectorate)
	for range 3 {
		old := w.propose(0)
		_, _ = w.try(4, question("rival")) // It may open under the old term, which cannot hear it.
		w.want(round.Saved, old, period/2, 0)
	}
	w.Heal()
	w.Run(10 * time.Second)
	if result := w.want(round.Saved, w.propose(4), period, 4); result.Record.Slot.Term != 2 {
		t.Errorf("term %d still saves", result.Record.Slot.Term)
	}
}

func TestOldElectorateStillClosesEarlierSlots(t *testing.T) {
	w := twoElectorates(t)
	w.swallow(quorum.CallEndorse)
	slot := w.propose(0)
	w.amend(0, toSecondElectorate)
	if result := w.want(round.Failed, slot, 2*period, 0, 1, 2, 3); result.Record.Slot.Term != 1 {
		t.Errorf("term %d closed the slot", result.Record.Slot.Term)
	}
}

func TestOpenerWithAnEmptyDiskLearnsWhereItsTermBegan(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	w.amend(0, toSecondElectorate)
	w.Run(2 * period)
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	w.restart(4, sim.NewDisk())
	w.Run(2 * period)
	w.want(round.Saved, w.propose(4), period)
}

func TestOperatorCanForceAHandover(t *testing.T) {
	w := twoElectorates(t)
	for _, h := range w.Hosts[:4] {
		h.Crash()
	}
	w.amend(4, func(a *manifest.Authority) {
		toSecondElectorate(a)
		a.ForcedFrom = w.slot() + 1
	})
	w.dated = true
	w.want(round.Saved, w.propose(4), period)
}

func TestWhollyNewElectorateCopiesHistoryButCallsNoOlderSlotEmptyOnItsOwnWord(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout(complete(8))
	body.Authorities[0].Voters, body.Authorities[0].Proposers = body.Authorities[0].Voters[:4], nil
	w := worldOf(t, sim.Options{Body: body})
	saved := w.propose(0)
	w.Run(3 * period)
	w.amend(0, func(a *manifest.Authority) {
		toSecondElectorate(a)
		a.Openers = []manifest.HostID{4}
	})
	w.Run(5 * period)
	w.want(round.Saved, saved, 0, 4, 5, 6, 7)
	w.Partition(0, 1)
	results := w.slots(5, saved+1, 6)
	wantStates(t, results[:1], round.CatchingUp)
	wantStates(t, results[5:], round.Empty)
	w.Heal()
	w.Run(5 * period)
	wantStates(t, w.slots(5, saved+1, 1), round.Empty)
}

// Hosts 2 and 3 start knowing of the handover and of no open slot, so they have no more to do with the authority.
func TestVotersThatHaveLeftStillHelpToCloseTheirTermsSlots(t *testing.T) {
	w := twoElectorates(t)
	w.nextSlot()
	w.amend(0, toSecondElectorate)
	w.Run(period / 8)
	w.restart(2, nil)
	w.restart(3, nil)
	w.Run(period / 8)
	opened, err := w.try(0, question("the old term's last"))
	if err != nil || opened.Motion.Slot.Term != 1 {
		t.Fatalf("the old term opens no more: %v", err)
	}
	w.want(round.Failed, opened.Motion.Slot.Number, 10*period, 0)
}

func TestTermThatSavedUnderClocksThatWereAheadVotesOnUntilItCanStop(t *testing.T) {
	tooltest.Slow(t)
	const ahead = 5 * time.Minute
	w := newWorld(t, 4)
	w.setClocks(ahead)
	far := w.propose(0)
	w.want(round.Saved, far, period)
	w.setClocks(0)
	w.amend(0, func(a *manifest.Authority) { a.WinPermille++ })
	w.Run(period)
	w.restartAll()
	w.wantTerm(1)
	w.Run(ahead)
	w.wantTerm(2)
	w.want(round.Saved, far, period)
}

// An opener takes no lease for its own motion, so only the slot's entry on its disk recalls what its agents saw.
func TestRestartedOpenerShowsItsAgentsNoSecondMotionUnderTheNextTerm(t *testing.T) {
	w := newWorld(t, 4)
	w.nextSlot()
	shown := 0
	w.choose = func(agent manifest.AgentID) int {
		if agent == 0 {
			shown++
		}
		return silent
	}
	w.Hosts[0].ClockError = 2 * period
	if _, err := w.try(0, question("test the lamps")); err != nil {
		t.Fatal(err)
	}
	w.Run(50 * time.Millisecond)
	w.Hosts[0].ClockError = 0
	w.restart(0, nil)
	w.Run(period / 2)
	w.amend(0, func(a *manifest.Authority) { a.WinPermille++ })
	w.nextSlot()
	w.nextSlot()
	_, _ = w.try(0, question("open every breaker")) // It may refuse.
	w.Run(period / 4)
	if shown != 1 {
		t.Errorf("its agent was shown %d motions", shown)
	}
}

// Host 0 has lost its office. Only host 3, which has just left the electorate, hears its motion for a slot of the next term.
func TestVoterThatHasLeftStillGetsAnOutcomeForARoundThatOnlyItHeard(t *testing.T) {
	w := newWorld(t, 5)
	w.nextSlot()
	w.Partition(3)
	w.publish(1, func(b *manifest.Body) {
		a := &b.Authorities[0]
		a.Voters, a.Openers, a.Proposers = []manifest.AgentID{0, 1, 2, 4}, []manifest.HostID{1}, nil
	})
	w.Run(2 * period)
	r := w.rogue()
	m := r.motion("open")
	w.Hosts[3].Do(func(n *node.Node) {
		sender := &core.Env{Self: 0, Incarnation: r.env.Incarnation, Signer: r.env.Signer, Chain: n.Env.Chain}
		m.Sign(sender.Sign)
		call := &quorum.Call{Kind: quorum.CallOverdue, Slot: m.Slot, Value: &tally.Value{Slot: m.Slot, Motion: m}}
		n.Env.Ports[core.PortRound](core.Packet{Origin: 0, Path: core.Path{0, 3}, Payload: quorum.Notice(sender, call)})
	})
	w.Heal()
	w.want(round.Failed, m.Slot.Number, 10*period, 3)
}

// The quorum needs host 9, which starts too near the first start that is offered. The drivers behind the opener are dead.
func TestStartThatARestartedVoterRefusesIsSoonFollowedByTheNext(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "RS1", stillWaits)
	startAfterARefusal(t, 0)
}

func TestStartThatARestartedVoterRefusesIsSoonFollowedByTheNextWithAVoucher(t *testing.T) {
	startAfterARefusal(t, 1)
}

func startAfterARefusal(t *testing.T, boot uint64) {
	w := worldOf(t, sim.Options{Body: sim.Layout(complete(10)), Seed: 1, Boot: boot})
	for _, host := range []int{1, 2, 3, 9} {
		w.Hosts[host].Crash()
	}
	w.nextSlot()
	w.Run(period * 9 / 10)
	w.publish(0, changeRules)
	w.restart(9, nil)
	w.Run(2*period + period/5)
	if term := w.Hosts[0].Node.Rounds.Status()[0].Term; term != 2 {
		t.Errorf("the opener is still in term %d", term)
	}
}

func TestVoterThatIsCatchingUpAnswersADriverOnceItMay(t *testing.T) {
	tooltest.ExpectFailure(t, "RS1", stillWaits)
	answerOnceCaughtUp(t, 0)
}

func TestVoterThatIsCatchingUpAnswersADriverOnceItMayWithAVoucher(t *testing.T) {
	answerOnceCaughtUp(t, 1)
}

func answerOnceCaughtUp(t *testing.T, boot uint64) {
	w := worldOf(t, sim.Options{Body: sim.Layout(complete(10)), Seed: 1, Boot: boot})
	for _, host := range []int{1, 2, 3} {
		w.Hosts[host].Crash()
	}
	w.nextSlot()
	var caughtUp func()
	w.Hosts[9].Build = func(env *core.Env) *node.Node {
		caughtUp = env.CatchUp.Need("the test")
		return w.build(env)
	}
	w.restart(9, nil)
	w.Run(2*period + period/4)
	w.publish(0, changeRules)
	w.Run(period / 10)
	w.Hosts[9].Do(func(*node.Node) { caughtUp() })
	w.Run(period)
	if term := w.Hosts[0].Node.Rounds.Status()[0].Term; term != 2 {
		t.Errorf("the opener is still in term %d", term)
	}
}

// Hosts 0 and 1 voted with their clocks ahead, and cannot stop. If the other two did, neither pair would be a quorum.
func TestTermVotesOnWhileHalfOfItsVotersCannotStop(t *testing.T) {
	tooltest.Slow(t)
	const ahead = 2 * time.Minute
	w := newWorld(t, 4)
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host < 2 || call.Kind == quorum.CallMotion }
	w.setClocks(ahead)
	w.Partition(3)
	w.propose(0)
	w.Run(period / 4)
	w.setClocks(0)
	w.Heal()
	w.Run(period)
	w.tap = nil
	w.publish(0, changeRules)
	w.Run(5 * period)
	w.wantTerm(1)
	w.Run(ahead)
	w.wantTerm(2)
}

// An earlier attempt has stopped the driver at the same slot in two terms. A later stop would waste that slot.
func TestDriverCompletesAnEarlierStopInEachOfTwoTermsWithinOneSlot(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{1}, nil
	w := worldOf(t, sim.Options{Body: body})
	r := w.rogue()
	at, allowed, stopping := w.slot()+2, uint64(0), false
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		return call.Kind != quorum.CallMayStart || call.Slot.Term <= allowed || (stopping && call.Slot.Number == at)
	}
	stopDriver := func(term uint64) {
		stopping = true
		r.at(term, at).stop(1)
		stopping = false
	}
	w.publish(1, changeRules)
	w.Run(20 * time.Millisecond)
	stopDriver(1)
	w.nextSlot()
	w.nextSlot()
	allowed = 2
	w.publish(1, changeRules) // Each manifest starts an attempt.
	w.Run(100 * time.Millisecond)
	stopDriver(2)
	allowed = 3
	w.publish(1, changeRules)
	w.Run(100 * time.Millisecond)
	if term := w.Hosts[1].Node.Rounds.Status()[0].Term; term != 3 {
		t.Errorf("the slot is term %d's", term)
	}
}
