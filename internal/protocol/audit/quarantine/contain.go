package quarantine

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Containment says what each proved host may still carry. It depends on the
// graph and on the whole set of proved hosts, and on nothing else.
type Containment struct {
	graph    *graph.Graph
	carriage []core.Carriage
	// parts are the pieces of the graph without the proved hosts, largest first.
	parts    [][]int
	clusters []cluster
}

// cluster is a connected group of proved hosts, and the parts that it touches.
type cluster struct{ hosts, touches []int }

// Contain deletes all proved hosts from the graph. A cluster of them that touches two or
// more of the remaining parts is confined, and the rest are removed. Testing hosts one at
// a time would be wrong: several that are each harmless to cut can strand others together.
func Contain(graph *graph.Graph, proved func(host int) bool) *Containment {
	c := &Containment{graph: graph, carriage: make([]core.Carriage, graph.Len()), parts: graph.Without(proved).Components()}
	partOf := make([]int, graph.Len())
	for part, hosts := range c.parts {
		for _, host := range hosts {
			partOf[host] = part
		}
	}
	for _, hosts := range graph.Without(func(host int) bool { return !proved(host) }).Components() {
		var touches []int
		for _, host := range hosts {
			for _, neighbour := range graph.Neighbours(host) {
				if !proved(neighbour) && !slices.Contains(touches, partOf[neighbour]) {
					touches = append(touches, partOf[neighbour])
				}
			}
		}
		carriage := core.Removed
		if len(touches) > 1 {
			carriage = core.Confined
		}
		for _, host := range hosts {
			c.carriage[host] = carriage
		}
		c.clusters = append(c.clusters, cluster{hosts, touches})
	}
	return c
}

// Carriage says what a host may relay once the rounds in flight have drained.
func (c *Containment) Carriage(host core.HostID) core.Carriage {
	if int(host) >= len(c.carriage) {
		return core.Carries
	}
	return c.carriage[host]
}

// Dependants returns, in rising order, the honest hosts that a confined host's
// cluster joins to the largest part of the mesh.
func (c *Containment) Dependants(host core.HostID) []core.HostID {
	if c.Carriage(host) != core.Confined {
		return nil
	}
	own := c.clusters[slices.IndexFunc(c.clusters, func(k cluster) bool { return slices.Contains(k.hosts, int(host)) })]
	behind := c.graph.Without(func(v int) bool { return !c.graph.Has(v) || c.carriage[v] == core.Removed }).CutOff(own.hosts...)
	for _, part := range own.touches {
		if part != 0 {
			behind = append(behind, c.parts[part]...)
		}
	}
	var dependants []core.HostID
	for _, v := range behind {
		if c.carriage[v] == core.Carries && !slices.Contains(c.parts[0], v) {
			dependants = append(dependants, core.HostID(v))
		}
	}
	slices.Sort(dependants)
	return slices.Compact(dependants)
}
