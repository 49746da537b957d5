package route

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// trialTime is how long a path on trial has to answer.
	trialTime = time.Second
	// trialBytes is what a trial is charged. Most are smaller, but they go where links are known to be full.
	trialBytes = 1 << 10
	// crowdedCost is the longest detour that one link of a crowded path is worth.
	crowdedCost = 8 * HopCost
)

// trial is a path that a working flow moves to only once it has answered.
type trial struct {
	path core.Path
	ends time.Duration
	sent bool
	// toBeat is the longest round trip that will do for a detour from a crowded path, or 0.
	toBeat time.Duration
}

// Trial implements core.Routes.
func (r *Router) Trial(to core.HostID) core.Path {
	d, now := r.destination(to), r.env.Now()
	if d == nil {
		return nil
	}
	d.triesUntil = now + trialTime
	t := d.trial
	switch {
	case t == nil:
	case !t.sent:
		t.sent, t.ends = true, now+trialTime+t.toBeat
		return t.path
	case now >= t.ends:
		d.trial = nil
		d.holdOn(now)
		r.atlas()
		r.blame(t.path)
	}
	return nil
}

// moveTo takes a working flow to another path, from which it comes straight back after a loss.
func (d *destination) moveTo(path core.Path) {
	d.path, d.left, d.atlas, d.found, d.trial = path, d.path, nil, false, nil
}

// holdOn keeps the present path for longer each time that one which looked better has failed.
func (d *destination) holdOn(now time.Duration) {
	d.hold = min(max(4*d.hold, trialTime/2), longestHold)
	d.heldUntil = now + d.hold
}

// endTrial takes an answer that may be to the destination's trial.
func (r *Router) endTrial(d *destination, path core.Path, roundTrip time.Duration, late bool) {
	t := d.trial
	// An earlier detour will do as well as the latest.
	if t == nil || !slices.Equal(path, t.path) && t.toBeat <= roundTrip {
		return
	}
	d.trial = nil
	switch {
	case t.toBeat > roundTrip:
		d.moveTo(path)
		d.reviewAt = r.env.Now() + longestHold
	case t.toBeat > 0:
	case late:
		d.holdOn(r.env.Now())
		r.blame(path)
	default:
		d.moveTo(path)
	}
}

// Crowded implements core.Routes. It moves this destination alone and suspects nobody: the
// host's smaller flows get their fair share of the same links, and would only spread the load by leaving.
func (r *Router) Crowded(path core.Path, roundTrip time.Duration) {
	d, now := r.destinationOf(path), r.env.Now()
	if d == nil || d.trial != nil && d.trial.toBeat == 0 || !slices.Equal(path, d.path) || !r.budget.spares(1, trialBytes, now) ||
		!r.repairs.Take(now, repairInterval, repairBurst) {
		return
	}
	r.budget.spend(1, trialBytes, now)
	atlas := r.atlas()
	cost := r.cost(atlas, 0)
	// Nothing tells which link is full, so each is avoided by a detour of its own worth.
	detours := make([]int, len(path))
	for i := range detours {
		detours[i] = r.env.Rand.IntN(crowdedCost)
	}
	other := Hosts(atlas.CheapestPath(int(path[0]), int(path[len(path)-1]), func(from, to int) int {
		price := cost(from, to)
		if i := slices.Index(path, core.HostID(to)); i > 0 && int(path[i-1]) == from && price != graph.Impassable {
			price += detours[i]
		}
		return price
	}))
	if other != nil && !slices.Equal(other, path) {
		d.trial = &trial{path: other, toBeat: roundTrip}
	}
}
