package emulate

import (
	"bufio"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
)

// Each write crosses the socket at once, behind a timestamp: its length (4 bytes),
// when it was written (8, Unix nanoseconds), how long it travels (4,
// microseconds) and the writer's leastAge (8). The reader sits on it until it is due. Delaying at the reader
// needs no queue or goroutine, and a sender that is busy or has been killed
// cannot hold up what it has already sent.
const timestampBytes = 24

// conn is one end of an emulated connection. It allows one reader and one
// writer at a time, which is how crypto/tls uses it.
type conn struct {
	net.Conn
	links     *Links
	link      atomic.Pointer[link] // nil until the dialler has named itself
	line      atomic.Pointer[line] // nil until the loop has taken over
	alarm     dilation.Alarm
	closed    chan struct{}
	closeOnce sync.Once
	wasReset  atomic.Bool

	// The reader's state.
	in     *bufio.Reader
	unread int       // bytes left of the current write
	due    time.Time // when they arrive
	skew   skew

	// The writer's state.
	shape Shape // that the socket has room for
	out   []byte
}

func newConn(links *Links, plain net.Conn) (*conn, error) {
	alarm, err := dilation.NewAlarm()
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	c := &conn{Conn: plain, links: links, alarm: alarm, closed: make(chan struct{})}
	c.in = bufio.NewReaderSize(source{c}, 8<<10)
	return c, nil
}

// source reads a connection's socket, whoever has it.
type source struct{ *conn }

func (s source) Read(p []byte) (int, error) {
	l := s.line.Load()
	if l == nil {
		return s.Conn.Read(p)
	}
	n, err := l.Line.Read(p)
	if n == 0 && err == nil {
		return 0, errNothing
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if c.link.Load() == nil {
		return 0, errors.New("write to an emulated link before the neighbour has named itself")
	}
	out, stall := c.stamp(p, 0)
	if _, err := c.Conn.Write(out); err != nil {
		return 0, c.explain(err)
	}
	if stall > 0 {
		select {
		case <-time.After(stall):
		case <-c.closed:
		}
	}
	return len(p), nil
}

// stamp books a write that leaves after lag. It returns what is to cross the socket, and how long the writer must stall.
func (c *conn) stamp(p []byte, lag time.Duration) (out []byte, stall time.Duration) {
	now := time.Now()
	arrival, stall, shape := c.link.Load().book(now.Add(lag), len(p))
	if shape != c.shape {
		c.makeRoom(shape)
	}
	c.out = binary.BigEndian.AppendUint32(c.out[:0], uint32(len(p)))
	c.out = binary.BigEndian.AppendUint64(c.out, uint64(now.UnixNano()))
	c.out = binary.BigEndian.AppendUint32(c.out, uint32(min((lag+arrival).Microseconds(), math.MaxUint32)))
	c.out = binary.BigEndian.AppendUint64(c.out, uint64(c.skew.leastAge.Load()))
	c.out = append(c.out, p...)
	c.links.sent.Add(int64(len(p)))
	return c.out, stall
}

// makeRoom lets the socket hold what is in flight on a link of this shape. A host
// keeps its sockets' buffers small, and they would cap a long link below its rate.
func (c *conn) makeRoom(shape Shape) {
	c.shape = shape
	room := sendBufferBytes + min((shape.Delay+shape.Jitter).Seconds()*float64(shape.BitsPerSecond)/8, 1<<30)
	c.control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, int(room)) }) // It cannot fail on an open socket.
}

func (c *conn) control(f func(fd uintptr)) {
	if l := c.line.Load(); l != nil {
		l.Control(f)
	} else {
		c.Conn.(*socket.Conn).Control(f)
	}
}

// rouse has the reader look again.
func (c *conn) rouse() {
	c.alarm.Ring(0)
	if l := c.line.Load(); l != nil {
		l.changed()
	}
}

func (c *conn) Read(p []byte) (int, error) {
	for c.unread == 0 {
		if err := c.readStamp(); err != nil {
			// News of the far end's death cannot cross a silent link either.
			if !errors.Is(err, os.ErrDeadlineExceeded) && c.link.Load() != nil {
				_ = c.alarm.Wait(c.timeLeft) // The socket's error is the one to report.
			}
			return 0, c.explain(err)
		}
	}
	if c.timeLeft() > 0 {
		countOverhead(overhead.wakeUp)
		if err := c.alarm.Wait(c.timeLeft); err != nil {
			return 0, c.explain(err)
		}
	}
	return c.readDue(p)
}

func (c *conn) readDue(p []byte) (int, error) {
	n, err := c.in.Read(p[:min(len(p), c.unread)])
	c.unread -= n
	return n, c.explain(err)
}

func (c *conn) timeLeft() time.Duration {
	if c.link.Load().silent.Load() {
		return time.Hour
	}
	return time.Until(c.due)
}

// readStamp consumes nothing unless it has a whole field, so a read that timed out can be repeated.
func (c *conn) readStamp() error {
	if c.link.Load() == nil {
		name, err := c.take(4)
		if err != nil {
			return err
		}
		if err := c.join(int(binary.BigEndian.Uint32(name))); err != nil {
			return err
		}
	}
	timestamp, err := c.take(timestampBytes)
	if err != nil {
		return err
	}
	now := time.Now()
	age := time.Duration(now.UnixNano() - int64(binary.BigEndian.Uint64(timestamp[4:])))
	if c.link.Load().remote {
		age -= c.skew.learn(now, age, time.Duration(binary.BigEndian.Uint64(timestamp[16:])))
	}
	travel := time.Duration(binary.BigEndian.Uint32(timestamp[12:])) * time.Microsecond
	c.unread = int(binary.BigEndian.Uint32(timestamp))
	c.due = now.Add(travel - max(age, 0))
	return nil
}

func (c *conn) take(n int) ([]byte, error) {
	b, err := c.in.Peek(n)
	if err == nil {
		_, err = c.in.Discard(n)
	}
	return b, err
}

// explain makes an error look as it would on a plain socket.
func (c *conn) explain(err error) error {
	if err == nil {
		return nil
	}
	if c.wasReset.Load() {
		return syscall.ECONNRESET
	}
	select {
	case <-c.closed:
		return net.ErrClosed
	default:
		return err
	}
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return errors.Join(c.Conn.SetReadDeadline(t), c.alarm.SetReadDeadline(t))
}

func (c *conn) Close() (err error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		if k := c.link.Load(); k != nil {
			k.leave(c)
		}
		err = errors.Join(c.alarm.Close(), c.Conn.Close())
	})
	return err
}

func (c *conn) reset() {
	c.wasReset.Store(true)
	// Either call fails only on a connection that is already gone.
	c.control(func(fd uintptr) {
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	_ = c.Close()
	c.rouse()
}
