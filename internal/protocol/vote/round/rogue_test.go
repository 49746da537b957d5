package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// rogue drives a round by hand, with host 0's keys.
type rogue struct {
	*world
	tally.Agreement
	env *core.Env
}

func (w *world) rogue() *rogue {
	w.guilty[0] = true
	w.nextSlot()
	env := w.Hosts[0].Node.Env
	a, err := tally.Of(env.Chain, tally.Slot{Term: 1, Number: w.slot()})
	if err != nil {
		w.t.Fatal(err)
	}
	return &rogue{w, a, env}
}

func (r *rogue) motion(id string) *tally.Motion {
	m := &tally.Motion{Slot: r.Slot, Question: question(id), Opened: r.env.Wall(), VoteWithin: r.Deadline / 2}
	m.Sign(r.env.Sign)
	return m
}

// ask sends a call to some hosts, and returns their replies.
func (r *rogue) ask(call *quorum.Call, hosts ...core.HostID) (replies []quorum.Reply) {
	call.Slot = r.Slot
	got := map[core.HostID][]byte{}
	r.world.Hosts[0].Do(func(n *node.Node) {
		n.Gather.NewSeries(0, r.env.Now()+50*time.Millisecond).Call(gather.Request{
			Payload: call.Encode(), Voters: hosts, OnReply: func(from core.HostID, reply []byte) { got[from] = reply },
		})
	})
	r.Run(60 * time.Millisecond)
	for _, host := range hosts {
		if reply, err := quorum.DecodeReply(got[host]); err == nil {
			replies = append(replies, reply)
		}
	}
	return replies
}

func (r *rogue) ballots(m *tally.Motion, hosts ...core.HostID) (ballots []*tally.Ballot) {
	for _, reply := range r.ask(&quorum.Call{Kind: quorum.CallMotion, Value: &tally.Value{Slot: r.Slot, Motion: m}}, hosts...) {
		ballots = append(ballots, reply.Ballot)
	}
	return ballots
}

func (r *rogue) tally(m *tally.Motion, ballots []*tally.Ballot) *tally.Value {
	sums, err := r.AddBallots(ballots)
	if err != nil {
		r.t.Fatal(err)
	}
	signed := &tally.Tally{Slot: r.Slot, Motion: m.Hash, Sums: sums}
	signed.Sign(r.env.Sign)
	return &tally.Value{Slot: r.Slot, Motion: m, Tally: signed}
}

func (r *rogue) signedShares(call *quorum.Call, hosts ...core.HostID) (signedShares []*tally.SignedShare) {
	for _, reply := range r.ask(call, hosts...) {
		if reply.SignedShare != nil {
			signedShares = append(signedShares, reply.SignedShare)
		}
	}
	return signedShares
}

func (r *rogue) endorsements(v *tally.Value, hosts ...core.HostID) []*tally.SignedShare {
	return r.signedShares(&quorum.Call{Kind: quorum.CallEndorse, Value: v}, hosts...)
}

func (w *world) wantQuarantined(culprit core.HostID) {
	w.t.Helper()
	for _, h := range w.Hosts {
		if h.ID != culprit && !w.RunUntil(5*time.Second, func() bool { return h.Node.Env.Standing.Quarantined(culprit) }) {
			w.t.Fatalf("%s has not quarantined host %d", h.Name, culprit)
		}
	}
}

func TestDifferentMotionsForDifferentVotersConvictTheOpener(t *testing.T) {
	r := newWorld(t, 4).rogue()
	r.ballots(r.motion("open"), 1, 2)
	r.ballots(r.motion("close"), 3)
	r.wantQuarantined(0)
	r.want(round.Failed, r.Slot.Number, 5*time.Second)
	r.want(round.Saved, r.propose(1), period/2)
}

func TestVoterEndorsesOneTallyASlot(t *testing.T) {
	r := newWorld(t, 4).rogue()
	m := r.motion("open")
	ballots := r.ballots(m, 0, 1, 2, 3)
	if first, second := r.endorsements(r.tally(m, ballots[:3]), 1, 2), r.endorsements(r.tally(m, ballots[1:]), 1, 2); len(first) != 2 || len(second) != 0 {
		t.Errorf("got %d endorsements of the first tally and %d of the second", len(first), len(second))
	}
	r.wantQuarantined(0)
}

func TestNothingIsEndorsedAfterTheDeadline(t *testing.T) {
	r := newWorld(t, 4).rogue()
	m := r.motion("open")
	value := r.tally(m, r.ballots(m, 1, 2, 3))
	r.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View == 0 }
	r.Run(m.Opened.Add(period).Sub(r.env.Wall()))
	if late := r.endorsements(value, 1, 2, 3); len(late) > 0 {
		t.Errorf("%d voters endorsed after the deadline", len(late))
	}
}

// Voters check no sum before they commit, so the false ones must come out later.
func TestInventedVotesAreNeverSaved(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period) // So soon after a record, voters endorse unchecked.
	r := w.rogue()
	m := r.motion("open")
	ballots := r.ballots(m, 1, 2, 3)
	ballots[0].Sums[0].Choice = no
	lock := &tally.Lock{Value: *r.tally(m, ballots)}
	lock.Endorsed, _ = r.AddSignedShares(r.endorsements(&lock.Value, 1, 2, 3))
	committed, err := r.AddSignedShares(r.signedShares((&quorum.Call{Kind: quorum.CallCommit}).Carry(lock), 1, 2, 3))
	if err != nil {
		t.Fatal(err)
	}
	r.ask(quorum.OutcomeCall(&tally.Record{Lock: *lock, Committed: committed}), 1, 2, 3)
	r.want(round.Failed, r.Slot.Number, 5*time.Second)
}

func TestCommitmentsToAFalseCertificateCannotBeUsedWithTheTrueOne(t *testing.T) {
	r := newWorld(t, 4).rogue()
	m := r.motion("open")
	lock := tally.Lock{Value: *r.tally(m, r.ballots(m, 1, 2, 3))}
	lock.Endorsed, _ = r.AddSignedShares(r.endorsements(&lock.Value, 1, 2, 3))
	spoiled := lock
	spoiled.Endorsed.Sum[0]++
	committed, err := r.AddSignedShares(r.signedShares((&quorum.Call{Kind: quorum.CallCommit}).Carry(&spoiled), 1, 2, 3))
	if err != nil || (&tally.Record{Lock: lock, Committed: committed}).Verify(r.env.Chain) == nil {
		t.Fatalf("the record verifies although no voter holds its lock (%v)", err)
	}
	r.want(round.Failed, r.Slot.Number, 5*time.Second)
}

func TestCloserCannotProposeFailureOverALock(t *testing.T) {
	r := newWorld(t, 4).rogue()
	viewChange := &tally.ViewChange{View: 1, Groups: []tally.Group{{Rank: 0}, {Rank: 1}}}
	call := &quorum.Call{Kind: quorum.CallEndorse, Slot: r.Slot, Value: &tally.Value{Slot: r.Slot, Motion: r.motion("open")}, View: 1, ViewChange: viewChange}
	if _, err := quorum.DecodeCall(call.Encode()); err == nil {
		t.Error("a failure was proposed although the view-change certificate shows a lock")
	}
	viewChange.Groups = viewChange.Groups[:1]
	if _, err := quorum.DecodeCall(call.Encode()); err != nil {
		t.Errorf("with no lock shown: %v", err)
	}
	viewChange.Asked[0] = 1
	if callIn((&gather.CallMessage{Payload: call.Encode()}).Encode()) != nil {
		t.Error("answers passed for view changes")
	}
}

// badShares signs shares for the wrong digest, from the given one on.
type badShares struct {
	keys.Signer
	good *int
}

func (s badShares) SignShare(seats []int, digest keys.Hash) keys.Share {
	*s.good--
	if *s.good < 0 {
		digest[0]++
	}
	return s.Signer.SignShare(seats, digest)
}

// A false ballot convicts. A false share of a certificate comes without a signature, so the opener only does without its sender.
func TestBadShareIsFoundWithoutCostingTheRound(t *testing.T) {
	for step := range 3 {
		t.Run(fmt.Sprint("step ", step+1), func(t *testing.T) {
			w := newWorld(t, 7)
			w.guilty[3] = true
			env := w.Hosts[3].Node.Env
			good := step
			env.Signer = badShares{env.Signer, &good}
			for _, slow := range []core.HostID{5, 6} { // So that the forger is among the first quorum.
				w.Hosts[slow].WorkTime = 0
				for _, other := range w.Hosts {
					if other.ID != slow {
						w.Link(slow, other.ID).Delay = 40 * time.Millisecond
					}
				}
			}
			if w.want(round.Saved, w.propose(0), period).Late {
				t.Error("the round was late")
			}
			if step == 0 {
				w.wantQuarantined(3)
				return
			}
			good = 3 // Its shares are right again, and nearer than those of the slow hosts.
			record := w.want(round.Saved, w.propose(0), period).Record
			if record.Endorsed.Members.Has(3) || record.Committed.Members.Has(3) {
				t.Error("the opener still tries the forger's shares")
			}
		})
	}
}

// countingWork counts a host's background jobs.
type countingWork struct {
	core.Loop
	jobs *int
}

func (c countingWork) Work(urgency core.Urgency, compute, done func()) {
	if urgency == core.Background {
		*c.jobs++
	}
	c.Loop.Work(urgency, compute, done)
}

func TestFalseRecordsCostAVoterLittleAndHideNoTrueOne(t *testing.T) {
	r := newWorld(t, 4).rogue()
	m := r.motion("open")
	record := &tally.Record{Lock: tally.Lock{Value: *r.tally(m, r.ballots(m, 1, 2, 3))}}
	record.Endorsed, _ = r.AddSignedShares(r.endorsements(&record.Value, 1, 2, 3))
	record.Committed, _ = r.AddSignedShares(r.signedShares((&quorum.Call{Kind: quorum.CallCommit}).Carry(&record.Lock), 1, 2, 3))
	jobs, victim := 0, r.world.Hosts[1].Node.Env
	victim.Loop = countingWork{victim.Loop, &jobs}
	for i := range 200 {
		spoiled := *record
		spoiled.Committed.Sum[1] += byte(1 + i)
		r.world.Hosts[3].Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{3, 1}, core.PortRound, core.ClassRound, quorum.Notice(n.Env, quorum.OutcomeCall(&spoiled)))
		})
		r.Run(2 * time.Millisecond)
	}
	if jobs > 10 {
		t.Errorf("200 false records cost %d checks", jobs)
	}
	r.ask(quorum.OutcomeCall(record), 1)
	r.want(round.Saved, r.Slot.Number, 0, 1)
}

func TestAgentsStillVoteOnAMotionThatComesLate(t *testing.T) {
	r := newWorld(t, 4).rogue()
	m := r.motion("open")
	r.Run(m.VoteWithin + period/10)
	if ballots := r.ballots(m, 1); len(ballots) != 1 || ballots[0].Sums[0].Choice != yes {
		t.Errorf("got %d ballots, or one that abstains", len(ballots))
	}
}
