package master

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
)

// A connection is given up after maxSilences requests in a row, to whichever outstations, have had no answer: a firewall may have forgotten it.
const maxSilences = 2

// connection is a socket, and the goroutine that reads it.
type connection struct {
	socket net.Conn
	intake intake
	peers  map[*Session]*peer
	// ended is closed when the reader has, and why is then its error.
	ended chan struct{}
	why   error
	// oddity is the first thing that was dropped since the last request. It explains a silence.
	oddity  atomic.Pointer[error]
	writing sync.Mutex

	// silences belongs to whoever holds the line.
	silences int
}

// peer is a session on one connection.
type peer struct {
	*Session
	conn    *connection
	station link.Station
	// responses and statuses bring what the reader has got. It drops what finds no room.
	responses chan dnp3.Fragment
	statuses  chan struct{}
	// restarted is set until a restart has been answered by settle.
	restarted atomic.Bool
	// lastReport is the last unsolicited fragment. It belongs to the reader.
	lastReport string

	// The rest belongs to whoever holds the line. inStep is set if the last request has had its whole answer.
	inStep bool
	// enabled is set once it has been invited to report by itself, and cleared is when it was last told to clear its restart flag.
	enabled bool
	cleared time.Time
}

func open(socket net.Conn, sessions []*Session) *connection {
	c := &connection{socket: socket, intake: intake{socket: socket}, peers: map[*Session]*peer{}, ended: make(chan struct{})}
	for _, s := range sessions {
		c.peers[s] = &peer{
			Session: s, conn: c, station: link.Station{Local: s.config.Master, Remote: s.config.Outstation, IsMaster: true},
			responses: make(chan dnp3.Fragment, maxFragments), statuses: make(chan struct{}, 1),
		}
	}
	go func() {
		defer close(c.ended)
		for wire := bufio.NewReader(&c.intake); c.why == nil; {
			c.why = c.readFrame(wire)
		}
		_ = socket.Close() // It may be closed already.
	}()
	return c
}

func (c *connection) close() {
	_ = c.socket.Close() // It may be closed already.
	<-c.ended
}

// worn reports whether the connection should carry no further request.
func (c *connection) worn() bool {
	select {
	case <-c.ended:
		return true
	default:
		return c.silences >= maxSilences
	}
}

func (c *connection) noteOddity(err error) { c.oddity.CompareAndSwap(nil, &err) }

// readFrame returns an error only if the connection has failed.
func (c *connection) readFrame(wire *bufio.Reader) error {
	frame, err := link.ReadFrame(wire)
	if err == nil {
		err = c.deliver(frame)
	}
	if errors.Is(err, link.ErrBadFrame) || errors.Is(err, dnp3.ErrMalformed) {
		c.noteOddity(err)
		return nil
	}
	return err
}

func (c *connection) deliver(frame link.Frame) error {
	for _, p := range c.peers {
		if p.station.Takes(frame) {
			return p.receive(frame)
		}
	}
	c.noteOddity(fmt.Errorf("a frame came from link address %d for %d", frame.From, frame.To))
	return nil
}

func (p *peer) receive(frame link.Frame) error {
	if frame.IsStatus() {
		offer(p.statuses, struct{}{})
	}
	whole, reply, err := p.station.Receive(frame)
	if reply != nil {
		if err := p.write(p.deadline(), func() []byte { return reply }); err != nil {
			return err
		}
	}
	if whole == nil {
		return err
	}
	f, err := dnp3.ParseFragment(whole)
	if err != nil {
		return err
	}
	switch f.Function {
	case dnp3.Response:
		p.stirred.Store(true)
		p.unclaimed.Add(1)
		offer(p.responses, f)
		return nil
	case dnp3.Unsolicited:
		if string(whole) == p.lastReport && f.Indications&dnp3.Restarted == 0 { // Its confirmation was lost.
			return p.confirm(f)
		}
		p.lastReport = string(whole)
		_, err := p.accept(f)
		return err
	}
	return fmt.Errorf("%w: function %d is not supported", dnp3.ErrMalformed, f.Function)
}

func (p *peer) deadline() time.Time { return time.Now().Add(p.config.Timeout) }

func (p *peer) send(deadline time.Time, f dnp3.Fragment) error {
	return p.write(deadline, func() []byte { return p.station.Send(f.Bytes()) })
}

// write ends the connection if it fails, since part of a frame may have left.
func (p *peer) write(deadline time.Time, frames func() []byte) error {
	c := p.conn
	c.writing.Lock()
	defer c.writing.Unlock()
	err := c.socket.SetWriteDeadline(deadline)
	if err == nil {
		_, err = c.socket.Write(frames())
	}
	if err != nil {
		_ = c.socket.Close() // It may be closed already.
	}
	return err
}

func offer[T any](to chan T, item T) {
	select {
	case to <- item:
	default:
	}
}
