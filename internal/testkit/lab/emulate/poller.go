package emulate

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/daemon/timers"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
)

// Machine returns the machine of a host with emulated links, in this process's time. cpu may be nil.
func Machine(cpu *CPU) *loop.Machine {
	machine := loop.Linux
	machine.Uptime = dilation.Uptime
	machine.NewPoller = func() (loop.Poller, error) { return newPoller(cpu) }
	if cpu != nil {
		machine.Used = func() time.Duration { return cpu.Takes(loop.Linux.Used()) }
		machine.Processors = func() func() pace.ProcessorTimes {
			read := loop.Linux.Processors()
			return func() pace.ProcessorTimes {
				times := read()
				times.Wanted = cpu.Takes(times.Wanted)
				return times
			}
		}
	}
	return &machine
}

// poller keeps from the loop the bytes that are not due yet, and all events while its slow processor is still at work.
type poller struct {
	inner *socket.Poller
	cpu   *CPU
	began time.Time
	// due holds the lines' timers, and stirred the lines whose sockets have changed.
	due     timers.Queue
	stirred []*line
	// held says that the loop has work already, and waits only for its processor.
	woken, held atomic.Bool
}

func newPoller(cpu *CPU) (*poller, error) {
	inner, err := dilation.NewPoller()
	if err != nil {
		return nil, err
	}
	cpu.enterLoop()
	return &poller{inner: inner, cpu: cpu, began: time.Now()}, nil
}

func (p *poller) Close() error {
	p.cpu.leaveLoop()
	return p.inner.Close()
}

func (p *poller) Wake() {
	if p.woken.Store(true); !p.held.Load() {
		p.inner.Wake()
	}
}

func (p *poller) Wait(until time.Time) {
	p.cpu.Lag()
	var idled, delayed bool
	for looked := false; ; looked = true {
		p.tend()
		p.held.Store(false)
		now, freeAt := time.Now(), p.cpu.loopFreeAt()
		next := p.nextEvent(now, until)
		owes := freeAt.Sub(next) >= shortestWait
		if looked && !owes && !next.After(now) {
			break
		}
		idled, delayed = idled || next.After(now), delayed || owes
		p.held.Store(owes)
		if p.cpu.leaveLoop(); owes { // A loop that is truly at work is not woken by what comes meanwhile.
			p.inner.Mute()
			sleep(freeAt.Sub(now))
			p.inner.Resume()
		} else {
			p.inner.Wait(next)
		}
		p.held.Store(true)
		p.cpu.enterLoop()
	}
	p.woken.Store(false)
	if delayed {
		p.cpu.overran(max(time.Since(p.cpu.loopFreeAt()), 0))
	} else if idled {
		p.cpu.wakeLoop()
	}
}

// nextEvent returns when the loop will have something to do, and no time that is past.
func (p *poller) nextEvent(now, until time.Time) time.Time {
	if at, ok := p.due.Next(); ok && p.began.Add(at).Before(until) {
		until = p.began.Add(at)
	}
	if p.woken.Load() || until.Before(now) {
		return now
	}
	return until
}

func (p *poller) stir(l *line) {
	if p.stirred = append(p.stirred, l); !p.held.Load() {
		p.inner.Wake()
	}
	if len(p.stirred) == 1 && l.conn.shape.Delay > 0 {
		countOverhead(overhead.wakeUp)
	}
}

// tend tells the loop of each line that has something for it.
func (p *poller) tend() {
	for _, l := range p.stirred {
		l.tend()
	}
	clear(p.stirred)
	p.stirred = p.stirred[:0]
	now := time.Since(p.began)
	for ring := p.due.Pop(now); ring != nil; ring = p.due.Pop(now) {
		ring()
	}
}

func (p *poller) Watch(emulated net.Conn, changed func()) (socket.Line, error) {
	c := emulated.(*conn)
	l := &line{conn: c, poller: p, changed: changed}
	var err error
	if l.Line, err = p.inner.Watch(c.Conn, func() { p.stir(l) }); err != nil {
		return nil, err
	}
	c.line.Store(l)
	return l, nil
}
