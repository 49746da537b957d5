// Package quorum carries what an authority's hosts say to each other: the calls and replies, the asking of an electorate until
// a quorum has signed, and the checks that each sender pays for. Rounds and changes of term both speak through it.
package quorum

import (
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	pacing "github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
)

// Desk makes a host's calls, and checks what others send it. Only the loop may call it.
type Desk struct {
	env      *core.Env
	gatherer *gather.Gatherer
	// openers returns the hosts that may open an authority's rounds. They hear all of its calls.
	openers func(manifest.AuthorityID) []core.HostID
	checker checker
	// spoilers holds, by term, the members that have sent this host a false share.
	spoilers map[tally.Slot]wire.Bits
	// budgets and inlets have an entry for each host of the manifest at most, and for each of those and each neighbour.
	budgets pacing.Allowances[core.HostID]
	inlets  pacing.Allowances[core.Inlet]
}

// NewDesk returns the desk of env's host.
func NewDesk(env *core.Env, gatherer *gather.Gatherer, openers func(manifest.AuthorityID) []core.HostID) *Desk {
	return &Desk{
		env: env, gatherer: gatherer, openers: openers, spoilers: map[tally.Slot]wire.Bits{},
		budgets: pacing.Allowances[core.HostID]{}, inlets: pacing.Allowances[core.Inlet]{},
	}
}

// ForgetKey clears the debts of a host that has a new key. They may be an intruder's doing.
func (d *Desk) ForgetKey(host core.HostID) {
	delete(d.budgets, host)
	maps.DeleteFunc(d.inlets, func(from core.Inlet, _ pacing.Allowance) bool { return from.Origin == host })
}

const minPace, maxPace = 500 * time.Millisecond, 4 * time.Second

// Pace scales the timeouts of closing and of handovers.
func Pace(a tally.Agreement) time.Duration { return PaceFor(a.Deadline) }

// PaceFor follows the deadline, which the operator has fitted to the mesh, but a long deadline must not make closing slow.
func PaceFor(deadline time.Duration) time.Duration { return min(max(deadline, minPace), maxPace) }
