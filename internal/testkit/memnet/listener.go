// Package memnet stands in for sockets under testing/synctest, whose clock moves only while
// every goroutine waits for another. Its connections have a bounded buffer, deadlines and half closes.
package memnet

import (
	"net"
	"sync"
	"syscall"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
)

// backlog is how many connections may wait to be accepted, as on Linux.
const backlog = 4096

type listener struct {
	path     string
	withdraw func()

	mu      sync.Mutex
	waiting chan net.Conn
	closed  bool
}

// Listen accepts what this process dials at a socket's path or a port through package endpoint. It makes no file.
func Listen(address string) (net.Listener, error) {
	l := &listener{path: address, waiting: make(chan net.Conn, backlog)}
	l.withdraw = endpoint.Parse(address).ServeInProcess(l.dial)
	return l, nil
}

// Dial connects to a listener of this package, and never to a real socket.
func Dial(address string) (net.Conn, error) {
	if dial := endpoint.Parse(address).InProcess(); dial != nil {
		return dial()
	}
	return nil, syscall.ECONNREFUSED
}

func (l *listener) dial() (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "unix", Addr: l.Addr(), Err: syscall.ECONNREFUSED}
	}
	near, far := pair(l.Addr())
	l.waiting <- far
	return near, nil
}

func (l *listener) Accept() (net.Conn, error) {
	if conn, open := <-l.waiting; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "unix", Name: l.path} }

func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	l.closed = true
	l.withdraw()
	close(l.waiting)
	for conn := range l.waiting {
		_ = conn.Close() // It was open.
	}
	return nil
}
