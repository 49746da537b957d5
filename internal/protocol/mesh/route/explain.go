package route

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// disjointPaths is how many an Explanation looks for. Few pairs in a sparse mesh have more.
const disjointPaths = 3

// Explanation says how packets go from one host to another, as this host sees it.
type Explanation struct {
	// Path is the one in use, or nil if there is none. For another sender it is
	// the best that the manifest and the proofs allow: its suspicions are its own.
	Path core.Path
	// Why says in words how Path was chosen.
	Why string
	// Disjoint is a set of paths that share as few relays as possible.
	Disjoint []core.Path
	// Unavoidable lists the relays that every path crosses.
	Unavoidable []core.HostID
	// Avoided lists what Path goes round, on the shortest path or on one that failed.
	Avoided []Avoided
}

// Avoided is a relay or a link that a path stays clear of.
type Avoided struct {
	// Host is the relay, or one end of the link. Peer is the other end, or Host again.
	Host, Peer core.HostID
	Why        string
}

// Explain describes the route between two hosts of the mesh.
func (r *Router) Explain(from, to core.HostID) (Explanation, error) {
	atlas := r.atlas()
	if !atlas.Manifest.Active(from) || !atlas.Manifest.Active(to) || from == to {
		return Explanation{}, fmt.Errorf("a route needs two different hosts of manifest %d", atlas.Manifest.Number)
	}
	e := Explanation{Why: "the shortest path that the manifest and the proofs allow; only the sender knows what it suspects"}
	passedOver := []core.Path{Hosts(atlas.BFS(int(from)).Path(int(to)))}
	cost := atlas.Cost
	if from == r.env.Self {
		e.Path, cost = r.Path(to), r.cost(atlas)
		e.Why, passedOver = r.destinations[to].why(), append(passedOver, r.destinations[to].failed...)
	} else {
		e.Path = Hosts(atlas.Cheapest(int(from), cost).Path(int(to)))
	}
	if e.Path == nil {
		e.Why = "no path: the host is removed, or every way to it crosses one that is"
	}
	for _, nodes := range atlas.Disjoint(int(from), int(to), disjointPaths, cost) {
		if path := Hosts(nodes); !containsPath(e.Disjoint, path) {
			e.Disjoint = append(e.Disjoint, path)
		}
	}
	for _, relay := range relaysOf(e.Path) {
		if !slices.ContainsFunc(e.Disjoint, func(p core.Path) bool { return !slices.Contains(p, relay) }) {
			e.Unavoidable = append(e.Unavoidable, relay)
		}
	}
	for _, a := range r.shunned(atlas, from) {
		if !a.on(e.Path) && slices.ContainsFunc(passedOver, a.on) {
			e.Avoided = append(e.Avoided, a)
		}
	}
	return e, nil
}

func relaysOf(path core.Path) core.Path {
	if len(path) < 2 {
		return nil
	}
	return path[1 : len(path)-1]
}

func (a Avoided) on(path core.Path) bool {
	if a.Host == a.Peer {
		return slices.Contains(relaysOf(path), a.Host)
	}
	i, j := slices.Index(path, a.Host), slices.Index(path, a.Peer)
	return i >= 0 && j >= 0 && (i == j+1 || j == i+1)
}

func (d *destination) why() string {
	switch {
	case d.found:
		return "found by a flooded search, or by the other host"
	case d.losses >= searchAfter:
		return fmt.Sprintf("on trial after %d losses in a row; copies and flooded searches are looking for another", d.losses)
	case d.losses > 0:
		return "the last path lost a packet, and this one shares least with it"
	}
	return "the cheapest path, counting hops, quarantines and suspicion"
}

// shunned lists all that this host knows to raise the price of a path from a sender.
func (r *Router) shunned(atlas *Atlas, from core.HostID) (all []Avoided) {
	for v := range atlas.convicted.All() {
		why := "quarantined: it carries only where no other path exists"
		if atlas.Removed(v) {
			why = "quarantined and removed"
		}
		all = append(all, Avoided{Host: core.HostID(v), Peer: core.HostID(v), Why: why})
	}
	for _, host := range atlas.Manifest.Avoided {
		all = append(all, Avoided{Host: host, Peer: host, Why: "the manifest avoids it"})
	}
	if from != r.env.Self {
		return all
	}
	for peer := range r.down.All() {
		all = append(all, Avoided{Host: from, Peer: core.HostID(peer), Why: "the link is down"})
	}
	for _, s := range r.suspicion.above(relayPrior + float32(HopCost)/oddsCost) {
		all = append(all, Avoided{Host: s.Host, Peer: s.Peer, Why: s.String()})
	}
	return all
}

func (s Suspect) String() string {
	return fmt.Sprintf("suspect: %.0f%% likely to be what lost or delayed this host's packets", 100*s.Chance)
}

// Suspects lists the relays and links that this host's packets avoid when they can, likeliest first.
func (r *Router) Suspects() []Suspect {
	r.atlas()
	return r.suspicion.Suspects()
}

// Floods counts the searches and answers that this host has flooded.
func (r *Router) Floods() uint64 { return r.floods }
