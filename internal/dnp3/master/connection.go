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

const (
	// A connection is given up after maxSilences requests in a row, to whichever outstations, have had no answer: a firewall may have forgotten it.
	maxSilences = 2
	// It is also given up before one outstation's sequence numbers come round, when a very late answer would pass for a new one.
	maxUnanswered = dnp3.Sequences - 2
	// lostTrack has the indications after which all classes are read again.
	lostTrack = dnp3.Restarted | dnp3.Overflowed
)

// connection is a socket, and the goroutine that reads it.
type connection struct {
	socket net.Conn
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
	// restarted is set while the outstation's restart flag is still to be cleared, and current once all classes have been read since it or an overflow.
	restarted, current atomic.Bool

	// The rest belongs to whoever holds the line. enabled is set once it has been invited to report by itself.
	unanswered           int
	enabled, classesOnly bool
}

func open(socket net.Conn, sessions []*Session) *connection {
	c := &connection{socket: socket, peers: map[*Session]*peer{}, ended: make(chan struct{})}
	for _, s := range sessions {
		c.peers[s] = &peer{
			Session: s, conn: c, station: link.Station{Local: s.config.Master, Remote: s.config.Outstation, IsMaster: true},
			responses: make(chan dnp3.Fragment, maxFragments), statuses: make(chan struct{}, 1),
		}
	}
	go func() {
		defer close(c.ended)
		for wire := bufio.NewReader(socket); c.why == nil; {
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
	for _, p := range c.peers {
		if p.unanswered >= maxUnanswered {
			return true
		}
	}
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
		if err := p.write(p.config.Timeout, func() []byte { return reply }); err != nil {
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
		offer(p.responses, f)
		return nil
	case dnp3.Unsolicited:
		_, err := p.accept(f)
		if f.Indications&lostTrack != 0 && p.config.ReadSoon != nil {
			p.config.ReadSoon()
		}
		return err
	}
	return fmt.Errorf("%w: function %d is not supported", dnp3.ErrMalformed, f.Function)
}

// accept takes a fragment's indications and events, confirms it, and returns its present values.
func (p *peer) accept(f dnp3.Fragment) ([]dnp3.Reading, error) {
	readings, err := dnp3.ParseReadings(f.Objects)
	if err != nil {
		return nil, err
	}
	if f.Indications&dnp3.Restarted != 0 {
		p.restarted.Store(true)
	}
	if f.Indications&lostTrack != 0 {
		p.current.Store(false)
	}
	var events []dnp3.Reading
	values := readings[:0]
	for _, r := range readings {
		if r.Event {
			events = append(events, r)
		} else {
			values = append(values, r)
		}
	}
	if len(events) > 0 && p.config.Events != nil {
		p.config.Events(events, f.Function == dnp3.Unsolicited)
	}
	if f.Marks&dnp3.WantsConfirm != 0 {
		err = p.send(p.config.Timeout, f.Confirmation())
	}
	return values, err
}

func (p *peer) send(limit time.Duration, f dnp3.Fragment) error {
	return p.write(limit, func() []byte { return p.station.Send(f.Bytes()) })
}

// write ends the connection if it fails, since part of a frame may have left.
func (p *peer) write(limit time.Duration, frames func() []byte) error {
	c, deadline := p.conn, time.Now().Add(limit)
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
