package memnet

import (
	"net"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

// polled is what socket.Poll makes of a connection.
type polled struct {
	conn *conn
	// read and write say what it is armed for.
	read, write bool
}

// Poll implements socket.Pollable.
func (c *conn) Poll() socket.Polled { return &polled{conn: c} }

func (p *polled) Read(buffer []byte) (n int, err error) {
	p.conn.now(func() { n, err = p.conn.take(buffer) })
	return n, err
}

func (p *polled) Offer(buffer []byte) (n int, err error) {
	p.conn.now(func() { n, err = p.conn.give(buffer) })
	return n, err
}

func (p *polled) Arm(read, write bool) { p.conn.now(func() { p.read, p.write = read, write }) }

func (p *polled) due() bool {
	broken := p.conn.peer.closed && (p.read || p.write)
	return p.conn.closed || broken || p.read && p.conn.readable() || p.write && p.conn.writable()
}

func (p *polled) Wait() (err error) {
	p.conn.once(p.due, func() {
		if p.read, p.write = false, false; p.conn.closed {
			err = net.ErrClosed
		}
	})
	return err
}

func (p *polled) Close() { _ = p.conn.Close() } // It never fails.

func (p *polled) HungUp() (finished bool) {
	p.conn.now(func() { finished = p.conn.peer.finished })
	return finished
}
