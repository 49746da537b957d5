package draw

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// mesh is a connected graph under construction.
type mesh struct {
	hosts int
	links [][2]int
}

func (m *mesh) add() int {
	m.hosts++
	return m.hosts - 1
}

func (m *mesh) join(a, b int) {
	if link := [2]int{min(a, b), max(a, b)}; a != b && !slices.Contains(m.links, link) {
		m.links = append(m.links, link)
	}
}

func (m *mesh) degree(host int) (links int) {
	for _, link := range m.links {
		if link[0] == host || link[1] == host {
			links++
		}
	}
	return links
}

// chain joins two hosts by way of so many new ones.
func (m *mesh) chain(from, to, length int) {
	for range length {
		next := m.add()
		m.join(from, next)
		from = next
	}
	m.join(from, to)
}

func (m *mesh) graph() *graph.Graph { return graph.New(m.hosts, m.links) }

// shape is a kind of graph.
type shape struct {
	name  string
	build func(d *drawing, hosts int) *mesh
}

var shapes = []shape{
	{"hubs", hubs}, {"long chains", chains}, {"rings", rings}, {"narrow cuts", narrowCuts}, {"links between near substations, as in a power grid", grid},
}

// hubs joins each new host to one or two others, chosen in proportion to the links that they have.
func hubs(d *drawing, hosts int) *mesh {
	m, secondLinks := &mesh{hosts: 1}, d.share(30, 90)
	m.chain(0, 0, 2)
	for m.hosts < hosts {
		a, b := oneOf(d, m.links...)[d.IntN(2)], oneOf(d, m.links...)[d.IntN(2)]
		if max(m.degree(a), m.degree(b)) == manifest.MaxDegree {
			continue
		}
		host := m.add()
		m.join(host, a)
		if d.Float64() < secondLinks {
			m.join(host, b)
		}
	}
	return m
}

// chains puts most hosts in a row, on the lines between a few junctions.
func chains(d *drawing, hosts int) *mesh {
	junctions := max(4, hosts/d.within(between{5, 12}))
	lines := &mesh{hosts: 1}
	lines.chain(0, 0, junctions-1)
	for _, junction := range d.Perm(junctions)[:junctions*3/4] {
		lines.join(junction, d.IntN(junctions))
	}
	lengths := make([]int, len(lines.links))
	for range hosts - junctions {
		lengths[d.IntN(len(lengths))]++
	}
	m := &mesh{hosts: junctions}
	for i, line := range lines.links {
		m.chain(line[0], line[1], lengths[i])
	}
	return m
}

// rings hangs access rings on a backbone ring with some chords. Most have two ends on it, and some only one.
func rings(d *drawing, hosts int) *mesh {
	m, backbone := &mesh{hosts: 1}, max(5, int(1.5*math.Sqrt(float64(hosts))))
	m.chain(0, 0, backbone-1)
	for range backbone / 4 {
		m.join(d.IntN(backbone), d.IntN(backbone))
	}
	for m.hosts < hosts {
		from := d.IntN(backbone)
		m.chain(from, (from+d.IntN(4))%backbone, min(hosts-m.hosts, d.within(between{3, 6 + hosts/100})))
	}
	return m
}

// narrowCuts makes a few well-knit regions, and joins each to the next by one or two links.
func narrowCuts(d *drawing, hosts int) *mesh {
	m, regions := &mesh{hosts: hosts}, d.within(between{2, 3 + hosts/200})
	start := func(region int) int { return region * hosts / regions }
	inside := func(region int) int { return d.within(between{start(region), start(region+1) - 1}) }
	for region := range regions {
		for host := start(region) + 1; host < start(region+1); host++ {
			m.join(host, d.within(between{start(region), host - 1}))
			if !d.oneIn(3) {
				m.join(host, inside(region))
			}
		}
		for range d.within(between{1, 2}) {
			m.join(inside(region), inside((region+1)%regions))
		}
	}
	return m
}

// grid scatters hosts on a plane, and joins each to the nearest one or two that were there before it.
func grid(d *drawing, hosts int) *mesh {
	m, secondLinks := &mesh{hosts: hosts}, d.share(30, 70)
	const side = 10_000
	x, y := make([]int, hosts), make([]int, hosts)
	var earlier []int
	for host := range hosts {
		x[host], y[host] = d.IntN(side), d.IntN(side)
		distance := func(h int) int { return (x[h]-x[host])*(x[h]-x[host]) + (y[h]-y[host])*(y[h]-y[host]) }
		slices.SortStableFunc(earlier, func(a, b int) int { return distance(a) - distance(b) })
		for i, near := range earlier[:min(2, host)] {
			if i == 0 || d.Float64() < secondLinks {
				m.join(host, near)
			}
		}
		earlier = append(earlier, host)
	}
	return m
}
