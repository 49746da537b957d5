package intake

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// Hosts that start together lose some of their first questions. So for startGrace a proposal waits for silent referees, and is not refused.
const startGrace = 10 * time.Second

var errNeverTried = errors.New("this host had not come to the proposal")

// queue holds this host's proposals to one authority: the urgent ones first, and each kind in the order of arrival.
type queue struct {
	*Intake
	authority manifest.AuthorityID
	waiting   []*Proposal
	timer     core.Timer
	// moved is when the queue last opened a round, or began to fill.
	moved time.Duration
	// due is when the timer should fire, and nothing opens before restsUntil.
	due, restsUntil time.Duration
	// arrivals numbers the places, which are in that order.
	arrivals uint64
	places   []*place
	traces   map[manifest.AgentID]*traces
	last     lastRound
	// fronts holds the arrival before which all of an agent's ids are passed, for places that are told of late.
	fronts     map[manifest.AgentID]uint64
	recoveries map[manifest.AgentID]*recovery
	// reading counts the pages that surveys wait for.
	reading int

	// copies are those that this host keeps, its own too. lastRow is the key of the last.
	copies  []*copied
	lastRow uint64
	// uncopied holds what it has yet to sign, copying says that it is about to, and signing holds what is being signed.
	uncopied []entry
	copying  bool
	signing  []*copied
	// authors holds who last signed for this host while each agent was here. Nothing signed after a move would count.
	authors map[manifest.AgentID]signing.Author
	resends resends
}

func (q *queue) add(p *Proposal) {
	if q.resume(p) {
		q.run()
		return
	}
	at, held := 0, 0
	for i, other := range q.waiting {
		if other.Urgent || !p.Urgent {
			at = i + 1
		}
		if other.line() == p.line() {
			held++
		}
	}
	if held >= maxWaiting {
		p.refuse(ErrFull)
		return
	}
	if len(q.waiting) == 0 {
		q.moved = q.env.Now()
	}
	p.queue, q.waiting = q, slices.Insert(q.waiting, at, p)
	q.restorePlace(p)
	q.run()
}

// run tries the first proposal that takes any slot, and each that names its own.
func (q *queue) run() {
	if q.timer != nil {
		q.timer.Stop()
	}
	// The host has been paused. Callers may have left meanwhile, and their connections have not been read yet.
	now := q.env.Now()
	if q.due != 0 && now-q.due > StallGap {
		q.restsUntil = now + StallGap
	}
	if q.due = 0; now < q.restsUntil {
		q.timer = q.env.After(q.restsUntil-now, q.run)
		return
	}
	wait, blocked := q.env.Manifest().Authorities[q.authority].Period, false
	unclaimed := false
	var surveying []line
	q.waiting = slices.DeleteFunc(q.waiting, func(p *Proposal) (answered bool) {
		anySlot := p.Slot == 0 && !p.place.passed // One that is passed takes no slot, and so waits for no other.
		if anySlot && (blocked || slices.Contains(surveying, p.line())) && !q.givesUpOn(p) {
			return false
		}
		if now < p.NotBefore {
			wait, blocked = min(wait, p.NotBefore-now), blocked || anySlot
			return false
		}
		if anySlot && q.awaitsRetry(p) {
			wait, blocked = min(wait, outcomePoll), true
			return false
		}
		if p.sentBack || p.Caller.Gone() {
			p.refuse(ErrGone)
			unclaimed = true
			return true
		}
		busy := q.try(p)
		if busy != nil {
			wait, blocked = min(wait, busy.RetryAfter), blocked || (anySlot && !busy.OnlyThis)
			if anySlot && errors.Is(busy, errSurveying) {
				surveying = append(surveying, p.line())
			}
		}
		return busy == nil
	})
	if len(q.waiting) > 0 {
		q.timer, q.due = q.env.After(wait, q.run), now+wait
	} else if unclaimed {
		q.rounds.Release(q.authority)
	}
}

// givesUpOn reports whether a proposal should wait no longer. A host that is able to open has had its turn long before this.
func (q *queue) givesUpOn(p *Proposal) bool {
	a := &q.env.Manifest().Authorities[q.authority]
	return !p.Patient && q.env.Now()-q.moved > time.Duration(2*len(a.Openers)+standby.MaxAhead)*a.Period+a.Deadline
}

// submit opens no round for a proposal that has been passed. Its caller may then give the order anew, so it is told only if the id is known not to be saved.
func (q *queue) submit(p *Proposal) (round.Opened, error) {
	if !p.place.passed && q.recovering(p) {
		return round.Opened{}, &round.BusyError{Reason: errRecovering, RetryAfter: outcomePoll}
	}
	if busy := q.awaitSurvey(p); busy != nil {
		return round.Opened{}, busy
	}
	if !p.place.passed {
		return q.rounds.Submit(&p.Proposal)
	}
	opened, err := q.rounds.Trace(q.authority, p.Question)
	if err == nil && !opened.Repeated {
		err = ErrPassed
	}
	return opened, err
}

// try answers a proposal, or returns why it must go on waiting.
func (q *queue) try(p *Proposal) *round.BusyError {
	env, slot := q.env, p.Slot
	if err := p.Caller.Allowed(); err != nil {
		p.refuse(err)
		return nil
	}
	if p.Until != 0 && env.Now() > p.Until {
		// The time errs early, so a caller that is still there may try again.
		why := cmp.Or(p.waitsFor, q.rounds.Hindrance(q.authority, p.Question.ID), errNeverTried)
		p.refuse(fmt.Errorf("%w in time: %w", ErrGaveUp, why))
		return nil
	}
	if p.Caller.Overtaken() {
		return q.sendBack(p)
	}
	a := &env.Manifest().Authorities[q.authority]
	opened, err := q.submit(p)
	if errors.Is(err, round.ErrAwaitsReferees) && env.Now() < startGrace {
		err = &round.BusyError{Reason: err, RetryAfter: outcomePoll, OnlyThis: true}
	}
	busy, isBusy := errors.AsType[*round.BusyError](err)
	switch {
	case isBusy && slot == 0 && q.givesUpOn(p):
		p.refuse(fmt.Errorf("%w: %w", ErrGaveUp, err))
		return nil
	case isBusy && (slot == 0 || errors.Is(err, errSurveying) || slot >= a.SlotAt(env.Wall().Add(busy.RetryAfter))):
		p.waitsFor = busy
		return busy
	case errors.Is(err, round.ErrNotItsTurn) && p.waitsFor == nil:
		q.rounds.ClaimNext(q.authority, p.Question.ID)
	case opened.Saved:
		q.forget(func(e *place) bool { return e == p.place })
	case err == nil:
		q.moved = env.Now()
		q.last = lastRound{p.place, opened.Motion.Slot.Number, opened.Deadline}
		q.noteRound(p.place)
		if m := opened.Motion; !opened.Repeated {
			env.Log.Info("round opened", siem.Proposal.By(p.Question.Proposer), "authority", a.Name, "slot", m.Slot.Number, "id", m.ID)
		}
	}
	p.Done(opened, err)
	return nil
}
