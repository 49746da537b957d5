package round_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Host 3 is convicted after it has voted, and the tally follows at once. The votes are those of hosts 0, 1 and so on.
func TestVoterEndorsesOnlyATallyThatStandsWithoutItsCulprits(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		votes             []int
		ordered, endorsed bool
	}{
		"its quorum needs the culprit": {votes: []int{yes, yes, yes, yes, yes}},
		"its winner does":              {votes: []int{yes, yes, yes, yes, no, no, no}},
		"its being undecided does":     {votes: []int{0, 0, 0, 1, 1, 2, 2}},
		"its amount does":              {votes: []int{2, 2, 2, 2, 1, 1, 1}, ordered: true},
		"it has a ballot to spare":     {votes: []int{yes, yes, yes, yes, yes, yes}, endorsed: true},
		"the culprit was outvoted":     {votes: []int{yes, yes, yes, no, yes, no, no}, endorsed: true},
		"its amount has more backers":  {votes: []int{2, 2, 2, 2, 2, 1, 1}, ordered: true, endorsed: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWorld(t, 7).rogue()
			r.choose = func(agent manifest.AgentID) int { return c.votes[agent] }
			m := r.motion("shed")
			m.Options, m.Ordered = []string{"0", "1", "2"}, c.ordered
			m.Sign(r.env.Sign)
			value := r.tally(m, r.ballots(m, r.HostIDs()[:len(c.votes)]...))
			r.convict(3)
			if got := len(r.endorsements(value, 1, 2, 4, 5, 6)); got != either(c.endorsed, 5, 0) {
				t.Errorf("the tally has %d endorsements", got)
			}
		})
	}
}

func TestProofThatComesWhileTheDiskSyncsStopsTheEndorsement(t *testing.T) {
	r := newWorld(t, 4).rogue()
	m := r.motion("shed")
	value := r.tally(m, r.ballots(m, 1, 2, 3))
	voter, proof := r.world.Hosts[1], r.proofAgainst(3)
	voter.SyncDelay = 30 * time.Millisecond
	r.After(20*time.Millisecond, func() { voter.Do(func(n *node.Node) { n.Env.Standing.Report(proof) }) })
	if got := r.endorsements(value, 1, 2); len(got) != 1 || got[0].Statement.Host != 2 {
		t.Errorf("got %d endorsements, want only that of the voter with the quick disk", len(got))
	}
}

func TestLockIsFinishedThoughAVoterThatItNeedsIsConvicted(t *testing.T) {
	r := newWorld(t, 7).rogue()
	m := r.motion("shed")
	lock := &tally.Lock{Value: *r.tally(m, r.ballots(m, 1, 2, 3, 4, 5))}
	lock.Endorsed = sure(r.AddSignedShares(r.endorsements(&lock.Value, 1, 2, 3, 4, 5)))
	r.convict(3)
	if got := len(r.signedShares((&quorum.Call{Kind: quorum.CallCommit}).Carry(lock), 1, 2, 4, 5, 6)); got != 5 {
		t.Fatalf("the lock has %d commitments, want 5", got)
	}
	r.want(round.Saved, r.Slot.Number, 5*time.Second) // The opener keeps the record, so this is a closer's work.
}

func TestProofThatComesAfterTheMotionCostsNoRoundWhateverTheMotionsDate(t *testing.T) {
	for _, lead := range []time.Duration{0, 200 * time.Millisecond} {
		r := newWorld(t, 7).rogue()
		r.Run(300 * time.Millisecond)
		for _, h := range r.world.Hosts[1:] {
			h.ClockError = -lead
		}
		m := r.motion("honest")
		ballots := r.ballots(m, 0, 1, 2, 3, 4, 5, 6)
		r.convict(3)
		if got := len(r.endorsements(r.tally(m, ballots), 1, 2, 4, 5, 6)); got != 5 {
			t.Errorf("with the opener's clock %v ahead, the tally has %d endorsements, want 5", lead, got)
		}
	}
}

// strungOut returns sixteen voters whose ballots come one by one, a step apart.
func strungOut(t *testing.T, step time.Duration) *world {
	w := newWorld(t, 16)
	for _, h := range w.Hosts[1:] {
		w.Link(0, h.ID).Delay = 2*time.Millisecond + time.Duration(h.ID)*step/2
	}
	w.want(round.Saved, w.propose(0), period)
	return w
}

// exposeAtTheSigning gives all hosts the proofs against some, in the instant in which host 0 sends its next tally.
func (w *world) exposeAtTheSigning(culprits ...int) {
	intruder.Tap(w.Hosts[0].Node.Env, func(p intruder.Parcel) bool {
		if _, call := intruder.CallIn(p.Port, p.Payload); call != nil && call.Kind == quorum.CallEndorse && call.View == 0 {
			for _, culprit := range culprits {
				proof := w.proofAgainst(culprit)
				for _, h := range w.Hosts {
					w.After(0, func() { h.Do(func(n *node.Node) { n.Env.Standing.Report(proof) }) })
				}
			}
			culprits = nil
		}
		return p.Send(p.Payload)
	})
}

func TestFewConvictionsAtTheWorstMomentCostNoRound(t *testing.T) {
	tooltest.Slow(t)
	w := strungOut(t, 2*time.Millisecond)
	w.exposeAtTheSigning(1, 2, 3)
	got := w.want(round.Saved, w.propose(0), period/4)
	if counted := slices.Collect(got.Count.Members.All()); len(counted) != 14 {
		t.Errorf("the tally counts %v, want a quorum and three more", counted)
	}
}

func TestOpenerWaitsOnlyAMomentForSpareBallots(t *testing.T) {
	w := newWorld(t, 7)
	w.choose = func(agent manifest.AgentID) int { return either(agent < 5, yes, silent) }
	w.want(round.Saved, w.propose(0), 50*time.Millisecond, 0)
}

// Spare ballots are too far away to be waited for, until a round has been lost for want of them.
func TestMotionThatAConvictionSpoiledIsSavedInTheNextSlotThoughMoreFollow(t *testing.T) {
	tooltest.Slow(t)
	w := strungOut(t, 20*time.Millisecond)
	w.exposeAtTheSigning(1)
	w.nextSlot()
	slot := sure(w.try(0, question("shed"))).Motion.Slot.Number
	w.Run(period)
	if got := w.known(0, slot); got.State != round.Overdue || !strings.Contains(got.Reason, "quarantined host h1") {
		t.Errorf("at its deadline the round is %v: %s", got.State, got.Reason)
	}
	w.want(round.Failed, slot, period*3/4, 0)
	w.exposeAtTheSigning(2, 3, 4, 5)
	sure(w.try(0, question("shed")))
	if got := w.want(round.Saved, slot+1, period, 0); got.Late || got.Motion.ID != "shed" {
		t.Errorf("the next slot saves %q; late: %t", got.Motion.ID, got.Late)
	}
}

// The fifteen others would all have voted in time.
func TestOneConvictionCostsNoRoundThoughSpareBallotsAreFar(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN12", "want it certified as saved")
	w := strungOut(t, 20*time.Millisecond)
	w.exposeAtTheSigning(1)
	w.want(round.Saved, w.propose(0), 2*period, 0)
}

// A turn of closers is 270 ms. The slot would otherwise wait for the round of the next, which has just begun.
func TestSlotThatAConvictionSpoiledIsClosedInItsFirstTurn(t *testing.T) {
	tooltest.Slow(t)
	w := strungOut(t, 2*time.Millisecond)
	w.choose = func(agent manifest.AgentID) int { return []int{yes, no}[min(1, int(agent)/(len(w.Hosts)/2+1))] }
	w.exposeAtTheSigning(1)
	slot := w.propose(0)
	w.Run(period)
	w.want(round.Failed, slot, period/10, 0)
}
