// Package machines spreads one run over several machines: it deals the hosts
// out, and lets the labs share what they observe and compare their clocks.
package machines

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
)

// A machine may take this much more than the mean load to save a crossing link.
const imbalance = 1.05

// Deal returns each host's machine, so that the machines' summed loads are
// even and few links cross. Every machine computes the same answer.
// Loads must be positive, and there must be at least as many hosts as machines.
func Deal(g *graph.Graph, load []int64, machines int) []int {
	d := dealer{graph: g, load: load, machineOf: make([]int, g.Len())}
	hosts := make([]int, g.Len())
	for h := range hosts {
		hosts[h] = h
	}
	d.bisect(hosts, 0, machines)
	d.smooth(machines)
	return d.machineOf
}

type dealer struct {
	graph     *graph.Graph
	load      []int64
	machineOf []int
}

// bisect deals hosts to the count machines that start at first.
func (d *dealer) bisect(hosts []int, first, count int) {
	if count == 1 {
		for _, h := range hosts {
			d.machineOf[h] = first
		}
		return
	}
	d.lineUp(hosts)
	var total, taken int64
	for _, h := range hosts {
		total += d.load[h]
	}
	half, cut := count/2, 0
	want := total * int64(half) / int64(count)
	for cut < half || cut < len(hosts)-(count-half) && taken+d.load[hosts[cut]]/2 < want {
		taken += d.load[hosts[cut]]
		cut++
	}
	d.bisect(hosts[:cut], first, half)
	d.bisect(hosts[cut:], first+half, count-half)
}

// lineUp sorts hosts along the line between two of them that lie far apart.
func (d *dealer) lineUp(hosts []int) {
	fromFarthest := func(distance []int) []int {
		end := slices.MaxFunc(hosts, func(a, b int) int { return cmp.Compare(distance[a], distance[b]) })
		return d.graph.BFS(end).Distance
	}
	left := fromFarthest(d.graph.BFS(hosts[0]).Distance)
	right := fromFarthest(left)
	slices.SortFunc(hosts, func(a, b int) int {
		return cmp.Or(cmp.Compare(left[a]-right[a], left[b]-right[b]), cmp.Compare(left[a], left[b]), cmp.Compare(a, b))
	})
}

// smooth moves hosts to the machine that holds most of their neighbours, while
// that saves a crossing link. Each move saves one, so it ends.
func (d *dealer) smooth(machines int) {
	loads := make([]int64, machines)
	var total int64
	for h, m := range d.machineOf {
		loads[m] += d.load[h]
		total += d.load[h]
	}
	limit := int64(float64(total) / float64(machines) * imbalance)
	for moved := true; moved; {
		moved = false
		for h := range d.machineOf {
			for _, n := range d.graph.Neighbours(h) {
				from, to := d.machineOf[h], d.machineOf[n]
				fits := loads[to]+d.load[h] <= limit && loads[from] > d.load[h]
				if fits && d.neighboursOn(h, to) > d.neighboursOn(h, from) {
					loads[from] -= d.load[h]
					loads[to] += d.load[h]
					d.machineOf[h], moved = to, true
				}
			}
		}
	}
}

func (d *dealer) neighboursOn(host, machine int) (count int) {
	for _, n := range d.graph.Neighbours(host) {
		if d.machineOf[n] == machine {
			count++
		}
	}
	return count
}
