package link

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// kind is the first byte of each message on a connection. Four bytes of length follow.
type kind byte

const (
	kindHello kind = iota
	kindHeartbeat
	kindFrame
	kindManifest
	kindGoodbye
	kindBulk  // A frame that may wait for the tick.
	kindHolds // The number and the hash of a manifest, for a peer that has one of that number already.
)

const (
	headerBytes = 5
	// A link may have inboxBytes waiting for the loop, a frame counting as at least
	// inboxUnit. So a neighbour that floods delays the others by 8 frames at most.
	inboxBytes = core.MaxFrame
	inboxUnit  = inboxBytes / 8
	// maxBacklog ends a connection whose peer does not read. The relay keeps far below it.
	maxBacklog = manifest.MaxBytes
	// Heartbeats bring the relay nothing to charge, so they are read at most one in heartbeatGap, after a burst.
	heartbeatGap, heartbeatBurst = heartbeatEvery / 8, 32
)

var (
	errSilent   = errors.New("silent for too long")
	errReplaced = errors.New("replaced by a new connection")
	errGoodbye  = errors.New("the neighbour's manifest has ended this link")
)

type connection struct {
	net.Conn
	ctx    context.Context // The connection's lifetime.
	close  func()
	socket net.Conn
	// began is when the greeting did, on the loop's clock.
	began time.Duration

	peer           core.HostID
	peerKey        keys.Public
	peerNonce      uint64
	dialledByLower bool
	// rank is the place of the address that was dialled, among its host's.
	rank int

	// The reader's.
	opened        time.Time
	heartbeats    pace.Allowance
	manifestLimit int64
	received      uint64 // The last manifest that the peer sent, or that the hello told it we hold.

	// The loop's.
	adopted time.Duration
	silence int
	gauge   gauge
	wrote   bool
	offered uint64 // The last manifest queued.

	peerHolds       atomic.Uint64 // The newest manifest that the peer has shown that it holds.
	heard, holding  atomic.Bool   // Bytes came; or the reader chose not to look.
	trickle         atomic.Pointer[trickle]
	throttle, stall atomic.Int64

	wake    chan struct{}
	mu      sync.Mutex
	queued  []byte
	writing int
	drained func()
}

func appendMessage(dst []byte, k kind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, byte(k)), uint32(len(body))), body...)
}

// watchedConn lies beneath TLS and notes that the peer is alive, even in the middle of a record that takes seconds.
// It also holds a removed neighbour to its trickle, since only here can padding be seen.
type watchedConn struct {
	net.Conn
	c *connection
}

func (w watchedConn) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	c := w.c
	c.heard.Store(true)
	c.pause(c.trickle.Load().charge(n))
	return n, err
}

// pause stops the reader for a while.
func (c *connection) pause(wait time.Duration) {
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
		}
	}
}

func (c *connection) readMessage() (kind, []byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(c, header[:]); err != nil {
		return 0, nil, err
	}
	k, length := kind(header[0]), int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case k == kindManifest && length <= c.manifestLimit:
		body, err := io.ReadAll(io.LimitReader(c, length)) // Memory grows only with what really comes.
		return k, body, err
	case length > core.MaxFrame:
		return 0, nil, fmt.Errorf("a message of %d bytes is over the limit of %d", length, core.MaxFrame)
	}
	body := make([]byte, length)
	_, err := io.ReadFull(c, body)
	return k, body, err
}

func (l *Links) readAll(c *connection) error {
	inbox := semaphore.NewWeighted(inboxBytes)
	for {
		k, body, err := c.readMessage()
		if err != nil {
			return err
		}
		c.holding.Store(true)
		switch k {
		case kindFrame, kindBulk:
			weight := int64(max(len(body), inboxUnit))
			if err := inbox.Acquire(c.ctx, weight); err != nil {
				return err
			}
			l.Post(func() {
				inbox.Release(weight)
				if l.connections[c.peer] == c {
					l.env.ReceiveFrame(c.peer, body, k == kindBulk)
				}
			})
		case kindManifest:
			if err := l.install(c, body); err != nil {
				return err
			}
		case kindGoodbye:
			return errGoodbye
		default:
			if k == kindHolds {
				if err := l.compareMessage(body); err != nil {
					return err
				}
			} else if k != kindHeartbeat || len(body) > 0 {
				return fmt.Errorf("a message of kind %d and %d bytes is out of place", k, len(body))
			}
			c.pause(c.heartbeats.Wait(time.Since(c.opened), heartbeatGap, heartbeatBurst))
			c.heartbeats.Spend(time.Since(c.opened), heartbeatGap)
		}
		c.pause(time.Duration(c.throttle.Swap(0)))
		c.holding.Store(false)
	}
}

func (c *connection) enqueue(k kind, body []byte) {
	c.mu.Lock()
	c.queued = appendMessage(c.queued, k, body)
	overflow := len(c.queued) > maxBacklog+headerBytes
	c.mu.Unlock()
	if overflow {
		c.close()
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *connection) backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.queued) + c.writing
}

// whenDrained calls f, which must not block, once the backlog is gone.
func (c *connection) whenDrained(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drained = f
	if len(c.queued)+c.writing == 0 {
		c.drained = nil
		f()
	}
}

func (c *connection) writeAll() {
	defer c.close()
	var batch []byte
	for {
		if cap(batch) > inboxBytes {
			batch = nil // Do not keep a manifest's worth of buffer.
		}
		c.mu.Lock()
		batch, c.queued = c.queued, batch[:0]
		c.writing = len(batch)
		if c.writing == 0 && c.drained != nil {
			c.drained()
			c.drained = nil
		}
		c.mu.Unlock()
		if len(batch) > 0 {
			began := time.Now()
			if _, err := c.Write(batch); err != nil {
				return
			}
			c.stall.Store(int64(time.Since(began)))
			continue
		}
		select {
		case <-c.wake:
		case <-c.ctx.Done():
			return
		}
	}
}
