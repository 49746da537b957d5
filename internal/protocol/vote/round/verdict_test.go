package round_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// sevenVote is a world whose records the public verifier can check.
func sevenVote(t *testing.T, permille int, votes ...int) *world {
	body := sim.Layout(complete(7))
	body.Authorities[0].WinPermille = permille
	w := worldOf(t, sim.Options{Body: body, Suite: keys.Standard})
	w.choose = func(agent manifest.AgentID) int { return votes[agent] }
	return w
}

func (w *world) verified(r round.Result) *verify.Outcome {
	network := sure(verify.Open(w.Chain.Latest().NetworkID().String(), w.Chain.Latest().File()))
	return sure(network.Outcome(tally.Encode(r.Record)))
}

func (w *world) tallyOf(q tally.Question) round.Result {
	return w.want(round.Saved, sure(w.try(0, q)).Motion.Slot.Number, 3*period, 0)
}

func TestOpenerWinsNoVoteByCallingItAnAmount(t *testing.T) {
	tooltest.Slow(t)
	const hold, shed = 0, 1
	for _, permille := range []int{500, 750} {
		w := sevenVote(t, permille, shed, shed, shed, hold, hold, hold, hold)
		r := w.rogue()
		q := tally.Question{ID: "m", Options: []string{"hold", "shed"}, ValidFor: time.Minute, Ordered: true}
		m := &tally.Motion{Slot: r.Slot, Question: q, Opened: r.env.Wall(), VoteWithin: period / 2}
		m.Sign(r.env.Sign)
		lock := &tally.Lock{Value: *r.tally(m, r.ballots(m, 0, 1, 2, 3, 4, 5, 6)[:5])}
		lock.Endorsed = sure(r.AddSignedShares(r.endorsements(&lock.Value, 1, 2, 3, 4, 5, 6)))
		committed := sure(r.AddSignedShares(r.signedShares((&quorum.Call{Kind: quorum.CallCommit}).Carry(lock), 1, 2, 3, 4, 5, 6)))
		r.ask(quorum.OutcomeCall(&tally.Record{Lock: *lock, Committed: committed}), 1, 2, 3, 4, 5, 6)

		o := w.verified(w.want(round.Saved, r.Slot.Number, period))
		least, _ := o.AllowsAtLeast("main", q.Options, o.Opened)
		if o.Winner == "shed" || least == "shed" || o.Allows("main", "shed", o.Opened) == nil || o.Allows("main", "hold", o.Opened) == nil {
			t.Errorf("share %d: four of seven voted hold, and the verifier says %s", permille, o.Explain(o.Opened))
		}
	}
}

func TestVoteOfTheOtherKindIsRefusedAndSpendsNothing(t *testing.T) {
	for _, ordered := range []bool{false, true} {
		w := newWorld(t, 4)
		w.choose = func(manifest.AgentID) int { return silent }
		w.nextSlot()
		slot := sure(w.try(0, tally.Question{ID: "m", Options: []string{"0", "1"}, Ordered: ordered})).Motion.Slot.Number
		w.Run(period / 10)
		w.Hosts[1].Do(func(n *node.Node) {
			right, wrong := n.Rounds.Vote, n.Rounds.VoteAmount
			if ordered {
				right, wrong = wrong, right
			}
			if verdict, why := wrong(1, 0, slot, 1); verdict != round.Refused || why == "" {
				t.Errorf("ordered %t: a vote of the other kind got %v %q", ordered, verdict, why)
			}
			if verdict, why := right(1, 0, slot, 1); verdict != round.Counted {
				t.Errorf("ordered %t: the right vote then got %v %q", ordered, verdict, why)
			}
		})
	}
}

func TestNoHostVotesUnderTheCountingRuleOfAnEarlierRelease(t *testing.T) {
	w := newWorld(t, 7)
	r := w.rogue()
	m := &tally.Motion{Slot: r.Slot, Question: question("m"), Opened: r.env.Wall(), VoteWithin: period / 2, Legacy: true}
	m.Sign(r.env.Sign)
	for _, reply := range r.ask(&quorum.Call{Kind: quorum.CallMotion, Slot: m.Slot, Value: &tally.Value{Slot: m.Slot, Motion: m}}, 1, 2, 3, 4, 5, 6) {
		if reply.Ballot != nil {
			t.Errorf("host %d gave a ballot", reply.Ballot.Statement.Host)
		}
	}
	w.want(round.Failed, m.Slot.Number, 3*period, 1)
}

func TestSlowBallotsRaiseNoAmount(t *testing.T) {
	w := sevenVote(t, 500, 1, 1, 1, 0, 0, 0, 0)
	w.nextSlot()
	w.stall(5, 1500*time.Millisecond)
	w.stall(6, 1500*time.Millisecond)
	if r := w.tallyOf(tally.Question{ID: "m", Options: []string{"none", "stage-1", "stage-2"}, Ordered: true}); r.Count.Winner != 0 {
		t.Errorf("four of seven want none, and votes %v gave %+v", r.Count.Votes, r.Count.Verdict)
	}
}

func TestSplitAmountStillCertifiesItsLowerBound(t *testing.T) {
	w := sevenVote(t, 500, 3, 3, 3, 6, 6, 6, 0)
	w.Hosts[6].Crash()
	w.nextSlot()
	steps := []string{"0", "10", "20", "30", "40", "50", "60", "70"}
	o := w.verified(w.tallyOf(tally.Question{ID: "m", Options: steps, Ordered: true}))
	if least, err := o.AllowsAtLeast("main", steps, o.Opened); least != "30" || o.Verdict != verify.Inconclusive || o.Amount.AtMost != "60" {
		t.Errorf("got at least %q (%v) from: %s", least, err, o.Explain(o.Opened))
	}
	_, exact := o.AllowsAmount("main", steps, o.Opened)
	_, otherSteps := o.AllowsAtLeast("main", steps[:7], o.Opened)
	_, expired := o.AllowsAtLeast("main", steps, o.Expires.Add(time.Second))
	_, otherAuthority := o.AllowsAtLeast("north", steps, o.Opened)
	for i, err := range []error{o.Allows("main", "30", o.Opened), exact, otherSteps, expired, otherAuthority} {
		if !errors.Is(err, verify.ErrDoNotAct) {
			t.Errorf("demand %d gave %v", i, err)
		}
	}
}

func TestTallyIsUndecidedOnlyIfNoOptionCouldWin(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		last int
		down bool
		want verify.Verdict
	}{
		"the last agent abstains":  {tally.Abstain, false, verify.Undecided},
		"the last agent is silent": {silent, false, verify.Inconclusive},
		"the last host is down":    {tally.Abstain, true, verify.Inconclusive},
	} {
		w := sevenVote(t, 500, yes, yes, yes, no, no, no, c.last)
		if c.down {
			w.Hosts[6].Crash()
		}
		w.nextSlot()
		if o := w.verified(w.tallyOf(question("m"))); o.Verdict != c.want || o.Winner != "" || o.Allows("main", "", o.Opened) == nil {
			t.Errorf("%s: %s", name, o.Explain(o.Opened))
		}
	}
}

func TestSlowHostStillGivesItsAgentsTheirTime(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct {
		fromHost     int
		stall, think time.Duration
	}{{7, time.Second, 200 * time.Millisecond}, {7, 500 * time.Millisecond, 700 * time.Millisecond}, {4, 1300 * time.Millisecond, 300 * time.Millisecond}} {
		w := newWorld(t, 10)
		w.choose = func(manifest.AgentID) int { return silent }
		for host, h := range w.Hosts {
			h.Do(func(n *node.Node) {
				n.Rounds.Motions.Watch(func(open round.Open) {
					n.Env.After(c.think, func() {
						n.Rounds.Vote(manifest.AgentID(host), 0, open.Motion.Slot.Number, []int{no, yes}[min(1, host/4)])
					})
				})
			})
		}
		w.nextSlot()
		for host := c.fromHost; host < 10; host++ {
			w.stall(host, c.stall)
		}
		if r := w.tallyOf(question("m")); r.Count.Winner != yes {
			t.Errorf("%+v: %s, with votes %v and %d silent", c, r.Reason, r.Count.Votes, r.Count.Silent)
		}
	}
}
