package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	// rereadAfter is how often Decide reads the slots of a round that is late. An empty slot makes no event.
	rereadAfter = 250 * time.Millisecond
	// slotsAtOnce is how many it reads in one call.
	slotsAtOnce = 64
)

// ErrNotInForce marks a saved tally that is no ground for acting now: it has expired, it is unconfirmed, or it was opened
// under clocks that ran ahead, and its time has not come.
var ErrNotInForce = errors.New("the tally is not in force")

// ErrOvertaken means that a motion was not saved, and was not proposed again, since a later one of the same agent has had a round.
// The last tally is the one in force, so the host refuses that id from now on. If this motion should follow that one, give it a new id.
var ErrOvertaken = errors.New("the motion was overtaken")

// InForce returns nil only if a result is a saved tally that may be acted on at the given time.
// It takes the host's word: package verify checks the evidence.
func InForce(r *Result, now time.Time) error {
	switch {
	case r.GetState() != Saved:
		return fmt.Errorf("%w: slot %d has none", ErrNotInForce, r.GetSlot())
	case r.GetUnconfirmed():
		return fmt.Errorf("%w: its electorate is handing over, and has not confirmed it", ErrNotInForce)
	case r.GetExpires() == nil || now.Before(r.GetInForceFrom().AsTime()):
		return fmt.Errorf("%w: it was opened at %s, which is still to come", ErrNotInForce, r.GetMotion().GetOpened().AsTime().Format(time.RFC3339))
	case now.After(r.GetExpires().AsTime()):
		return fmt.Errorf("%w: it is old, and expired at %s", ErrNotInForce, r.GetExpires().AsTime().Format(time.RFC3339))
	}
	return nil
}

// Decide proposes a motion and returns its saved result, with evidence. It proposes the motion again only when
// the last attempt can never be saved, so its attempts never save two tallies. Voters refuse a saved id, within spec/limits.md.
// While a round is overdue, its fate is unknown, or its tally is unconfirmed and has not expired, Decide waits, so give it a context that ends.
// A tally that is not in force, such as that of an id which was saved long ago, comes with ErrNotInForce.
// An agent's motions are saved in the order in which they reached its host. Where that is no longer possible, as after an urgent one has gone first, Decide returns ErrOvertaken.
func (a *Agent) Decide(ctx context.Context, p *Proposal) (*Result, error) {
	result, err := a.decide(ctx, p)
	timedOut := result == nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
	// Voters that are copying ids say nothing, so no host can tell the proposer that its id was what they waited for.
	if timedOut && tally.DateOf(p.GetId()) == 0 {
		err = fmt.Errorf("%w; an undated id also waits while voters copy history, so ask a new question under a dated id (Agent.Dated, or `qmesh propose --dated`)", err)
	}
	return result, err
}

func (a *Agent) decide(ctx context.Context, p *Proposal) (*Result, error) {
	f := follower{agent: a, interest: &Interest{Results: true, Evidence: true, Authorities: []string{p.GetAuthority()}}}
	defer f.detach()
	// Take a cursor first, so that no result can slip by.
	if _, err := f.next(ctx); err != nil {
		return nil, err
	}
	var failure error
	var first time.Time
	connection, lastRound := a.conn.lastSession(), uint64(0)
	for {
		// A host that was away may have lost its disk, and with it the order of its proposals.
		if lastRound != 0 && connection.life.Err() != nil {
			if err := a.checkNotOvertaken(ctx, p, lastRound); err != nil {
				return nil, errors.Join(err, failure)
			}
		}
		t, err := a.attempt(ctx, p, &first)
		if connect.CodeOf(err) == connect.CodeAborted {
			err = fmt.Errorf("%w: %w", ErrOvertaken, err)
		}
		if err != nil && failure != nil {
			return nil, errors.Join(err, failure)
		} else if err != nil {
			return nil, err
		}
		result, err := t.await(ctx, &f)
		failure, lastRound = cmp.Or(t.failure, failure), cmp.Or(t.round, lastRound)
		if err == nil {
			result, err = t.awaitConfirmation(ctx, result)
		}
		if err != nil {
			return nil, errors.Join(ErrUncertain, err, failure)
		}
		if result != nil {
			return result, InForce(result, slices.MaxFunc([]time.Time{result.GetLearned().AsTime(), a.hostTime(ctx)}, time.Time.Compare))
		}
	}
}

// checkNotOvertaken returns nil once the slots after a motion's round are known to have no other of this agent's, or to have saved this one first.
func (a *Agent) checkNotOvertaken(ctx context.Context, p *Proposal, round uint64) error {
	who, err := a.Describe(ctx)
	for next, present := round+1, who.GetPresentSlots()[p.GetAuthority()]; err == nil && next <= present; {
		var results []*Result
		from := next
		results, err = a.Slots(ctx, p.GetAuthority(), from, uint32(min(present-from+1, slotsAtOnce)))
		for _, r := range results {
			m := r.GetMotion()
			switch same, state := m.GetId() == p.GetId(), r.GetState(); {
			case same && state == Saved: // Another program has proposed it too.
				return nil
			case r.GetSlot() != next:
			case m == nil && (state == CatchingUp || state == Overdue), same && state != Failed && !r.GetGivenUp():
			case m != nil && m.GetProposer() == who.GetAgent() && !same:
				return fmt.Errorf("%w: this agent's %q has had a round since, in slot %d", ErrOvertaken, m.GetId(), r.GetSlot())
			default:
				next++
			}
		}
		if err == nil && next == from {
			select {
			case <-ctx.Done():
				err = fmt.Errorf("slot %d may have this motion, or a later one of this agent: %w", next, ctx.Err())
			case <-time.After(rereadAfter):
			}
		}
	}
	return err
}

// hostTime is the latest that the host's clock can show, since that timed the round. If the host does not say, it is this machine's.
func (a *Agent) hostTime(ctx context.Context) time.Time {
	brief, cancel := context.WithTimeout(ctx, rereadAfter)
	defer cancel()
	asked := time.Now()
	who, err := a.Describe(brief)
	if err != nil || who.GetNow() == nil {
		return time.Now()
	}
	return who.GetNow().AsTime().Add(time.Since(asked))
}

// attempt is one proposal of a motion.
type attempt struct {
	*Proposal
	agent *Agent
	// Its round lies in a slot from first to last, if it has one. first moves up as slots are ruled out.
	first, last uint64
	// round is the slot in which it is known to have opened, or 0.
	round uint64
	// quietFor is how long to wait for an event before the slots are read.
	quietFor time.Duration
	repeated bool
	// failure says why its round failed.
	failure error
}

func (a *Agent) attempt(ctx context.Context, p *Proposal, first *time.Time) (*attempt, error) {
	before, err := a.Describe(ctx)
	if err != nil {
		return nil, err
	}
	opening, err := a.propose(ctx, p, first)
	if err == nil {
		t := &attempt{Proposal: p, agent: a, first: opening.GetSlot(), last: opening.GetSlot(), round: opening.GetSlot(), repeated: opening.GetRepeated()}
		// A repeated id is answered with its earlier round, whose event may be gone.
		if !t.repeated {
			t.quietFor = min(time.Until(opening.GetDeadline().AsTime()), time.Minute)
		}
		return t, nil
	}
	if !errors.Is(err, ErrUncertain) {
		return nil, err
	}
	// The proposal ended with its connection, so it cannot open after the slot that the host is in when it next answers.
	after, err := a.Describe(ctx)
	if err != nil {
		return nil, errors.Join(ErrUncertain, err)
	}
	from, to := before.GetPresentSlots()[p.GetAuthority()], after.GetPresentSlots()[p.GetAuthority()]
	if min(from, to) == 0 {
		return nil, fmt.Errorf("%w, and the agent may no longer propose to %q", ErrUncertain, p.GetAuthority())
	}
	return &attempt{Proposal: p, agent: a, first: min(from, to), last: max(from, to)}, nil
}

// await returns the attempt's saved result, or nil once there can be none.
func (t *attempt) await(ctx context.Context, f *follower) (*Result, error) {
	reread := time.Now().Add(t.quietFor)
	for t.first <= t.last {
		var results []*Result
		var err error
		if time.Now().Before(reread) {
			results, err = f.resultsUntil(ctx, reread)
		} else {
			results, err = t.readSlots(ctx)
			reread = time.Now().Add(rereadAfter)
		}
		if err != nil {
			return nil, err
		}
		for _, r := range results {
			ours := t.asks(r.GetMotion())
			switch {
			case r.GetSlot() != t.first:
			case r.GetState() == Saved && ours:
				return r, nil
			case r.GetState() == Archived:
				return nil, fmt.Errorf("slot %d has been archived", r.GetSlot())
			// A failure without evidence is only of the round that this host opened.
			case r.GetState() == Saved, r.GetState() == Empty, r.GetState() == Failed && (ours || len(r.GetEvidence()) > 0), r.GetGivenUp() && ours:
				if t.first++; ours {
					t.round, t.failure = r.GetSlot(), fmt.Errorf("its round in slot %d failed: %s", r.GetSlot(), r.GetReason())
				}
			}
		}
	}
	return nil, nil
}

// awaitConfirmation reads a tally again for as long as the end of a handover could still put it in force.
func (t *attempt) awaitConfirmation(ctx context.Context, r *Result) (*Result, error) {
	for r.GetUnconfirmed() && t.agent.hostTime(ctx).Before(r.GetMotion().GetExpires().AsTime()) {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("slot %d has a tally, which is in force if its electorate hands over before it expires: %w", r.GetSlot(), ctx.Err())
		case <-time.After(rereadAfter):
		}
		// A host that has restarted may know less for a while.
		if again, _ := t.agent.Result(ctx, t.GetAuthority(), r.GetSlot()); again.GetState() == Saved && t.asks(again.GetMotion()) {
			r = again
		}
	}
	return r, nil
}

// asks reports whether a motion is this proposal's. The id alone does not show that: another of the authority's hosts can put it on any text.
func (t *attempt) asks(m *Motion) bool {
	return m.GetId() == t.GetId() && bytes.Equal(m.GetBody(), t.GetBody()) && slices.Equal(m.GetOptions(), t.GetOptions()) && m.GetOrdered() == t.GetOrdered()
}

func (t *attempt) readSlots(ctx context.Context) ([]*Result, error) {
	if t.repeated { // A listing leaves out a slot that lies ahead of the clock.
		result, err := t.agent.Result(ctx, t.GetAuthority(), t.first)
		return []*Result{result}, err
	}
	request := &qmeshv1.ListSlotsRequest{Authority: t.GetAuthority(), FromSlot: t.first, Limit: uint32(min(t.last-t.first+1, slotsAtOnce)), Evidence: true}
	list, err := read(ctx, t.agent, qmeshv1connect.AgentServiceClient.ListSlots, request)
	return list.GetSlots(), err
}

// resultsUntil returns the results of the next batch, or none if it has not come by a given time.
func (f *follower) resultsUntil(ctx context.Context, until time.Time) ([]*Result, error) {
	brief, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	events, err := f.next(brief)
	if errors.Is(err, ErrGap) || (err != nil && brief.Err() != nil) { // The slots are read anyway.
		return nil, ctx.Err()
	}
	return events.GetResults(), err
}
