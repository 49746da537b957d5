package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// Host is a simulated machine. Tests may change its exported fields between events.
type Host struct {
	ID     core.HostID
	Name   string
	Signer keys.Signer
	// OldSigners are the keys that it has rotated out and kept.
	OldSigners []keys.Signer
	// NextKey is the one that waits on its machine for a manifest, if any.
	NextKey keys.Public
	Chain   *manifest.Chain
	Disk    *Disk
	// Unreadable, unless 0, is an old manifest whose file the next incarnation cannot read. Once that has
	// tried to, it restarts with the file mended, as a real host does.
	Unreadable uint64
	Build      func(*core.Env) *node.Node
	// Node is the running incarnation, or nil. Tests may read it, and call it through Do.
	Node *node.Node
	// Halted is why the host last stopped itself.
	Halted error
	// ClockError is added to the wall clock.
	ClockError time.Duration
	// Boot names the run of its machine. With 0, each start follows a loss of power.
	Boot uint64
	// WorkTime and SyncTime are the longest that a job and a sync take.
	WorkTime, SyncTime time.Duration
	// SyncDelay is added to each sync.
	SyncDelay time.Duration
	// BusyUntil is the mesh's time before which no frame that it writes leaves.
	BusyUntil time.Duration
	// Shuns lists the neighbours to which it makes no new connection.
	Shuns []core.HostID
	// Overload and Saturated are what the loop reports. Simulated timers are never late, so a test sets them.
	Overload  time.Duration
	Saturated bool
	// Launcher, unless nil, lets it switch releases.
	Launcher *Launcher

	mesh   *Mesh
	life   *life
	hasRun bool
	// lockedOut is set while its incarnations cannot open Disk.
	lockedOut bool
	memory    Memory
}

// Memory implements core.Memory.
type Memory struct{ voucher []byte }

func (m *Memory) Read() []byte         { return m.voucher }
func (m *Memory) Write(voucher []byte) { m.voucher = voucher }

// life is one incarnation's view of the world: its core.Loop, core.Disk and core.Links.
type life struct {
	*Disk
	host         *Host
	env          *core.Env
	began        time.Duration
	busy, busyAt time.Duration
	settling     bool
	paused       bool
	held         []func() // Events that came during a pause.
	workEnds     [core.NumUrgencies]time.Duration
	syncEnds     time.Duration
	ends         map[core.HostID]*end
	// unreadable is the Host's at this start.
	unreadable uint64
	// chores are the calls of Later, and choreDue says that the first has its time.
	chores   []func()
	choreDue bool
}

// Start begins a new incarnation, unless one is running.
func (h *Host) Start() { h.start(nil, 0, nil) }

func (h *Host) start(lastStart []byte, replaces uint64, proofs [][]byte) {
	if h.life != nil {
		return
	}
	l := &life{Disk: h.Disk, host: h, began: h.mesh.now, ends: map[core.HostID]*end{}, unreadable: h.Unreadable}
	l.env = &core.Env{
		Self: h.ID, Signer: h.Signer, OldSigners: h.OldSigners, Chain: l.open(h.Chain), Loop: l, Disk: l, Links: l, LastStart: lastStart, Replaces: replaces,
		Rand: rand.New(rand.NewPCG(h.mesh.Rand.Uint64(), 1)),
		Log:  slog.New(h.mesh.options.Log).With("host", h.Name, "at", clock{h.mesh}),
	}
	if h.lockedOut {
		l.Disk, l.env.NoStore = NewDisk(), true
		l.Full = true
	}
	if h.Boot != 0 {
		l.env.Boot = core.Boot{ID: h.Boot, Uptime: h.mesh.now}
		l.env.Memory = &h.memory
	} else {
		h.memory.Write(nil)
	}
	l.env.OldKeysDone.Watch(func() { h.OldSigners = nil })
	l.env.FirstStart, h.hasRun = !h.hasRun, true
	h.life, h.Halted = l, nil
	h.Node = h.Build(l.env)
	if h.Node.Rounds != nil {
		h.Node.Rounds.History.NextKey = func(tell func(keys.Public)) { tell(h.NextKey) }
	}
	if len(proofs) > 0 {
		h.Node.Quarantine.Recall(proofs)
	}
	l.run(l.env.Started.Fire)
	if h.Launcher != nil {
		h.launch(l)
	}
	l.dialAll()
}

// StartWithoutStore restarts the host with a store that cannot be opened, as on a read-only disk. Disk stays as it is.
func (h *Host) StartWithoutStore() {
	h.Crash()
	h.lockedOut = true
	h.Start()
}

// RegainStore ends that. A host that runs without its store restarts by itself.
func (h *Host) RegainStore() {
	h.lockedOut = false
	if l := h.life; l != nil && l.env.NoStore {
		l.Restart("the disk works again")
	}
}

type clock struct{ mesh *Mesh }

func (c clock) LogValue() slog.Value { return slog.DurationValue(c.mesh.now) }

// Crash ends the incarnation, and loses some or all of its unsynced writes.
func (h *Host) Crash() {
	h.Launcher.stop()
	l := h.life
	if l == nil {
		return
	}
	h.life, h.Node = nil, nil
	l.crash(h.mesh.Rand)
	for _, neighbour := range l.peers() {
		l.Reset(neighbour)
	}
}

// Pause holds back all of the host's events until Resume.
func (h *Host) Pause() {
	if h.life != nil {
		h.life.paused = true
	}
}

// Resume ends a pause.
func (h *Host) Resume() {
	if l := h.life; l != nil && l.paused {
		held := l.held
		l.paused, l.held = false, nil
		for _, f := range held {
			l.run(f)
		}
	}
}

// Do calls f as an event of the running incarnation: at once, or after a pause. On a stopped host it does nothing.
func (h *Host) Do(f func(*node.Node)) {
	if h.life != nil {
		h.life.run(func() { f(h.Node) })
	}
}

// Install gives the host a longer chain of manifests, as a neighbour would. It then spreads over its links. The operator uses Publish.
func (h *Host) Install(chain *manifest.Chain) {
	if chain.Latest().Number <= h.Chain.Latest().Number {
		return
	}
	h.Chain = chain
	if l := h.life; l != nil {
		l.run(func() { l.install(chain) })
	}
}

func (l *life) install(chain *manifest.Chain) {
	l.env.Chain = l.open(chain)
	if m := chain.Latest(); !m.Active(l.host.ID) || m.Hosts[l.host.ID].Key != l.host.Signer.Public() {
		l.Halt(ErrRevoked)
	}
	for _, peer := range l.peers() {
		if e := l.ends[peer]; mayLink(chain, l.host, e.other.life.host) {
			e.carry(0, func() { e.other.life.host.Install(chain) })
		} else {
			l.Reset(peer)
		}
	}
	l.env.ManifestChanged.Fire()
	l.dialAll()
}

func (l *life) alive() bool { return l.host.life == l }

// run makes f an event of this incarnation. Events of one instant form one batch.
func (l *life) run(f func()) {
	switch {
	case !l.alive():
	case l.paused:
		l.held = append(l.held, f)
	default:
		f()
		l.endEvent()
		l.settle()
	}
}

func (l *life) settle() {
	if !l.settling {
		l.settling = true
		l.host.mesh.After(0, l.endBatch)
	}
}

func (l *life) endBatch() {
	l.settling = false
	if l.paused {
		l.run(func() {})
	} else if l.alive() {
		l.host.Node.EndBatch()
		l.endEvent()
		l.nextChore()
	}
}

func (l *life) Later(f func()) {
	l.chores = append(l.chores, f)
	l.settle()
}

// longestChoreWait is about how long a busy loop passes over a call of Later.
const longestChoreWait = 2 * time.Millisecond

// nextChore lets a moment pass first, in which other events may come between.
func (l *life) nextChore() {
	if l.choreDue || len(l.chores) == 0 {
		return
	}
	l.choreDue = true
	l.After(l.host.mesh.upTo(min(l.host.WorkTime/8, longestChoreWait)), func() {
		next := l.chores[0]
		l.chores, l.choreDue = l.chores[1:], false
		next()
	})
}

func (l *life) Now() time.Duration      { return l.host.mesh.now - l.began }
func (l *life) Overload() time.Duration { return l.host.Overload }
func (l *life) Used() time.Duration     { return 0 }

// Busy counts all the time since the last call, if the host is saturated now.
func (l *life) Busy() time.Duration {
	if l.host.Saturated {
		l.busy += l.Now() - l.busyAt
	}
	l.busyAt = l.Now()
	return l.busy
}

func (l *life) Wall() time.Time { return Epoch.Add(l.host.mesh.now + l.host.ClockError) }

// timer stays stopped even if it came due during a pause.
type timer struct {
	event   core.Timer
	stopped bool
}

func (t *timer) Stop() {
	t.stopped = true
	t.event.Stop()
}

func (l *life) After(d time.Duration, f func()) core.Timer {
	t := &timer{}
	t.event = l.host.mesh.After(d, func() {
		l.run(func() {
			if !t.stopped {
				f()
			}
		})
	})
	return t
}

func (l *life) Work(urgency core.Urgency, compute, done func()) {
	mesh := l.host.mesh
	l.workEnds[urgency] = max(l.workEnds[urgency], mesh.now) + mesh.upTo(l.host.WorkTime)
	l.After(l.workEnds[urgency]-mesh.now, func() {
		compute()
		done()
	})
}

func (l *life) Sync(done func(error)) {
	mesh := l.host.mesh
	l.syncEnds = max(l.syncEnds, mesh.now+l.host.SyncDelay+mesh.upTo(l.host.SyncTime))
	covers := l.written
	l.After(l.syncEnds-mesh.now, func() { done(l.sync(covers)) })
}

func (l *life) Restart(reason string) {
	l.env.Log.Info("restarting", "reason", reason)
	l.After(0, func() {
		var proofs [][]byte // A real host's process hands these on, whether or not they were synced.
		if n := l.host.Node; n != nil && n.Quarantine != nil {
			proofs = n.Quarantine.Encoded()
		}
		l.host.Crash()
		l.host.mesh.After(0, func() { l.host.start(l.env.LastStart, l.env.Incarnation.Number, proofs) })
	})
}

func (l *life) Halt(reason error) {
	l.After(0, func() {
		l.host.Crash()
		l.host.Halted = reason
	})
}

// Unmake stops the host, and makes it one that has never run.
func (h *Host) Unmake() {
	h.Crash()
	h.Disk, h.hasRun = NewDisk(), false
}
