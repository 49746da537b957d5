package route

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxDetours bounds the searches of one guess.
const maxDetours = 24

// A host that has been on no search's trail for unheardAfter costs unheardCost more, in a guess that goes by trails.
const unheardAfter, unheardCost = 3 * time.Second, 10 * HopCost

// guess returns a path that has not failed, or nil. It draws a few relays that would explain all the failed
// paths and yet leave one open, and goes round those.
//
// Suspicion cannot do this. It judges each relay apart, so it ends by blaming the narrow places that all paths
// share, and then learns nothing from further losses.
//
// Trails show which hosts a partition has left. They can be forged, and say nothing of droppers, so only some guesses go by them.
func (r *Router) guess(d *destination, failed []core.Path, byTrails bool) core.Path {
	if len(failed) < searchAfter || d.losses > keenTries && !d.reached || !r.affords(spareDebt) {
		return nil
	}
	atlas := r.atlas()
	from, to := int(failed[0][0]), int(failed[0][len(failed[0])-1])
	accused, needed := make([]bool, atlas.Len()), make([]bool, atlas.Len())
	cost := func(a, b int) int {
		price := atlas.Cost(a, b)
		if price == graph.Impassable || accused[b] || a == from && r.down.Has(b) {
			return graph.Impassable
		}
		if byTrails && r.env.Now() > r.heardAt[core.HostID(b)]+unheardAfter {
			price += unheardCost
		}
		return price + r.lostPrice(a, b) + int(50*HopCost*r.suspicion.doubt(a))
	}
	open, detours := Hosts(atlas.CheapestPath(from, to, cost)), 1
	for unexplained := slices.Clone(failed); len(unexplained) > 0 && open != nil && detours < maxDetours; {
		relay, ok := r.drawCulprit(unexplained, needed)
		if !ok {
			break
		}
		accused[relay] = true
		if slices.Contains(open, relay) {
			detours++
			around := Hosts(atlas.CheapestPath(from, to, cost))
			if around == nil {
				accused[relay], needed[relay] = false, true
				continue
			}
			open = around
		}
		unexplained = slices.DeleteFunc(unexplained, func(p core.Path) bool { return slices.Contains(p, relay) })
	}
	r.spendOnPath(detours)
	if containsPath(failed, open) {
		return nil
	}
	return open
}

// drawCulprit favours relays that are suspects, and that many of the paths share.
func (r *Router) drawCulprit(paths []core.Path, needed []bool) (culprit core.HostID, ok bool) {
	uses := make([]float32, len(needed))
	for _, path := range paths {
		for _, relay := range relaysOf(path) {
			uses[relay]++
		}
	}
	var total float32
	for relay, n := range uses {
		if n == 0 || needed[relay] {
			continue
		}
		weight := n * n * r.suspicion.doubt(relay)
		total += weight
		if r.env.Rand.Float32()*total <= weight {
			culprit, ok = core.HostID(relay), true
		}
	}
	return culprit, ok
}
