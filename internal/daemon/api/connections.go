package api

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// maxStrangers bounds the connections that have shown no credential. One more closes the oldest,
	// so nobody can keep the operator out by holding connections.
	maxStrangers = 256
	// probation is how long a connection may stay without showing one.
	probation = 10 * time.Second
	// longestLag bounds what a connection that was opened ahead of its use can pass for a round trip.
	longestLag = 3 * time.Second
	// freeReads lets a new connection show its credential, however busy other strangers keep the host.
	freeReads = 16
	// acceptGap and acceptBurst bound what connecting can cost, and give each stranger time to show a credential.
	acceptGap   = 500 * time.Microsecond
	acceptBurst = maxStrangers / 2
)

// door is a listener whose connections are charged to whoever first shows a credential on them.
type door struct {
	net.Listener
	// strangers pays for the connections that have no owner yet.
	strangers *share
	accepted  pace.Allowance

	mu            sync.Mutex
	open, unowned []*connection // Oldest first.
}

type connection struct {
	net.Conn
	knocker
	program
	// remote says that it is under TLS, and so may cross a network, which can hide that the caller has hung up.
	remote bool
	// lag is how long its first call took to come. Under TLS that is at least a round trip to the program, whatever lies between.
	lag atomic.Int64
	// pinged says that it speaks HTTP/2.
	pinged atomic.Bool
	// polled is the socket, once the loop has taken it over. The door's lock guards it.
	polled socket.Polled
	door   *door
	life   context.Context
	end    context.CancelFunc
	payer  atomic.Pointer[share]
	reads  atomic.Int64
	// taken counts the bytes read, and dealtWith those before the latest Read.
	taken, dealtWith atomic.Int64
	standardCalls    atomic.Int32
}

func newDoor(listener net.Listener) *door {
	return &door{Listener: listener, strangers: newShares().add()}
}

func (d *door) Accept() (net.Conn, error) {
	time.Sleep(d.accepted.Wait(time.Since(d.strangers.began), acceptGap, acceptBurst))
	inner, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	d.accepted.Spend(time.Since(d.strangers.began), acceptGap)
	c := &connection{Conn: inner, door: d, knocker: knocker{writing: make(chan struct{}, 1), aliveAt: time.Now()}, program: program{connected: time.Now()}}
	c.life, c.end = context.WithCancel(context.Background())
	c.payer.Store(d.strangers)
	expiry := time.AfterFunc(probation, c.closeIfUnowned)
	context.AfterFunc(c.life, func() { expiry.Stop() })
	d.mu.Lock()
	d.open, d.unowned = append(d.open, c), append(d.unowned, c)
	oldest, full := d.unowned[0], len(d.unowned) > maxStrangers
	d.mu.Unlock()
	if full {
		oldest.closeIfUnowned()
	}
	return c, nil
}

func (c *connection) closeIfUnowned() {
	if c.payer.Load() == c.door.strangers {
		_ = c.Close()
	}
}

// leaveStrangers needs the door's lock.
func (c *connection) leaveStrangers() {
	c.door.unowned = slices.DeleteFunc(c.door.unowned, func(other *connection) bool { return other == c })
}

// giveTo makes a share the connection's owner, unless it has one. The connection then ends with that credential.
func (c *connection) giveTo(owner *share) error {
	if c.payer.Load() != c.door.strangers {
		return nil
	}
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	if c.payer.Load() != c.door.strangers {
		return nil
	}
	if err := owner.take(connections, 1); err != nil {
		return err
	}
	c.lag.Store(int64(min(time.Since(c.connected), longestLag)))
	c.payer.Store(owner)
	c.leaveStrangers()
	unwatch := context.AfterFunc(owner.life, func() { _ = c.Close() })
	context.AfterFunc(c.life, func() {
		unwatch()
		owner.adjust(connections, -1)
	})
	return nil
}

// Read slows a payer that is in debt before anything that it sent is looked at.
func (c *connection) Read(p []byte) (int, error) {
	c.dealtWith.Store(c.taken.Load())
	payer := c.payer.Load()
	if c.reads.Add(1) > freeReads || payer != c.door.strangers {
		if payer.wait(c.life) != nil {
			return 0, net.ErrClosed
		}
	}
	n, err := c.Conn.Read(p)
	c.taken.Add(int64(n))
	c.payer.Load().charge(readPrice + time.Duration(n)*bytePrice)
	return n, err
}

func (c *connection) Close() error {
	c.end()
	c.door.mu.Lock()
	c.door.open = slices.DeleteFunc(c.door.open, func(other *connection) bool { return other == c })
	c.leaveStrangers()
	c.door.mu.Unlock()
	return c.Conn.Close()
}

func (c *connection) hungUp() bool {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	switch {
	case c.life.Err() != nil:
		return true
	case c.polled != nil:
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

type connectionKey struct{}

func withConnection(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
		conn.(*connection).remote = true
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// connectionOf returns the connection of a request that came through Listen.
func connectionOf(ctx context.Context) *connection {
	return ctx.Value(connectionKey{}).(*connection)
}
