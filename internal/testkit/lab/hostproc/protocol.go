// Package hostproc runs one host in a process of its own, and lets the lab
// control it. The process is the lab's own program: it calls the daemon's code
// with emulated links, clock and disk.
//
// The lab writes a Config and then Commands to the process's standard input,
// and reads Reports from its standard output, each a line of JSON. Standard
// error is the host's log.
package hostproc

import (
	"log/slog"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Subcommand is the first argument that must make the lab's program call Serve.
const Subcommand = "host"

// Config is what a host process is started with.
type Config struct {
	Dir      string
	Host     int
	Listen   string // for its neighbours
	Socket   string // for its agents
	Console  string // empty for none
	LogLevel slog.Level
	// LogBudgetMiB, unless 0, replaces the default size of each host's ring.
	LogBudgetMiB int64
	// CPUSlowdown is how many times as long the host's work is to take.
	CPUSlowdown float64
	// SyncTime is added to each sync, whatever State says.
	SyncTime time.Duration
	// Trace, unless empty, is the file to which the host adds the ways of its rounds' packets.
	Trace string
	// PlainLinks leaves the links unshaped, so that a host which the lab did not start can be a neighbour.
	PlainLinks bool
	// Corruptible installs the intruder, which does nothing until State names an attack.
	Corruptible bool
	State       State
}

// State is all that the lab does to a running host. Each one replaces the last,
// so faults that overlap, or that outlast a restart, need no undoing.
type State struct {
	Peers      []emulate.Peer
	ClockShift time.Duration
	SyncDelay  time.Duration
	DiskFull   bool
	Attacks    []Attack
	// Colluders lists all hosts compromised so far, for a host that is one of them.
	Colluders []int
	// Profile, unless empty, is the path prefix of the CPU profile being taken and of the heap profile that follows it.
	Profile string
}

// Attack is one of the scenario's events.
type Attack struct {
	Index int
	Event scenario.Event
}

// Command changes a running host.
type Command struct {
	State *State
	// Reset lists the neighbours whose connections break.
	Reset []int
}

// Report tells the lab something that only the host's process knows.
type Report struct {
	// Offence is the intruder's first act, in one attack, that owes a proof.
	Offence *Offence
	// Profiled says that the profiles are written.
	Profiled bool
	// Halted is why the host stopped itself on purpose.
	Halted string
}

// Offence is an act that owes a proof.
type Offence struct {
	Event int
	At    time.Time
	Shown []int
}
