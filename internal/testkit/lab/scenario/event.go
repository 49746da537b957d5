package scenario

import (
	"maps"
	"slices"
	"time"
)

// Event is a fault or an attack. Exactly one of Count, Hosts and SameAs says whom it befalls.
type Event struct {
	At time.Duration
	Do Action
	// Name is empty unless the file gives one.
	Name string
	// For is how long it lasts, or zero for the rest of the run.
	For time.Duration
	// On is empty, or what to wait for from At: OnOpened, OnSaved or OnProof.
	On string

	Count int
	Pick  Pick
	// Hosts are numbered as in the topology.
	Hosts []int
	// Standbys makes PickAuthorities take all the hosts of Count authorities.
	Standbys bool
	// SameAs is the index of an earlier event, or -1.
	SameAs int

	// Disk is what a killed host restarts with: DiskIntact, DiskOld, DiskEmpty or DiskTorn.
	Disk   string
	OneWay bool
	// Flap is the period at which links go off and on, or zero.
	Flap time.Duration
	// By is the delay of SlowDisk and DelayRelay, the jump of ShiftClock, and the time between two hosts of ExposeSelf.
	By time.Duration
	// LinkDelay and LinkLoss are negative, and LinkRate zero, where SlowLinks leaves a link's value alone.
	LinkDelay time.Duration
	LinkRate  int64
	LinkLoss  float64
	// Share is the part of its packets or blocks that an attack touches.
	Share float64
	// Only is empty, or the one kind of traffic that DropRelay or DelayRelay touches. For StallRound it may be OnlyMotions.
	Only string
}

// Values of Event.On, Event.Disk and Event.Only.
const (
	OnOpened = "opened"
	OnSaved  = "saved"
	OnProof  = "proof"

	DiskIntact = "intact"
	DiskOld    = "old"
	DiskEmpty  = "empty"
	DiskTorn   = "torn"

	OnlyVotes     = "votes"
	OnlyReplies   = "replies"
	OnlyCalls     = "calls"
	OnlyParcels   = "parcels"
	OnlyDockets   = "dockets"
	OnlyProofs    = "proofs"
	OnlyMessages  = "messages"
	OnlyMotions   = "motions"
	OnlyHidden    = "hidden"
	OnlySigned    = "signed"
	OnlySearches  = "searches"
	OnlySplinters = "splinters"
	OnlyUnsigned  = "unsigned"
)

// Pick is a way to choose an event's hosts.
type Pick string

// The picks.
const (
	PickRandom      Pick = "random"
	PickCentral     Pick = "central"
	PickCutVertices Pick = "cut-vertices"
	PickAdjacent    Pick = "adjacent"
	PickAuthorities Pick = "authorities"
	PickElectorate  Pick = "electorate"
	PickWitnesses   Pick = "witnesses"
	PickNeighbours  Pick = "neighbours"
)

// Picks lists them all.
var Picks = []Pick{PickRandom, PickCentral, PickCutVertices, PickAdjacent, PickAuthorities, PickElectorate, PickWitnesses, PickNeighbours}

// Action is what an event does.
type Action string

// Faults of honest hosts.
const (
	Kill       Action = "kill"
	Pause      Action = "pause"
	Partition  Action = "partition"
	CutLinks   Action = "cut-links"
	ResetLinks Action = "reset-links"
	SlowDisk   Action = "slow-disk"
	SlowLinks  Action = "slow-links"
	ShiftClock Action = "shift-clock"
	FillDisk   Action = "fill-disk"
	Clone      Action = "clone"
	Revoke     Action = "revoke"
	Readmit    Action = "readmit"
	Rotate     Action = "rotate"
)

// Attacks by compromised hosts.
const (
	EquivocateBallot Action = "equivocate-ballot"
	ForgeVote        Action = "forge-vote"
	ExposeSelf       Action = "expose-self"
	EquivocateTally  Action = "equivocate-tally"
	TamperRelay      Action = "tamper-relay"
	InjectRelay      Action = "inject-relay"
	ForkLog          Action = "fork-log"
	BreakChain       Action = "break-chain"
	FalsifyLog       Action = "falsify-log"
	FalseProof       Action = "false-proof"
	Slander          Action = "slander"
	DropRelay        Action = "drop-relay"
	DelayRelay       Action = "delay-relay"
	Replay           Action = "replay"
	Flood            Action = "flood"
	StallRound       Action = "stall-round"
	CensorBallots    Action = "censor-ballots"
	Garbage          Action = "garbage"
	RefuseAudit      Action = "refuse-audit"
	Smother          Action = "smother"
	Squat            Action = "squat"
	Exhaust          Action = "exhaust"
	Ambush           Action = "ambush"
	TwoFaced         Action = "two-faced"
)

type nature int

const (
	fault nature = iota
	attack
	provableAttack
)

var natures = map[Action]nature{
	Kill: fault, Pause: fault, Partition: fault, CutLinks: fault, ResetLinks: fault, SlowDisk: fault,
	SlowLinks: fault, ShiftClock: fault, FillDisk: fault, Clone: fault, Revoke: fault, Readmit: fault, Rotate: fault,

	EquivocateBallot: provableAttack, ForgeVote: provableAttack, EquivocateTally: provableAttack, ExposeSelf: provableAttack,
	TamperRelay: provableAttack, InjectRelay: provableAttack, ForkLog: provableAttack,
	BreakChain: provableAttack, FalsifyLog: provableAttack, FalseProof: provableAttack,

	Slander: attack, DropRelay: attack, DelayRelay: attack, Replay: attack, Flood: attack,
	StallRound: attack, CensorBallots: attack, Garbage: attack, RefuseAudit: attack, TwoFaced: attack,
	Smother: attack, Squat: attack, Exhaust: attack, Ambush: attack,
}

// Actions returns every action, in alphabetical order.
func Actions() []Action { return slices.Sorted(maps.Keys(natures)) }

// FillsLinks reports whether the attack sends packets across the mesh as fast as its links take them.
func (a Action) FillsLinks() bool { return a == Flood }

// IsAttack reports whether the action makes its hosts compromised.
func (a Action) IsAttack() bool { return natures[a] != fault }

// OwesProof reports whether the action must end in quarantine once honest hosts have seen it.
func (a Action) OwesProof() bool { return natures[a] == provableAttack }

// OnLinks reports whether the action befalls links and holds no host.
func (a Action) OnLinks() bool { return a == CutLinks || a == ResetLinks }
