package round_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// madeUp returns a round that the rogue claims to have opened in a slot that has passed, with a tally whose sums are false.
func (r *rogue) madeUp(number uint64, id string) *quorum.Call {
	a := r.at(1, number)
	m := &tally.Motion{Slot: a.Slot, Question: question(id), Opened: a.Start(), VoteWithin: period / 2}
	m.Sign(r.env.Sign)
	var ballots []*tally.Ballot
	for member := range a.Members {
		ballots = append(ballots, a.NewBallot(r.env.Signer, member, m, []int{yes}))
	}
	return &quorum.Call{Kind: quorum.CallGaveUp, Slot: a.Slot, Value: a.tally(m, ballots)}
}

func TestMadeUpRoundsStarveNoOverdueSlot(t *testing.T) {
	body := sim.Layout(complete(5))
	body.Authorities[0].Voters = body.Authorities[0].Voters[1:]
	w := worldOf(t, sim.Options{Body: body})
	w.swallow(quorum.CallEndorse)
	slot := w.propose(1)
	r, past := &rogue{world: w, env: w.Hosts[0].Node.Env}, slot
	w.guilty[0] = true
	for a := range w.Hosts {
		for b := range a {
			w.Link(core.HostID(a), core.HostID(b)).Delay = 60 * time.Millisecond
		}
	}
	var send func()
	send = func() {
		past--
		w.tell(0, r.madeUp(past, "noise"), 1, 2, 3, 4)
		w.After(30*time.Millisecond, send)
	}
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View > 0 || call.Kind != quorum.CallEndorse }
	send()
	w.want(round.Failed, slot, 5*period, 2)
}

func TestNoRoundIsTakenUpFromBeforeTheNetwork(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Issued = sim.Epoch
	r := worldOf(t, sim.Options{Body: body}).rogue()
	r.tell(0, r.madeUp(1, "in 1970"), 1, 2, 3)
	r.Run(2 * period)
	if state := r.known(1, 1).State; state != 0 {
		t.Errorf("a slot of 1970 is %v, and archivers would have to survey all since", state)
	}
}

func TestMadeUpRoundBlocksNoMotionID(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(1), period)
	r := w.rogue()
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View == 0 }
	r.tell(0, r.madeUp(w.slot()-2, "guessed"), 2, 3)
	w.Run(20 * time.Millisecond)
	opened, err := w.try(1, question("guessed"))
	if err != nil {
		t.Fatal(err)
	}
	w.want(round.Saved, opened.Motion.Slot.Number, period/2)
}

// The made-up round has the id first, and must not hide from the voters that they have endorsed it since.
func TestMadeUpRoundLetsNoMotionIDBeSavedTwice(t *testing.T) {
	w := newWorld(t, 4)
	r := w.rogue()
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View == 0 }
	decoy := r.madeUp(w.slot()-1, "once")
	decoy.Value.Tally = nil
	r.tell(0, decoy, 1, 2, 3)
	w.Run(20 * time.Millisecond)
	m := r.motion("once")
	if len(r.endorsements(r.tally(m, r.ballots(m, 1, 2, 3)), 1, 2, 3)) != 3 {
		t.Fatal("the first round has no lock")
	}
	r = w.rogue()
	for _, ballot := range r.ballots(r.motion("once"), 1, 2, 3) {
		if ballot != nil {
			t.Error("a voter gave a ballot on the id again")
		}
	}
}

func TestIDThatARivalSavedWithOtherTextIsRefusedAndANewOneIsSaved(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	own := question("motion 1")
	own.Payload = []byte("close feeder 7")
	if opened, err := w.try(1, own); !errors.Is(err, round.ErrIDInUse) {
		t.Errorf("got %+v, %v", opened, err)
	}
	w.want(round.Saved, w.propose(1), period)
}

// countingReports counts the proofs that a host has itself check, as its own findings.
type countingReports struct {
	core.Standing
	reports *int
}

func (c countingReports) Report(p core.Proof) {
	*c.reports++
	c.Standing.Report(p)
}

func TestForgedRivalOfADecidedRoundIsNoFindingOfTheVoters(t *testing.T) {
	w := newWorld(t, 4)
	saved := w.want(round.Saved, w.propose(0), period).Record
	w.guilty[3] = true
	reports, victim := 0, w.Hosts[1].Node.Env
	victim.Standing = countingReports{victim.Standing, &reports}
	forged := *saved.Motion
	forged.ID = "another"
	forged.Sign(func(_ keys.Purpose, body []byte) core.Statement {
		s := saved.Motion.Statement
		s.Body = body
		return s
	})
	w.tell(3, &quorum.Call{Kind: quorum.CallGaveUp, Slot: saved.Slot, Value: &tally.Value{Slot: saved.Slot, Motion: &forged}}, 1)
	w.Run(period / 4)
	if reports > 0 {
		t.Errorf("the voter queued %d false proofs among its own", reports)
	}
}

func TestFalseProofsInRefusalsCostTheirSenderAndHideNoTrueOne(t *testing.T) {
	w := newWorld(t, 7)
	w.guilty[5], w.guilty[6] = true, true
	ballot := func(host int, motion byte) *core.Statement {
		env := w.Hosts[host].Node.Env
		b := sure(tally.Of(w.Chain, tally.Slot{Term: 1, Number: w.slot()})).NewBallot(env.Signer, host, &tally.Motion{Hash: keys.Hash{motion}}, []int{yes})
		b.Sign(env.Sign)
		return &b.Statement
	}
	refuseWith := func(host int, proof func() core.Proof) {
		n := w.Hosts[host].Node
		send := n.Gather.Reply
		n.Gather.Reply = func(in *gather.Incoming, _ []byte) {
			for range 4 {
				p := proof()
				send(in, (&quorum.Report{Slot: sure(quorum.DecodeCall(in.Payload)).Slot, Refusal: "see the proof", Proof: &p}).Sign(n.Env.Sign))
			}
		}
	}
	sent := byte(0)
	refuseWith(6, func() core.Proof {
		sent++
		return tally.Forgery(ballot(1, sent))
	})
	opener := w.Hosts[0].Node.Env
	reports := 0
	opener.Standing = countingReports{opener.Standing, &reports}
	for range 5 {
		if w.want(round.Saved, w.propose(0), period/4, 0).Late {
			t.Fatal("a round was late")
		}
	}
	if reports > 0 {
		t.Errorf("the opener queued %d of %d false proofs among its own", reports, sent)
	}
	conflict, _ := tally.Conflict(ballot(6, 1), ballot(6, 2))
	refuseWith(5, func() core.Proof { return conflict })
	w.propose(0)
	w.wantQuarantined(6)
}

// Whoever closes, one honest voter answers later than the other, and the rogue at once says that it has restarted.
func TestVoterThatAlwaysSaysThatItRestartedHoldsUpNoSlot(t *testing.T) {
	w := worldOf(t, sim.Options{Body: sim.Layout("h0-h1 h1-h2 h0-h3 h1-h3 h2-h3")})
	w.guilty[3] = true
	w.Link(0, 1).Delay, w.Link(1, 2).Delay = 70*time.Millisecond, 140*time.Millisecond
	w.Link(1, 3).Delay, w.Link(2, 3).Delay, w.Link(0, 3).Delay = 70*time.Millisecond, 140*time.Millisecond, 70*time.Millisecond
	liar := w.Hosts[3].Node
	liar.Gather.Handle(func(in *gather.Incoming) {
		if call := sure(quorum.DecodeCall(in.Payload)); call.Kind == quorum.CallPoll {
			in.Reply((&quorum.Report{Slot: call.Slot, Nonce: liar.Env.Rand.Uint64() | 1}).Sign(liar.Env.Sign))
		}
	})
	w.swallow(quorum.CallEndorse)
	w.want(round.Failed, w.propose(0), 10*period)
}
