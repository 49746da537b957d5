package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// window is how many bytes may wait in each direction.
const window = 128 << 10

// conn is one end of a connection. Both ends share one lock, and every change wakes all who wait.
type conn struct {
	changed *sync.Cond
	peer    *conn
	address net.Addr

	unread bytes.Buffer
	// finished says that this end writes no more, and closed that it reads no more either.
	finished, closed bool
	readBy, writeBy  deadline
}

type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && !time.Now().Before(d.at) }

// Pipe returns the ends of a new connection.
func Pipe() (near, far net.Conn) { return pair(&net.UnixAddr{Net: "unix"}) }

func pair(address net.Addr) (near, far *conn) {
	changed := sync.NewCond(new(sync.Mutex))
	near, far = &conn{changed: changed, address: address}, &conn{changed: changed, address: address}
	near.peer, far.peer = far, near
	return near, far
}

// once waits until ready holds, and then makes a change.
func (c *conn) once(ready func() bool, change func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for !ready() {
		c.changed.Wait()
	}
	change()
	c.changed.Broadcast()
}

func (c *conn) now(change func()) { c.once(func() bool { return true }, change) }

func (c *conn) readable() bool { return c.unread.Len() > 0 || c.peer.finished || c.closed }
func (c *conn) writable() bool { return c.peer.unread.Len() < window || c.peer.closed || c.finished }

// take and give need the lock, and never wait.
func (c *conn) take(p []byte) (int, error) {
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.unread.Len() > 0:
		return c.unread.Read(p)
	case c.peer.finished:
		return 0, io.EOF
	}
	return 0, nil
}

func (c *conn) give(p []byte) (int, error) {
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.finished || c.peer.closed:
		return 0, syscall.EPIPE
	}
	return c.peer.unread.Write(p[:min(len(p), window-c.peer.unread.Len())])
}

// transfer waits for one take or give to be possible, and makes it unless the deadline has passed.
func (c *conn) transfer(ready func() bool, by *deadline, move func([]byte) (int, error), p []byte) (n int, err error) {
	c.once(func() bool { return ready() || by.passed() }, func() {
		if err = os.ErrDeadlineExceeded; !by.passed() {
			n, err = move(p)
		}
	})
	return n, err
}

func (c *conn) Read(p []byte) (int, error) { return c.transfer(c.readable, &c.readBy, c.take, p) }

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.transfer(c.writable, &c.writeBy, c.give, p[written:])
		written += n
	}
	return written, err
}

// CloseWrite shuts this end's side.
func (c *conn) CloseWrite() error {
	c.now(func() { c.finished = true })
	return nil
}

func (c *conn) Close() error {
	c.now(func() { c.finished, c.closed = true, true })
	return c.SetDeadline(time.Time{})
}

// Unread returns how many bytes wait to be read, and whether the other end has hung up behind them.
func (c *conn) Unread() (bytes int64, closed bool) {
	c.now(func() { bytes, closed = int64(c.unread.Len()), c.peer.finished || c.closed })
	return bytes, closed
}

func (c *conn) set(d *deadline, at time.Time) error {
	c.now(func() {
		if d.timer != nil {
			d.timer.Stop()
		}
		if d.at = at; !at.IsZero() {
			d.timer = time.AfterFunc(time.Until(at), func() { c.now(func() {}) })
		}
	})
	return nil
}

func (c *conn) SetReadDeadline(at time.Time) error  { return c.set(&c.readBy, at) }
func (c *conn) SetWriteDeadline(at time.Time) error { return c.set(&c.writeBy, at) }

func (c *conn) SetDeadline(at time.Time) error {
	_ = c.SetReadDeadline(at) // It never fails.
	return c.SetWriteDeadline(at)
}

func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.address }
