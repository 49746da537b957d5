package route

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// maxFailed bounds the failed paths remembered for a destination.
	maxFailed = 96
	// copies is how many more paths a packet takes while its own keep failing.
	copies = 3
	// A host that has not been heard in keenTries losses is most likely gone, and worth one path a try.
	keenTries = 12
	// detourCost is the longest detour that one link of a full path is worth.
	detourCost = 8 * HopCost
)

// Lost implements core.Routes.
func (r *Router) Lost(path core.Path) {
	d, now := r.destinationOf(path), r.env.Now()
	if d == nil || d.losses > 0 && now-d.lostAt < lossGap {
		return
	}
	atlas, to := r.atlas(), path[len(path)-1]
	if d.losses == 0 && now-d.lostAt > relapseWithin {
		d.failed = nil
	}
	d.lostAt = now
	r.blame(path)
	r.tell(core.Unanswered, path)
	d.failed = append(append(d.failed, d.others...), path)
	d.failed = d.failed[max(0, len(d.failed)-maxFailed):]
	if d.losses == 0 {
		d.searchedAt, d.retryAt = now, now+relapseWithin
	}
	d.losses, d.others = d.losses+1, nil
	if (d.path == nil || slices.Equal(d.path, path)) && r.affords(mostDebt) {
		d.path, d.atlas, d.found = r.nextPath(atlas, to, d), atlas, false
	}
	r.env.Log.Debug("a path lost a packet", "path", path, "losses", d.losses, "next", d.path)
}

// Hint takes the way back of a search as the next path to try, and reports whether it did.
func (r *Router) Hint(path core.Path) bool {
	d := r.destinationOf(path)
	if d == nil {
		return false
	}
	r.suspicion.Alive(path[len(path)-1])
	r.heardAt[path[len(path)-1]] = r.env.Now()
	// The host can be reached, so searches are worth their cost.
	d.searchGap = min(d.searchGap, searchGap)
	d.reached = d.losses > 0
	if !d.reached {
		return false
	}
	// A path that failed early in a long outage may have been mended since. But a relay may pass floods and nothing else.
	if now := r.env.Now(); containsPath(d.failed, path) {
		if now < d.retryAt {
			return false
		}
		d.retryAt = now + time.Second
	}
	d.path, d.atlas, d.found = path, r.atlas(), true
	return true
}

// Detour implements core.Routes. It suspects nobody: the host's smaller flows get their
// fair share of the same links, and would only spread the load by leaving.
func (r *Router) Detour(path core.Path) core.Path {
	d := r.destinationOf(path)
	if d == nil || !r.affords(spareDebt) {
		return nil
	}
	r.spendOnPath(1)
	r.spendOnPacket(2 << 10) // For its trial, and the answer.
	// Nothing tells which link is full, so each is avoided by a detour of its own worth. The last detours did not help either.
	atlas, worth := r.atlas(), map[[2]int]int{}
	for _, full := range append(slices.Clip(d.detours), path) {
		for i := 1; i < len(full); i++ {
			worth[[2]int{int(full[i-1]), int(full[i])}] = r.env.Rand.IntN(detourCost)
		}
	}
	cost := r.cost(atlas)
	detour := Hosts(atlas.CheapestPath(int(r.env.Self), int(path[len(path)-1]), func(from, to int) int {
		if price := cost(from, to); price != graph.Impassable {
			return price + worth[[2]int{from, to}]
		}
		return graph.Impassable
	}))
	d.detours = append(d.detours[max(0, len(d.detours)-copies):], detour)
	return detour
}

// otherPaths returns paths for copies of a packet.
func (r *Router) otherPaths(d *destination, size int) []core.Path {
	tried := append(slices.Clip(d.failed), d.path)
	for d.path != nil && len(tried) <= len(d.failed)+copies {
		path := r.guess(d, tried, len(tried) == len(d.failed)+copies)
		if path == nil {
			break
		}
		r.spendOnPacket(size)
		tried = append(tried, path)
	}
	return tried[len(d.failed)+1:]
}

// nextPath returns the path to try after a loss: a guess, or else the one that shares fewest relays and links with the last to fail.
// Once searches have found nothing either, every other one may cross removed hosts.
func (r *Router) nextPath(atlas *Atlas, to core.HostID, d *destination) core.Path {
	cost, shunned := r.cost(atlas), 1
	r.spendOnPath(1)
	if d.losses >= lastResortAfter && d.losses%2 == 0 && atlas.AnyConvicted() {
		strict := cost
		shunned, cost = min(lastResortAfter, len(d.failed)), func(from, to int) int {
			if price := strict(from, to); price != graph.Impassable {
				return price
			}
			return HopCost
		}
	} else if path := r.guess(d, d.failed, false); path != nil {
		return path
	}
	return Hosts(atlas.CheapestPath(int(r.env.Self), int(to), Shunning(cost, d.failed[len(d.failed)-shunned:]...)))
}

func containsPath(paths []core.Path, path core.Path) bool {
	return slices.ContainsFunc(paths, func(p core.Path) bool { return slices.Equal(p, path) })
}
