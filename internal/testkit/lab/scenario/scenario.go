// Package scenario reads the lab's input: one TOML file that describes a mesh,
// a load and what goes wrong. scenarios/README.md describes the format.
package scenario

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// Scenario is a valid scenario, with every default filled in.
type Scenario struct {
	// Path is the file that it was read from.
	Path string
	Seed int64
	// Warmup is checked, but left out of the timings.
	Warmup time.Duration
	// Duration is measured. Event times count from its start.
	Duration time.Duration
	// Overload says how far overload is the run's subject: OverloadNone, OverloadPassing or OverloadLasting.
	Overload string
	Mesh     Mesh
	Hosts    Hosts
	Voting   Voting
	// Traffic is nil when agents send no messages.
	Traffic *Traffic
	// Events are in the order of their times, and then of the file.
	Events []Event
	Expect []Goal
}

// Values of Scenario.Overload.
const (
	// OverloadNone makes a run on a full machine invalid.
	OverloadNone = "none"
	// OverloadPassing lets the machine be full. Every owed round must still be saved.
	OverloadPassing = "passing"
	// OverloadLasting also lets hosts refuse rounds openly.
	OverloadLasting = "lasting"
)

// Mesh is the graph, and the values of the links for which its file gives none.
type Mesh struct {
	Topology   *topology.Topology
	LinkDelay  time.Duration
	LinkJitter time.Duration
	// LinkRate is in bits a second, each way.
	LinkRate int64
	// LinkLoss is the share of packets lost each way, on links no faster than LossyUpTo.
	LinkLoss  float64
	LossyUpTo int64
	// Manifest is the number of the one that hosts start with. All terms are the first's.
	Manifest int
}

// Hosts describes the hardware of every host.
type Hosts struct {
	// CPUSlowdown is how many times as long each host's work takes as on this machine.
	CPUSlowdown float64
	// SyncTime is added to each sync.
	SyncTime time.Duration
}

// Values of Voting.Placement, Voting.Weights and Voting.VotesBy.
const (
	PlaceSpread     = "spread"
	PlaceRegional   = "regional"
	WeightsEven     = "even"
	WeightsUneven   = "uneven"
	VotesAtRandom   = "random"
	VotesByDistance = "distance"
)

// Voting describes the rounds. A pair is a range, lowest first.
type Voting struct {
	Authorities        int
	AgentsPerAuthority int
	HostsPerAuthority  int
	Placement          string
	Weights            string
	Period             time.Duration
	Deadline           time.Duration
	Aligned            bool
	YesShare           [2]float64
	ThinkTime          [2]time.Duration
	VotesBy            string
	SilentShare        float64
	// Amounts is the range from which agents draw their votes, or nil if they vote yes or no.
	Amounts   *[2]int
	Tolerance int
}

// MaxAmount is the last step of the lab's amounts. The first is 0.
const MaxAmount = 100

// Traffic describes the messages between agents.
type Traffic struct {
	LoggedPerHost float64
	Size          [2]int
	FlowsPerHost  int
	LocalShare    float64
	LocalHops     int
	FarShare      float64
	Skew          float64
	Burst         float64
	Expiry        time.Duration
	// FullLoadAt, unless 0, is the bits a second below which a flow shrinks with its widest path.
	FullLoadAt int64
}

// Goal is one line of the [expect] section.
type Goal struct {
	// Key names a figure of result.json, such as "rounds.latency_ms.p99".
	Key string
	// Op is "<=", ">=" or "==".
	Op    string
	Value float64
}

// Met reports whether the figure reaches the goal.
func (g Goal) Met(figure float64) bool {
	switch g.Op {
	case "<=":
		return figure <= g.Value
	case ">=":
		return figure >= g.Value
	default:
		return figure == g.Value
	}
}
