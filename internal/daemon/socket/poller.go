package socket

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Line is a stream socket that never blocks. Only the goroutine that waits on its Poller may read and write it.
type Line interface {
	// Read returns what has come. Once it has returned nothing, the Poller tells of more. The buffer must not be empty.
	Read(buffer []byte) (int, error)
	// Offer writes as much as the socket takes. The rest must be offered again, once the Poller has told of a change.
	Offer(buffer []byte) (int, error)
	// Control calls f with the socket's descriptor, unless it has none.
	Control(f func(fd uintptr))
	// Close may be called from any goroutine, and again.
	Close()
}

// longestRun is how long the waiting goroutine may find work without a break. Go looks at its other sockets only when a thread has nothing to do.
const longestRun = time.Millisecond

// Poller lets one goroutine wait for many sockets, a time and other goroutines. Bytes that come are handed through
// no other goroutine, so they wake no second thread, and it can look for them between two pieces of work.
type Poller struct {
	// gate holds only instance, which holds the lines and the timer. Go's poller hears of those unless the gate is shut.
	gate     epoll
	instance int
	shut     bool

	lines  map[int32]*line // By descriptor. A closed one stays until its number is used again.
	events [64]unix.EpollEvent
	try    func(epoll uintptr) bool

	timer           int
	until, armedFor time.Time
	// resting says that the goroutine has given up its thread, and restedAt is when it last came back.
	resting  bool
	restedAt time.Time

	woken, asleep atomic.Bool
	// Stretch is how many of the kernel's seconds one of Go's takes.
	Stretch int
}

// NewPoller returns a poller, which the caller must close.
func NewPoller() (*Poller, error) {
	gate, err := newEpoll()
	if err != nil {
		return nil, err
	}
	p := &Poller{gate: gate, lines: map[int32]*line{}, Stretch: 1}
	p.try = p.finishes // So that no wait allocates.
	if p.instance, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("create a poller", err), gate.file.Close())
	}
	if p.timer, err = newTimer(); err != nil {
		return nil, errors.Join(err, unix.Close(p.instance), gate.file.Close())
	}
	if err := errors.Join(
		unix.EpollCtl(gate.fd, unix.EPOLL_CTL_ADD, p.instance, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(p.instance, unix.EPOLL_CTL_ADD, p.timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(p.timer)}),
	); err != nil {
		return nil, errors.Join(os.NewSyscallError("poll a timer", err), p.Close())
	}
	return p, nil
}

// Close leaves the lines open.
func (p *Poller) Close() error {
	return errors.Join(unix.Close(p.timer), unix.Close(p.instance), p.gate.file.Close())
}

// Watch makes a line of a TCP socket, which it closes unless it fails. Wait calls changed when the line may have bytes, room or an error.
func (p *Poller) Watch(conn net.Conn, changed func()) (Line, error) {
	socket, err := take(conn, p.instance, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
	if err != nil {
		return nil, err
	}
	l := &line{taken: socket, changed: changed}
	p.lines[int32(socket.fd)] = l
	return l, nil
}

// Wait tells of the lines that have changed, and goes on with that until the given time or a Wake.
func (p *Poller) Wait(until time.Time) {
	p.until = until
	for errors.Is(p.gate.raw.Read(p.try), os.ErrDeadlineExceeded) {
		_ = p.gate.file.SetReadDeadline(time.Time{}) // It fails only on a closed poller.
	}
	if !p.shut && runtime.GOMAXPROCS(0) > 2 {
		p.Mute()
	}
}

// Mute keeps bytes that come from waking an idle thread, which could do nothing with them, until a Wait has to rest.
func (p *Poller) Mute() {
	if !p.shut {
		p.shut = true
		listenFor(uintptr(p.gate.fd), p.instance, 0)
	}
}

// Resume is a Wait that takes no time, for a goroutine that has just rested elsewhere.
func (p *Poller) Resume() {
	p.restedAt = time.Now()
	p.tell()
}

// Wake ends the present Wait, or else the next. Any goroutine may call it.
func (p *Poller) Wake() {
	if p.woken.Store(true); p.asleep.Swap(false) {
		_ = p.gate.file.SetReadDeadline(time.Unix(1, 0)) // That takes no system call. A closed poller has nobody to wake.
	}
}

// finishes returns false to rest until the instance has an event.
func (p *Poller) finishes(gate uintptr) bool {
	if p.look(); p.resting && p.shut {
		p.shut = false
		listenFor(gate, p.instance, unix.EPOLLIN)
		p.look() // Opening the gate may wake nobody for what has come since the last look.
	}
	return !p.resting
}

// look tells of the lines that have changed, and decides whether to rest.
func (p *Poller) look() {
	p.asleep.Store(false)
	p.tell()
	now := time.Now()
	if p.resting {
		p.restedAt = now
	}
	if p.woken.Load() || !now.Before(p.until) {
		if p.resting = now.Sub(p.restedAt) > longestRun && p.yield(now); !p.resting {
			p.woken.Store(false)
		}
		return
	}
	if !p.armedFor.Equal(p.until) {
		p.armedFor = p.until
		arm(uintptr(p.timer), min(p.until.Sub(now), time.Hour)*time.Duration(p.Stretch))
	}
	p.asleep.Store(true)
	p.resting = !p.woken.Swap(false)
}

// yield has another thread look at Go's sockets. If there is none, it reports that this one must.
func (p *Poller) yield(now time.Time) (mustRest bool) {
	if runtime.GOMAXPROCS(0) > 2 {
		p.restedAt = now
		runtime.Gosched()
		return false
	}
	p.armedFor = time.Time{}
	arm(uintptr(p.timer), 1)
	return true
}

func (p *Poller) tell() {
	for more := true; more; {
		events := ready(uintptr(p.instance), p.events[:])
		for _, event := range events {
			if int(event.Fd) == p.timer {
				p.armedFor = time.Time{}
			} else {
				p.lines[event.Fd].note(event.Events)
			}
		}
		more = len(events) == len(p.events)
	}
}

type line struct {
	*taken
	changed func()
	// drained saves the read that would find nothing. The end of the stream, which ending announces, takes a read of its own.
	drained, ending bool
}

func (l *line) note(events uint32) {
	l.drained = l.drained && events == unix.EPOLLOUT
	l.ending = l.ending || events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0
	l.changed()
}

func (l *line) Read(buffer []byte) (int, error) {
	if l.drained && !l.ending {
		return 0, nil
	}
	n, err := l.taken.Read(buffer)
	l.drained = n < len(buffer)
	return n, err
}
