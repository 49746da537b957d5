package link

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// kind is the first byte of each message on a connection. Four bytes of length follow.
type kind byte

const (
	kindHello kind = iota
	kindHeartbeat
	kindFrame
	kindManifest
	kindGoodbye
	kindBulk   // A frame that may wait for the tick.
	kindHolds  // The number and the hash of a manifest, for a peer that has one of that number already.
	kindClocks // Empty to ask for the peer's clocks, or else the answer.
)

const headerBytes = 5

var (
	errSilent   = errors.New("silent for too long")
	errReplaced = errors.New("replaced by a new connection")
	errGoodbye  = errors.New("the neighbour's manifest has ended this link")
	errUnread   = errors.New("the neighbour does not read")
	// errNotYet is a temporary error, so TLS keeps what it has of a record.
	errNotYet error = syscall.EAGAIN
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
	reminder       []byte
	succession     []byte
	dialledByLower bool
	peerClocks     reading
	// rank is the place of the address that was dialled, among its host's.
	rank int

	// These are the greeting's, and then the loop's.
	partial       partial
	trickle       *trickle
	manifestLimit int64
	received      uint64 // The last manifest that the peer sent, or that the hello told it we hold.
	offered       uint64 // The last manifest queued.

	// The loop's. It reads and writes the line itself, in turns.
	line socket.Line
	reader
	writer
	adopted time.Duration
	// silence and quiet count the beats since it last read and wrote.
	silence, quiet int
	gauge          gauge
	wrote          bool
	inquiry        inquiry

	// wantTurn may be called from any goroutine.
	wantTurn  func()
	peerHolds atomic.Uint64 // The newest manifest that the peer has shown that it holds.
}

// partial is what has come of a message.
type partial struct {
	header [headerBytes]byte
	filled int
	body   []byte
}

func appendMessage(dst []byte, k kind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, byte(k)), uint32(len(body))), body...)
}

// watchedConn lies beneath TLS and notes that the peer is alive, even in the middle of a record that takes seconds.
// It also holds a removed neighbour to its trickle, since only here can padding be seen.
type watchedConn struct {
	net.Conn
	links *Links
	c     *connection
}

func (w watchedConn) Read(p []byte) (int, error) {
	if w.c.line != nil {
		return w.links.readLine(w.c, p)
	}
	n, err := w.Conn.Read(p)
	w.links.lobby.charge(w.Conn, n)
	w.c.sleep(w.c.trickle.charge(n))
	return n, err
}

func (w watchedConn) Write(p []byte) (int, error) {
	if w.c.line != nil {
		return w.c.seal(p)
	}
	return w.Conn.Write(p)
}

// sleep holds the greeting up for a while.
func (c *connection) sleep(wait time.Duration) {
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
		}
	}
}

// readMessage goes on where errNotYet has stopped it.
func (c *connection) readMessage() (kind, []byte, error) {
	m := &c.partial
	n, err := io.ReadFull(c, m.header[m.filled:])
	if m.filled += n; err != nil {
		return 0, nil, err
	}
	k, length := kind(m.header[0]), int64(binary.BigEndian.Uint32(m.header[1:]))
	if length > core.MaxFrame && (k != kindManifest || length > c.manifestLimit) {
		return 0, nil, fmt.Errorf("a message of %d bytes is over the limit of %d", length, core.MaxFrame)
	}
	for have := len(m.body); have < int(length); have = len(m.body) {
		piece := min(int(length)-have, core.MaxFrame) // A manifest's memory grows only with what really comes.
		if c.line == nil {                            // Nor does a stranger's header alone cost any.
			piece = min(piece, max(have, plainBytes))
		}
		m.body = slices.Grow(m.body, piece)
		n, err := io.ReadFull(c, m.body[have:have+piece])
		if m.body = m.body[:have+n]; err != nil {
			return 0, nil, err
		}
	}
	body := slices.Clip(m.body)
	*m = partial{}
	return k, body, nil
}

// takeOver has the loop read and write a connection from now on.
func (l *Links) takeOver(c *connection) error {
	var due atomic.Bool
	turn := func() {
		if due.Store(false); c.ctx.Err() == nil {
			l.takeTurn(c)
		}
	}
	c.wantTurn = func() {
		if !due.Swap(true) {
			l.Post(turn)
		}
	}
	line, err := l.Watch(c.socket, c.wantTurn)
	if err != nil {
		return err
	}
	c.line, c.resume = line, core.NewAlarm(l.env, c.wantTurn)
	l.running.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer l.running.Done()
		l.Post(func() { l.drop(c, net.ErrClosed) })
		line.Close()
	})
	c.wantTurn() // TLS may hold bytes that came with the greeting.
	return nil
}

func (l *Links) takeTurn(c *connection) {
	if err := l.readTurn(c); err != nil {
		l.drop(c, err)
		return
	}
	if c.backlog() > 0 {
		c.writeTurn()
	}
	if c.awaitsDrain && c.backlog() == 0 && l.connections[c.peer] == c {
		c.awaitsDrain = false
		l.env.LinkDrained.Fire(c.peer)
	}
}
