package api

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
)

// A program can end with messages unread on its connection, and a slow host may read its successor's first. So each Send and
// Exchange first lets the host deal with its agent's connections that have hung up. What is left on one after that is not taken.

// departureWait bounds that wait.
const departureWait = time.Second

var errOvertaken = connect.NewError(connect.CodeUnavailable, errors.New("this connection has hung up, and its agent has since sent on another"))

// departure is a connection's part in that. Its times are readings of door.moment.
type departure struct {
	// polled is the socket, once the loop has taken it over. The door's lock guards it.
	polled socket.Polled
	// endedAt is when it was closed or given up, or 0.
	endedAt atomic.Uint64
}

func (c *connection) hungUp() bool {
	if c.polled != nil {
		return c.polled.HungUp()
	}
	return socket.HungUp(c.Conn)
}

// poll takes the socket over for the loop.
func (c *connection) poll() (socket.Polled, error) {
	c.door.mu.Lock() // In between, nobody could ask whether it has hung up.
	defer c.door.mu.Unlock()
	polled, err := socket.Poll(c.Conn)
	c.polled = polled
	return polled, err
}

func (c *connection) noteEnd() { c.endedAt.CompareAndSwap(0, c.door.moment.Add(1)) }

// awaitDeparted returns what the loop must call before it takes the agent's messages from this connection.
func (c *connection) awaitDeparted(agent mailbox.AgentID) (begin func()) {
	if departed := c.departed(); len(departed) > 0 {
		patience, stop := context.WithTimeout(context.Background(), departureWait)
		defer stop()
		for _, other := range departed {
			select {
			case <-other.life.Done():
			case <-patience.Done():
			}
			other.noteEnd()
		}
	}
	d, moment := c.door, c.door.moment.Add(1)
	return func() {
		if c.overtaken(agent) {
			return
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if moment > d.senders[agent].since {
			d.senders[agent] = sending{c.serial, moment}
		}
	}
}

// sending is the connection on which an agent last began to send, and when.
type sending struct{ serial, since uint64 }

// departed lists the connections that have hung up, and may be this one's agent's. Two such go in the order in which they came.
func (c *connection) departed() []*connection {
	d := c.door
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.open), func(other *connection) bool {
		payer, earlier := other.payer.Load(), other.serial < c.serial
		mayBeOwn := other != c && (payer == c.payer.Load() || payer == d.strangers && earlier)
		return !mayBeOwn || other.endedAt.Load() != 0 || !other.hungUp() || !earlier && c.hungUp()
	})
}

// overtaken reports whether the agent has begun to send on another connection since this one ended.
func (c *connection) overtaken(agent mailbox.AgentID) bool {
	endedAt := c.endedAt.Load()
	if endedAt == 0 {
		return false
	}
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	last := c.door.senders[agent]
	return last.serial != c.serial && last.since > endedAt
}
