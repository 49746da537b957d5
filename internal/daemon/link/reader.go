package link

import (
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// A link's turn ends after so many messages or bytes. That is all by which a neighbour that floods delays the others.
	turnMessages, turnBytes = 8, 128 << 10
	// Each TLS record counts as recordBytes more, or a neighbour could fill its turn with thousands.
	recordBytes = 1 << 10
	// Heartbeats bring the relay nothing to charge, so they are read at most one in heartbeatGap, after a burst.
	heartbeatGap, heartbeatBurst = heartbeatEvery / 8, 32
)

// reader says how much the loop may read of a connection.
type reader struct {
	heartbeats pace.Allowance
	// turnLeft is how many more bytes this turn may take.
	turnLeft int
	heard    bool
	// Nothing is read before pausedUntil, nor while a message is being handled beside the loop.
	pausedUntil time.Duration
	resume      *core.Alarm
	handling    bool
}

// holding reports whether this host has chosen not to look.
func (r *reader) holding(now time.Duration) bool { return r.handling || now < r.pausedUntil }

func (l *Links) pause(c *connection, wait time.Duration) {
	if wait > 0 {
		c.pausedUntil, c.turnLeft = max(c.pausedUntil, l.env.Now()+wait), 0
	}
}

// readTurn handles what has come, and makes sure of another turn if it leaves any.
func (l *Links) readTurn(c *connection) error {
	now := l.env.Now()
	c.turnLeft = turnBytes
	for i := 0; i < turnMessages && !c.holding(now); i++ {
		k, body, err := c.readMessage()
		if err == nil {
			err = l.handle(c, k, body)
		}
		if errors.Is(err, errNotYet) {
			if c.turnLeft > 0 {
				return nil
			}
			break
		} else if err != nil {
			return err
		}
	}
	if now < c.pausedUntil {
		c.resume.By(c.pausedUntil)
	} else if !c.handling {
		c.wantTurn()
	}
	return nil
}

// Read decrypts at most one record.
func (c *connection) Read(p []byte) (int, error) {
	if c.turnLeft = max(c.turnLeft-recordBytes, 0); c.line != nil && c.turnLeft == 0 {
		return 0, errNotYet
	}
	return c.Conn.Read(p)
}

// readLine gives TLS the bytes of a connection that the loop has adopted.
func (l *Links) readLine(c *connection, p []byte) (int, error) {
	if c.turnLeft <= 0 {
		return 0, errNotYet
	}
	n, err := c.line.Read(p)
	if n == 0 && err == nil {
		return 0, errNotYet
	}
	c.heard, c.turnLeft = true, c.turnLeft-n
	l.pause(c, c.trickle.charge(n))
	return n, err
}

func (l *Links) handle(c *connection, k kind, body []byte) error {
	switch {
	case k == kindFrame || k == kindBulk:
		if l.connections[c.peer] == c {
			l.env.ReceiveFrame(c.peer, body, k == kindBulk)
		}
		return nil
	case k == kindManifest:
		l.handleAside(c, func() error { return l.install(c, body) })
		return nil
	case k == kindGoodbye:
		return errGoodbye
	case k == kindHolds:
		l.handleAside(c, func() error { return l.compareMessage(body) })
	case k == kindClocks:
		if err := l.handleClocks(c, body); err != nil {
			return err
		}
	case k != kindHeartbeat || len(body) > 0:
		return fmt.Errorf("a message of kind %d and %d bytes is out of place", k, len(body))
	}
	l.pause(c, c.heartbeats.Wait(l.env.Now(), heartbeatGap, heartbeatBurst))
	c.heartbeats.Spend(l.env.Now(), heartbeatGap)
	return nil
}

// handleAside is for a message that may need the disk. Those behind it wait.
func (l *Links) handleAside(c *connection, handle func() error) {
	c.handling = true
	l.running.Go(func() {
		err := handle()
		l.Post(func() {
			if c.handling = false; err != nil {
				l.drop(c, err)
			}
			c.wantTurn()
		})
	})
}
