// Package history records a run: what agents sent and got, the ground truth of its faults and
// attacks, and what the operating system measured. Each machine keeps one record, and the checker
// merges them. Nothing here is a host's report on itself, except Counters and Containment.
//
// Hosts, links, authorities, agents and flows are numbered as in the plan.
package history

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

// Time counts from the start of the measured part of the run, on the recording machine's clock.
type Time = time.Duration

// Never is later than any time in a run.
const Never Time = math.MaxInt64 / 4

// Machine describes the machine that made a record.
type Machine struct {
	Index, Count int
	Cores        int
	// Dilation is how many true seconds each of the record's took, or 0 for one.
	Dilation int
	// Hosts are those whose processes and agents ran here.
	Hosts []int
	// Offset is added to this machine's times to get machine 0's.
	Offset time.Duration
}

// LostMachine is a machine that died, and when another last heard from it.
type LostMachine struct {
	Machine int
	Hosts   []int
	At      Time
}

// Record is all that one machine saw, or several after Merge.
type Record struct {
	Machines []Machine
	// Lost lists the machines that died during the run. Their own records are missing.
	Lost []LostMachine
	// End is when the lab stopped watching, before the last kill.
	End Time
	// Manifests holds every signed manifest of the run, as encoded, oldest first.
	Manifests [][]byte
	// Boundaries holds the certificates of where each electorate's slots begin, as hosts gave them at the end.
	Boundaries [][]byte

	Proposals []Proposal
	Slots     []*Slot
	// LastKill is nil if the run ended without it.
	LastKill *LastKill

	// Flows has an entry for each of the plan's flows.
	Flows []Flow
	// Strays are deliveries that no agent sent.
	Strays []Stray

	Proofs       []*Proof
	Twins        []Sighting
	Containments []Containment

	Effects  []Effect
	Offences []Offence
	Restarts []Moment
	Crashes  []Crash

	// Played says that the hosts were simulated, so that there is no Usage.
	Played   bool
	Usage    []Usage
	Counters []Counters
	LinkUse  []LinkUse
	// LabCPU is what the lab's own process used during the measured part of the run.
	LabCPU time.Duration
}

// Proposal is one try by a proposer to open a round.
type Proposal struct {
	Round plan.Round
	// Slot is the mesh's number for the round's slot.
	Slot uint64
	Host int
	At   Time
	// Error is why the host did not open it, or empty.
	Error string
	// Overloaded says that the host refused it openly, as more than the mesh can afford.
	Overloaded bool
	// Repeats says that the motion was that of the round before, which a conviction had spoiled.
	Repeats bool
}

// SlotID names one agreement. Number is the mesh's own slot number.
type SlotID struct {
	Authority int
	Number    uint64
}

// Motion is a round in a slot. ID is empty, and Opener -1, where the agent was not told.
type Motion struct {
	ID     string
	Opener int
}

// State is what an agent was told of a slot.
type State int8

// The states. Only the first two are outcomes.
const (
	Saved State = iota + 1
	Failed
	Overdue
)

// Verdict is the part of a result on which all honest hosts must agree.
type Verdict struct {
	State  State
	Motion Motion
	// Winner is empty for a tally that is undecided or Inconclusive.
	Winner       string
	Inconclusive bool
	// AtLeast is the lower bound of an amount.
	AtLeast string
	// Votes counts the agents for a motion's first two options.
	Votes     [2]int
	Abstained int
}

// Slot is what agents sent and got in one slot of one authority.
type Slot struct {
	ID SlotID
	// Heard has an entry for each motion that agents got.
	Heard []Hearing
	Votes []Vote
	// Counted holds the agents that were told that their vote is in their host's ballot.
	Counted []int32
	Results []*Result
	// Evidence holds signed outcomes as hosts gave them to agents, each kept once.
	Evidence []Evidence
	// Digests holds the hash of each tally that an agent was given with its evidence, kept or not.
	Digests []Digest
}

// Digest is the hash of a saved tally, and a host that gave it.
type Digest struct {
	Tally keys.Hash
	Moment
}

// Hearing is a motion, and the hosts whose agents got it.
type Hearing struct {
	Motion Motion
	// First is when the first of them did.
	First Time
	Hosts []int32
}

// Vote is a vote that an agent sent.
type Vote struct {
	Agent  int32
	Choice plan.Choice
	At     Time
}

// Result is a verdict, and the agents that got it.
type Result struct {
	Verdict Verdict
	// Reason is the first reason given with it.
	Reason string
	Got    []Receipt
}

// Receipt says when an agent got something.
type Receipt struct {
	Agent int32
	At    Time
}

// Evidence is a signed outcome, and the verdict and host that it first came with.
type Evidence struct {
	Verdict Verdict
	Host    int
	Bytes   []byte
}

// LastKill is the test of durability that ends a run: see plan.LastKill.
type LastKill struct {
	Killed []int
	// Copies holds what survivors produced when they were asked for the first authority's saved slots.
	Copies []Copy
}

// Copy is a survivor's answer for one slot.
type Copy struct {
	Slot     SlotID
	Evidence Evidence
}

// Proof is one proof, and when an agent on each host first got it.
type Proof struct {
	Culprit int
	Offence string
	Bytes   []byte
	Holders []Moment
}

// Moment is a host and a time.
type Moment struct {
	Host int
	At   Time
}

// Sighting says that an agent on Host got a twin alarm about Subject.
type Sighting struct {
	Host, Subject int
	At            Time
}

// Containment lists the quarantined hosts that Host treats as removed, and not as confined, at the end of the run.
type Containment struct {
	Host    int
	Removed []int
}

// Effect is an event as it really happened.
type Effect struct {
	// Event is an index into the scenario's events.
	Event int
	plan.Targets
	// Until is Never if the event was not undone.
	From, Until Time
}

// Offence is an act by an intruder that owes a proof.
type Offence struct {
	Event, Host int
	At          Time
	// Shown lists the hosts that got the conflicting statements or the bad frame, if the intruder knows them.
	Shown []int
}

// Crash is a host process that ended although no event called for it.
type Crash struct {
	Host   int
	At     Time
	Detail string
}

// Usage is what the operating system, and the emulated links and disk, had counted for a process by some time.
type Usage struct {
	Host int
	// Process tells one process of the host from another: the counts start from zero in each.
	Process int
	At      Time
	CPU     time.Duration
	// RSS is the most resident memory so far, in bytes.
	RSS int64
	// DiskBytes were written, and LinkBytes sent.
	DiskBytes, LinkBytes int64
	// KernelDiskBytes is the kernel's count of the bytes written.
	KernelDiskBytes int64
	// Emulation is the part of CPU that the lab's emulation took. Queued is how long the process truly waited for a core.
	Emulation, Queued time.Duration
}

// LinkUse is what one host had sent to a neighbour by some time, in all its processes.
type LinkUse struct {
	From, To int
	At       Time
	Sent     tcpmodel.Sent
}

// Counters is what a host's process had counted of its own work by some time.
type Counters struct {
	Host, Process int
	At            Time
	// VoteBytes and Ballots are those that it relayed for others.
	VoteBytes, Ballots    int64
	LinkBytes, AuditBytes int64
	AuditCPU              time.Duration
}
