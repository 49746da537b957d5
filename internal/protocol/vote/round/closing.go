package round

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// maxRaises is how often one closer may raise a voter's view in two paces.
// An honest one needs at most three, and a liar must not outrun everyone else for ever.
const maxRaises = 3

// recordSenders is about how many voters answer a closer with the slot's record, if all have it. One would do, and each may have to flood it.
const recordSenders = 16

// volunteers leaves a slot's first calls to chance, which trebles with each. If more come, this host may be the only one that has the record.
func (a *authority) volunteers(electorate tally.Agreement) bool {
	number, members, senders := electorate.Slot.Number, len(electorate.Members), recordSenders
	for i, asked := range a.askedFor {
		if !asked.Has(number) {
			a.askedFor[i] = asked.Overstated(history.Span{From: number, Below: number + 1})
			return members <= senders || a.env.Rand.IntN(members) < senders
		}
		senders *= 3
	}
	return true
}

// closing is what surrounds a voter's agreement in the views after the opener's.
type closing struct {
	// fetchedAt is when history was last asked for the outcome, or 0.
	fetchedAt time.Duration
	left      bool
	leftAt    time.Duration
	// waiting holds each closer's last call that came before the deadline on this host's clock, or during a job for the slot.
	waiting map[core.HostID]func()
	// lockChecked is false for a lock from the opener or from disk.
	lockChecked bool
	raises      map[core.HostID][]time.Duration
	// last is the last call to endorse or commit that this host has obeyed.
	last *quorum.Call

	attendance attendance
	// notified is the last turn whose closer was told of the slot.
	notified uint64
	// Notices have gone unanswered since notifiedAt. After a deadline of that the slot gives way to others, at gaveWayAt.
	notifiedAt, gaveWayAt time.Duration
	// blamedAt is when a path was last blamed for the silence that followed.
	blamedAt time.Duration
	// told is set once this host, as a closer, has passed on an outcome that a voter had.
	told bool
	// othersStopped is set once a voter has refused it a step, and said that it has left the term.
	othersStopped bool
}

func (c *closing) putOff(closer core.HostID, call func()) {
	if c.waiting == nil {
		c.waiting = map[core.HostID]func(){}
	}
	c.waiting[closer] = call
}

func (sl *slot) answerWaitingCalls() {
	for _, closer := range slices.Sorted(maps.Keys(sl.closing.waiting)) {
		sl.env.After(0, sl.closing.waiting[closer])
	}
	sl.closing.waiting = nil
}

// jobDone ends a job that busy counted.
func (sl *slot) jobDone() {
	sl.busy--
	sl.answerWaitingCalls()
}

// onCloserCall verifies all that a call rests on, so that the state then changes in one step.
func (sl *slot) onCloserCall(req request, c *quorum.Call) {
	if sl.gone || sl.Members[closerOf(sl.Agreement, c.Turn)].Host != req.Caller || !sl.turnIsNear(c.Turn) || !sl.auth.desk.Charge(req.Caller, quorum.SigningCost) {
		return
	}
	sl.verifyCall(req, c)
}

// verifyCall takes one call at a time, so that closers who ask for the same cost one check between them.
func (sl *slot) verifyCall(req request, c *quorum.Call) {
	if sl.gone || sl.barred() != "" {
		return
	}
	if sl.busy > 0 || (!sl.closing.left && c.ViewChange == nil) {
		sl.closing.putOff(req.Caller, func() { sl.verifyCall(req, c) })
		return
	}
	checks, sums := sl.unverified(c)
	obey := func() { sl.withCheckedLock(func() { sl.obey(req, c) }) }
	if len(checks) == 0 {
		obey()
		return
	}
	sl.busy++
	sl.auth.desk.CheckFor(req.Caller, checks, sums, func(err error) {
		sl.jobDone()
		if err == nil && !sl.gone {
			obey()
		}
	})
}

// unverified returns the checks that a call needs, and how many sums they hold. It leaves out what this host has checked before.
func (sl *slot) unverified(c *quorum.Call) (checks []quorum.Claimer, sums int) {
	if last := sl.closing.last; last != nil && last.Kind == quorum.CallEndorse && last.Stage() == c.Stage() && last.Value.Hash() == c.Value.Hash() {
		return nil, 0
	}
	add := func(certificate *tally.ViewChange) {
		checks = append(checks, quorum.ViewChangeClaims(sl.Agreement, certificate))
		sums += len(certificate.Groups)
	}
	recovers := c.Answers != nil && sl.recovering()
	if shown, held := c.ViewChange, sl.Evidence; shown != nil {
		// A certificate that only shows a quorum in some view is no news to a host that has seen one there.
		old := held != nil && shown.View <= held.View && c.Kind != quorum.CallEndorse && !recovers
		if !old && (held == nil || !slices.Equal(tally.Encode(shown), tally.Encode(held))) {
			add(shown)
		}
	}
	if recovers {
		add(c.Answers)
	}
	if lock := c.Lock(); lock != nil && !sl.knowsLock(c) {
		checks, sums = append(checks, sl.lockClaims(lock)), sums+1
	}
	return checks, sums
}

func (sl *slot) lockClaims(lock *tally.Lock) quorum.Claimer {
	return quorum.ValueClaims(&lock.Value, sl.knows(&lock.Value), lock.Claims)
}

// knowsLock reports whether this host has verified a lock that is as good as the call's.
func (sl *slot) knowsLock(c *quorum.Call) bool { return sl.closing.lockChecked && sl.HasLock(c.Lock()) }

// withCheckedLock calls then once this host's own lock is known to be true, or has been discarded.
func (sl *slot) withCheckedLock(then func()) {
	own := sl.Lock
	if own == nil || sl.closing.lockChecked {
		then()
		return
	}
	sl.busy++
	sl.auth.desk.CheckFor(sl.env.Self, []quorum.Claimer{sl.lockClaims(own)}, 0, func(err error) {
		sl.jobDone()
		if sl.gone || errors.Is(err, manifest.ErrCannotJudge) {
			return
		}
		if sl.Lock == own && err != nil {
			sl.DiscardLock()
		}
		sl.closing.lockChecked = true
		then()
	})
}

// obey puts a closer's verified call to the agreement, and sends what that allows.
func (sl *slot) obey(req request, c *quorum.Call) {
	// A certificate shows that a quorum has left the opener's view, whatever this host's clock says.
	sl.leave()
	sl.closing.lockChecked = true
	if sl.barred() != "" || (c.View > sl.View && !sl.mayRaise(req.Caller)) {
		return
	}
	var out agreement.Output
	var wrap *quorum.Report
	switch c.Kind {
	case quorum.CallPoll:
		if c.Answers != nil && !sl.beyondRecovery() {
			sl.Recover(c.AsAnswers(), sl.env.Culprits(sl.Agreement))
		}
		out = sl.AnswerPoll(c.View, c.ViewChange, c.Asks())
		wrap = &quorum.Report{Slot: sl.Slot}
		if sl.Lock.Rank() != c.Holds {
			wrap.Lock = sl.Lock
		}
	case quorum.CallEndorse:
		if c.Rank == 0 && !c.Value.Ceded && sl.auth.part.AwaitsRelease(sl.Slot) { // The next closer asks again.
			return
		}
		out = sl.Endorse(c.AsProposal(), sl.promised())
	default:
		if c.Value.Ceded && sl.auth.terms.Next(sl.Slot.Term) == 0 { // The commitment must name the next term's manifest.
			return
		}
		out = sl.Commit(c.Lock(), c.ViewChange)
		out.Sign = sl.ClosingDigest(sl.env.Chain, c.Lock())
	}
	if c.View == sl.View && sl.attend(closerOf(sl.Agreement, c.Turn), c.Stage()) && req.Caller != sl.env.Self {
		sl.closer.yield(c)
	}
	switch out.Refusal {
	case agreement.Signs:
		sl.remember(c)
		sl.promise(req, out, wrap)
	case agreement.Restarted:
		sl.refuse(req, &quorum.Report{Nonce: sl.Nonce()})
	case agreement.Overtaken, agreement.Forbidden:
		report := &quorum.Report{Evidence: sl.Evidence}
		if c.Kind == quorum.CallEndorse && sl.auth.part.StoppedAt(sl.Slot) {
			report.Refusal = handingOver
		}
		sl.refuse(req, report)
	}
}

// remember keeps a call that a later closer can repeat. It puts in this host's own certificates wherever the call's may be unchecked.
func (sl *slot) remember(c *quorum.Call) {
	if c.Kind == quorum.CallPoll || (sl.closing.last != nil && sl.closing.last.Stage() >= c.Stage()) {
		return
	}
	kept := *c
	kept.Answers, kept.Nonces = nil, nil
	if c.Kind == quorum.CallCommit {
		kept.ViewChange = sl.Evidence
	}
	if c.Rank > 0 && sl.HasLock(c.Lock()) {
		kept.Carry(sl.Lock)
	}
	sl.closing.last = &kept
}

func (sl *slot) mayRaise(closer core.HostID) bool {
	now := sl.env.Now()
	recent := slices.DeleteFunc(sl.closing.raises[closer], func(at time.Duration) bool { return now-at > 2*quorum.Pace(sl.Agreement) })
	if sl.closing.raises == nil {
		sl.closing.raises = map[core.HostID][]time.Duration{}
	}
	may := len(recent) < maxRaises
	if may {
		recent = append(recent, now)
	}
	sl.closing.raises[closer] = recent
	return may
}

// beyondRecovery reports whether this host is an only voter that cannot know what it went on to sign. Its disk may be a backup from
// the middle of the round, and nobody else can speak for it. A lock, or the opener's word that it gave up, leaves only one outcome.
// So does an earlier term's round from before this one's start, where it can have saved nothing.
func (sl *slot) beyondRecovery() bool {
	gaveUp := sl.cause.Tally != nil && sl.cause.Tally.Failed()
	start, _ := sl.auth.terms.Certified().Start(sl.Slot.Term)
	ceded := sl.cause.Motion.Slot.Term < sl.Slot.Term && sl.Slot.Number < start
	return len(sl.Members) == 1 && sl.recovering() && sl.Lock == nil && !gaveUp && !ceded
}
