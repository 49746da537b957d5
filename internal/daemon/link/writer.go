package link

import (
	"bytes"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// maxBacklog ends a connection whose peer does not read. The relay keeps far below it.
	maxBacklog = manifest.MaxBytes
	// sealBytes are encrypted at a time, so that a large manifest does not hold the loop.
	sealBytes = 64 << 10
)

// writer holds what the socket has not taken yet.
type writer struct {
	// queued is still plain. sealed goes before it, and has waited since sealedAt.
	queued, sealed bytes.Buffer
	sealedAt       time.Time
	stall          time.Duration
	awaitsDrain    bool
}

func (w *writer) backlog() int { return w.queued.Len() + w.sealed.Len() }

// enqueue writes a message at once, unless others are waiting.
func (c *connection) enqueue(k kind, body []byte) {
	idle := c.backlog() == 0
	c.queued.Grow(headerBytes + len(body))
	c.queued.Write(appendMessage(c.queued.AvailableBuffer(), k, body))
	if c.queued.Len() > maxBacklog+headerBytes {
		c.close()
	} else if idle {
		c.writeTurn()
	}
}

// writeTurn offers the socket one piece of the backlog, and makes sure of another turn if it leaves any.
func (c *connection) writeTurn() {
	if c.sealed.Len() == 0 {
		if _, err := c.Write(c.queued.Next(sealBytes)); err != nil {
			c.close()
			return
		}
	}
	n, err := c.line.Offer(c.sealed.Bytes())
	if c.sealed.Next(n); err != nil {
		c.close()
	}
	if c.sealed.Len() > 0 {
		return
	}
	c.stall = time.Since(c.sealedAt)
	if c.queued.Len() > 0 {
		c.wantTurn()
	} else if c.queued.Cap() > core.MaxFrame {
		c.queued = bytes.Buffer{} // Do not keep a manifest's worth of buffer.
	}
}

// seal takes what TLS writes. That includes its answers to a peer, which may ask for them and never read.
func (w *writer) seal(record []byte) (int, error) {
	if w.sealed.Len() > 2*sealBytes {
		return 0, errUnread
	} else if w.sealed.Len() == 0 {
		w.sealedAt = time.Now()
	}
	return w.sealed.Write(record)
}
