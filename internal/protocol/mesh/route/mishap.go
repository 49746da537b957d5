package route

import "github.com/quarantine-mesh/qmesh/internal/protocol/core"

// Mishap describes a loss that has just been noted.
func (s *Suspicion) Mishap(kind core.MishapKind, path core.Path, count int) core.Mishap {
	chances := make([]float64, len(path))
	for at := 1; at < len(path)-1; at++ {
		odds := float64(s.relays[path[at]].odds)
		chances[at] = odds / (1 + odds)
	}
	return core.Mishap{Kind: kind, Count: count, Path: path, Chances: chances}
}

// Missed implements core.Routes.
func (r *Router) Missed(path core.Path) {
	if r.destinationOf(path) != nil {
		r.tell(core.LostPacket, path)
	}
}

func (r *Router) tell(kind core.MishapKind, path core.Path) {
	r.env.Mishaps.Fire(r.suspicion.Mishap(kind, path, 1))
}
