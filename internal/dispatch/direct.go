package dispatch

import (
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
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// confirmWithin is how long a directive's giver waits for the gateways.
const confirmWithin = 10 * time.Second

// directed gives the desk the directives among some tallies.
func (p *post) directed(outcomes []*verify.Outcome) {
	for _, o := range outcomes {
		given, is := o.Directive()
		if !is {
			continue
		}
		then := p.orders.Load().FeedersAt(o.Opened)
		p.at(func(d *desk.Desk, now time.Time) {
			if err := step.Judge(given, d.Table, then); err == nil {
				d.Directed(given, now)
			}
		})
	}
}

// tend reads the directives from before the start, and then gives those that the desk finds due.
func (p *post) tend(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-p.caughtUp:
	}
	for read, began := false, p.Now(); ctx.Err() == nil; pause(ctx, lookEvery) {
		orders := p.orders.Load()
		if !read {
			brief, cancel := context.WithTimeout(ctx, retryAfter)
			read = orders.ReadPast(brief, time.Time{}, began) == nil
			cancel()
		}
		var next *step.Directive
		pruned := orders.PrunedBefore()
		p.at(func(d *desk.Desk, now time.Time) {
			d.PastRead, d.PrunedBefore = d.PastRead || read, pruned
			next = d.NextDirective(now)
		})
		if next == nil {
			continue
		}
		if err := p.enact(ctx, p.dispatchers[0], next); err != nil && ctx.Err() == nil {
			p.Log.Warn("a directive was not saved", "do", next.Do, "error", err)
		}
	}
}

// enact has a directive saved, and gives it its slot. It tries again while rounds fail, or voters are starting.
// A recap or an inherited hold gets no second round for that, since nobody has asked for it.
func (p *post) enact(ctx context.Context, dispatcher string, given *step.Directive) (err error) {
	ctx, cancel := context.WithTimeout(ctx, decideWithin)
	defer cancel()
	p.at(func(d *desk.Desk, now time.Time) { given.After = d.Board.Ahead(now) })
	for again := true; again && ctx.Err() == nil; {
		var slot uint64
		var id string
		var result *client.Result
		if slot, id, err = p.put(ctx, dispatcher, given.Body(), given.MotionID(rand.Text()[:10]), true); err == nil {
			result, err = p.awaitTally(ctx, dispatcher, slot, id, given.Body())
		}
		if err == nil && result.GetWinner() == step.Switch {
			given.Slot, given.Expires = slot, result.GetMotion().GetExpires().AsTime()
			p.Log.Info("directive saved", siem.Dispatch.By(dispatcher), "slot", slot, "do", given.Do, "feeders", given.Feeders)
			return nil
		} else if err == nil {
			err = notAgreed(result)
		}
		if again = errors.Is(err, errRoundFailed) || errors.Is(err, errAbstained) && given.Do != step.Recap && given.Do != step.Inherited; again {
			pause(ctx, lookEvery)
		}
	}
	if errors.Is(err, client.ErrUncertain) {
		return fmt.Errorf("its round has no outcome yet, and may still be saved: %w", err)
	}
	return errors.Join(err, ctx.Err())
}

// spare returns once the desk has the directives that an order asks for.
func (p *post) spare(ctx context.Context, dispatcher string, request *qmeshv1.OrderRequest) (err error) {
	var needed []*step.Directive
	p.at(func(d *desk.Desk, now time.Time) { needed, err = d.Sparing(dispatcher, request, now) })
	for _, given := range needed {
		if err := p.enact(ctx, dispatcher, given); err != nil {
			return fmt.Errorf("nothing was ordered, since the directive to %s feeders was not saved: %w", given.Do, err)
		}
		p.awaitDirective(ctx, given)
	}
	return err
}

// awaitDirective returns once the desk has a saved one, so that its next plan goes by it.
func (p *post) awaitDirective(ctx context.Context, given *step.Directive) {
	brief, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	p.await(brief, glanceEvery, func(d *desk.Desk, _ time.Time) bool { return d.Board.Newest.Slot >= given.Slot })
}

// direct takes its turn among the steps, but for a stand-down.
func (p *post) direct(ctx context.Context, dispatcher string, request *qmeshv1.DirectRequest) (response *qmeshv1.DirectResponse, err error) {
	endTurn := func() {}
	if request.GetAction() != qmeshv1.DirectRequest_ACTION_STAND_DOWN {
		waiting, cancel := context.WithTimeout(ctx, decideWithin)
		defer cancel()
		done, err := p.takeTurn(waiting)
		if err != nil {
			return nil, connect.NewError(connect.CodeFailedPrecondition, err)
		}
		p.callRoll(waiting, dispatcher)
		endTurn = sync.OnceFunc(done)
	}
	defer endTurn()
	var given *step.Directive
	if p.at(func(d *desk.Desk, now time.Time) { given, err = d.Direct(dispatcher, request, now) }); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	switch err := p.enact(ctx, dispatcher, given); {
	case errors.Is(err, client.ErrUncertain):
		return nil, connect.NewError(connect.CodeAborted, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	p.awaitDirective(ctx, given)
	endTurn()
	within := confirmWithin
	if given.Switches() { // Its breaker may move for as long as it is in force.
		within = max(0, min(given.Expires.Sub(p.Now()), step.Lapse)) + confirmWithin/2
	}
	brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), within)
	defer cancel()
	p.await(brief, 5*glanceEvery, func(d *desk.Desk, now time.Time) (final bool) {
		response, final = d.Outcome(given, now)
		return final || ctx.Err() != nil
	})
	if ctx.Err() != nil && !response.GetDone() { // An answer would say that it can do no more.
		return nil, connect.NewError(connect.CodeAborted, fmt.Errorf("it is saved in slot %d, and the wait for the gateways was cut short", given.Slot))
	}
	return response, nil
}
