package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// A call can wait in a socket or in a queue while its caller gives up and goes on. It must not then take effect behind what the caller did next.
// So a proposal, a send or a receive is accepted only while its caller is there. A caller has gone once it has cancelled or hung up.
// A network can hide that, so there a proposer has also gone once its agent has come back on another connection.

const (
	// departureWait bounds how long a call waits for the exchanges that its agent has left.
	departureWait = time.Second
	// dateError is how much too early a caller may date a call, since the host's clock takes time to reach it.
	dateError = 250 * time.Millisecond
)

var errOvertaken = connect.NewError(connect.CodeUnavailable, errors.New("nothing was done, since the agent has meanwhile called on another connection: call again"))

// call is a request that has yet to take effect.
type call struct {
	ended <-chan struct{}
	conn  *connection
	agent manifest.AgentID
}

func callOf(ctx context.Context) call {
	return call{ctx.Done(), connectionOf(ctx), callerOf(ctx).agent}
}

func (c call) cancelled() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

func (c call) abandoned() bool { return c.cancelled() || c.conn.hungUp() }

// awaitWanted is await for work that must not begin once its caller has gone.
func awaitWanted[T any](ctx context.Context, s *Server, start func(n *node.Node, done func(T, error))) (T, error) {
	var none T
	// If this host has been paused, the word of that waits behind the call.
	if !connectionOf(ctx).catchUp(ctx, catchUpLimit) {
		return none, errGone
	}
	return await(ctx, s, func(n *node.Node, done func(T, error)) {
		if callOf(ctx).abandoned() {
			done(none, errGone)
			return
		}
		start(n, done)
	})
}

// comebacks holds where and when each agent last made a call that takes the place of its earlier ones. It belongs to the loop.
type comebacks map[manifest.AgentID]comeback

type comeback struct {
	conn *connection
	at   time.Duration
}

func (all comebacks) note(c call, now time.Duration) { all[c.agent] = comeback{c.conn, now} }

// overtook reports whether the caller may have gone unseen since it made a call.
func (all comebacks) overtook(c call, made time.Duration) bool {
	last := all[c.agent]
	return c.conn.remote && last.conn != c.conn && last.at > made
}

// madeBy returns the latest that a call can have been made, given the host's clock as its caller wrote it down.
func madeBy(written uint64, now time.Duration) time.Duration {
	return min(now, now-mailbox.Since(written, now)+dateError)
}

// exchanges lists each agent's open ones, oldest first. A program does not wait for the answers to what it writes there.
// So what it has left on one is still taken, ahead of its successor's calls or not at all.
type exchanges struct {
	mu   sync.Mutex
	open map[manifest.AgentID][]*openExchange
}

type openExchange struct {
	call
	closed chan struct{}
	// followed says that its agent has opened a later one, and passed that a later call has stopped waiting for it.
	followed, passed atomic.Bool
	// sending says that it has brought a batch. It belongs to whoever reads the exchange.
	sending bool
}

// noteSending counts only an exchange's first batch. A program that outlives that is not its predecessor.
func (e *openExchange) noteSending(all *senders) {
	if !e.sending {
		e.sending = true
		all.note(e.call)
	}
}

// over reports whether the exchange may neither send nor begin to receive.
func (e *openExchange) over() bool { return e.passed.Load() || e.cancelled() }

// succeeded reports whether the exchange has been left for a later one, whose place as the receiver it must not take.
func (e *openExchange) succeeded() bool { return e.followed.Load() && e.conn.hungUp() }

// add lists an exchange, after those that its agent has left. The caller must remove it.
func (all *exchanges) add(c call) *openExchange {
	all.awaitDeparted(c.agent)
	e := &openExchange{call: c, closed: make(chan struct{})}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, earlier := range all.open[c.agent] {
		earlier.followed.Store(true)
	}
	all.open[c.agent] = append(all.open[c.agent], e)
	return e
}

func (all *exchanges) remove(e *openExchange) {
	e.passed.Store(true)
	close(e.closed)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.open[e.agent] = slices.DeleteFunc(all.open[e.agent], func(other *openExchange) bool { return other == e })
}

func (all *exchanges) awaitDeparted(agent manifest.AgentID) {
	all.mu.Lock()
	open := slices.Clone(all.open[agent])
	all.mu.Unlock()
	ends := time.Now().Add(departureWait)
	for _, e := range open {
		if e.over() || !e.conn.hungUp() {
			continue
		}
		select {
		case <-e.closed:
		case <-time.After(time.Until(ends)):
			e.passed.Store(true)
		}
	}
}
