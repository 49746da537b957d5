package round

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// maxRepeats is in how many of its turns a closer keeps a step's replies, before it begins again.
const maxRepeats = 3

// closer is this host's attempt to bring an overdue slot to an outcome. It only collects and passes on: voters
// check every step for themselves. It goes on where the last closer left off, and raises the view only if voters refuse.
type closer struct {
	sl    *slot
	turn  uint64
	calls quorum.Caller
	// began is when it last took the slot up, and calledAt when it last made a call.
	began, calledAt time.Duration
	// callsEnd is when the retries of calls end.
	callsEnd time.Duration
	// evidence is the newest view-change certificate known, and best the highest lock. Both are verified.
	evidence *tally.ViewChange
	best     *tally.Lock

	// recovered is set once it has fetched answers for restarted voters.
	recovered bool

	call *quorum.Call
	step *quorum.Shares
	// repeats counts the later turns in which the call was made again.
	repeats int
	// refusers holds the members that will not sign this step, and doubt the timer that gives the step up for that.
	refusers wire.Bits
	doubt    core.Timer
}

// close takes the slot up in a turn of this host's, unless another closer is at work on it. A turn that it took under a clock that was ahead does not count.
func (sl *slot) close(turn uint64) {
	c := sl.closer
	if sl.gone || (c != nil && c.turn >= turn && sl.turnIsNear(c.turn)) || sl.Place < 0 || sl.beyondRecovery() ||
		!sl.env.CatchUp.Complete() || sl.attended() || !sl.inShare(turn, 0) {
		return
	}
	if sl.Lock != nil && !sl.closing.lockChecked {
		sl.withCheckedLock(func() { sl.close(turn) })
		return
	}
	if c != nil && c.repeats < maxRepeats && c.call.View >= sl.View && c.call.Stage() >= sl.closing.attendance.stage {
		// The replies so far still count, and so do those that are on their way.
		c.turn = turn
		c.repeats++
		c.step.Relax()
		c.address(c.call)
		c.step.Caller = c.calls
		c.step.Ask(c.call)
		c.step.SumUp()
	} else {
		c.stop()
		c = &closer{sl: sl, turn: turn, evidence: sl.Evidence}
		sl.closer = c
		c.resume()
	}
	c.began, sl.auth.share.spent = sl.env.Now(), turn
	sl.attend(sl.Place, 0)
}

// justBegan reports whether the attempt, which may be nil, still takes up room. It goes by the time, since a notice can name any turn that is near.
func (c *closer) justBegan() bool {
	return c != nil && c.sl.env.Now()-c.began < turnLength(c.sl.Agreement)
}

func (c *closer) stop() {
	if c != nil && c.sl.closer == c {
		c.sl.closer = nil
		c.endStep()
	}
}

// yield gives way to a closer that has got further.
func (c *closer) yield(other *quorum.Call) {
	if c != nil && other.Stage() > c.call.Stage() {
		c.stop()
	}
}

func (c *closer) endStep() {
	c.step.Stop()
	if c.doubt != nil {
		c.doubt.Stop()
	}
	c.refusers, c.doubt = nil, nil
}

// next ends the last step, and makes call the present one.
func (c *closer) next(call *quorum.Call) {
	c.endStep()
	c.address(call)
	c.call, c.repeats = call, 0
}

func (c *closer) address(call *quorum.Call) {
	sl := c.sl
	// Replies that come after the retries have ended are lost, so the retries last longer as the slot grows older.
	lasting := min(max(2*quorum.Pace(sl.Agreement), 2*(sl.env.Now()-sl.closing.leftAt)), turnsBehind*turnLength(sl.Agreement))
	if c.callsEnd-sl.env.Now() < lasting*3/4 {
		c.calls, c.callsEnd = sl.auth.desk.NewCaller(sl.Agreement, lasting), sl.env.Now()+lasting
	}
	call.Slot, call.Turn, c.calls.Patience, c.calledAt = sl.Slot, c.turn, sl.patience(), sl.env.Now()
	sl.auth.address(call)
}

// resume repeats the last step that this host has voted in, if its view may still be open.
func (c *closer) resume() {
	last := c.sl.closing.last
	if last == nil || last.View < c.sl.View || last.View < c.evidence.View {
		c.changeView()
		return
	}
	call := *last
	c.vote(&call)
}

// changeView moves the voters to the view after the evidence, and goes on from their view changes.
func (c *closer) changeView() { c.poll(nil, nil, nil, c.propose) }

// poll collects view changes for the view after the evidence. With askers it asks for answers
// to their nonces. With their second answers instead, it hands both sets over.
func (c *closer) poll(askers wire.Bits, nonces []uint64, answers *tally.ViewChange, done func(*tally.ViewChange)) {
	cause := c.sl.cause
	call := &quorum.Call{Kind: quorum.CallPoll, Value: &cause, View: 1, ViewChange: c.evidence, Nonces: nonces, Answers: answers}
	if c.evidence != nil {
		call.View = c.evidence.View + 1
	}
	if answers != nil && c.best != nil {
		call.Carry(c.best)
	}
	var own *tally.Lock
	if c.sl.closing.lockChecked && c.sl.Lock.Rank() <= call.View {
		own = c.sl.Lock
	}
	call.Holds = own.Rank()
	c.next(call)
	p := &polling{closer: c, own: own, askers: askers, ranks: map[keys.Hash]uint64{}, restarted: map[int]uint64{}}
	p.Shares = c.calls.NewShares(p.onReply, func(certificates map[keys.Hash]tally.Certificate) {
		certified := &tally.ViewChange{View: call.View, Asked: call.Asks()}
		for digest, certificate := range certificates {
			certified.Groups = append(certified.Groups, tally.Group{Rank: p.ranks[digest], Certificate: certificate})
		}
		slices.SortFunc(certified.Groups, func(a, b tally.Group) int { return cmp.Compare(a.Rank, b.Rank) })
		done(certified)
	})
	p.Enough, p.Expect = p.suffice, c.calls.Expecting(tally.PurposeSignedShare, c.sl.ViewChangeDigest(call.View, call.Asks(), call.Holds))
	c.step = p.Shares
	p.Ask(call)
}

// propose has the voters endorse the highest lock that is known, or else a failure.
func (c *closer) propose(certified *tally.ViewChange) {
	sl := c.sl
	c.evidence = certified
	failure := sl.cause
	if failure.Saved() {
		failure.Tally = nil
	}
	// If a failure has not got through by now, too many others may have stopped.
	// But a ceded slot stays open until the next term runs, so there must be some sign of a handover.
	promised := sl.promised()
	handsOver := sl.closing.othersStopped || sl.auth.terms.Starts().Last().Term > sl.Slot.Term
	failure.Ceded = promised.MayCede && (promised.Stopped && !sl.auth.part.AwaitsRelease(sl.Slot) || handsOver && certified.View > 2)
	call := &quorum.Call{Kind: quorum.CallEndorse, Value: &failure, View: certified.View, ViewChange: certified}
	if c.best != nil {
		call.Carry(c.best)
	}
	c.vote(call)
}

// vote collects endorsements or commitments, and goes on to the outcome.
func (c *closer) vote(call *quorum.Call) {
	sl := c.sl
	c.next(call)
	if call.Kind == quorum.CallCommit {
		lock := call.Lock()
		c.step = c.calls.Certify(call, sl.ClosingDigest(sl.env.Chain, lock), c.onRefusal, func(committed tally.Certificate) { c.finish(lock, committed) })
		return
	}
	c.step = c.calls.Certify(call, sl.EndorseDigest(call.View, call.Value.Hash()), c.onRefusal, func(endorsed tally.Certificate) {
		lock := &tally.Lock{Value: *call.Value, View: call.View, Endorsed: endorsed}
		c.vote((&quorum.Call{Kind: quorum.CallCommit, View: call.View, ViewChange: call.ViewChange}).Carry(lock))
	})
}

func (c *closer) finish(lock *tally.Lock, committed tally.Certificate) {
	sl, t := c.sl, c.sl.auth.terms
	c.stop()
	if !lock.Ceded {
		sl.publish(c.calls, &tally.Record{Lock: *lock, Committed: committed})
		return
	}
	t.Cede(&tally.Handover{Slot: sl.Slot, Successor: t.Next(sl.Slot.Term), Stopped: committed, Only: lock}, sl.Slot.Number)
	c.calls.Announce(t.News(quorum.CallTerms, sl.Slot.Number), sl.auth.terms.Concerned(t.Next(sl.Slot.Term))...)
}

// onRefusal changes the view if those who refuse leave no quorum. If they are fewer, the silent get some time, and more in each view.
func (c *closer) onRefusal(member int, report *quorum.Report) {
	sl := c.sl
	if report.Record != nil {
		c.onRecord(member, report.Record)
	}
	c.refusers.Add(member)
	sl.closing.othersStopped = sl.closing.othersStopped || report.Refusal == handingOver
	wait := quorum.Pace(sl.Agreement) / 2 << min(c.call.View-1, maxDoublings)
	if !sl.quorumWithout(c.refusers) {
		wait = 0
	} else if c.doubt != nil {
		return
	}
	if c.doubt != nil {
		c.doubt.Stop()
	}
	c.doubt = sl.env.After(wait, c.changeView)
}

// onRecord passes on a slot's outcome, if a voter already has it.
func (c *closer) onRecord(member int, record *tally.Record) {
	sl := c.sl
	if record.Slot.Number != sl.Slot.Number || sl.gone || sl.offered > 0 {
		return
	}
	sl.auth.offerFrom(sl.Members[member].Host, record, func() {
		if kept := sl.auth.history.Record(sl.Slot.Number); kept != nil && !sl.closing.told {
			sl.closing.told = true
			sl.publish(c.calls, kept)
		}
	})
}
