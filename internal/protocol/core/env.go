// Package core holds the contracts between a host's protocol cores and the
// world. A core owns no socket, disk, clock or goroutine: it is given an Env and
// is called on one event loop, so the daemon and the simulator run the same code.
package core

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// Env is all that a core can see and do. Only the loop may touch it, apart from
// Signer and a Chain taken from it. Cores read its fields at each use and keep no
// copies, and their constructors only listen and watch: the work begins at Started.
type Env struct {
	Self HostID
	// Incarnation is fixed before Started, and for the life of this Env.
	Incarnation Incarnation
	Signer      keys.Signer
	// OldSigners are this host's keys from before a rotation. They sign only in the terms that name them.
	OldSigners []keys.Signer
	// LastStart is presence's to set. A Restart hands it to the next Env, since a full disk cannot.
	LastStart []byte
	// FirstStart says that the host has never run under this key.
	FirstStart bool
	// BeganBlank is presence's to set: the store held no earlier start. Cores ask a Blank.
	BeganBlank bool
	// AfterVersion5 is presence's too: that release or an earlier one was the last to use the store, so rows that it does not know may be stale.
	AfterVersion5 bool
	// NoStore says that the store could not be opened. Disk is an empty stand-in that never syncs, until a Restart.
	// The files may be whole, so this host must tell nobody that it lacks a thing: it keeps silent, and counts as down.
	NoStore bool
	// Replaces is the number of the incarnation that a Restart ended, or 0. An old disk would name another.
	Replaces uint64
	// Continues is the number of the last incarnation that synced, if a voucher shows that the disk has all that it promised. Otherwise it is 0.
	Continues uint64
	// OldDisk says that the disk lacks what a voucher of this run of the machine names, however old that is.
	OldDisk bool
	Boot    Boot
	// Memory holds that voucher. It may be nil.
	Memory Memory
	// Chain is replaced by a longer one just before ManifestChanged.
	Chain *manifest.Chain
	// Rand is unpredictable on real hosts, and seeded in simulations.
	Rand *rand.Rand
	Log  *slog.Logger

	Loop
	Disk     Disk
	Links    Links
	Net      Net
	Routes   Routes
	Standing Standing
	Presence Presence

	// Ports holds the receiver of each port's packets. A core sets its own.
	Ports [NumPorts]func(Packet)
	// ReceiveFrame takes each frame that a neighbour wrote, and may keep it. The relay sets it.
	ReceiveFrame func(from HostID, frame []byte, bulk bool)
	// Reminders is nil on a host that does not relay.
	Reminders Reminders
	// CatchUp lists what this host must still learn before it votes or answers.
	CatchUp CatchUp
	// Outages is for the watch to set.
	Outages Outages
	// LoadUntil is for the budget of rounds to set. Others ask Load.
	LoadUntil LoadUntil
	// RoundPackets, unless nil, counts the packets of rounds that this host has sent, and those that were for it.
	RoundPackets func() uint64
	// Switching, unless nil, reports whether the host is about to change its release.
	Switching func() bool

	// Started fires once, when all cores exist.
	Started Signal
	// Tick fires if WantTick has asked for it: the moment to read the messages that are waiting. Post follows, to answer and
	// send, and with Ticked all that leaves. Other events come between their watchers: see Affords.
	// WantTick does nothing within those of a tick, so whoever has work left asks again at Ticked.
	Tick, Post, Ticked Signal
	// Idle fires after each batch of events, before the relay flushes: the moment to send what was gathered.
	Idle Signal
	// Flush fires after Idle, for the relay to write its frames.
	Flush Signal
	// Hurry has messages leave with this Flush, and be read at once by the next host. It is for an agent that awaits each answer.
	Hurry Signal
	// Leaving fires a moment before the process ends for another release.
	Leaving Signal
	// ManifestChanged fires when Chain has grown.
	ManifestChanged Signal
	// StandingChanged fires when a host has lost its vote, or may carry less or more than before.
	StandingChanged Signal
	// ProofsHeard fires when Standing becomes informed.
	ProofsHeard Signal
	// KeyEnded is the last event of an incarnation whose key a manifest has replaced. Cores may write to the disk, and nothing else.
	KeyEnded Signal
	// OldKeysDone fires when no term needs OldSigners any more, so that they can be deleted.
	OldKeysDone Signal
	// RowsLost fires when damage has cost a table rows that had been synced, or with AnyTable if nobody knows which.
	// What a start finds follows Started in the same event. Each loss is told once, so a core notes on disk what it must fetch.
	RowsLost Event[Table]
	// LinkUp and LinkDown fire for each connection to a neighbour, and alternate.
	LinkUp, LinkDown Event[HostID]
	// LinkDrained answers Links.AwaitDrain.
	LinkDrained Event[HostID]
	// Mishaps fires when some of this host's own traffic has come to harm.
	Mishaps Event[Mishap]
	// HostRestarted fires when another host's newest known incarnation changes.
	HostRestarted Event[HostID]
	// HostAnnounced fires for the announcement of a host that Presence has been asked about.
	HostAnnounced Event[HostID]

	vouching vouching

	ticker ticker
	load   load
	spare  pace.Allowance
	clocks map[HostID]clockReading
}

// Manifest returns the newest manifest.
func (e *Env) Manifest() *manifest.Manifest { return e.Chain.Latest() }

// Author returns who signs for this host at present.
func (e *Env) Author() signing.Author {
	return signing.Author{Host: e.Self, Incarnation: e.Incarnation, Signer: e.Signer, Manifest: e.Manifest()}
}

// Sign makes a statement of this incarnation under the newest manifest.
func (e *Env) Sign(purpose keys.Purpose, body []byte) Statement {
	return e.Author().Sign(purpose, body)
}

// Loop is the host's event loop. Every callback runs on it, and never inside the call that asked for it.
type Loop interface {
	// Now is the time since this process started. It never jumps.
	Now() time.Duration
	// Wall is the wall clock, which may be wrong and may jump.
	Wall() time.Time
	// After calls f once d has passed on Now's clock.
	After(d time.Duration, f func()) Timer
	// Later calls f when no frame, timer, result or request is waiting, or else within about 10 ms of its turn.
	// It is for all work that no vote waits for. Calls run in order, each as a batch of its own, and a vote
	// may have to wait for one. So f should take under 100 µs of a server's time, and call Later again for
	// what is left. Each caller bounds how many it has waiting.
	Later(f func())
	// Overload says that work queues for the processor. It is 0 unless timers keep
	// ringing late, and then rises to at most half a second: how much longer all but rounds should wait.
	Overload() time.Duration
	// Busy is for how long in all this host's processors have had no time to spare: see pace.Busy. Only differences mean anything. A call reads the kernel's files.
	Busy() time.Duration
	// Used is the processor time of this host in all, as of a moment ago.
	Used() time.Duration
	// Work runs compute beside the loop, so that pairings do not hold up relaying,
	// and then calls done. compute may touch only what nothing else changes meanwhile.
	// Jobs of one urgency begin in order. Each caller bounds how many it has waiting.
	Work(urgency Urgency, compute, done func())
	// Restart ends this incarnation and begins another in the same process, from what was synced.
	Restart(reason string)
	// Halt stops the host for good, and says why.
	Halt(reason error)
}

// Timer is a pending call.
type Timer interface {
	// Stop cancels the call, which will then not happen. It may be called again, or after the call.
	Stop()
}

// Urgency orders the jobs that wait for Loop.Work.
type Urgency int

// Each urgency has its own worker. An Urgent or a Routine job takes a millisecond or two, and has the loop's thread meanwhile, unless the host is busy.
// The others run beside the loop, on a thread that is dear to start. Lengthy is for jobs that would hold up the Background ones for too long.
const (
	Urgent Urgency = iota
	// Leading is for what a whole round waits for: its opener's checks and sums. It may share Urgent's worker, and then goes first.
	Leading
	// Relaying is as urgent, and is for others' replies, which must not wait behind this host's own.
	Relaying
	Routine
	Background
	Lengthy
	NumUrgencies
)

// Signal calls its watchers in the order in which they came.
type Signal struct{ watchers []func() }

// Watch adds a watcher.
func (s *Signal) Watch(f func()) { s.watchers = append(s.watchers, f) }

// Fire calls every watcher.
func (s *Signal) Fire() {
	for _, f := range s.watchers {
		f()
	}
}

// Event is a Signal that carries a value.
type Event[T any] struct{ watchers []func(T) }

// Watch adds a watcher.
func (e *Event[T]) Watch(f func(T)) { e.watchers = append(e.watchers, f) }

// Fire calls every watcher.
func (e *Event[T]) Fire(value T) {
	for _, f := range e.watchers {
		f(value)
	}
}
