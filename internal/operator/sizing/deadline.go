package sizing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// window is how much a link's socket lets be on its way, which caps a link with a long round trip.
	window = 128 << 10
	// hopBytes is the frame that a call or a reply crosses a link in.
	hopBytes = 1 << 10
)

// Carries returns the bits a second that hosts get out of a link with this rate and one-way delay. A rate of 0 is unknown.
func Carries(rate int64, delay time.Duration) int64 {
	if delay <= 0 {
		return rate
	}
	return min(rate, int64(8*window/(2*delay).Seconds()))
}

// Authority says where the deadline of an attacked round goes. Times are in milliseconds.
type Authority struct {
	Name     string `json:"name"`
	Deadline int64  `json:"deadline_ms"`
	// Paths is for the round trips and the pace of bundles, Syncs for the slowest disk, and Thinking for the agents.
	Paths    int64 `json:"paths_ms"`
	Syncs    int64 `json:"syncs_ms"`
	Thinking int64 `json:"thinking_ms"`
	// Left is the rest, in which the links and hosts must work off a round of every authority.
	Left int64 `json:"left_ms"`
}

// budgets says how long each host, and each link by its EdgeIndex, may take over a round of every authority.
type budgets struct{ hosts, links []time.Duration }

// splitDeadlines gives each link and host the least time that an authority whose region holds it has left.
// One whose waits alone are too long is a problem by itself, and asks nothing more of them.
func (r *Report) splitDeadlines(n *network, given Given) budgets {
	const unbounded = time.Duration(math.MaxInt64)
	b := budgets{slices.Repeat([]time.Duration{unbounded}, len(n.Hosts)), slices.Repeat([]time.Duration{unbounded}, n.graph.EdgeIndexes())}
	hops := n.hopTimes(given)
	for id := range n.Authorities {
		a, ring := &n.Authorities[id], n.regions[id].ring
		most, all := n.reaches(id, hops)
		split := n.split(id, most, given)
		r.Authorities = append(r.Authorities, Authority{
			Name: a.Name, Deadline: a.Deadline.Milliseconds(), Paths: split.paths.Milliseconds(), Syncs: split.syncs.Milliseconds(),
			Thinking: given.Think.Milliseconds(), Left: split.left.Milliseconds(),
		})
		if split.problem != "" {
			r.Problems = append(r.Problems, fmt.Sprintf("authority %s has a deadline of %v, and %s", a.Name, a.Deadline, split.problem))
			continue
		}
		if problem := n.split(id, all, given).problem; problem != "" {
			r.Warnings = append(r.Warnings, fmt.Sprintf("authority %s can wait for its farthest voters only in a calm round. With floods it %s", a.Name, problem))
		}
		for host := range ring.Hosts().All() {
			b.hosts[host] = min(b.hosts[host], split.left)
			for _, next := range n.graph.Neighbours(host) {
				if at := n.graph.EdgeIndex(host, next); ring.Has(manifest.HostID(next)) {
					b.links[at] = min(b.links[at], split.left)
				}
			}
		}
	}
	slices.SortStableFunc(r.Authorities, func(x, y Authority) int { return cmp.Compare(x.Left, y.Left) })
	return b
}

// split is an Authority's times, for a round that waits for the voters within some reach. Its problem is empty if the deadline is long enough.
type split struct {
	paths, syncs, left time.Duration
	problem            string
}

func (n *network) split(id int, within reach, given Given) split {
	deadline := n.Authorities[id].Deadline
	disk, sync := n.slowestDisk(id, given)
	step := times(2*detour, within.oneWay) + core.FloodWait(n.Manifest)
	s := split{paths: repliesPerRound*step + times(2*timeoutTrips, within.oneWay), syncs: syncsPerRound * sync}
	ending := lastSteps*step + lastSyncs*sync
	if n.keeps(id) {
		s.paths, s.syncs, ending = s.paths+step, s.syncs+sync, ending+step+sync
	}
	s.left = deadline - s.paths - s.syncs - given.Think
	if needs := max(times(1/usable, deadline-s.left), times(1/lastPart, ending)); needs > deadline {
		s.problem = fmt.Sprintf("needs at least %v: %s is %v from its host %s",
			needs.Round(time.Millisecond), n.Hosts[within.voter].Name, within.oneWay.Round(time.Millisecond), n.Hosts[within.opener].Name)
		if sync >= time.Millisecond {
			s.problem += fmt.Sprintf(", and %s takes %v to sync its disk", n.Hosts[disk].Name, sync.Round(time.Millisecond))
		}
	}
	return s
}

// hopTimes returns how long a lone packet takes over each link and through the host at its end, by EdgeIndex.
func (n *network) hopTimes(given Given) []time.Duration {
	hops := make([]time.Duration, n.graph.EdgeIndexes())
	for _, link := range given.Links {
		rate, took := given.shape(link)
		if rate > 0 {
			took += times(8*hopBytes/float64(rate), time.Second)
		}
		for _, ends := range [][2]int{{link.A, link.B}, {link.B, link.A}} {
			speed := 1.0
			if m := given.machine(n.Hosts[ends[1]].Name); m != nil {
				speed = m.Speed()
			}
			hops[n.graph.EdgeIndex(ends[0], ends[1])] = took + times(1/speed, perHop)
		}
	}
	return hops
}

// reach is the quickest path from one of an authority's hosts to a voter.
type reach struct {
	opener, voter int
	oneWay        time.Duration
}

// reaches returns how far the worst placed of an authority's hosts must reach for most of its voters, and for all.
func (n *network) reaches(id int, hops []time.Duration) (most, all reach) {
	agents := n.AgentsByHost(manifest.AuthorityID(id))
	for _, opener := range n.Authorities[id].Openers {
		tree := n.graph.Cheapest(int(opener), func(from, to int) int { return int(hops[n.graph.EdgeIndex(from, to)].Microseconds()) })
		near := slices.SortedFunc(slices.Values(n.regions[id].voters), func(x, y int) int { return tree.Distance[x] - tree.Distance[y] })
		hosts, seats := 0, 0
		for _, voter := range near {
			to := reach{int(opener), voter, time.Duration(tree.Distance[voter]) * time.Microsecond}
			if to.oneWay >= most.oneWay && !n.isMost(id, hosts, seats) {
				most = to
			}
			if to.oneWay >= all.oneWay {
				all = to
			}
			hosts, seats = hosts+1, seats+agents[voter]
		}
	}
	return most, all
}

// isMost reports whether so many hosts and agents are a quorum of an authority, and half of those that a quorum can spare.
func (n *network) isMost(id, hosts, agents int) bool {
	return 6*hosts > 5*len(n.regions[id].voters) && 6*agents > 5*len(n.Authorities[id].Voters)
}

func (n *network) slowestDisk(id int, given Given) (host int, sync time.Duration) {
	hosts := slices.Clone(n.regions[id].voters)
	for _, opener := range n.Authorities[id].Openers {
		hosts = append(hosts, int(opener))
	}
	for _, h := range hosts {
		if m := given.machine(n.Hosts[h].Name); m != nil && times(m.SlowSync, time.Microsecond) > sync {
			host, sync = h, times(m.SlowSync, time.Microsecond)
		}
	}
	return host, sync
}
