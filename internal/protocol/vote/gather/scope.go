package gather

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// reach says how much of the mesh a call's first flood covers. Each host in it
// pays a frame and a signature check, so it widens only on signs of trouble.
type reach uint8

const (
	// reachTree is the hosts of the named tree.
	reachTree reach = iota
	// reachRegion adds all hosts that are about as near as the voters.
	reachRegion
	// reachMesh is every host that some path to a voter could cross.
	reachMesh
)

// needs notes that a voter was not reached by less than r.
func (c *circuit) needs(r reach, now time.Duration) {
	if r = min(r, reachMesh); r >= c.reach || now >= c.reachUntil {
		c.reach, c.reachUntil = r, now+troubleLasts
	}
}

// leastReach returns what the series and the authority's recent calls have shown to be needed.
func (s *Series) leastReach(audience wire.Bits) (r reach) {
	circuit, now := s.circuit, s.g.env.Now()
	if s.setbacks > 0 {
		return reachMesh
	}
	if now < circuit.reachUntil {
		r = circuit.reach
	}
	covered := true
	for v := range audience.All() {
		covered = covered && s.inTree.Has(v)
	}
	if !covered || circuit.troubled(now) || len(circuit.silent) > 0 {
		r = max(r, reachRegion)
	}
	return r
}

func (s *Series) scope(atlas *route.Atlas, r reach, audience wire.Bits) wire.Bits {
	self := s.g.env.Self
	switch r {
	case reachTree:
		return s.inTree
	case reachRegion:
		scope := slices.Clone(s.circuit.regionOf(atlas, self, audience))
		for v := range s.inTree.All() {
			scope.Add(v)
		}
		return scope
	default:
		return atlas.Scope(with(audience, self), nil)
	}
}

// regionOf returns the hosts at most one hop farther than the farthest of the
// audience, less the dead ends. The extra hop leaves ways round a dead relay.
func (c *circuit) regionOf(atlas *route.Atlas, self core.HostID, audience wire.Bits) wire.Bits {
	if c.atlas == atlas && bytes.Equal(c.audience, audience) {
		return c.region
	}
	distance := atlas.Cheapest(int(self), func(_, to int) int {
		if atlas.Removed(to) {
			return graph.Impassable
		}
		return 1
	}).Distance
	farthest := 0
	for v := range audience.All() {
		farthest = max(farthest, distance[v])
	}
	c.atlas, c.audience = atlas, audience
	c.region = atlas.Scope(with(audience, self), func(v int) bool {
		return distance[v] != graph.Unreachable && distance[v] <= farthest+1
	})
	return c.region
}

// with returns a copy of set that holds host too.
func with(set wire.Bits, host core.HostID) wire.Bits {
	set = slices.Clone(set)
	set.Add(int(host))
	return set
}
