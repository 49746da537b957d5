package round_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// tick is how often a waiting proposer tries again.
const tick = 20 * time.Millisecond

func worldWithOpeners(t *testing.T, openers ...manifest.HostID) *world {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = openers, nil
	return worldOf(t, sim.Options{Body: body})
}

// decide proposes one question until it is saved, as the client library does, and returns how many slots it touched.
func (w *world) decide(host, atMost int) (slots int) {
	w.t.Helper()
	w.proposed++
	q, first := question(fmt.Sprint("motion ", w.proposed)), w.slot()
	for ; w.slot() < first+uint64(atMost); w.Run(tick) {
		if opened, err := w.try(host, q); err == nil && w.known(host, opened.Motion.Slot.Number).State == round.Saved {
			return int(opened.Motion.Slot.Number-first) + 1
		}
	}
	w.t.Fatalf("host %d saved nothing in %d slots", host, atMost)
	return 0
}

// eachSlot has the intruder on host 0 act at an offset from the start of every slot.
func (w *world) eachSlot(offset time.Duration, act func(n *node.Node, slot uint64)) {
	w.guilty[0] = true
	w.Hosts[0].Do(func(n *node.Node) {
		spec := &n.Env.Manifest().Authorities[0]
		var arm func(slot uint64)
		arm = func(slot uint64) {
			n.Env.After(spec.SlotStart(slot).Add(offset).Sub(n.Env.Wall()), func() {
				act(n, slot)
				arm(slot + 1)
			})
		}
		arm(w.slot() + 1)
	})
}

// claimTo floods a claim among some hosts, or with none named, to all.
func claimTo(n *node.Node, slot uint64, hosts ...int) {
	var scope wire.Bits
	for _, host := range hosts {
		scope.Add(host)
	}
	c := standby.Claim{Incarnation: n.Env.Incarnation, Serial: slot, Slots: []uint64{slot - 1, slot, slot + 1}}
	n.Env.Net.Flood(scope, core.PortClaim, core.ClassRound, c.Encode())
}

// sendStep sends a motion, or an invented tally of it, whoever's turn it is.
func sendStep(n *node.Node, number uint64, kind quorum.CallKind, q tally.Question) {
	a, _ := tally.Of(n.Env.Chain, tally.Slot{Term: 1, Number: number})
	v := &tally.Value{Slot: a.Slot, Motion: &tally.Motion{Slot: a.Slot, Question: q, Opened: a.Start(), VoteWithin: a.Deadline / 2}}
	v.Motion.Sign(n.Env.Sign)
	if kind == quorum.CallEndorse {
		v.Tally = &tally.Tally{Slot: a.Slot, Motion: v.Motion.Hash, Sums: []tally.Sum{{Seats: wire.Bits{0x7f}}}}
		v.Tally.Sign(n.Env.Sign)
	}
	call := &quorum.Call{Kind: kind, Slot: a.Slot, Value: v}
	n.Gather.NewSeries(0, n.Env.Now()+period/2).Call(gather.Request{Payload: call.Encode(), Listeners: []core.HostID{1, 2, 3, 4, 5, 6}})
}

func TestHonestHostGetsASlotWithinTwoTurnsWhateverARogueDoes(t *testing.T) {
	tooltest.Heavy(t)
	mine := func(slot uint64) tally.Question { return question(fmt.Sprint("mine ", slot)) }
	claimAll := func(w *world) { w.eachSlot(-period*3/4, func(n *node.Node, slot uint64) { claimTo(n, slot) }) }
	steps := func(kind quorum.CallKind) func(*world) {
		return func(w *world) {
			w.eachSlot(-10*time.Millisecond, func(n *node.Node, slot uint64) { sendStep(n, slot, kind, mine(slot)) })
		}
	}
	squat := func(w *world) {
		w.eachSlot(0, func(n *node.Node, slot uint64) { _, _ = n.Rounds.Propose(0, mine(slot)) })
	}
	hide := func(w *world) {
		w.eachSlot(-period/2, func(n *node.Node, slot uint64) { claimTo(n, slot, 0, 3, 4, 5, 6) })
	}
	for name, attacks := range map[string][]func(*world){
		"saves its own motions":           {squat},
		"claims and never opens":          {claimAll},
		"opens first without a claim":     {steps(quorum.CallMotion)},
		"claims and stalls":               {claimAll, steps(quorum.CallMotion)},
		"sends tallies it has not earned": {steps(quorum.CallEndorse)},
		"claims and invents tallies":      {claimAll, steps(quorum.CallEndorse)},
		"hides its claims from the host":  {hide},
	} {
		for _, openers := range [][]manifest.HostID{{1, 0}, {0, 1}, {1, 0, 2}, {0, 2, 1}}[:tooltest.Sweep(1, 4)] {
			t.Run(fmt.Sprint(name, openers), func(t *testing.T) {
				w := worldWithOpeners(t, openers...)
				for _, attack := range attacks {
					attack(w)
				}
				for i := range 8 {
					w.Run(time.Duration(i) * period * 3 / 8)
					w.decide(1, 2*len(openers)+1) // The slot in which it asks has begun, and 2k follow.
				}
			})
		}
	}
}

func TestHostThatSavedAfterLosingASlotDoesNotWaitForItsOwn(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers, body.Authorities[0].Deadline = []manifest.HostID{1, 0, 2}, nil, period*3/2
	w := worldOf(t, sim.Options{Body: body})
	for (w.slot()+1)%3 != 1 { // The next slot is the rogue's.
		w.nextSlot()
	}
	w.Hosts[0].Do(func(n *node.Node) { claimTo(n, w.slot(), 0, 3, 4, 5, 6) })
	lost := w.propose(1)
	w.want(round.Saved, w.propose(1), period/2)
	w.want(round.Failed, lost, 2*period, 1)
	for range 3 {
		w.nextSlot()
		w.decide(1, 1)
	}
}

func TestHiddenClaimsCannotSpoilEveryRetry(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers, body.Authorities[0].Deadline = []manifest.HostID{1, 0}, nil, 2*period
	w := worldOf(t, sim.Options{Body: body})
	w.eachSlot(-period/2, func(n *node.Node, slot uint64) { claimTo(n, slot, 0, 3, 4, 5, 6) })
	for w.slot()%2 != 1 || w.Now() < 4*period { // Each failure becomes known in another of the rogue's slots.
		w.nextSlot()
	}
	w.decide(1, 2+4)
}

func TestHostThatTakesOverAtASlotsLastMomentLeavesTheNextAlone(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	for _, link := range w.Chain.Latest().Links {
		w.Link(link.A, link.B).Delay = 100 * time.Millisecond
	}
	for w.nextSlot(); w.slot()%3 != 0; {
		w.nextSlot()
	}
	_, _ = w.try(1, question("late")) // It claims the next slot, which it owns.
	w.Run(2*period - 20*time.Millisecond)
	if _, err := w.try(1, question("late")); err != nil {
		t.Fatal(err)
	}
	w.nextSlot()
	_, acting := w.try(0, question("next"))
	_, standby := w.try(1, question("later"))
	if acting != nil || standby == nil {
		t.Errorf("the host that has not heard of the takeover got %v, and the other %v", acting, standby)
	}
}

func TestHostGivesBackTheSlotsThatItNoLongerNeeds(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	for w.nextSlot(); w.slot()%3 != 1; {
		w.nextSlot()
	}
	w.decide(1, 2) // It claims three slots, up to its own, and uses the first.
	w.nextSlot()
	w.decide(2, 2)
}

func TestContestForASlotDoesNotCarryOverToTheNext(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers, body.Authorities[0].Deadline = []manifest.HostID{1, 2, 0}, nil, 2*period
	w := worldOf(t, sim.Options{Body: body})
	w.want(round.Saved, w.propose(1), period/2)
	w.choose = func(manifest.AgentID) int { return silent }
	slot := w.propose(2)
	w.guilty[0] = true
	w.Hosts[0].Do(func(n *node.Node) { sendStep(n, slot, quorum.CallMotion, question("rival")) })
	w.Hosts[2].Do(func(n *node.Node) { n.Rounds.Release(0) })
	w.nextSlot()
	if _, err := w.try(1, question("next")); err != nil {
		t.Errorf("the host that saved last was told: %v", err)
	}
}

func TestHostThatHasSeenARivalsRoundAsksBeforeItOpensTheNextSlot(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers, body.Authorities[0].Deadline = []manifest.HostID{0, 1, 2}, nil, 2*period
	w := worldOf(t, sim.Options{Body: body})
	w.want(round.Saved, w.propose(0), period/2)
	for w.nextSlot(); w.slot()%3 != 0; {
		w.nextSlot()
	}
	// Host 0 misses a claim, so the voters follow host 1, whose round is not yet saved when the next slot begins.
	deliver := w.Hosts[0].Node.Env.Ports[core.PortClaim]
	w.Hosts[0].Node.Env.Ports[core.PortClaim] = func(core.Packet) {}
	w.swallow(quorum.CallCommit)
	_, _ = w.try(1, question("standby"))
	w.nextSlot()
	if _, err := w.try(0, question("acting")); err != nil {
		t.Fatal(err)
	}
	if _, err := w.try(1, question("standby")); err != nil {
		t.Fatal(err)
	}
	w.Hosts[0].Node.Env.Ports[core.PortClaim] = deliver
	w.nextSlot()
	_, winner := w.try(1, question("later"))
	_, loser := w.try(0, question("next"))
	if winner != nil || loser == nil {
		t.Errorf("the host whose round has a tally got %v, and the other %v", winner, loser)
	}
}

func TestActingHostGoesOnAfterAStandbysRoundFindsNoQuorum(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.want(round.Saved, w.propose(0), period/2)
	w.Hosts[1].Node.Env.Ports[core.PortGather] = func(core.Packet) {}
	w.Hosts[1].Node.Env.Ports[core.PortBundles] = func(core.Packet) {}
	for w.nextSlot(); w.slot()%3 != 0; {
		w.nextSlot()
	}
	if failed := w.propose(1); w.propose(0) != failed+1 {
		t.Errorf("after slot %d it opened slot %d", failed, w.slot())
	}
}

func TestClaimMadeInAPartitionArrivesWhenItHeals(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.nextSlot()
	lost, deliver := true, w.Hosts[0].Node.Env.Ports[core.PortClaim]
	w.Hosts[0].Node.Env.Ports[core.PortClaim] = func(p core.Packet) {
		if !lost {
			deliver(p)
		}
	}
	_, _ = w.try(1, question("claimed"))
	w.Run(period * 3 / 4)
	lost = false
	w.nextSlot()
	if _, err := w.try(0, question("rival")); err == nil {
		t.Error("the acting host opened a slot that a standby had claimed")
	}
}

func TestSavedRoundDoesNotReleaseASlotThatAnotherProposalNames(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	for w.nextSlot(); w.slot()%3 != 2; {
		w.nextSlot()
	}
	wanted := w.slot() + 1
	w.Hosts[0].Do(func(n *node.Node) { _, _ = n.Rounds.ProposeIn(0, wanted, question("ahead")) })
	w.decide(0, 1)
	_, _ = w.try(1, question("rival"))
	if slot := w.propose(0); slot != wanted {
		t.Errorf("it got slot %d, not %d", slot, wanted)
	}
}

func TestStandbyWhoseFirstRoundIsOnlySlowOpensTheNextSlot(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.want(round.Saved, w.propose(0), period/2)
	for w.nextSlot(); w.slot()%3 != 0; {
		w.nextSlot()
	}
	w.swallow(quorum.CallCommit)
	if slow := w.propose(1); w.propose(1) != slow+1 {
		t.Errorf("after slot %d it opened slot %d", slow, w.slot())
	}
}

func TestProposalForALaterSlotKeepsItAgainstALaterClaim(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	for w.nextSlot(); w.slot()%3 != 2; {
		w.nextSlot()
	}
	wanted := w.slot() + 1
	w.Hosts[0].Do(func(n *node.Node) { _, _ = n.Rounds.ProposeIn(0, wanted, question("ahead")) })
	w.Run(50 * time.Millisecond)
	_, _ = w.try(1, question("rival"))
	if slot := w.propose(0); slot != wanted {
		t.Errorf("it got slot %d, not %d", slot, wanted)
	}
}

func TestLoneProposerOpensAtOnceAndClaimsNothing(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.Hosts[6].Node.Env.Ports[core.PortClaim] = func(core.Packet) { t.Error("a claim was flooded") }
	for range 6 {
		w.nextSlot()
		if slots := w.decide(0, 1); slots != 1 {
			t.Errorf("it took %d slots", slots)
		}
		_, _ = w.try(0, question("a second one, which must wait"))
	}
}

func TestStandbyTakesOverInTheNextSlotAndThenNeedsNoClaim(t *testing.T) {
	tooltest.Slow(t)
	for phase := range 3 {
		w := worldWithOpeners(t, 0, 1, 2)
		w.Run(time.Duration(phase) * period)
		w.want(round.Saved, w.propose(0), period/2)
		w.Hosts[0].Crash()
		w.decide(1, 2)
		for range 4 {
			w.nextSlot()
			w.decide(1, 1)
		}
	}
}

func TestStandbyNeedsNoClaimOnceTheActingHostIsQuarantined(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	r := w.rogue()
	r.ballots(r.motion("one"), 1, 2, 3)
	r.ballots(r.motion("two"), 3, 4, 5)
	w.nextSlot()
	w.decide(1, 1)
}

func TestHonestOpenersNeverContestASlotEvenWhenRoundsAreSlow(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { proposeAtRandomOnSlowLinks(t, seed) })
	}
}

func proposeAtRandomOnSlowLinks(t *testing.T, seed uint64) {
	body := sim.Layout("h0-h1 h1-h2 h2-h3 h3-h4 h4-h5 h5-h6")
	body.Authorities[0].Openers, body.Authorities[0].Proposers, body.Authorities[0].Deadline = []manifest.HostID{3, 0, 6}, nil, 2*period
	w := worldOf(t, sim.Options{Body: body, Seed: seed})
	for _, link := range body.Links {
		w.Link(link.A, link.B).Delay = 90 * time.Millisecond // A round from either end takes longer than a slot.
	}
	openers, waiting := map[uint64]int{}, map[int]uint64{}
	for end := w.Now() + 60*period; w.Now() < end; w.Run(tick) {
		for _, host := range []int{0, 3, 6} {
			if waiting[host] == 0 && w.Rand.IntN(150) > 0 {
				continue
			}
			if waiting[host] == 0 {
				waiting[host] = w.slot()
			}
			if _, err := w.try(host, question(fmt.Sprint(host, w.Now()))); err != nil {
				continue
			}
			if other, taken := openers[w.slot()]; taken || w.slot()-waiting[host] >= 6 {
				t.Fatalf("host %d opened slot %d, having waited since %d; contested by %d: %v", host, w.slot(), waiting[host], other, taken)
			}
			openers[w.slot()], waiting[host] = host, 0
		}
	}
	for slot := range openers {
		w.want(round.Saved, slot, 2*period)
	}
	if len(openers) < 40 {
		t.Errorf("only %d of 60 slots were used", len(openers))
	}
}

func TestVotersRefuseAMotionThatAsksForMoreValidityThanTheManifestAllows(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.choose = func(manifest.AgentID) int {
		t.Error("an agent was shown the motion")
		return yes
	}
	long := question("for a year")
	long.ValidFor = time.Hour + time.Millisecond
	w.nextSlot()
	if _, err := w.try(0, long); err == nil || !strings.Contains(err.Error(), "at most 1h0m0s") {
		t.Errorf("the opener's own host said %v", err)
	}
	w.guilty[0] = true
	w.Hosts[0].Do(func(n *node.Node) { sendStep(n, w.slot(), quorum.CallMotion, long) })
	w.want(round.Failed, w.slot(), 3*period)
}

func TestVoterThatAnOpenerKeepsLeavingOutSaysSo(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.choose = func(agent manifest.AgentID) int { return []int{no, no, no, yes, yes, yes, yes}[agent] }
	leftOut := func(host int) []standby.LeftOut { return w.Hosts[host].Node.Rounds.Status()[0].LeftOut }
	censoring, deliver := true, w.Hosts[0].Node.Gather.Deliver
	w.Hosts[0].Node.Gather.Deliver = func(c *gather.Call, from core.HostID, payload []byte) {
		if !censoring || from != 6 {
			deliver(c, from, payload)
		}
	}
	for rounds := range 3 {
		if got := leftOut(6); got != nil {
			t.Errorf("after %d rounds it reports %v", rounds, got)
		}
		w.want(round.Saved, w.propose(0), period)
	}
	if got := leftOut(6); !slices.Equal(got, []standby.LeftOut{{Opener: 0, Rounds: 3}}) || leftOut(5) != nil {
		t.Errorf("the voter reports %v, and one that was counted %v", got, leftOut(5))
	}
	censoring = false
	w.Run(5 * period)
	w.want(round.Saved, w.propose(0), period)
	if got := leftOut(6); got != nil {
		t.Errorf("once it is counted it still reports %v", got)
	}
}

// Host 0 is quarantined, so the opener does not wait for it. Host 8 is far away, and its vote alone can change nothing.
func TestVoterIsNotLeftOutOfTalliesThatOnlyACulpritCouldHaveChanged(t *testing.T) {
	r := newWorld(t, 9).rogue()
	r.ballots(r.motion("open"), 1, 2)
	r.ballots(r.motion("close"), 3)
	r.wantQuarantined(0)
	r.Run(3 * period)
	for other := range core.HostID(8) {
		r.Link(other, 8).Delay = 100 * time.Millisecond
	}
	r.choose = func(agent manifest.AgentID) int {
		return []int{no, yes, yes, yes, no, no, no, tally.Abstain, yes}[agent]
	}
	for range 3 {
		r.want(round.Saved, r.propose(1), period)
	}
	if left := r.world.Hosts[8].Node.Rounds.Status()[0].LeftOut; len(left) > 0 {
		t.Errorf("it accuses an honest opener: %+v", left)
	}
}

func TestStandbyThatIsTheOnlyVoterTakesOverThoughNobodyHearsItsClaim(t *testing.T) {
	body := sim.Layout(complete(3))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[1:2], []manifest.HostID{0, 1}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Hosts[0].Crash()
	w.Hosts[2].Crash()
	w.Run(10 * period)
	w.want(round.Saved, w.propose(1), period, 1)
}
