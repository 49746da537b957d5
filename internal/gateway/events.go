package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/durable"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// automaticPrefix begins the id of each motion that a gateway proposes.
	automaticPrefix = "auto/"
	// lookEvery is how often a condition is looked at.
	lookEvery = 50 * time.Millisecond

	defaultFor         = 500 * time.Millisecond
	defaultRetry       = 5 * time.Second
	defaultClearFor    = 10 * time.Second
	defaultRepeatAfter = time.Hour
)

func automatic(id string) bool { return strings.HasPrefix(id, automaticPrefix) }

func (q *question) newID() string { return automaticPrefix + q.name + "/" + rand.Text()[:10] }

// events remembers, across restarts, the last automatic order on each question.
type events struct {
	path string

	mu   sync.Mutex
	last map[string]event
}

type event struct {
	Slot    uint64    `json:"slot"`
	From    time.Time `json:"from"`
	Expires time.Time `json:"expires"`
	// Cleared is set once the condition has been false for long enough.
	Cleared bool `json:"cleared"`
}

func (e *events) load() error {
	e.last = map[string]event{}
	data, err := os.ReadFile(e.path)
	if err == nil {
		err = json.Unmarshal(data, &e.last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w. Without this file, an event that is going on may get a second order", e.path, err)
	}
	return nil
}

// set needs e.mu.
func (e *events) set(q *question, to event) error {
	e.last[q.name] = to
	data, err := json.Marshal(e.last)
	if err != nil {
		return err
	}
	return durable.Replace(e.path, data)
}

func (e *events) ordered(q *question, o *verify.Outcome) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	last := e.last[q.name]
	if q.propose == nil || (o.Slot <= last.Slot && time.Now().After(last.From)) {
		return nil
	}
	return e.set(q, event{Slot: o.Slot, From: o.InForceFrom(), Expires: o.Expires})
}

// clear reports whether it has ended an event.
func (e *events) clear(q *question) (bool, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	last, known := e.last[q.name]
	if !known || last.Cleared {
		return false, nil
	}
	last.Cleared = true
	return true, e.set(q, last)
}

// open reports whether an event that has had its order is still going on.
func (e *events) open(q *question) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	last, now := e.last[q.name], time.Now()
	if q.propose == nil || now.Before(last.From) {
		return false
	}
	return !now.After(last.Expires) || (!last.Cleared && now.Sub(last.From) < q.propose.RepeatAfter.Or(defaultRepeatAfter))
}

// watch follows a question's condition, and keeps one proposal going while that calls for an order.
func (g *Gateway) watch(ctx context.Context, q *question) {
	var asking sync.WaitGroup
	stop := context.CancelFunc(nil)
	holdsSince, failsSince := time.Now(), time.Now()
	// The pause between attempts outlasts a withdrawal, so a value that hovers at the threshold floods nothing.
	var notBefore time.Time
	for field.Sleep(ctx, lookEvery) {
		value, err := q.point.read()
		if err != nil || !q.propose.holds(value) {
			holdsSince = time.Now()
		}
		if err != nil || q.propose.holds(value) {
			failsSince = time.Now()
		}
		if time.Since(failsSince) >= q.propose.ClearFor.Or(defaultClearFor) {
			g.endEvent(ctx, q)
		}
		wanted := err == nil && q.propose.holds(value) && time.Since(holdsSince) >= q.propose.For.Or(defaultFor) && !g.events.open(q)
		if wanted && stop == nil {
			var needed context.Context
			needed, stop = context.WithCancel(ctx)
			asking.Go(func() {
				for field.Sleep(needed, time.Until(notBefore)) {
					g.complain(needed, "the proposal has no tally", g.ask(needed, q))
					notBefore = time.Now().Add(q.propose.Retry.Or(defaultRetry))
				}
			})
		} else if !wanted && stop != nil {
			stop()
			asking.Wait()
			stop = nil
		}
	}
	if stop != nil {
		stop()
	}
	asking.Wait()
}

func (g *Gateway) endEvent(ctx context.Context, q *question) {
	ended, err := g.events.clear(q)
	g.complain(ctx, "the end of the event cannot be recorded", err)
	if ended {
		g.log.Info("the event is over", "question", q.name)
	}
}

// ask has one motion decided. Its result is the host's word, so it is left to the actuator.
func (g *Gateway) ask(ctx context.Context, q *question) error {
	who, err := g.agent.Describe(ctx)
	if err != nil || !slices.Contains(who.GetProposesTo(), g.mesh.Authority) {
		return err
	}
	id := q.newID()
	g.log.Info("proposing", "id", id)
	_, err = g.agent.Decide(ctx, &client.Proposal{
		Authority: g.mesh.Authority, Id: id, Body: []byte(q.name), Options: q.options, Ordered: q.ordered,
		ValidForMs: uint32(q.validFor.Milliseconds()), Urgent: q.propose.Urgent,
	})
	return err
}
