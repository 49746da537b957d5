package gather

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/manifest"
	"github.com/quarantine-mesh/qmesh/internal/route"
	"github.com/quarantine-mesh/qmesh/internal/topology"
	"github.com/quarantine-mesh/qmesh/internal/wire"
)

const (
	// troubleLasts is how long a loss keeps a caller wary and its floods wide.
	troubleLasts = 30 * time.Second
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
	// lost holds the voters whose named route has failed, and not delivered since.
	lost          wire.Bits
	troubledUntil time.Duration
	// silent holds the voters that gave no sign in the last call that they should have.
	silent             wire.Bits
	probeAt, wideUntil time.Duration

	// narrow is the scope of a calm flood to audience, under atlas.
	narrow, audience wire.Bits
	atlas            *route.Atlas
}

func (c *circuit) troubled(now time.Duration) bool { return now < c.troubledUntil }

func (c *circuit) noteLost(voter core.HostID, now time.Duration) {
	if !c.troubled(now) {
		c.lost = nil
	}
	c.lost.Add(int(voter))
	c.troubledUntil = now + troubleLasts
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

// narrowScope returns the hosts at most one hop farther than the farthest of the
// audience, less the dead ends. The extra hop leaves ways round a dead relay.
func (c *circuit) narrowScope(atlas *route.Atlas, self core.HostID, audience wire.Bits) wire.Bits {
	if c.atlas == atlas && bytes.Equal(c.audience, audience) {
		return c.narrow
	}
	distance := atlas.Cheapest(int(self), func(_, to int) int {
		if atlas.Removed(to) {
			return topology.Impassable
		}
		return 1
	}).Distance
	farthest := 0
	for v := range audience.All() {
		farthest = max(farthest, distance[v])
	}
	c.atlas, c.audience = atlas, audience
	c.narrow = atlas.Scope(with(audience, self), func(v int) bool {
		return distance[v] != topology.Unreachable && distance[v] <= farthest+1
	})
	return c.narrow
}

// with returns a copy of set that holds host too.
func with(set wire.Bits, host core.HostID) wire.Bits {
	set = slices.Clone(set)
	set.Add(int(host))
	return set
}
