package actuator

import (
	"context"
	"time"
)

const (
	// patience is how long an order from before the start waits for word that no newer one has been saved.
	patience = 3 * time.Second
	// heardFor is how long an answer shows that the host, or the voters, can be reached.
	heardFor = 2 * greetEvery
)

// question runs beside the orders for as long as its answer takes. Were it cut short, slow voters would never answer one. It needs a.mu.
type question struct {
	running bool
	// yes is when it last had that answer.
	yes time.Time
}

func (q *question) holds() bool { return age(q.yes) <= justNow/2 }

// hold reports whether an order from before the start must go on waiting for word of newer ones, and asks for that.
// It goes without only if its host answers. One that was begun needs the host to hear from the voters too.
func (a *Actuator) hold(ctx context.Context, w *waiting) bool {
	left := a.left(w)
	a.mu.Lock()
	defer a.mu.Unlock()
	heard := a.greeted
	if w.resumed {
		heard = a.inTouch.yes
	}
	if age(heard) < heardFor && (time.Since(w.found) >= patience || left < patience/2) {
		return false
	}
	a.ask(ctx, &w.current, left, func(ctx context.Context) bool {
		err := a.newerThan(ctx, w)
		a.mu.Lock()
		defer a.mu.Unlock()
		w.unconfirmed = err
		return hostKnows(err)
	})
	if w.resumed && a.network != nil {
		a.ask(ctx, &a.inTouch, left, a.knowsPresent)
	}
	return true
}

// tryAgain puts a failed order back in line. If the voters' word came too late for it, as it always does over slow links, that is awaited meanwhile.
func (a *Actuator) tryAgain(ctx context.Context, w *waiting, wordWasLate bool) {
	left := a.left(w)
	a.mu.Lock()
	defer a.mu.Unlock()
	if w.tried, w.current.yes = time.Now(), (time.Time{}); wordWasLate && !w.current.running {
		w.unconfirmed = nil
		a.ask(ctx, &w.current, left, func(ctx context.Context) bool { return a.Confirm(ctx, w.Opened) == nil })
	}
}

// holdsBriefly reports whether an order is held that is about to come. One that waits for an absent host or quorum may never.
func (a *Actuator) holdsBriefly() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, w := range a.waiting {
		if w.held && age(a.greeted) < heardFor && time.Since(w.found) < 2*patience {
			return true
		}
	}
	return false
}

// ask needs a.mu.
func (a *Actuator) ask(ctx context.Context, q *question, within time.Duration, answer func(context.Context) bool) {
	if q.running {
		return
	}
	q.running = true
	a.questions.Go(func() {
		limited, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		yes := answer(limited)
		a.mu.Lock()
		defer a.mu.Unlock()
		if q.running = false; yes {
			q.yes = time.Now()
			signal(a.found)
		}
	})
}

// knowsPresent reports whether the host can account for the present slot. Earlier ones may stay unknown for as long as a voter is dead.
func (a *Actuator) knowsPresent(ctx context.Context) bool {
	began := time.Now()
	unknown, err := a.list(ctx, &survey{from: a.slotAt(a.clock.Own().Add(-justNow))})
	return err == nil && unknown == 0 && age(began) <= a.slowestAnswer()
}
