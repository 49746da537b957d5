// Package actuator hands a program each order of one authority, checked, once, and across crashes.
//
//	a, err := actuator.Open(actuator.Config{Host: agent, Network: identity, Authority: "north", State: "orders.state"})
//	defer a.Close()
//	err = a.Run(ctx, func(ctx context.Context, order actuator.Order) error {
//		if order.Superseded {
//			return nil
//		}
//		return breaker.Set(ctx, order.Winner)
//	})
//
// An order is a saved tally with a winner. The actuator believes nothing of its host but signed
// evidence, so a compromised host can keep an order from it, and can neither invent nor repeat one.
package actuator

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// retryAfter is the pause after an action, or a call to the host, has failed.
	retryAfter = 500 * time.Millisecond
	// rereadAfter is how often the slots are read on a host that reports outcomes by itself.
	// Reading an idle slot asks every voter, so it is only the safeguard against a lost report.
	rereadAfter = 30 * time.Second
	// catchUpWait is the longest that an interrupted order waits, after a start, for news of an order that has superseded it.
	catchUpWait = 2 * time.Second
	// slotsAtOnce is the most that a host lists in one call.
	slotsAtOnce = 512
	// maxUnjudged bounds the results that wait for a manifest or a boundary. Any more are left to the reading of the slots.
	maxUnjudged = 64
)

// Host is what an actuator needs of a *client.Agent. None of its answers is trusted.
type Host interface {
	Describe(ctx context.Context) (*client.Identity, error)
	Manifests(ctx context.Context) (*client.Bundle, error)
	Follow(ctx context.Context, interest *client.Interest) iter.Seq2[*client.Events, error]
	Result(ctx context.Context, authority string, slot uint64) (*client.Result, error)
	OldestSlot(ctx context.Context, authority string) (uint64, error)
	SlotsWithEvidence(ctx context.Context, authority string, from uint64, limit uint32) ([]*client.Result, error)
}

// Config describes an actuator. The first four fields are required.
type Config struct {
	Host Host
	// Network is the network's identity. Get it from the operator, and never from the host.
	Network   string
	Authority string
	// State is the path of the file that records what has been done. If it is lost or restored, orders in force may come again, as interrupted.
	State string

	// Subject says what an order is about, or returns false if it is not for this program. An order
	// supersedes only those with the same subject. By default the subject is the motion's body. It must be safe for concurrent use.
	Subject func(*verify.Outcome) (subject string, ours bool)
	// Steps returns the steps of the amount that a motion's body stands for, or nil. An amount is an order only if it has exactly
	// these, since an opener that chose them would choose what the votes mean. Without Steps, none is. It must be safe for concurrent use.
	Steps func(body []byte) []string
	// AtLeast makes an order of an inconclusive amount too, if it certifies a lower bound. Its Winner is empty, and the bound is Amount.AtLeast.
	AtLeast bool
	// Lapsed is given an order that was begun and has expired unfinished, as after a long crash. It is
	// no ground for acting any more, but the equipment may be half way. The order is logged in any case.
	Lapsed func(Order)
	// Missed, if set, is given each order that has expired before it could be handed over, as far back as the manifest's
	// longest validity, and again after each start. It is no ground for acting, but for an alarm unless it is superseded.
	Missed func(Order)
	// CaughtUp, if set, is called once: when the orders found at the start have been handed over, or after 2 s if the host is down.
	CaughtUp func()
	// Log defaults to slog.Default, and Now to time.Now.
	Log *slog.Logger
	Now func() time.Time
}

// Order is a verified tally that is in force, and has a winner or, if Config.AtLeast is set, a lower bound.
type Order struct {
	*verify.Outcome
	Subject string
	// Superseded is set if a newer order on the same subject is known. Acting on this one would undo it.
	Superseded bool
	// Interrupted is set if the order was handed over before and not finished, or the state file may have lost it. It may be done in part, or in full.
	Interrupted bool
	// Last is the newest order on the subject that was finished without being superseded. Its Slot is 0 if none is remembered.
	Last Finished
}

// Finished describes an order that has been carried out.
type Finished struct {
	Slot    uint64
	ID      string
	Expires time.Time
}

// Action carries out an order. Its context ends when the order expires. Returning nil finishes the order.
// After an error the order comes again, marked as interrupted, and other orders go on meanwhile.
type Action func(context.Context, Order) error

// Actuator holds the lock on its state file until it is closed.
type Actuator struct {
	config Config
	// found wakes Run when an order has been added to waiting.
	found chan struct{}
	// judging lets one goroutine at a time verify, and guards loaded.
	judging sync.Mutex
	loaded  time.Time
	// wasAway says that the stream of results has been attached anew since the last reading. It is watch's own.
	wasAway bool

	mu      sync.Mutex
	state   *state
	network *verify.Network
	// schedule is of network.
	schedule verify.Schedule
	// catchUpBy is when interrupted orders are handed back. The first reading of the slots ends the wait.
	catchUpBy time.Time
	// waiting holds the orders that are not finished, by slot.
	waiting map[uint64]*waiting
	// settled holds the slots, of those that may be in force, which need not be read again. Each has the time
	// from which that is so: a tally that seemed expired is read again if the clock is put back.
	settled map[uint64]time.Time
	// early holds when each order was first seen, by the monotonic clock, if that was before its date.
	early map[uint64]time.Time
	// unjudged holds the results that may be true, but cannot be verified yet, by the slot that the host gave.
	unjudged map[uint64]*client.Result
}

type waiting struct {
	*verify.Outcome
	// tried is when its action last failed, by the monotonic clock.
	tried time.Time
	// restored is set if it was begun before this start.
	restored bool
}

// Open reads the state file, or makes it. It does not call the host.
func Open(config Config) (*Actuator, error) {
	if config.Host == nil || config.Network == "" || config.Authority == "" || config.State == "" {
		return nil, errors.New("an actuator needs a host, the network's identity, an authority and a state file")
	}
	if config.Subject == nil {
		config.Subject = func(o *verify.Outcome) (string, bool) { return string(o.Body), true }
	}
	if config.Steps == nil {
		config.Steps = func([]byte) []string { return nil }
	}
	if config.Lapsed == nil {
		config.Lapsed = func(Order) {}
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	s, err := openState(config.State, config.Network, config.Authority, config.Now())
	if err != nil {
		return nil, err
	}
	a := &Actuator{
		config: config, state: s, found: make(chan struct{}, 1),
		waiting: map[uint64]*waiting{}, settled: map[uint64]time.Time{}, early: map[uint64]time.Time{}, unjudged: map[uint64]*client.Result{},
	}
	for _, r := range s.Orders {
		if r.Begun != nil {
			a.waiting[r.Slot] = &waiting{Outcome: r.Begun, restored: true}
		}
	}
	return a, nil
}

// Close releases the state file. Run must have returned.
func (a *Actuator) Close() error { return a.state.lock.Unlock() }

// Run hands each order to act, one at a time. It outlasts anything that the host does, and returns when ctx ends or the
// state file cannot be written. On a first start it also returns if the host refuses it, or is not of the network or the authority.
func (a *Actuator) Run(ctx context.Context, act Action) error {
	a.catchUpBy = time.Now().Add(catchUpWait)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.watch(ctx) })
	group.Go(func() error {
		for caughtUp := a.config.CaughtUp; ctx.Err() == nil; {
			a.mu.Lock()
			read := time.Now().After(a.catchUpBy)
			a.mu.Unlock()
			outcome := a.next()
			if outcome != nil {
				if err := a.handOver(ctx, outcome, act); err != nil {
					return err
				}
				continue
			}
			if read && caughtUp != nil {
				caughtUp()
				caughtUp = nil
			}
			pause(ctx, retryAfter, a.found)
		}
		return ctx.Err()
	})
	return group.Wait()
}

// next returns the oldest order whose time has come. One that has failed goes after those that have waited longer for a try.
func (a *Actuator) next() *waiting {
	a.mu.Lock()
	defer a.mu.Unlock()
	var next *waiting
	for _, slot := range slices.Sorted(maps.Keys(a.waiting)) {
		w := a.waiting[slot]
		// An interrupted order waits for news of later ones, unless it has expired and is only to be reported.
		awaitsNews := w.restored && time.Now().Before(a.catchUpBy) && !a.config.Now().After(w.Expires)
		switch {
		case a.config.Now().Before(w.InForceFrom()), time.Since(w.tried) < retryAfter, awaitsNews:
		case next == nil || w.tried.Before(next.tried):
			next = w
		}
	}
	return next
}

// handOver records that an order has begun before it calls act, and that it is finished after.
func (a *Actuator) handOver(ctx context.Context, w *waiting, act Action) error {
	order := a.describe(ctx, a.byOwnClock(w.Outcome))
	log := a.config.Log.With("slot", order.Slot, "id", order.ID, "winner", order.Winner)
	left := order.Expires.Sub(a.config.Now())
	if left < 0 {
		if order.Interrupted || a.config.Missed == nil {
			log.Warn("order expired unfinished", "interrupted", order.Interrupted)
		}
		return a.lapse(order)
	}
	inForce, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	if err := a.begin(order); err != nil || inForce.Err() != nil {
		return err
	}
	order.Interrupted = order.Interrupted || order.Opened.Before(a.state.file.Restored)
	log.Info("order begun", "superseded", order.Superseded, "interrupted", order.Interrupted)
	failure := act(inForce, order)
	if failure != nil {
		log.Warn("order failed, and will be tried again", "error", failure)
		w.tried = time.Now()
		return ctx.Err()
	}
	if err := a.finish(order, !order.Superseded); err != nil {
		return err
	}
	log.Info("order finished")
	return nil
}

// byOwnClock shortens an order that was seen before its date. It had been opened by then, so it ends within its length, however slow this clock is.
func (a *Actuator) byOwnClock(o *verify.Outcome) *verify.Outcome {
	a.mu.Lock()
	defer a.mu.Unlock()
	seen, early := a.early[o.Slot]
	ends := a.config.Now().Add(o.Expires.Sub(o.Opened) - time.Since(seen))
	if !early || !ends.Before(o.Expires) {
		return o
	}
	shortened := *o
	shortened.Expires = ends.Round(0)
	return &shortened
}

func (a *Actuator) begin(order Order) error {
	if order.Interrupted {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state.note(order.Outcome, order.Subject).Begun = order.Outcome
	return a.state.save()
}

func (a *Actuator) lapse(order Order) error {
	if order.Interrupted {
		a.config.Lapsed(order)
		return a.finish(order, false)
	}
	if a.config.Missed != nil {
		a.config.Missed(order)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.waiting, order.Slot)
	a.settled[order.Slot] = order.Expires
	return nil
}

func (a *Actuator) finish(order Order, carriedOut bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.state.note(order.Outcome, order.Subject)
	r.Begun, r.Closed, r.CarriedOut = nil, true, carriedOut
	delete(a.waiting, order.Slot)
	return a.state.save()
}

// pause returns after a time, or when it is woken or ctx ends.
func pause(ctx context.Context, d time.Duration, wake <-chan struct{}) (woken bool) {
	select {
	case <-time.After(d):
	case <-wake:
		woken = true
	case <-ctx.Done():
	}
	return woken
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
