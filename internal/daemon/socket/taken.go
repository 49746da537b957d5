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

// taken is a socket that Go's poller does not watch.
type taken struct {
	mu sync.Mutex
	fd int // -1 once closed
}

// take moves a TCP or Unix socket from Go's poller to another. It closes conn, unless it fails.
func take(conn net.Conn, epoll int, events uint32) (*taken, error) {
	if wrapped, ok := conn.(*Conn); ok {
		conn = wrapped.Conn
	}
	t := &taken{fd: -1}
	var copyErr error
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { t.fd, copyErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	}
	err = errors.Join(err, copyErr)
	if err == nil {
		err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, t.fd, &unix.EpollEvent{Events: events, Fd: int32(t.fd)})
	}
	if err != nil {
		t.Close()
		return nil, fmt.Errorf("poll a socket: %w", err)
	}
	_ = conn.Close() // It fails only if another goroutine has just closed it.
	return t, nil
}

func (t *taken) Read(buffer []byte) (int, error) { return t.call(syscall.SYS_READ, "read", buffer) }

func (t *taken) Offer(buffer []byte) (int, error) { return t.call(syscall.SYS_WRITE, "write", buffer) }

func (t *taken) call(trap uintptr, name string, buffer []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, _, errno := syscall.RawSyscall(trap, uintptr(t.fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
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

func (t *taken) Control(f func(fd uintptr)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fd >= 0 {
		f(uintptr(t.fd))
	}
}

func (t *taken) Close() {
	t.Control(func(uintptr) {
		_ = unix.Close(t.fd)
		t.fd = -1
	})
}

// epoll is an epoll instance that Go's poller watches.
type epoll struct {
	fd   int
	file *os.File
	raw  syscall.RawConn
}

func newEpoll() (epoll, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return epoll{}, fmt.Errorf("create a poller: %w", err)
	}
	err = unix.SetNonblock(fd, true) // Or Go would not watch it.
	file := os.NewFile(uintptr(fd), "poller")
	raw, rawErr := file.SyscallConn()
	if err = errors.Join(err, rawErr); err != nil {
		return epoll{}, errors.Join(err, file.Close())
	}
	return epoll{fd, file, raw}, nil
}

// ready returns as many of an instance's events as there is room for, and does not wait.
func ready(epoll uintptr, room []unix.EpollEvent) []unix.EpollEvent {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), 0, 0, 0)
	return room[:max(int(n), 0)]
}

// listenFor changes which events of a descriptor an instance tells of. It fails only once either is closed.
func listenFor(epoll uintptr, fd int, events uint32) {
	event := unix.EpollEvent{Events: events}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
}
