package play

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

const (
	// haltTime is how long a host that has met its twin may go on, to spread the alarm. The twin may end meanwhile.
	haltTime = time.Second
	// longestSync is that of a server's disk.
	longestSync = 4 * time.Millisecond
)

// member is one host, through all its starts. It implements director.Host.
type member struct {
	*play
	host      int
	voters    []int
	proposers []proposer
	// slowdown is how many times as long its work takes as on the reference core.
	slowdown float64
	counts   map[string]int64

	condition fleet.Condition
	main      *machine
	// twin is nil until the host is first cloned.
	twin    *machine
	backup  *sim.Disk
	started bool
}

// machine is one simulated process of a host.
type machine struct {
	*sim.Host
	attacker *hostproc.Attacker
	cpu      *processor
}

// Become implements director.Host.
func (m *member) Become(c fleet.Condition) error {
	was := m.condition
	m.condition = c
	m.shapeLinks()
	m.mendLinks(was)
	newFaces := c.State.TwoFaced() && !was.State.TwoFaced()
	if c.Down || newFaces {
		m.main.Crash()
	}
	if m.twin != nil && (c.Down || !c.Twin) {
		m.twin.Crash()
	}
	if c.Down {
		return nil
	}
	if c.Twin && (!was.Twin || was.Down) {
		m.startTwin()
	}
	if was.Twin && !c.Twin {
		m.mesh.After(haltTime, func() { m.failure = errors.Join(m.failure, m.Become(m.condition)) })
	}
	if m.main.Node == nil && !c.Revoked && (!c.Twin || c.State.TwoFaced()) {
		if m.started {
			m.recorder.Update(func(r *history.Record) { r.Restarts = append(r.Restarts, history.Moment{Host: m.host, At: m.now()}) })
		}
		m.started = true
		m.start(m.main)
	}
	return errors.Join(m.enter(m.main), m.enter(m.twin))
}

func (m *member) shapeLinks() {
	for _, peer := range m.condition.State.Peers {
		link := m.mesh.Link(m.main.ID, core.HostID(peer.Host))
		// Real sockets and timers add some jitter of their own.
		link.Delay, link.Jitter = peer.Shape.Delay, peer.Shape.Jitter+peer.Shape.Delay/4
		link.Loss = peer.Shape.Loss
		link.BytesPerSecond = int(sizing.Carries(tcpmodel.Rate(peer.Shape.BitsPerSecond, link.Delay, link.Loss), link.Delay) / 8)
		m.mesh.Silence(core.HostID(peer.Host), m.main.ID, peer.Silent)
	}
}

// mendLinks has a link that is no longer silent connect again at once. A real one would go on where it had stopped.
func (m *member) mendLinks(was fleet.Condition) {
	for i, peer := range was.State.Peers {
		if peer.Silent && !m.condition.State.Peers[i].Silent {
			m.mesh.ResetLink(m.main.ID, core.HostID(peer.Host))
		}
	}
}

func (m *member) startTwin() {
	if m.twin == nil {
		m.twin = &machine{Host: m.mesh.AddHost(m.main.ID, keys.Seed{}, m.main.Chain)}
	}
	m.twin.Signer, m.twin.Chain, m.twin.Disk = m.main.Signer, m.main.Chain, m.main.Disk.Copy()
	m.start(m.twin)
}

func (m *member) start(p *machine) {
	var options host.Options
	p.attacker = hostproc.NewAttacker(func(r hostproc.Report) {
		m.recorder.Update(func(record *history.Record) {
			record.Offences = append(record.Offences, history.Offence{Event: r.Offence.Event, Host: m.host, At: m.now(), Shown: r.Offence.Shown})
		})
	})
	p.attacker.Arm(&options, m.condition.State)
	p.Build = func(env *core.Env) *node.Node {
		m.book(p, 1)
		p.cpu = newProcessor(m, p, env)
		n := options.Build(env, func(f func()) { env.After(0, f) })
		p.cpu.meter(n)
		if len(m.members) > largeMesh {
			n.Witness.Log = &shortLog{}
		}
		env.Started.Watch(func() { n.Watch.Start() })
		if p == m.main {
			m.attach(n)
		}
		return n
	}
	m.setHardware(p)
	p.Start()
}

// takes returns how long some work of the reference core takes on this host.
func (m *member) takes(price time.Duration) time.Duration {
	return time.Duration(m.slowdown * float64(price))
}

func (m *member) setHardware(p *machine) {
	state := m.condition.State
	p.ClockError, p.Disk.Full = state.ClockShift, state.DiskFull
	p.WorkTime, p.SyncTime, p.SyncDelay = m.takes(2*sizing.PerJob), longestSync, state.SyncDelay // A job takes half of that, on average.
}

func (m *member) enter(p *machine) error {
	if p == nil || p.Node == nil {
		return nil
	}
	m.setHardware(p)
	m.dealLinks(p)
	m.pauseOrResume(p)
	return p.attacker.Enter(m.condition.State)
}

// dealLinks has the two faces of a host take its links in turn, as in a real run.
func (m *member) dealLinks(p *machine) {
	p.Shuns = nil
	for i, peer := range m.condition.StateOf(p == m.twin).Peers {
		if peer.Silent && !m.condition.State.Peers[i].Silent {
			p.Shuns = append(p.Shuns, core.HostID(peer.Host))
		}
	}
}

func (m *member) pauseOrResume(p *machine) {
	if m.condition.Paused || p.cpu.busy {
		p.Pause()
	} else {
		p.Resume()
	}
}

// Spoil implements director.Host. A torn tail is what any simulated crash leaves.
func (m *member) Spoil(disk string) error {
	switch disk {
	case scenario.DiskEmpty:
		m.main.Disk = sim.NewDisk()
	case scenario.DiskOld:
		m.main.Disk = m.backup.Copy()
	}
	return nil
}

// Reset implements director.Host.
func (m *member) Reset(neighbours []int) {
	for _, neighbour := range neighbours {
		m.mesh.ResetLink(m.main.ID, core.HostID(neighbour))
	}
}

// Rekey implements director.Host.
func (m *member) Rekey(secret keys.Secret, chain *manifest.Chain, rebuilt bool) error {
	m.main.Crash()
	if m.twin != nil {
		m.twin.Crash()
	}
	m.main.OldSigners = append(m.main.OldSigners, m.main.Signer)
	m.main.Signer, m.main.Chain = sim.Cheap.NewSigner(secret.Signing), chain
	if rebuilt {
		m.main.OldSigners, m.main.Disk = nil, sim.NewDisk()
	}
	return nil
}
