package socket

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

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
	// poller is an epoll instance that holds only this socket. It is what Go's poller watches.
	poller *os.File
	raw    syscall.RawConn

	mu sync.Mutex
	fd int // -1 once closed
}

// Poll takes a TCP or Unix socket away from Go's poller. It closes conn, unless it fails.
func Poll(conn net.Conn) (Polled, error) {
	if own, ok := conn.(Pollable); ok {
		return own.Poll(), nil
	}
	if wrapped, ok := conn.(*Conn); ok {
		conn = wrapped.Conn
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a poller: %w", err)
	}
	err = unix.SetNonblock(epoll, true) // Or Go would not watch it.
	p := &epolled{poller: os.NewFile(uintptr(epoll), "poller"), fd: -1}
	var pollerErr, copyErr error
	p.raw, pollerErr = p.poller.SyscallConn()
	raw, connErr := conn.(syscall.Conn).SyscallConn()
	err = errors.Join(err, pollerErr, connErr)
	if err == nil {
		err = raw.Control(func(fd uintptr) { p.fd, copyErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	}
	err = errors.Join(err, copyErr)
	if err == nil {
		err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, p.fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("poll a socket: %w", err)
	}
	_ = conn.Close() // It fails only if another goroutine has just closed it.
	return p, nil
}

func (p *epolled) Read(buffer []byte) (int, error) { return p.call(syscall.SYS_READ, "read", buffer) }

func (p *epolled) Offer(buffer []byte) (int, error) {
	return p.call(syscall.SYS_WRITE, "write", buffer)
}

func (p *epolled) call(trap uintptr, name string, buffer []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, _, errno := syscall.RawSyscall(trap, uintptr(p.fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	switch {
	case errno == syscall.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError(name, errno)
	case n == 0:
		return 0, io.EOF
	}
	return int(n), nil
}

func (p *epolled) Arm(read, write bool) {
	event := unix.EpollEvent{Events: unix.EPOLLONESHOT}
	if read {
		event.Events |= unix.EPOLLIN
	}
	if write {
		event.Events |= unix.EPOLLOUT
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// It fails only once the socket is closed, and Wait has then returned.
	_ = p.raw.Control(func(epoll uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, uintptr(p.fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	})
}

func (p *epolled) Wait() error {
	return p.raw.Read(func(epoll uintptr) bool {
		var event unix.EpollEvent
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		return n == 1
	})
}

func (p *epolled) Close() {
	_ = p.poller.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fd >= 0 {
		_ = unix.Close(p.fd)
	}
	p.fd = -1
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
