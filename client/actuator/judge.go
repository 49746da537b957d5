package actuator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// maxUnjudged bounds the results that are kept without a verdict. The newest stay, and the rest are left to the reading of the slots.
	maxUnjudged = 64
	// judgeWithin is how long a result may lack its verdict before that is trouble. Any handover holds some up for a moment.
	judgeWithin = 2 * time.Second
)

// unjudged is a result that the host calls saved, and that has not been verified.
type unjudged struct {
	*client.Result
	since time.Time
	why   error
}

// Trouble returns the results that the host calls saved and that cannot be verified, oldest first, and why the host's manifests
// are refused, if they are. Either means that orders may be passing this program by, so raise an alarm.
func (a *Actuator) Trouble() (results []*client.Result, refusal error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, slot := range slices.Sorted(maps.Keys(a.unjudged)) {
		if u := a.unjudged[slot]; time.Since(u.since) >= judgeWithin {
			results = append(results, u.Result)
		}
	}
	return results, a.refusal
}

// judgeAgain retries the results that lacked a manifest or a boundary. It does not leave them to the reading of the slots,
// since a listing waits for slots that are still open, and during a handover that can outlast an order.
// It takes the host's word for the expiry. By lying it could only withhold an order.
func (a *Actuator) judgeAgain(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, retryAfter, nil) {
		var results []*client.Result
		a.mu.Lock()
		for _, u := range a.unjudged {
			if !errors.Is(u.why, verify.ErrInvalid) && (a.clock.Own().Before(cmp.Or(u.GetExpires(), u.GetMotion().GetExpires()).AsTime()) || time.Since(u.since) < 2*judgeWithin) {
				results = append(results, u.Result)
			}
		}
		a.mu.Unlock()
		a.take(ctx, results)
	}
}

// take verifies the saved results, and queues the orders among them together. It reports whether all could be judged.
func (a *Actuator) take(ctx context.Context, results []*client.Result) bool {
	var outcomes []*verify.Outcome
	all := true
	for _, r := range results {
		a.noteUnused(r)
		if _, known := a.roundBefore(r.GetSlot()); known || r.GetState() != client.Saved {
			continue
		}
		if outcome, err := a.judgeResult(ctx, r); err == nil {
			outcomes = append(outcomes, outcome)
		} else {
			all = false
		}
	}
	a.queue(outcomes)
	return all
}

// judgeResult is judge, and keeps a saved result that gets no verdict.
func (a *Actuator) judgeResult(ctx context.Context, r *client.Result) (*verify.Outcome, error) {
	outcome, err := a.judge(ctx, r.GetEvidence())
	if err == nil {
		return outcome, nil
	}
	err = fmt.Errorf("slot %d of %q: %w", r.GetSlot(), a.config.Authority, err)
	if r.GetState() != client.Saved {
		return nil, err
	}
	if errors.Is(err, verify.ErrNoBoundary) {
		a.offerUnconfirmed(r.GetEvidence())
	}
	a.mu.Lock()
	first, again := a.unjudged[r.GetSlot()]
	if !again {
		first.since = time.Now()
	}
	a.unjudged[r.GetSlot()] = unjudged{r, first.since, err}
	if len(a.unjudged) > maxUnjudged {
		delete(a.unjudged, slices.Min(slices.Collect(maps.Keys(a.unjudged))))
	}
	a.mu.Unlock()
	if !again {
		a.complain(ctx, "the host's evidence is refused", err)
	}
	return nil, err
}

func (a *Actuator) offerUnconfirmed(evidence []byte) {
	network := a.newest.Load()
	if a.config.Unconfirmed == nil || network == nil {
		return
	}
	o, err := network.Provisional(evidence)
	if err != nil || !o.Unconfirmed {
		return
	}
	asIfConfirmed := *o
	asIfConfirmed.Unconfirmed = false
	inForce := !a.clock.Own().Before(o.InForceFrom()) && !a.Ageless(o.Opened) && !a.clock.Latest().After(a.Expires(o))
	if _, isOrder := a.subject(&asIfConfirmed); isOrder && inForce {
		a.config.Unconfirmed(o)
	}
}

// judge returns the outcome that evidence proves for the actuator's authority.
func (a *Actuator) judge(ctx context.Context, evidence []byte) (*verify.Outcome, error) {
	outcome, err := a.outcome(evidence)
	if errors.Is(err, verify.ErrCannotJudge) {
		if err := a.loadManifests(ctx); err != nil {
			return nil, err
		}
		outcome, err = a.outcome(evidence)
	}
	return outcome, err
}

func (a *Actuator) outcome(evidence []byte) (*verify.Outcome, error) {
	a.mu.Lock()
	network := a.network
	a.mu.Unlock()
	if network == nil {
		return nil, fmt.Errorf("%w: the host has given no manifest", verify.ErrCannotJudge)
	}
	o, err := network.Outcome(evidence)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	err = a.noteTerm(network)
	a.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if o.Authority != a.config.Authority {
		return nil, fmt.Errorf("%w: it is of authority %q", verify.ErrInvalid, o.Authority)
	}
	// One that stays unconfirmed is no order, and holds up nothing once it has expired.
	if o.Unconfirmed && a.clock.Own().After(o.Expires) {
		return o, nil
	}
	// The manifest that replaces its term may be dated ahead of the clock, or one that caps it may be missing.
	if err := o.Allows(o.Authority, o.Winner, a.clock.Own()); errors.Is(err, verify.ErrCannotJudge) {
		return nil, err
	}
	return o, nil
}

// subject returns false for an outcome that is no order, or none for this program.
func (a *Actuator) subject(o *verify.Outcome) (string, bool) {
	timeless, now := *o, a.clock.Own() // Its own times are judged later.
	timeless.Opened, timeless.Expires = now, now
	allowsAmount := timeless.AllowsAmount
	if a.config.AtLeast {
		allowsAmount = timeless.AllowsAtLeast
	}
	_, noAmount := allowsAmount(a.config.Authority, a.config.Steps(o.Body), now)
	if noAmount != nil && o.Ordered && o.Winner != "" {
		if _, ours := a.config.Subject(o); ours {
			a.config.Log.Warn("an amount is no order: see Config.Steps", "slot", o.Slot, "id", o.ID, "error", noAmount)
		}
	}
	if noAmount != nil && timeless.Allows(a.config.Authority, o.Winner, now) != nil {
		return "", false
	}
	return a.config.Subject(o)
}

// queue takes in verified outcomes. None counts as known before Config.Seen has had it.
func (a *Actuator) queue(outcomes []*verify.Outcome) {
	if len(outcomes) == 0 {
		return
	}
	var orders []*verify.Outcome
	subjects := map[*verify.Outcome]string{}
	for _, o := range outcomes {
		if subject, isOrder := a.subject(o); isOrder {
			orders, subjects[o] = append(orders, o), subject
		} else if a.config.Stray != nil && !o.Unconfirmed && (o.Winner != "" || (o.Amount != nil && o.Amount.AtLeast != "")) {
			a.config.Stray(o)
		}
	}
	if len(orders) > 0 && a.config.Seen != nil {
		a.config.Seen(orders)
	}
	oldest, _ := a.window()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, o := range outcomes {
		if _, is := o.Step(); is {
			a.newestStep = max(a.newestStep, o.Slot)
		}
		_, again := a.known[o.Slot]
		a.known[o.Slot], a.settled[o.Slot] = o.Previous, true
		if !again && o.Slot >= a.firstRecent(0) {
			a.sight.last = time.Now()
		}
		delete(a.unjudged, o.Slot)
		a.unmark(o.Slot)
		if o.Slot >= oldest {
			a.beginBacklogAt(o.Slot)
		}
		if subject, isOrder := subjects[o]; isOrder && !again && a.waiting[o.Slot] == nil {
			a.await(o, subject)
			a.unused.slots = nil // That word is no promise, so no order goes by one from before its own tally.
		}
	}
	for _, o := range outcomes {
		if !a.settled[o.Previous] && o.Previous >= max(oldest, 1) {
			signal(a.reread) // A round has passed unseen, as while the host was cut off.
			signal(a.gap)
		}
	}
	a.state.compact(a.clock.Own(), oldest)
	signal(a.found)
}

// await has an order handed over or reported, unless it is finished. An expired one is noted too, since it supersedes older ones. It needs a.mu.
func (a *Actuator) await(o *verify.Outcome, subject string) {
	end := a.clock.End(o.Opened, o.Expires, a.HostAhead())
	// Of an order within a range nobody can tell whether it was handed over. If it seems to be in force, a clock has jumped, and it is reported.
	closed, inRange := a.state.closed(o)
	if closed || (inRange && a.clock.Left(o.Expires, end) < 0) {
		return
	}
	r := a.state.note(o, subject)
	if r.told {
		return
	}
	if r.Over || inRange {
		end = time.Now().Add(-time.Nanosecond)
	}
	r.end = end
	a.waiting[o.Slot] = &waiting{Outcome: o, record: r, subject: subject, found: time.Now()}
	if a.HostAhead() == 0 && !r.Over && !inRange && r.Begun == nil && time.Now().After(end) {
		r.unchecked = a.waiting[o.Slot]
	}
	if now := a.clock.Own(); now.Before(o.InForceFrom()) {
		a.config.Log.Error("order is dated ahead of this machine's clock, and must wait", "slot", o.Slot, "id", o.ID, "ahead", o.Opened.Sub(now))
	}
}
