// Package actuator hands a program each order of one authority, checked, once, and across crashes.
//
//	a, err := actuator.Open(actuator.Config{Host: agent, Network: identity, Authority: "north", State: "orders.state", Missed: alarm})
//	defer a.Close()
//	err = a.Run(ctx, func(ctx context.Context, order actuator.Order) error {
//		if order.Superseded {
//			return nil
//		}
//		return breaker.Set(ctx, order.Winner)
//	})
//
// An order is a saved tally with a winner. The actuator believes nothing of its host but signed
// evidence, so a compromised host can keep an order from it, and can neither invent nor repeat one, nor pass an old one off as the newest.
package actuator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/force"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// retryAfter is the pause after an action, or a call to the host, has failed.
	retryAfter = 500 * time.Millisecond
	// rereadAfter is how often the slots are read on a host that reports outcomes by itself.
	// Reading an idle slot asks every voter, so it is only the safeguard against a lost report.
	rereadAfter = 30 * time.Second
	// catchUpWait is how long Config.CaughtUp waits for a host that is silent.
	catchUpWait = 2 * time.Second
	// slotsAtOnce is the most that a host lists in one call.
	slotsAtOnce = 512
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

// Config describes an actuator. The first five fields are required.
type Config struct {
	Host Host
	// Network is the network's identity. Get it from the operator, and never from the host.
	Network   string
	Authority string
	// State is the path of the file that records what has been done. If it is lost or restored, orders in force may come again, as interrupted.
	State string
	// Missed is given each order that has expired before it could be handed over, as far back as the manifest's
	// longest validity, and again after each start. It is no ground for acting, but for an alarm unless it is superseded.
	Missed func(Order)

	// Agent, if set, names the agent that reads. Take it from your own settings, and never from the host.
	// Behind slow lines Confirm needs it, since a host that called itself far away could hide an order for longer.
	Agent string

	// Subject says what an order is about, or returns false if it is not for this program. An order
	// supersedes only those with the same subject. By default the subject is the motion's body. It must be safe for concurrent use.
	Subject func(*verify.Outcome) (subject string, ours bool)
	// Steps returns the steps of the amount that a motion's body stands for, or nil. An amount is an order only if it has exactly
	// these, since an opener that chose them would choose what the votes mean. Without Steps, none is. It must be safe for concurrent use.
	Steps func(body []byte) []string
	// AtLeast makes an order of an inconclusive amount too, if it certifies a lower bound. Its Winner is empty, and the bound is Amount.AtLeast.
	AtLeast bool
	// Lapsed is given an order that was begun and has expired unfinished, as after a long crash, or that this Config no longer takes. It is
	// no ground for acting any more, but the equipment may be half way. Without Lapsed, Missed gets it.
	Lapsed func(Order)
	// Seen, if set, is given orders as soon as they are verified: also those that are finished, expired or dated ahead, in any order,
	// and again after each start. After a long absence it gets those of that time too. It is for a program that works out from all of them what is wanted. It must be safe for concurrent use.
	Seen func([]*verify.Outcome)
	// Earlier, if set beside Seen, is given the orders from before the state file was made, newest first, as far as the host can show them.
	// It also gets those of an absence that lie behind a slot whose outcome stays unknown.
	Earlier func([]*verify.Outcome)
	// LostSeen has Earlier given all orders again, for a program that has lost its own record of them.
	LostSeen bool
	// Stray, if set, is given each verified tally with a winner or a lower bound that is no order for this program, such as an amount with other steps.
	// It must be safe for concurrent use.
	Stray func(*verify.Outcome)
	// Unconfirmed, if set, is given each order in force that only the end of a waiting handover can confirm, and again every half second while that lasts.
	// It may be forged, so do only what the program's own readings call for. Once confirmed, it comes as any other order. It must be safe for concurrent use.
	Unconfirmed func(*verify.Outcome)
	// Saved, if set, has the state file written in the background, and is given the result of each write. Nothing then waits for the disk, or fails with it.
	// So a crash may lose the record of any order, which then comes again as interrupted. It is for a program that goes by its equipment's position.
	// Open then refuses only a file that is in use, and takes any other that it cannot use for Lost.
	Saved func(error)
	// CaughtUp, if set, is called once: when the orders found at the start have been handed over, after 2 s if the host is down, or once Blind gives an error.
	CaughtUp func()
	// CaughtUpWithin, if set, is the longest that CaughtUp waits for the first reading of the slots, whatever that finds. It is for a program that must not stay idle.
	CaughtUpWithin time.Duration
	// Vouched, if set, reports whether Now goes by VotersTime at present. The host's clock then ends no order. It must be safe for concurrent use.
	Vouched func() bool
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
	// Interrupted is set if the order was handed over before and not finished, or is from before the start, which the state file may have lost. It may be done in part, or in full.
	Interrupted bool
	// Unsure is set if the order is over a second old, and no quorum of voters has signed that all newer ones are known. If acting on an old one would do harm, return an error.
	Unsure bool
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
	clock  *force.Clock
	// hostClock holds the last time that the host gave, and when that came.
	hostClock atomic.Pointer[[2]time.Time]
	// clockRuns is the moment since which the host's clock is known not to have stood still, or nil if it has not said.
	clockRuns atomic.Pointer[time.Time]
	hostAhead atomic.Int64
	// unset holds the dates, by the host's last answer, from which and up to which the voters' clocks have run without being set.
	unset atomic.Pointer[[2]time.Time]
	// found wakes Run when an order has been added to waiting, reread has the slots read, gap has the newest rounds walked, and wanted starts a survey.
	found, reread, gap, wanted chan struct{}
	// trusting is closed once there is a network.
	trusting chan struct{}
	// loading lets one goroutine at a time load manifests, and guards loaded. A change of network, refusal or the state's manifest takes mu as well.
	loading chan struct{}
	loaded  time.Time
	// catchingUp lets one goroutine at a time read the backlog.
	catchingUp chan struct{}
	// readingPast does so for ReadPast. stuck says that the reading of the backlog has stopped at a slot.
	readingPast, stuck chan struct{}
	// newest is network, for those who do not hold mu.
	newest atomic.Pointer[verify.Network]
	// feeders is its table for the authority.
	feeders atomic.Pointer[verify.FeederTable]
	// acts is set if Run was given an action.
	acts bool
	// gaveUp is when a wait for newer orders last ran out. It is Run's own.
	gaveUp time.Time
	// questions are those that run for held orders.
	questions sync.WaitGroup

	mu    sync.Mutex
	state *state
	// unsaved is set if the state has orders as over, and its file does not.
	unsaved bool
	// earlierRead is set once Config.Earlier has had what was there at the start.
	earlierRead bool
	// behind is the slot before which Config.Earlier has had what is left of the backlog.
	behind  uint64
	network *verify.Network
	// schedule is of network, and refusal is why the host's manifests were last refused.
	schedule verify.Schedule
	refusal  error
	// agent is the one that reads, and hostName what its host calls itself.
	agent, hostName string
	// followed is how far the stream has got.
	followed followed
	// greeted is when the host last said who it is. Any other call may be waiting for the mesh.
	greeted time.Time
	// inTouch asks whether the host hears from the voters.
	inTouch question
	// waitsSince is when a handover was found to wait, or zero.
	waitsSince time.Time
	// readAt is when the last reading of the slots ended.
	readAt                 time.Time
	sight                  sight
	lines                  lines
	lastSurvey, nextSurvey *survey
	// newestStep is the slot of the last saved step of a dispatcher.
	newestStep uint64
	// The maps are by slot.
	waiting map[uint64]*waiting
	// settled holds the slots, of those that may be in force, which need not be read again.
	settled map[uint64]bool
	// known holds those of them whose outcomes are verified, each with the slot of the round before it.
	known    map[uint64]uint64
	unjudged map[uint64]unjudged
	unused   marks
}

// Open reads the state file, or makes it. It does not call the host.
func Open(config Config) (*Actuator, error) {
	if config.Host == nil || config.Network == "" || config.Authority == "" || config.State == "" {
		return nil, errors.New("an actuator needs a host, the network's identity, an authority and a state file")
	}
	if config.Missed == nil {
		return nil, errors.New("an actuator needs Config.Missed, to raise an alarm: a slow disk or a restart can outlast an order")
	}
	if config.Subject == nil {
		config.Subject = func(o *verify.Outcome) (string, bool) { return string(o.Body), true }
	}
	if config.Steps == nil {
		config.Steps = func([]byte) []string { return nil }
	}
	if config.Lapsed == nil {
		config.Lapsed = config.Missed
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	s, err := openState(config.State, config.Network, config.Authority, config.Saved)
	if err != nil {
		return nil, err
	}
	if config.LostSeen && !s.LacksEarlier {
		s.LacksEarlier = true
		if err := s.save(); err != nil {
			return nil, errors.Join(fmt.Errorf("state file %s: %w", config.State, err), s.lock.Unlock())
		}
	}
	a := &Actuator{
		config: config, agent: config.Agent, state: s, trusting: make(chan struct{}), loading: make(chan struct{}, 1), catchingUp: make(chan struct{}, 1),
		found: make(chan struct{}, 1), reread: make(chan struct{}, 1), gap: make(chan struct{}, 1), wanted: make(chan struct{}, 1),
		waiting: map[uint64]*waiting{}, settled: map[uint64]bool{}, known: map[uint64]uint64{}, unjudged: map[uint64]unjudged{},
		readingPast: make(chan struct{}, 1), stuck: make(chan struct{}, 1),
	}
	a.clock = force.NewClock(config.Now, a.secondClock)
	if config.Seen != nil {
		s.beginBacklog(a.clock.Own())
	}
	for _, r := range s.Orders {
		if r.Begun != nil {
			subject, _ := config.Subject(r.Begun)
			_, isOrder := a.subject(r.Begun)
			r.end = a.clock.End(r.Begun.Opened, r.Begun.Expires, 0)
			a.waiting[r.Slot] = &waiting{Outcome: r.Begun, record: r, subject: subject, found: time.Now(), resumed: true, disowned: !isOrder, reported: r.Lapsed}
		}
	}
	return a, nil
}

// Close releases the state file. Run must have returned.
func (a *Actuator) Close() error {
	a.state.background.Wait()
	return a.state.lock.Unlock()
}

// Run hands each order to act, one at a time. It outlasts anything that the host does, and returns when ctx ends or the
// state file cannot be written. On a first start it also returns if the host refuses it, or is not of the network or the authority.
// A program that goes by Config.Seen alone may give no action.
func (a *Actuator) Run(ctx context.Context, act Action) error {
	if a.acts = act != nil; !a.acts {
		act = func(context.Context, Order) error { return nil }
	}
	a.mu.Lock()
	a.sight = sight{began: time.Now()}
	a.mu.Unlock()
	defer a.questions.Wait()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.watch(ctx) })
	group.Go(func() error {
		for caughtUp := a.config.CaughtUp; ctx.Err() == nil; {
			read := caughtUp != nil && a.hasRead()
			if w := a.next(); w != nil {
				if err := a.handOver(ctx, w, act); err != nil {
					return err
				}
				continue
			}
			if err := a.saveOver(); err != nil {
				return err
			}
			if read && !a.holdsBriefly() {
				caughtUp()
				caughtUp = nil
			}
			pause(ctx, retryAfter/5, a.found)
		}
		return ctx.Err()
	})
	err := group.Wait()
	return cmp.Or(a.unbookAll(), err)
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
