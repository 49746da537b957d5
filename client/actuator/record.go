package actuator

import (
	"math"
	"time"
)

// saving is one save of the state, which runs beside the orders.
type saving struct {
	done chan struct{}
	err  error
}

func (s *saving) wait() error {
	<-s.done
	return s.err
}

// startSave calls stored once the state as it is now would survive a power cut. It needs a.mu.
func (a *Actuator) startSave(stored func()) *saving {
	s, save := &saving{done: make(chan struct{})}, a.state.draft()
	a.unsaved = false
	a.saves.Go(func() {
		defer close(s.done)
		if s.err = save(); s.err != nil {
			a.saveFailed.Store(&s.err)
			return
		}
		stored()
	})
	return s
}

// awaitBriefly waits for a save that no order needs first, for half of the time that the most pressing one has left.
// So a disk that is slower than the orders come costs none of them. A crash then brings back more than one as interrupted.
func (a *Actuator) awaitBriefly(s *saving) error {
	limit := time.Duration(math.MaxInt64)
	a.mu.Lock()
	for _, w := range a.waiting {
		if left := a.left(w); w.booked && left > 0 {
			limit = min(limit, max(time.Millisecond, (left-justNow)/2))
		}
	}
	a.mu.Unlock()
	select {
	case <-s.done:
		return s.err
	case <-time.After(limit):
		return nil
	}
}

// record makes a change under a.mu, and saves the state if it says so.
func (a *Actuator) record(change func() (save bool)) error {
	if failure := a.saveFailed.Load(); failure != nil {
		return *failure
	}
	a.mu.Lock()
	if !change() {
		a.mu.Unlock()
		return nil
	}
	s := a.startSave(func() {})
	a.mu.Unlock()
	return s.wait()
}

// saveWithLine starts a save that also records the orders in line as begun, so that they need none of their own first.
// One from before the start may have to wait, and is not begun until it has. It needs a.mu.
func (a *Actuator) saveWithLine(stored func()) *saving {
	var line []*waiting
	for _, w := range a.waiting {
		inForce := a.left(w) > 0 && !a.clock.Own().Before(w.InForceFrom())
		if w.record.Begun == nil && inForce && !w.Opened.Before(a.clock.Began()) {
			order, _ := a.state.describe(w.Outcome, w.subject, a.clock.Latest())
			w.booked, w.record.Begun, w.record.Superseded, line = true, w.Outcome, order.Superseded, append(line, w)
		}
	}
	s := a.startSave(stored)
	for _, w := range line {
		w.recorded = s
	}
	return s
}

// begin returns nil only once the file has an order as begun.
func (a *Actuator) begin(w *waiting, order Order) error {
	if failure := a.saveFailed.Load(); failure != nil {
		return *failure
	}
	a.mu.Lock()
	r, isNew := w.record, w.record.Begun == nil
	w.resumed, w.reported, w.held, w.current.yes, w.booked = false, false, false, time.Time{}, w.booked || isNew
	changed := isNew || r.Superseded != order.Superseded || r.Lapsed
	r.Begun, r.Superseded, r.Lapsed = w.Outcome, order.Superseded, false
	var marks *saving
	if changed {
		marks = a.saveWithLine(func() {})
	}
	if isNew {
		w.recorded = marks
	}
	a.mu.Unlock()
	if w.recorded != nil && w.recorded.wait() != nil {
		return w.recorded.err
	}
	if changed {
		return a.awaitBriefly(marks)
	}
	return nil
}

// finish ends an order for good, and calls stored once the file says so.
func (a *Actuator) finish(w *waiting, carriedOut bool, stored func()) error {
	a.mu.Lock()
	r := w.record
	r.Begun, r.Closed, r.CarriedOut, r.Superseded, r.Lapsed = nil, true, carriedOut, false, false
	delete(a.waiting, w.Slot)
	s := a.saveWithLine(stored)
	a.mu.Unlock()
	return a.awaitBriefly(s)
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
