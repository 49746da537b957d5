package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// troubleLasts is how long a loss keeps a caller wary and its floods wide.
	troubleLasts  = 30 * time.Second
	sameAttackFor = 5 * time.Second
	// probeEvery is how often silent voters get a wide flood, and leave to flood back.
	probeEvery = 3 * time.Second
	// stepsTimed is how many places in a series have their own estimate of voters' working time.
	stepsTimed = 4
)

// circuit is what a caller remembers about reaching one authority's voters.
type circuit struct {
	authority manifest.AuthorityID
	// wire is the time that two thirds of the voters need to hear a call and be
	// heard, and work what they add to that at each step. Zero is unknown.
	wire time.Duration
	work [stepsTimed]time.Duration
	// hops is how far they were in the tree by which wire was measured, or zero.
	hops int
	// lost holds the voters whose named route has failed, and not delivered since.
	// Those in unrouted have been heard by flood alone.
	lost, unrouted wire.Bits
	troubledUntil  time.Duration
	// sameAttackUntil is how long another lost quorum counts as the work of the same relays.
	sameAttackUntil time.Duration
	// silent holds the voters that gave no sign in the last call that they should have.
	silent  wire.Bits
	probeAt time.Duration
	// reach is the least that floods have needed lately, until reachUntil.
	reach      reach
	reachUntil time.Duration

	// bypasses lead through removed hosts to voters that no flood reaches.
	bypasses []bypass

	// region is the scope of a regional flood to audience, under atlas.
	region, audience wire.Bits
	atlas            *route.Atlas
}

func (c *circuit) troubled(now time.Duration) bool { return now < c.troubledUntil }

func (c *circuit) noteLost(voter core.HostID, now time.Duration) {
	if !c.troubled(now) {
		c.lost, c.unrouted = nil, nil
	}
	c.lost.Add(int(voter))
	c.troubledUntil = now + troubleLasts
}

func (c *circuit) noteSilent(voter core.HostID, now time.Duration) {
	if len(c.silent) == 0 {
		c.probeAt = max(c.probeAt, now+probeEvery/2) // A new tree and a regional flood get the first try.
	}
	c.silent.Add(int(voter))
}

// follow moves an estimate to the value that a quorum of the voters stayed
// within. It rises fast and falls slowly: under overload, a timeout that is too
// short adds to the load, and one that is too long costs nothing until an attack.
func follow(estimate *time.Duration, samples []time.Duration, voters int) {
	quorum := 2*voters/3 + 1
	if len(samples) < quorum {
		return
	}
	slices.Sort(samples)
	if sample := max(samples[quorum-1], time.Microsecond); sample > *estimate {
		*estimate = sample
	} else {
		*estimate -= (*estimate - sample) / 4
	}
}
