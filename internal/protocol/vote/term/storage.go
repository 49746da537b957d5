package term

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The tables, and what losing each costs. Keys begin with the authority.
const (
	// boundaryTable holds each authority's newest certificate of where its terms begin. Peers are asked for a lost one.
	// It has the earlier ones too, by term, for a host that leaves its branch.
	boundaryTable core.Table = "boundaries"
	// handoverTable holds the handovers with which the first release began terms, until those have a certificate.
	handoverTable core.Table = "handovers"
	// cededTable holds the handovers of single slots, which travel with the calls that close them.
	cededTable core.Table = "ceded"
	// firstStopTable holds, for each term, the earliest stop that a call to start it has shown. Closers cede a slot without it.
	firstStopTable core.Table = "first-stops"
	// startTable holds the first and the highest start that this host has signed for each term. Two starts are no second outcome.
	startTable core.Table = "starts"
	// stopTable holds the slot at which this host stopped in each term. A host that starts after a term
	// was replaced signs nothing new in it, so it does not depend on this.
	stopTable core.Table = "stops"
	// MarkTable holds each authority's marks. Package round keeps its leases there too, and history has the other rows.
	MarkTable core.Table = "round-marks"
)

// An authority's rows in MarkTable.
const (
	markSigned  uint64 = 2 // No later slot has this host's endorsement or commitment, unless markNoStop covers it.
	markWaiting uint64 = 5 // This host has seen this term in force.
	markNoStop  uint64 = 6 // This host has promised to sign no new stop up to this slot.
	markLocked  uint64 = 7 // A peer has shown this host a lock in this slot.

	// These two serve only a start that knows its disk to be no old one.
	markReleased uint64 = 8
	markAtStart  uint64 = 9
)

// endOfTime is above every slot.
const endOfTime = math.MaxUint64
