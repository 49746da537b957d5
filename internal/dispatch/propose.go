package dispatch

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const (
	// glanceEvery is the pause between two looks for something that is about to come.
	glanceEvery = 10 * time.Millisecond
	// answerWithin is how long an order waits for the gateways to answer a roll call.
	answerWithin = 2 * time.Second
)

var (
	errAbstained   = errors.New("gateways abstain while they start or if their release is too old, and other programs know no steps")
	errHeld        = errors.New("gateways hold any close during a sag or a stand-down or with a dead meter, and any trip beyond the limit")
	errOutdated    = errors.New("the plan has changed while the step waited for its round")
	errRoundFailed = errors.New("the step's round has failed")
)

// notAgreed explains a tally that Switch has not won.
func notAgreed(r *client.Result) error {
	votes := r.GetVotes()
	why := errAbstained
	if votes[1] > 0 {
		why = errHeld
	}
	return fmt.Errorf("only %d of %d voters agreed to the step, and %d voted to hold: %w. Each logs its reason", votes[0], r.GetElectorate(), votes[1], why)
}

func newID(notes step.Notes) string { return notes.MotionID(rand.Text()[:10]) }

// put returns once a motion's round has opened.
func (p *post) put(ctx context.Context, dispatcher string, body []byte, undated string, urgent bool) (slot uint64, id string, err error) {
	agent := p.Dispatchers[dispatcher]
	if id, err = agent.Dated(ctx, p.authority, undated); err != nil {
		return 0, "", err
	}
	opening, err := agent.Propose(ctx, &client.Proposal{
		Authority: p.authority, Id: id, Body: body, Options: step.Options(), ValidForMs: uint32(step.ValidFor.Milliseconds()), Urgent: urgent,
	})
	return opening.GetSlot(), id, err
}

// await returns once something holds of the desk, or ctx has ended.
func (p *post) await(ctx context.Context, every time.Duration, holds func(*desk.Desk, time.Time) bool) {
	for so := false; ctx.Err() == nil; pause(ctx, every) {
		if p.at(func(d *desk.Desk, now time.Time) { so = holds(d, now) }); so {
			return
		}
	}
}

// callRoll asks the gateways for their reports if the desk has only just started, so that it picks no feeder blindly.
func (p *post) callRoll(ctx context.Context, dispatcher string) {
	var unheard bool
	if p.at(func(d *desk.Desk, now time.Time) { unheard = d.Unheard(now) }); !unheard || time.Since(p.rollCalled) < decideWithin {
		return
	}
	opening, cancel := context.WithTimeout(ctx, decideWithin/2)
	defer cancel()
	if _, _, err := p.put(opening, dispatcher, []byte(step.RollCall), newID(step.Notes{}), true); err != nil {
		return // A shed waits for no report.
	}
	p.rollCalled = time.Now()
	brief, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	p.await(brief, glanceEvery, func(d *desk.Desk, now time.Time) bool { return !d.Unheard(now) })
}

// decide gives a step one round. While it waits for that, it is dropped as soon as it no longer stands as planned.
func (p *post) decide(ctx context.Context, dispatcher string, s *step.Step, stands func(*desk.Desk, time.Time) bool) (*client.Result, error) {
	waiting, drop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		p.await(waiting, lookEvery/2, func(d *desk.Desk, now time.Time) bool { return !stands(d, now) })
		drop(errOutdated)
	})
	slot, id, err := p.put(waiting, dispatcher, s.Body(), newID(s.Notes), len(s.Open) > 0)
	drop(nil)
	watching.Wait()
	// A step that a directive or a roll call has passed is planned again.
	if err != nil && errors.Is(context.Cause(waiting), errOutdated) || connect.CodeOf(err) == connect.CodeAborted {
		return nil, errOutdated
	} else if err != nil {
		return nil, err
	}
	return p.awaitTally(ctx, dispatcher, slot, id, s.Body())
}

func (p *post) awaitTally(ctx context.Context, dispatcher string, slot uint64, id string, body []byte) (*client.Result, error) {
	for every := glanceEvery; ; every = min(every+glanceEvery, lookEvery) {
		pause(ctx, every)
		switch r, err := p.Dispatchers[dispatcher].Result(ctx, p.authority, slot); {
		case err != nil:
			return nil, errors.Join(client.ErrUncertain, err)
		case r.GetState() == client.Saved && r.GetMotion().GetId() == id && bytes.Equal(r.GetMotion().GetBody(), body):
			return r, nil
		case r.GetState() == client.Saved, r.GetState() == client.Failed, r.GetState() == client.Empty, r.GetGivenUp():
			return nil, fmt.Errorf("%w in slot %d: %s", errRoundFailed, slot, r.GetReason())
		}
	}
}

// propose returns once the desk has the saved step.
func (p *post) propose(ctx context.Context, dispatcher string, s *step.Step, stands func(*desk.Desk, time.Time) bool) (slot uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, decideWithin)
	defer cancel()
	held := func(d *desk.Desk, _ time.Time) { d.Held() }
	result, err := p.decide(ctx, dispatcher, s, stands)
	switch {
	case errors.Is(err, client.ErrUncertain):
		return 0, fmt.Errorf("the step's round has no outcome yet, and may still be saved: %w", err)
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		p.at(held)
		return 0, err
	case err != nil:
		return 0, err
	case result.GetWinner() != step.Switch:
		p.at(held)
		return 0, notAgreed(result)
	}
	p.Log.Info("step saved", siem.Dispatch.By(dispatcher), "slot", result.GetSlot(), "ordered_mw", step.MW(s.Order.KW), "opens", len(s.Open), "keeps", len(s.Keep))
	var replaced bool
	p.await(ctx, glanceEvery, func(d *desk.Desk, _ time.Time) (known bool) {
		known, replaced = d.Fate(s, result.GetSlot())
		return known
	})
	if replaced && s.Ask != nil {
		return 0, errors.New("another dispatcher has just given an order, which ends the asking")
	}
	return result.GetSlot(), nil
}
