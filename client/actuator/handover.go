package actuator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/verify"
)

// askFor is how long an order holds up the others for word that no newer one has been saved.
const askFor = 400 * time.Millisecond

// waiting is an order that is neither finished nor over.
type waiting struct {
	*verify.Outcome
	record  *record
	subject string
	// found is when it was verified, and tried when it last failed or had to wait, by the monotonic clock.
	found, tried time.Time
	// resumed is set if it was begun before this start, and has not been handed back yet.
	resumed bool
	// disowned is set if it was begun under a Config by which it was an order, and is none now. It lapses.
	disowned bool
	// booked is set while it is recorded as begun, and has not been handed over. It is Run's own.
	booked bool
	// reported is set while it seems to have expired, and the program has been told.
	reported bool
	// held is set while it waits for word of newer ones.
	held bool
	// current asks, while it is held, whether all newer orders are known.
	current question
	// unconfirmed is why its last yes was only the host's word.
	unconfirmed error
}

// next returns the oldest order that is to be handed over or reported. One that has failed goes after those that have waited longer for a try.
func (a *Actuator) next() *waiting {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checkEnds()
	return a.first()
}

// first is next, under a.mu.
func (a *Actuator) first() (next *waiting) {
	for _, slot := range slices.Sorted(maps.Keys(a.waiting)) {
		w := a.waiting[slot]
		due := !a.clock.Own().Before(w.InForceFrom()) && (time.Since(w.tried) >= retryAfter || w.current.holds())
		if a.left(w) < 0 {
			checking := a.Ageless(w.Opened) && time.Since(w.found) < patience
			due = (!w.reported && !checking) || time.Now().After(w.record.end)
		}
		if due && (next == nil || w.tried.Before(next.tried)) {
			next = w
		}
	}
	return next
}

func (a *Actuator) left(w *waiting) time.Duration {
	if w.disowned || a.Ageless(w.Opened) {
		return -time.Nanosecond
	}
	return a.clock.Left(a.Expires(w.Outcome), w.record.end)
}

// handOver records that an order has begun before it calls act, and that it is finished after.
func (a *Actuator) handOver(ctx context.Context, w *waiting, act Action) error {
	// The state file may be an older copy, and no program can tell. So it is no witness of what was done before the start.
	doubted := w.Opened.Before(a.clock.Began())
	order := a.describe(ctx, w)
	var doubt error
	if !order.Superseded && a.left(w) >= 0 {
		doubt = a.askForNewer(ctx, w)
		order = a.describe(ctx, w)
		order.Unsure = !order.Superseded && (order.Unsure || doubt != nil)
		if !hostKnows(doubt) && !order.Superseded && (w.resumed || (doubted && !order.Interrupted)) && a.hold(ctx, w) {
			w.tried, w.held = time.Now(), true
			return nil
		}
	}
	asked := time.Now()
	if ctx.Err() != nil { // Were it recorded as begun, the next start would hold it as one that may be half done.
		return ctx.Err()
	}
	left := a.left(w)
	if ends := a.clock.Own().Add(left); order.Expires.Sub(ends) > time.Millisecond {
		shortened := *w.Outcome
		shortened.Expires, order.Outcome = ends, &shortened
	}
	log := a.config.Log.With("slot", order.Slot, "id", order.ID, "winner", order.Winner)
	if left < 0 {
		if !w.reported && order.Interrupted {
			log.Warn("order expired unfinished", "interrupted", order.Interrupted)
		}
		return a.lapse(w, order)
	}
	inForce, cancel := context.WithDeadline(ctx, asked.Add(left))
	defer cancel()
	if err := a.begin(w, order); err != nil || inForce.Err() != nil {
		return err
	}
	order.Interrupted = order.Interrupted || doubted
	log.Info("order begun", "superseded", order.Superseded, "interrupted", order.Interrupted, "unsure", order.Unsure)
	if !order.Superseded && age(asked) > justNow { // The disk or the log was slow, or the program was paused.
		doubt = a.askForNewer(ctx, w)
		since := a.describe(ctx, w)
		order.Superseded, order.Unsure = since.Superseded, !since.Superseded && (since.Unsure || doubt != nil)
	}
	// Nothing may come between this look at the clock and act. The context alone would not do, since its timer can be late.
	if inForce.Err() != nil || a.left(w) < 0 {
		return ctx.Err()
	}
	w.booked = false
	failure := act(inForce, order)
	if failure != nil {
		log.Warn("order failed, and will be tried again", "error", failure)
		a.tryAgain(ctx, w, errors.Is(doubt, errNoAnswer))
		return ctx.Err()
	}
	if err := a.finish(w, !order.Superseded); err != nil {
		return err
	}
	log.Info("order finished")
	return nil
}

// askForNewer is newerThan, for askFor at most. A wait that has run out stands for the next orders too, or each would hold up the rest.
func (a *Actuator) askForNewer(ctx context.Context, w *waiting) error {
	a.mu.Lock()
	cleared, asking, unconfirmed := w.current.holds(), w.current.running, w.unconfirmed
	a.mu.Unlock()
	switch {
	case cleared:
		return unconfirmed
	case asking, time.Since(a.gaveUp) < retryAfter && w.found.Before(a.gaveUp.Add(-askFor)):
		return a.noWord()
	}
	brief, cancel := context.WithTimeout(ctx, min(askFor, a.left(w)/2))
	defer cancel()
	err := a.newerThan(brief, w)
	if err != nil && brief.Err() != nil {
		a.gaveUp = time.Now()
	}
	return err
}

// newerThan is Confirm for an order, or Current if it has only just been opened or nothing acts on it. Once the host has answered, it waits for askFor at most.
func (a *Actuator) newerThan(ctx context.Context, w *waiting) error {
	if err := a.readSince(ctx, w.Opened); err != nil || a.isJustNow(w.Opened) {
		return err
	}
	s, err := a.surveySince(ctx, w.Opened, a.acts)
	if err != nil || !a.acts {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	return a.awaitWord(brief, s, w.Opened)
}

// hostKnows reports whether newerThan lacks no more than the voters' signatures. No order is held for those, since it may be a trip.
func hostKnows(err error) bool { return err == nil || errors.Is(err, errUnconfirmed) }

// record makes a change under a.mu, and saves the state if it says so.
func (a *Actuator) record(change func() (save bool)) error {
	a.mu.Lock()
	if !change() {
		a.mu.Unlock()
		return nil
	}
	save := a.state.draft()
	a.unsaved = false
	a.mu.Unlock()
	return save()
}

func (a *Actuator) begin(w *waiting, order Order) error {
	return a.record(func() bool {
		r := w.record
		w.resumed, w.reported, w.held, w.current.yes = false, false, false, time.Time{}
		w.booked = w.booked || r.Begun == nil
		changed := r.Begun == nil || r.Superseded != order.Superseded || r.Lapsed
		r.Begun, r.Superseded, r.Lapsed = w.Outcome, order.Superseded, false
		return changed
	})
}

// lapse reports an order that has expired. Only elapsed time ends it for good, since the clock may have jumped.
func (a *Actuator) lapse(w *waiting, order Order) error {
	switch {
	case w.reported:
	case order.Interrupted:
		a.config.Lapsed(order)
	default:
		a.config.Missed(order)
	}
	w.reported = true
	over := time.Now().After(w.record.end)
	if over && order.Interrupted {
		return a.finish(w, false)
	}
	return a.record(func() bool {
		a.unbook(w)
		if over {
			a.unsaved = a.unsaved || !w.record.Over
			w.record.Over, w.record.told = true, true
			delete(a.waiting, w.Slot)
		} else if order.Interrupted {
			w.record.Lapsed = true
		}
		return !over && order.Interrupted
	})
}

// unbook takes back the record that an order has begun, if the program never had it. It needs a.mu.
func (a *Actuator) unbook(w *waiting) {
	if w.booked {
		w.booked, w.record.Begun, w.record.Superseded, a.unsaved = false, nil, false, true
	}
}

// unbookAll ends a run. The next would take such an order for one that may be half done.
func (a *Actuator) unbookAll() error {
	return a.record(func() bool {
		for _, w := range a.waiting {
			a.unbook(w)
		}
		return a.unsaved
	})
}

// saveOver records the orders that have gone by unhandled. A start may find thousands, so they are saved together.
func (a *Actuator) saveOver() error {
	return a.record(func() bool { return a.unsaved || a.state.owesRetry() })
}

// finish records the next order as begun with the same save, so that orders in line take one each and not two.
func (a *Actuator) finish(w *waiting, carriedOut bool) error {
	return a.record(func() bool {
		r := w.record
		r.Begun, r.Closed, r.CarriedOut, r.Superseded, r.Lapsed = nil, true, carriedOut, false, false
		delete(a.waiting, w.Slot)
		// One from before the start may have to wait, and is not begun until it has.
		if next := a.first(); next != nil && next.record.Begun == nil && a.left(next) > 0 && !next.Opened.Before(a.clock.Began()) {
			order, _ := a.state.describe(next.Outcome, next.subject, a.clock.Latest())
			next.booked, next.record.Begun, next.record.Superseded = true, next.Outcome, order.Superseded
		}
		return true
	})
}
