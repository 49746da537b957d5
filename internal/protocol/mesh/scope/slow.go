package scope

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// slowRate is the bits a second below which all the calls of a dozen authorities would fill a link.
const slowRate = 1_000_000

// Slow reports whether a link is slow, and has no much faster way round it.
func (s *Map) Slow(a, b manifest.HostID) bool { return s.slow[manifest.Between(a, b)] }

// BehindSlow returns those of some hosts that a host can reach only over a slow link.
func (s *Map) BehindSlow(from manifest.HostID, hosts []manifest.HostID) (behind wire.Bits) {
	if len(s.slow) == 0 || int(from) >= len(s.serves) {
		return nil
	}
	pieces := s.pieces()
	for _, host := range hosts {
		if int(host) < len(pieces) && pieces[host] != pieces[from] {
			behind.Add(int(host))
		}
	}
	return behind
}

func slowLinks(b *manifest.Body, mesh *manifest.Mesh) map[manifest.Link]bool {
	slow := map[manifest.Link]bool{}
	for link, line := range b.Lines {
		if v, w := int(link.A), int(link.B); line.Rate > 0 && line.Rate < slowRate && mesh.HasEdge(v, w) && !mesh.Backup(v, w) {
			slow[link] = true
		}
	}
	return slow
}

// fastPieces numbers the pieces into which the mesh falls without its slow links.
func (s *Map) fastPieces() []int32 {
	pieces := make([]int32, s.mesh.Len())
	for i, piece := range s.lean.WithoutEdges(func(a, b int) bool { return s.Slow(manifest.HostID(a), manifest.HostID(b)) }).Components() {
		for _, v := range piece {
			pieces[v] = int32(i)
		}
	}
	return pieces
}
