package sizing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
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

// splitDeadlines gives each link and host the least time that an authority whose calls cross it has left.
// One whose waits alone are too long is a problem by itself, and asks nothing more of them.
func (r *Report) splitDeadlines(n *network, given Given) budgets {
	const unbounded = time.Duration(math.MaxInt64)
	b := budgets{slices.Repeat([]time.Duration{unbounded}, len(n.Hosts)), slices.Repeat([]time.Duration{unbounded}, n.graph.EdgeIndexes())}
	hops := n.hopTimes(given)
	for id := range n.Authorities {
		a, scope := &n.Authorities[id], n.scopes[id]
		opener, voter, oneWay := n.farthest(id, hops)
		disk, sync := n.slowestDisk(id, given)
		step := times(2*detour, oneWay) + n.bundleGap
		paths, syncs := repliesPerRound*step+times(2*timeoutTrips, oneWay), syncsPerRound*sync
		ending := lastSteps*step + lastSyncs*sync
		if n.keeps(id) {
			paths, syncs, ending = paths+step, syncs+sync, ending+step+sync
		}
		left := a.Deadline - paths - syncs - given.Think
		r.Authorities = append(r.Authorities, Authority{
			Name: a.Name, Deadline: a.Deadline.Milliseconds(), Paths: paths.Milliseconds(), Syncs: syncs.Milliseconds(),
			Thinking: given.Think.Milliseconds(), Left: left.Milliseconds(),
		})
		if needs := max(times(1/usable, a.Deadline-left), times(1/lastPart, ending)); needs > a.Deadline {
			problem := fmt.Sprintf("authority %s has a deadline of %v, and needs at least %v: %s is %v from its host %s",
				a.Name, a.Deadline, needs.Round(time.Millisecond), n.Hosts[voter].Name, oneWay.Round(time.Millisecond), n.Hosts[opener].Name)
			if sync >= time.Millisecond {
				problem += fmt.Sprintf(", and %s takes %v to sync its disk", n.Hosts[disk].Name, sync.Round(time.Millisecond))
			}
			r.Problems = append(r.Problems, problem)
			continue
		}
		for host, inside := range scope {
			if !inside {
				continue
			}
			b.hosts[host] = min(b.hosts[host], left)
			for _, next := range n.graph.Neighbours(host) {
				if at := n.graph.EdgeIndex(host, next); next > host && scope[next] {
					b.links[at] = min(b.links[at], left)
				}
			}
		}
	}
	slices.SortStableFunc(r.Authorities, func(x, y Authority) int { return cmp.Compare(x.Left, y.Left) })
	return b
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

// farthest returns the host of an authority and the voter that lie farthest apart, by the quickest path.
func (n *network) farthest(id int, hops []time.Duration) (opener, voter int, oneWay time.Duration) {
	for _, host := range n.Authorities[id].Openers {
		tree := n.graph.Cheapest(int(host), func(from, to int) int { return int(hops[n.graph.EdgeIndex(from, to)].Microseconds()) })
		far := slices.MaxFunc(n.voters[id], func(x, y int) int { return tree.Distance[x] - tree.Distance[y] })
		if took := time.Duration(tree.Distance[far]) * time.Microsecond; took >= oneWay {
			opener, voter, oneWay = int(host), far, took
		}
	}
	return opener, voter, oneWay
}

func (n *network) slowestDisk(id int, given Given) (host int, sync time.Duration) {
	hosts := slices.Clone(n.voters[id])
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
