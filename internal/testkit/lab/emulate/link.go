package emulate

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	sockets "github.com/quarantine-mesh/qmesh/internal/daemon/link"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

// A writer may run ahead of the wire by this many bytes or this much time,
// whichever is more, as it may with a small socket buffer. The time keeps a
// fast link full although Go's timers wake the writer late.
const (
	sendBufferBytes = 16 << 10
	sendBufferTime  = 4 * time.Millisecond
)

// Shape describes one direction of a link.
type Shape struct {
	Delay         time.Duration
	Jitter        time.Duration // a random extra delay up to this; order is kept
	BitsPerSecond int64         // 0 is unlimited
	Loss          float64       // the share of packets that TCP must send again
}

func (s Shape) timeToSend(bytes int) time.Duration {
	if s.BitsPerSecond == 0 {
		return 0
	}
	return time.Duration(int64(bytes) * 8 * int64(time.Second) / tcpmodel.Rate(s.BitsPerSecond, s.Delay, s.Loss))
}

// Peer describes a host's end of its link to one neighbour.
type Peer struct {
	Host   int
	Shape  Shape // of what is sent to the neighbour
	Silent bool  // nothing arrives from the neighbour
	Remote bool  // the neighbour runs on another machine, with another clock
}

// Links is one host's ends of all its links. Both ends of a link must be
// emulated. It is safe for concurrent use.
type Links struct {
	self  int
	links map[int]*link // fixed after NewLinks
	sent  *atomic.Int64
}

// link is shared by all connections to one neighbour, so that they share its rate.
type link struct {
	silent atomic.Bool
	remote bool
	meter  func(tcpmodel.Sent) // nil for none

	mu        sync.Mutex
	shape     Shape
	busyUntil time.Time
	conns     map[*conn]struct{}
}

// NewLinks returns the links of the host self, which add the bytes written to them to sent.
func NewLinks(self int, peers []Peer, sent *atomic.Int64) *Links {
	l := &Links{self: self, sent: sent, links: make(map[int]*link, len(peers))}
	for _, p := range peers {
		l.links[p.Host] = &link{remote: p.Remote, conns: map[*conn]struct{}{}}
	}
	l.Set(peers)
	return l
}

// Meter has count told of each write to a neighbour. It must come before any connection.
func (l *Links) Meter(peer int, count func(tcpmodel.Sent)) { l.links[peer].meter = count }

// Set changes the shape and silence of the given links. Silence holds bytes
// back and loses none, as TCP does across an outage.
func (l *Links) Set(peers []Peer) {
	for _, p := range peers {
		k := l.links[p.Host]
		k.mu.Lock()
		k.shape = p.Shape
		if wasSilent := k.silent.Swap(p.Silent); wasSilent && !p.Silent {
			for c := range k.conns {
				c.rouse()
			}
		}
		k.mu.Unlock()
	}
}

// Reset breaks the connections to a neighbour, losing what is in flight.
func (l *Links) Reset(peer int) {
	k := l.links[peer]
	k.mu.Lock()
	conns := k.conns
	k.conns = map[*conn]struct{}{}
	k.mu.Unlock()
	for c := range conns {
		c.reset()
	}
}

// Dial connects to a neighbour's emulated listener.
func (l *Links) Dial(ctx context.Context, peer int, address string) (net.Conn, error) {
	socket, err := sockets.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	c, err := newConn(l, socket)
	if err != nil {
		return nil, err
	}
	_, err = socket.Write(binary.BigEndian.AppendUint32(nil, uint32(l.self)))
	if err = errors.Join(err, c.join(peer)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Listen accepts connections made by Dial. The caller must read from each
// before it writes, as a TLS server does: the first bytes name the neighbour.
func (l *Links) Listen(address string) (net.Listener, error) {
	inner, err := sockets.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener{Listener: inner, links: l}, nil
}

type listener struct {
	net.Listener
	links *Links
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(l.links, socket)
}

func (c *conn) join(peer int) error {
	k := c.links.links[peer]
	if k == nil {
		return fmt.Errorf("host %d has no link to host %d", c.links.self, peer)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.conns[c] = struct{}{}
	c.link.Store(k)
	return nil
}

func (k *link) leave(c *conn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.conns, c)
}

// book puts bytes on the wire behind those already booked. It returns when
// they reach the far end, how long the writer must stall for them, and the link's shape.
func (k *link) book(now time.Time, bytes int) (arrival, stall time.Duration, shape Shape) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.meter != nil {
		var sent tcpmodel.Sent
		sent.Add(bytes)
		k.meter(sent)
	}
	backlog := max(k.busyUntil.Sub(now), 0) + k.shape.timeToSend(bytes)
	resending := tcpmodel.Stall(bytes, now.Sub(k.busyUntil), k.shape.Delay, k.shape.Loss, rand.Float64)
	k.busyUntil = now.Add(backlog)
	arrival = backlog + k.shape.Delay + resending
	if k.shape.Jitter > 0 {
		arrival += rand.N(k.shape.Jitter)
	}
	return arrival, backlog - max(k.shape.timeToSend(sendBufferBytes), sendBufferTime), k.shape
}
