package scope

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Stem returns the host at which a host's dead end leaves the rest of the mesh. One that is in no dead end is its own.
func (s *Map) Stem(host manifest.HostID) manifest.HostID {
	if stems := s.stems(); int(host) < len(stems) {
		return manifest.HostID(stems[host])
	}
	return host
}

func (s *Map) findStems() []int32 {
	stems, looped := make([]int32, s.mesh.Len()), slices.Repeat([]bool{true}, s.mesh.Len())
	s.mesh.TrimDeadEnds(looped, func(int) bool { return false })
	var roots []int
	for v := range stems {
		if stems[v] = int32(v); looped[v] {
			roots = append(roots, v)
		}
	}
	outwards := s.mesh.BFS(roots...)
	for _, v := range outwards.Order {
		stems[v] = stems[outwards.Parent[v]]
	}
	return stems
}
