package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

var errEnded = errors.New("exit status 0")

// Condition is all that the events now in force do to one host.
type Condition struct {
	Down, Paused bool
	// Twin runs a second process with the host's key and a copy of its disk.
	Twin bool
	// Revoked excuses a host that stops because the manifest has dropped it.
	Revoked bool
	State   hostproc.State
}

// StateOf gives each face of a two-faced host every other neighbour. Left to
// share them, the faces would only break each other's connections.
func (c Condition) StateOf(twin bool) hostproc.State {
	state := c.State
	if state.TwoFaced() && len(state.Peers) > 1 {
		state.Peers = slices.Clone(state.Peers)
		for i := range state.Peers {
			state.Peers[i].Silent = state.Peers[i].Silent || (i%2 == 0) == twin
		}
	}
	if twin {
		state.Profile = ""
	}
	return state
}

// Member is one host, through all its processes.
type Member struct {
	Host int
	// Conn is shared by the host's agents, and outlives its processes.
	Conn     *client.Conn
	Operator qmeshv1connect.OperatorServiceClient

	fleet  *Fleet
	folder config.Folder
	socket string

	mu         sync.Mutex
	condition  Condition
	main, twin *process // nil when there is none
	processes  int      // started so far
	crashed    bool
	wasTwinned bool
}

type process struct {
	*hostproc.Process
	number   int
	before   hostproc.Reading // the host's meter when it started
	told     hostproc.State   // the last state sent
	queued   time.Duration    // the most that Queued has said
	profiled atomic.Bool
	halted   atomic.Bool
	detach   func() // ends the agents of a second face
}

// Become starts, stops, signals and tells the host's processes whatever it takes to reach a condition.
func (m *Member) Become(c Condition) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	was := m.condition
	m.condition = c
	newFaces := c.State.TwoFaced() && !was.State.TwoFaced()
	if c.Down || newFaces {
		m.kill(&m.main)
	}
	if c.Down || newFaces || !c.Twin {
		m.kill(&m.twin)
	}
	if c.Down {
		m.crashed = false
		return nil
	}
	if c.Twin && (!was.Twin || was.Down || newFaces) {
		if err := m.startTwin(); err != nil {
			return err
		}
	}
	if err := m.revive(); err != nil {
		return err
	}
	for _, p := range m.running() {
		if c.Paused {
			p.Signal(syscall.SIGSTOP)
			continue
		}
		p.Signal(syscall.SIGCONT)
		if state := c.StateOf(p == m.twin); !reflect.DeepEqual(p.told, state) {
			p.told = state
			_ = p.Send(hostproc.Command{State: &state}) // It fails only on a process that is ending, which watch reports.
		}
	}
	return nil
}

// revive starts the main process if it should run. One that a twin has halted waits for the twin to end.
func (m *Member) revive() (err error) {
	if m.main != nil || m.crashed || m.condition.Revoked || m.twin != nil && !m.condition.State.TwoFaced() {
		return nil
	}
	if m.processes > 0 {
		m.record(func(r *history.Record, now history.Time) {
			r.Restarts = append(r.Restarts, history.Moment{Host: m.Host, At: now})
		})
	}
	m.main, err = m.start(hostproc.Config{
		Dir: string(m.folder), Listen: m.fleet.Listen[m.Host], Socket: m.socket, Console: m.fleet.Consoles[m.Host],
		State: m.condition.StateOf(false), Trace: m.fleet.TracePath(m.Host),
	})
	return err
}

func (m *Member) startTwin() (err error) {
	folder, socket := string(m.folder)+"-twin", m.socket+"-twin"
	if err := m.copyFolder(string(m.folder), folder); err != nil {
		return err
	}
	m.wasTwinned = true
	m.twin, err = m.start(hostproc.Config{Dir: folder, Listen: "127.0.0.1:0", Socket: socket, State: m.condition.StateOf(true)})
	if err != nil || !m.condition.State.TwoFaced() {
		return err
	}
	conn, err := client.Dial(socket)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.twin.detach = func() { cancel(); conn.Close() }
	m.fleet.SecondFace(ctx, m.Host, func(id int) *client.Agent { return conn.Agent(m.fleet.Network.Credential(manifest.AgentID(id))) })
	return nil
}

func (m *Member) start(c hostproc.Config) (*process, error) {
	c.Host, c.LogLevel, c.LogBudgetMiB = m.Host, m.fleet.LogLevel, m.fleet.LogBudgetMiB
	c.CPUSlowdown, c.SyncTime = m.fleet.Plan.Scenario.Hosts.CPUSlowdown, m.fleet.syncTime
	c.Corruptible = slices.ContainsFunc(m.fleet.Plan.Scenario.Events, func(e scenario.Event) bool { return e.Do.IsAttack() })
	p := &process{number: m.processes, told: c.State, before: m.fleet.meter.Read(m.Host), detach: func() {}}
	var err error
	p.Process, err = hostproc.Start(c, m.fleet.meter, m.logPath(), func(r hostproc.Report) { m.reported(p, r) })
	if err != nil {
		return nil, err
	}
	m.processes++
	go m.watch(p)
	return p, nil
}

// reported must not take m.mu, whose holder may be waiting for the process to end.
func (m *Member) reported(p *process, report hostproc.Report) {
	if report.Profiled {
		p.profiled.Store(true)
	}
	if report.Halted != "" {
		p.halted.Store(true)
	}
	if o := report.Offence; o != nil {
		m.record(func(r *history.Record, _ history.Time) {
			r.Offences = append(r.Offences, history.Offence{Event: o.Event, Host: m.Host, At: m.fleet.Time.Of(o.At), Shown: o.Shown})
		})
		m.fleet.Offended()
	}
}

// watch deals with a process that ends without being killed.
func (m *Member) watch(p *process) {
	<-p.Exited()
	m.mu.Lock()
	defer m.mu.Unlock()
	switch p {
	case m.main:
		m.kill(&m.main)
	case m.twin:
		m.kill(&m.twin)
	default:
		return
	}
	err := fmt.Errorf("%w: %s", cmp.Or(p.Err(), errEnded), m.lastWords())
	if m.condition.Revoked || p.halted.Load() && m.wasTwinned {
		err = m.revive()
	}
	if err != nil {
		m.crashed = true
		m.record(func(r *history.Record, now history.Time) {
			r.Crashes = append(r.Crashes, history.Crash{Host: m.Host, At: now, Detail: err.Error()})
		})
	}
}

func (m *Member) kill(slot **process) {
	p := *slot
	if p == nil {
		return
	}
	m.sampleUsage(p, 0)
	p.Signal(syscall.SIGKILL)
	<-p.Exited()
	p.detach()
	if slot == &m.twin {
		_ = os.RemoveAll(string(m.folder) + "-twin") // What is left goes with the fleet's folder.
	}
	*slot = nil
}

// Reset breaks the host's connections to some of its neighbours.
func (m *Member) Reset(neighbours []int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.running() {
		if !m.condition.Paused { // The far end's reset reaches a paused host when it wakes.
			_ = p.Send(hostproc.Command{Reset: neighbours})
		}
	}
}

// running needs m.mu.
func (m *Member) running() []*process {
	return slices.DeleteFunc([]*process{m.main, m.twin}, func(p *process) bool { return p == nil })
}

func (m *Member) signal(signal syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.running() {
		p.Signal(signal)
	}
}

func (m *Member) up() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.main != nil && !m.condition.Paused
}

func (m *Member) record(add func(r *history.Record, now history.Time)) {
	now := m.fleet.Time.Now()
	m.fleet.Recorder.Update(func(r *history.Record) { add(r, now) })
}
