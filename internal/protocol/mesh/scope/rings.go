package scope

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A region has regionTimes as many hosts as its heart, before its dead ends are cut. If that is wholePercent of the mesh it takes all:
// leaving the rest out would save little, and could cost a round one more list.
const regionTimes, wholePercent = 3, 90

// Ring is a set of hosts and links. It never changes. Nil is the whole mesh.
type Ring struct {
	hosts wire.Bits
	// The ring lacks the backup links of skips, unless that is nil.
	skips *manifest.Mesh
	// named holds the hosts that one flood has added. The ring has all links between two of them.
	named wire.Bits
}

// Has reports whether the ring holds a host.
func (r *Ring) Has(host manifest.HostID) bool {
	return r == nil || r.hosts.Has(int(host)) || r.named.Has(int(host))
}

// Crosses reports whether the ring holds the link between two neighbours.
func (r *Ring) Crosses(a, b manifest.HostID) bool {
	if r == nil || r.named.Has(int(a)) && r.named.Has(int(b)) {
		return true
	}
	return r.Has(a) && r.Has(b) && (r.skips == nil || !r.skips.Backup(int(a), int(b)))
}

// Hosts returns those of the ring, but for any that a flood has added. For the whole mesh it is empty, like a flood's scope.
func (r *Ring) Hosts() wire.Bits {
	if r == nil {
		return nil
	}
	return r.hosts
}

// Named returns the bytes that the ring holds for one flood alone.
func (r *Ring) Named() int {
	if r == nil {
		return 0
	}
	return len(r.named)
}

type rings struct {
	each   [LastRing + 1]Ring
	spread bool
}

func (s *Map) ringsAround(members wire.Bits, openers []manifest.HostID) *rings {
	heart := slices.Clone(members)
	for _, opener := range openers {
		left, joined := members.Count(), wire.Bits(nil)
		paths := s.lean.CheapestUntil(int(opener), s.mesh.Cost, func(v int) bool {
			if members.Has(v) {
				left--
			}
			return left == 0
		})
		for v := range members.All() {
			for ; paths.Parent[v] != graph.Unreachable && !joined.Has(v); v = paths.Parent[v] {
				joined.Add(v)
				heart.Add(v)
			}
		}
	}
	nearest := s.lean.BFS(slices.Collect(heart.All())...).Order
	if size := regionTimes * heart.Count(); 100*size < wholePercent*len(nearest) {
		nearest = nearest[:size]
	}
	inside := make([]bool, s.mesh.Len())
	for _, v := range nearest {
		inside[v] = true
	}
	lean, leanLinks := trimmed(s.lean, slices.Clone(inside), members)
	region, _ := trimmed(s.mesh.Graph, inside, members)
	all, allLinks := trimmed(s.mesh.Graph, slices.Repeat([]bool{true}, s.mesh.Len()), members)
	return &rings{each: [...]Ring{{hosts: lean, skips: s.mesh}, {hosts: region}, {hosts: all}}, spread: leanLinks == allLinks}
}

// trimmed returns the hosts inside, less the dead ends without a member, and counts the links between them.
func trimmed(g *graph.Graph, inside []bool, members wire.Bits) (hosts wire.Bits, links int) {
	g.TrimDeadEnds(inside, members.Has)
	for v := range inside {
		if !inside[v] {
			continue
		}
		hosts.Add(v)
		for _, w := range g.Neighbours(v) {
			if w < v && inside[w] {
				links++
			}
		}
	}
	return hosts, links
}
