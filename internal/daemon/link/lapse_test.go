package link

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// machine has clocks that a test can move. They outlast its host's processes.
type machine struct {
	boot         uint64
	wall, steady atomic.Int64
	process      *process
}

func (m *machine) set(by time.Duration) { m.wall.Add(int64(by)) }

// runOn is time that passes on this machine alone.
func (m *machine) runOn(by time.Duration) {
	m.set(by)
	m.steady.Add(int64(by))
}

// process is a host's loop and its reminders. It shows a block to each neighbour that has sent it a frame.
type process struct {
	core.Loop
	on        *machine
	links     *Links
	restarted atomic.Bool
	blocks    map[core.HostID][]byte
}

func (p *process) Wall() time.Time    { return p.Loop.Wall().Add(time.Duration(p.on.wall.Load())) }
func (p *process) Now() time.Duration { return p.Loop.Now() + time.Duration(p.on.steady.Load()) }
func (p *process) Restart(string)     { p.restarted.Store(true) }

func (p *process) ReminderFor(peer core.HostID) []byte { return p.blocks[peer] }
func (*process) Recollect(reminder []byte) (core.Incarnation, bool) {
	return core.Incarnation{Number: uint64(len(reminder))}, false
}

// star is host a, which dials, and its neighbours.
type star struct {
	mesh
	t        *testing.T
	a        *machine
	machines []*machine
	cut      atomic.Bool
	// What a sends takes outward to arrive, and what it is sent inward.
	outward, inward atomic.Int64
}

func withStar(t *testing.T, edges string, body func(*star)) {
	fakeclock.Test(t, func(t *testing.T) {
		s := &star{mesh: newMesh(t, edges), t: t}
		for id := range s.listeners {
			s.machines = append(s.machines, &machine{boot: uint64(id+1) << 8})
		}
		s.a = s.machines[0]
		body(s)
	})
}

func (s *star) startAll() {
	for id := range s.machines {
		s.run(core.HostID(id))
	}
	time.Sleep(time.Minute)
}

func (s *star) run(id core.HostID) {
	m := s.machines[id]
	p := &process{on: m, blocks: map[core.HostID][]byte{}}
	s.watch = func(l *Links) {
		p.Loop, p.links, m.process = l.env.Loop, l, p
		l.env.Loop, l.env.Reminders, l.env.Incarnation.Number = p, p, 1
		l.env.ReceiveFrame = func(from core.HostID, _ []byte, _ bool) { p.blocks[from] = []byte{1} }
		l.env.Boot = core.Boot{ID: m.boot, Uptime: fakeclock.Machine.Uptime()}
	}
	s.dial = func(_ context.Context, _ core.HostID, address string) (net.Conn, error) {
		if id != 0 || s.cut.Load() {
			return nil, net.ErrClosed
		}
		return s.overLine(address)
	}
	s.start(s.t, id, s.Secrets[id].Signing, s.Chain)
}

// overLine connects through the two delays.
func (s *star) overLine(address string) (net.Conn, error) {
	far, err := memnet.Dial(address)
	if err != nil {
		return nil, err
	}
	near, middle := net.Pipe()
	go delay(far, middle, &s.outward)
	go delay(middle, far, &s.inward)
	return near, nil
}

func delay(to, from net.Conn, by *atomic.Int64) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	line := make(chan packet, 1000)
	var writing sync.WaitGroup
	writing.Go(func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.bytes)
		}
	})
	for {
		bytes := make([]byte, 4096)
		n, err := from.Read(bytes)
		if err != nil {
			break
		}
		line <- packet{time.Now().Add(time.Duration(by.Load())), bytes[:n]}
	}
	close(line)
	writing.Wait()
	_ = to.Close()
}

func (s *star) stop(id core.HostID) {
	l := s.machines[id].process.links
	l.cancel()
	_ = l.Listener.Close()
}

func (s *star) restart(id core.HostID) {
	s.stop(id)
	listener, err := memnet.Listen(s.listeners[id].Addr().String())
	if err != nil {
		s.t.Fatal(err)
	}
	s.listeners[id] = listener
	s.run(id)
}

// restartsAfter cuts a's lines for 7 s, in which something happens. It reports whether a then takes itself for a snapshot.
func (s *star) restartsAfter(happening func()) bool {
	p := s.a.process
	var linked atomic.Bool
	s.cut.Store(true)
	p.links.Post(func() {
		if p.restarted.Load() || !p.links.Connected(1) {
			s.t.Errorf("a is not well before the outage; it has restarted: %v", p.restarted.Load())
		}
		for peer := range p.links.connections {
			p.links.Reset(peer)
		}
		p.links.env.LinkUp.Watch(func(core.HostID) { linked.Store(linked.Load() || !p.restarted.Load()) })
	})
	time.Sleep(3500 * time.Millisecond)
	happening()
	time.Sleep(3500 * time.Millisecond)
	s.cut.Store(false)
	time.Sleep(5*time.Second + 10*time.Duration(s.inward.Load()+s.outward.Load()))
	if linked.Load() == p.restarted.Load() {
		s.t.Errorf("a has taken a link: %v, and has restarted: %[1]v", linked.Load())
	}
	return p.restarted.Load()
}

const step = 90 * time.Second

func (s *star) setAll() {
	for _, m := range s.machines {
		m.set(step)
	}
}

func TestClockThatIsSetIsNoSignOfASnapshot(t *testing.T) {
	t.Parallel()
	nothing := func(*star) {}
	reboot := func(s *star) {
		s.machines[1].boot++
		s.restart(1)
	}
	for name, c := range map[string]struct {
		edges          string
		before, during func(*star)
	}{
		"all, long before":                        {"a-b a-c", func(s *star) { s.setAll(); s.stop(2) }, nothing},
		"all, in the outage":                      {"a-b a-c a-d", nothing, (*star).setAll},
		"all, while the hub restarts":             {"a-b", nothing, func(s *star) { s.setAll(); s.restart(1) }},
		"all, long before the hub reboots":        {"a-b", (*star).setAll, reboot},
		"the last neighbour's, in the outage":     {"a-b a-c", func(s *star) { s.stop(2) }, func(s *star) { s.machines[1].set(step) }},
		"the hub's has drifted under a live link": {"a-b", func(s *star) { s.machines[1].runOn(4500 * time.Millisecond) }, func(s *star) { s.restart(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			withStar(t, c.edges, func(s *star) {
				s.startAll()
				c.before(s)
				time.Sleep(30 * time.Second)
				if s.restartsAfter(func() { c.during(s) }) {
					s.t.Error("a has started again for nothing")
				}
			})
		})
	}
}

func TestSlowGreetingNeitherFeignsNorHidesASnapshot(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	for name, line := range map[string]func(*star) *atomic.Int64{
		"inward":  func(s *star) *atomic.Int64 { return &s.inward },
		"outward": func(s *star) *atomic.Int64 { return &s.outward },
	} {
		for _, missed := range []time.Duration{0, 5 * time.Second} {
			for boots := range uint64(2) {
				withStar(t, "a-b", func(s *star) {
					line(s).Store(int64(6 * time.Second))
					s.run(1)
					s.run(0)
					s.drainOnceLinked(line(s))
					if got := s.restartsAfter(func() {
						s.machines[1].boot += boots
						s.machines[1].runOn(missed)
						s.restart(1)
					}); got != (missed > 0) {
						s.t.Errorf("slow %s, %v missed, %d boots of the hub: a has restarted: %v", name, missed, boots, got)
					}
				})
			}
		}
	}
}

// drainOnceLinked empties a line's queue as a's first link comes up. Neither end takes the other for silent meanwhile, as the kernel's round trip would see to.
func (s *star) drainOnceLinked(line *atomic.Int64) {
	for _, m := range s.machines {
		l := m.process.links
		l.Post(func() {
			l.env.LinkUp.Watch(func(peer core.HostID) {
				if l.Throttle(peer, 10*time.Second); m == s.a {
					line.Store(0)
				}
			})
		})
	}
	time.Sleep(time.Minute)
}

func TestMissedTimeIsASignOfASnapshotWhateverTheClocksWereSetTo(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	const missed = 6 * time.Second
	othersRunOn := func(s *star) {
		for id, m := range s.machines[1:3] {
			m.runOn(missed)
			s.restart(core.HostID(id + 1))
		}
	}
	for name, resume := range map[string]func(*star){
		"its clock is the snapshot's":        othersRunOn,
		"its clock was set":                  func(s *star) { s.a.set(missed); othersRunOn(s) },
		"both its clocks were moved":         func(s *star) { s.a.runOn(missed); othersRunOn(s) },
		"the others' were set back":          func(s *star) { s.machines[1].set(-step); s.machines[2].set(-step); othersRunOn(s) },
		"the others have rebooted":           func(s *star) { s.machines[1].boot++; s.machines[2].boot++; othersRunOn(s) },
		"a lone neighbour hides it":          func(s *star) { s.a.set(missed); s.stop(2) },
		"two hide it, and the third is away": func(s *star) { s.a.set(missed) },
		"two hide it, and a third shows it": func(s *star) {
			s.a.set(missed)
			s.machines[3].runOn(missed)
			s.restart(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withStar(t, "a-b a-c a-d", func(s *star) {
				s.startAll()
				s.stop(3)
				if !s.restartsAfter(func() { resume(s) }) {
					s.t.Error("a goes on")
				}
			})
		})
	}
}
