package socket

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Polled is a stream socket whose bytes wake nobody unless it is armed. Go's poller wakes the process
// for all that comes to a socket of its own, even if no goroutine is reading. Only Wait blocks.
type Polled interface {
	// Read returns what has come, which may be nothing. The buffer must not be empty.
	Read(buffer []byte) (int, error)
	// Offer writes as much as the socket takes. The buffer must not be empty.
	Offer(buffer []byte) (int, error)
	// Arm has Wait return once, as soon as the socket can be read or written, as asked. It replaces the last call.
	Arm(read, write bool)
	// Wait blocks until what Arm asked for, or until the socket breaks. It returns an error once the socket is closed.
	Wait() error
	// HungUp reports whether the other end writes no more, though some of it may be unread. Any goroutine may ask.
	HungUp() bool
	// Close may be called from any goroutine, and again.
	Close()
}

// Pollable is a connection that is not the kernel's.
type Pollable interface{ Poll() Polled }

type epolled struct {
	*taken
	// poller holds only this socket.
	poller epoll
}

// Poll takes a TCP or Unix socket away from Go's poller. It closes conn, unless it fails.
func Poll(conn net.Conn) (Polled, error) {
	if own, ok := conn.(Pollable); ok {
		return own.Poll(), nil
	}
	poller, err := newEpoll()
	if err != nil {
		return nil, err
	}
	socket, err := take(conn, poller.fd, unix.EPOLLONESHOT)
	if err != nil {
		return nil, errors.Join(err, poller.file.Close())
	}
	return &epolled{socket, poller}, nil
}

func (p *epolled) Arm(read, write bool) {
	events := uint32(unix.EPOLLONESHOT)
	if read {
		events |= unix.EPOLLIN
	}
	if write {
		events |= unix.EPOLLOUT
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// It fails only once the socket is closed, and Wait has then returned.
	_ = p.poller.raw.Control(func(epoll uintptr) { listenFor(epoll, p.fd, events) })
}

func (p *epolled) Wait() error {
	return p.poller.raw.Read(func(epoll uintptr) bool {
		var event [1]unix.EpollEvent
		return len(ready(epoll, event[:])) == 1
	})
}

func (p *epolled) Close() {
	_ = p.poller.file.Close()
	p.taken.Close()
}

func (p *epolled) HungUp() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return hungUp(p.fd)
}

// HungUp is Polled.HungUp for a socket that Go's poller has.
func HungUp(conn net.Conn) (ended bool) {
	switch conn := conn.(type) {
	case Pollable:
		return conn.Poll().HungUp()
	case *Conn:
		return HungUp(conn.Conn)
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { ended = hungUp(int(fd)) }) // It fails only once the socket is closed.
		}
	}
	return ended
}

func hungUp(fd int) bool {
	asked := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	_, _ = unix.Poll(asked, 0) // A signal can interrupt it only if there is nothing to tell.
	return asked[0].Revents&(unix.POLLRDHUP|unix.POLLHUP) != 0
}

// Unacknowledged returns how many written bytes the other end of a TCP socket has yet to acknowledge.
func Unacknowledged(conn net.Conn) (bytes int) {
	if file, ok := conn.(syscall.Conn); ok {
		if raw, err := file.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // Both fail only once the socket is closed.
		}
	}
	return bytes
}
