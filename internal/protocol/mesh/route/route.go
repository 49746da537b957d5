// Package route chooses the paths of a host's own packets, from the manifest's
// graph, the proofs and the host's own losses, so nothing has to converge. A
// destination climbs from its best path to disjoint paths, and then to a flooded search.
package route

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// searchAfter and lastResortAfter count losses in a row.
	searchAfter     = 2
	lastResortAfter = 6
	// reviewEvery is how long a working path is kept before a better one is looked for.
	reviewEvery = 10 * time.Second
	// relapseWithin is how long a destination must go without a loss for its failed paths to be forgotten.
	relapseWithin = 5 * time.Second
	// lossGap makes the losses of packets that were in flight together count once.
	lossGap = 100 * time.Millisecond
	// An answer is late when it takes three times the usual and lateMargin more.
	lateMargin = 300 * time.Millisecond
)

// Router implements core.Routes.
type Router struct {
	env          *core.Env
	atlases      *Atlases
	suspicion    Suspicion
	destinations map[core.HostID]*destination
	// down holds the neighbours to which a connection has ended and not come back, or was
	// needed and has never begun. met holds those to which one has begun.
	down, met wire.Bits
	// heardAt holds when each host was last on the trail of a search.
	heardAt map[core.HostID]time.Duration
	// best holds the cheapest paths under bestFor, as of bestAt and of so many changes to the outages.
	best        graph.Tree
	bestFor     *Atlas
	bestAt      time.Duration
	bestOutages int
	// hopTime follows the median round trip of one hop.
	hopTime time.Duration
	// budget pays for looking for paths, and searches is what relays allow this host to flood.
	budget, searches pace.Allowance
	crowd            crowd
	// This host last searched at searchedAt. That search's weight, times luck from 0 to 2, scales its wait for the next turn.
	searchedAt time.Duration
	luck       float64
	floods     uint64
	answers    answers
}

type destination struct {
	path     core.Path
	atlas    *Atlas // The one that path was last checked against.
	outages  int    // So many changes to the outages had there been by then.
	reviewAt time.Duration
	// slow says that path's last answer was late.
	slow   bool
	lostAt time.Duration
	// answeredAt is path's last answer, or 0 if it has yet to give one.
	answeredAt time.Duration
	found      bool // Whether path came from a search.
	// answers paces those flooded for it, and answered is what they have cost of late.
	answers, answered pace.Allowance
	// searchedAgain says that its last search for this host came before the searchingUntil of an earlier one.
	searchedAgain  bool
	searchingUntil time.Duration
	// failed holds the paths that have lost packets. It outlasts a delivery, since a relay may pass each try and nothing else.
	failed, detours []core.Path
	trouble
}

// trouble is what has happened since a destination's last delivery.
type trouble struct {
	losses int
	// retryAt is when a hint may next lead back to a path that has failed.
	retryAt time.Duration
	// reached says that a packet has come from the host, so some way to it is open.
	reached bool
	// others holds the paths of the copies that were sent since the last loss, and is nil until there was a packet.
	others []core.Path
	// searchGap is the least wait after the search at searchedAt. Before any it is zero, and searchedAt is the time of the first loss.
	searchedAt, searchGap time.Duration
}

// New makes the router, and sets env.Routes.
func New(env *core.Env) *Router {
	r := &Router{env: env, atlases: NewAtlases(env), destinations: map[core.HostID]*destination{}, luck: 2 * env.Rand.Float64()}
	r.crowd.counted, r.heardAt = pace.Allowances[core.HostID]{}, map[core.HostID]time.Duration{}
	env.Routes, env.Ports[core.PortRoute], env.Ports[core.PortAnswer] = r, r.receive, r.receive
	env.LinkUp.Watch(func(peer core.HostID) { r.down.Remove(int(peer)); r.met.Add(int(peer)); r.bestFor = nil })
	env.LinkDown.Watch(func(peer core.HostID) { r.down.Add(int(peer)); r.bestFor = nil })
	return r
}

// atlas returns the current atlas, with suspicion fitted to it.
func (r *Router) atlas() *Atlas {
	atlas := r.atlases.Current()
	r.suspicion.Refresh(atlas.Graph, r.env.Now())
	return atlas
}

// destination returns nil for this host, and for one that is not in the mesh.
func (r *Router) destination(to core.HostID) *destination {
	if to == r.env.Self || !r.env.Manifest().Active(to) {
		return nil
	}
	return core.Entry(r.destinations, to)
}

// Path keeps a destination's path for as long as it works, so a change to the
// mesh moves only the paths that it broke.
func (r *Router) Path(to core.HostID) core.Path {
	d := r.destination(to)
	if d == nil {
		return nil
	}
	atlas := r.atlas()
	if d.path != nil && (r.down.Has(int(d.path[1])) || d.atlas != atlas && !atlas.intact(d.path)) {
		d.path = nil
	}
	broken := d.outages != r.env.Outages.Changes && r.crossesLost(d.path)
	d.atlas, d.outages = atlas, r.env.Outages.Changes
	if d.path == nil || broken || d.losses == 0 && r.env.Now() >= d.reviewAt {
		r.review(atlas, to, d)
	}
	return d.path
}

// review moves a destination to the best path, if that is clearly cheaper than its own.
func (r *Router) review(atlas *Atlas, to core.HostID, d *destination) {
	now, cost := r.env.Now(), r.cost(atlas)
	if r.bestFor != atlas || r.bestOutages != d.outages || now-r.bestAt > reviewEvery/2 {
		r.best, r.bestFor, r.bestAt, r.bestOutages = atlas.Cheapest(int(r.env.Self), cost), atlas, now, d.outages
	}
	d.reviewAt = now + reviewEvery
	best := Hosts(r.best.Path(int(to)))
	if d.path == nil || best != nil && priceOf(best, cost)+HopCost/2 < priceOf(d.path, cost) {
		d.path, d.found, d.answeredAt = best, false, 0
	}
}

// cost prices hops from this host. Among equally short paths it prefers relays
// with few links, which carry least, and then its own draw, so that senders spread out.
func (r *Router) cost(atlas *Atlas) graph.Cost {
	self, base := int(r.env.Self), Slowed(atlas.Cost, &r.env.Outages)
	return r.suspicion.Price(func(from, to int) int {
		price := base(from, to)
		switch {
		case price == graph.Impassable:
			return price
		case from == self && r.down.Has(to):
			return price + 4*convictCost
		}
		draw := (uint64(self)<<32 | uint64(to)) * 0x9e3779b97f4a7c15 >> 61
		return price + r.lostPrice(from, to) + min(len(atlas.Neighbours(to)), 10) + int(draw)
	})
}

// lostPrice is what a link costs more while an end reports it lost. A liar can only drive paths away from itself.
func (r *Router) lostPrice(from, to int) int {
	if r.env.Outages.Down(core.HostID(from), core.HostID(to)) {
		return lostCost
	}
	return 0
}

func (r *Router) crossesLost(path core.Path) bool { return priceOf(path, r.lostPrice) > 0 }

func priceOf(path core.Path, cost graph.Cost) (total int) {
	for i := 1; i < len(path); i++ {
		price := cost(int(path[i-1]), int(path[i]))
		if price == graph.Impassable {
			price = 2 * convictCost
		}
		total += price
	}
	return total
}

// Send implements core.Routes.
func (r *Router) Send(to core.HostID, port core.Port, class core.Class, payload []byte) (core.Path, bool) {
	path := r.Path(to)
	sent := path != nil && r.env.Net.Send(path, port, class, payload)
	if !sent && path != nil && !r.met.Has(int(path[1])) && !r.down.Has(int(path[1])) {
		// No LinkDown comes for a neighbour that was gone before this host started.
		r.down.Add(int(path[1]))
		r.bestFor = nil
	}
	d := r.destination(to)
	if d == nil || d.losses < searchAfter {
		return path, sent
	}
	if d.others == nil {
		d.others = r.otherPaths(d, len(payload))
		for _, other := range d.others {
			sent = r.env.Net.Send(other, port, class, payload) || sent
		}
	}
	return path, r.search(d, Search{To: to, Port: port, Payload: payload}, class) || sent
}

// Delivered implements core.Routes. A late answer counts against its path, which
// is how paths leave relays that are overloaded or that hold packets back.
func (r *Router) Delivered(path core.Path, roundTrip time.Duration) {
	d := r.destinationOf(path)
	if d == nil {
		return
	}
	r.env.Mishaps.Fire(core.Mishap{Kind: core.Answered, Path: path})
	atlas, now, late := r.atlas(), r.env.Now(), r.late(path, roundTrip)
	// A slow path is better than none, and any other is better than a slow one.
	// Nor is one kept that its users have left.
	left := d.answeredAt > 0 && now > d.answeredAt+lateMargin
	if (d.losses > 0 || d.slow && !late || left) && !slices.Equal(path, d.path) && (atlas.intact(path) || !atlas.intact(d.path)) {
		d.path, d.reviewAt = path, now+reviewEvery
	}
	d.trouble = trouble{}
	if now-d.lostAt > relapseWithin {
		d.failed = nil
	}
	inUse := slices.Equal(path, d.path)
	if inUse {
		d.slow, d.answeredAt = late, now
	}
	if !late || !inUse {
		r.suspicion.Passed(path)
	} else if now-d.lostAt >= lossGap {
		r.blame(path)
		r.tell(core.LatePacket, path)
		d.lostAt, d.reviewAt = now, 0
	}
}

// late judges what a round trip adds to its links' declared times, by those of all this host's paths, so a mesh that is slow everywhere has no suspects.
func (r *Router) late(path core.Path, roundTrip time.Duration) bool {
	hops := len(path) + 2 // The work at its ends is worth three.
	roundTrip = max(0, roundTrip-RoundTrip(r.env.Manifest(), path))
	switch sample := roundTrip / time.Duration(hops); {
	case r.hopTime == 0:
		r.hopTime = sample
	case sample > r.hopTime:
		r.hopTime += r.hopTime/16 + time.Microsecond
	default:
		r.hopTime -= r.hopTime / 16
	}
	return roundTrip > time.Duration(3*hops)*r.hopTime+lateMargin
}

// Refused implements core.Routes.
func (r *Router) Refused(host core.HostID) {
	r.atlas()
	r.suspicion.Suspect(host)
	r.tell(core.RefusedAudit, core.Path{r.env.Self, host})
	r.bestFor = nil
}

// destinationOf returns nil for a path that is not this host's, or has a link that the manifest no longer has.
func (r *Router) destinationOf(path core.Path) *destination {
	if len(path) < 2 || path[0] != r.env.Self || !r.atlas().walkable(path) {
		return nil
	}
	return r.destination(path[len(path)-1])
}

func (r *Router) blame(path core.Path) {
	r.suspicion.Failed(path)
	r.bestFor = nil
}
