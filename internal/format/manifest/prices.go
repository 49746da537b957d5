package manifest

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// HopCost is the unit of all prices: that of a mesh's median link. So a mesh whose links are all alike counts hops.
const HopCost = 100

const (
	// A link is priced by the time in which it passes pricedBytes, and a relay's work on them.
	pricedBytes, relayTime = 4 << 10, 2 * time.Millisecond
	// The dearest link costs less than a strong suspicion, so that it is taken when the others lose packets.
	leastCost, mostCost, backupCost = HopCost / 10, 30 * HopCost, 20 * HopCost
	// avoidedCost is more than any way round, and less than a link that is lost.
	avoidedCost = 400 * HopCost

	// ThinRate is the bits a second below which a link is thin. It is a backup if links of thicker times its rate join its ends.
	ThinRate, thicker = 2_000_000, 4
	// On a line faster than pacedRate any buffer is soon empty.
	pacedRate = 8_000_000
)

// usualLine stands in for the figures that are not declared.
var usualLine = Line{Rate: 100_000_000, Delay: 2 * time.Millisecond}

// Thin reports whether the line is declared to carry less than ThinRate.
func (l Line) Thin() bool { return l.Rate > 0 && l.Rate < ThinRate }

// Paced returns the bytes a second of a line that is slow enough for its declared rate to set the pace of bulk, or else 0.
func (l Line) Paced() int {
	if l.Rate > pacedRate {
		return 0
	}
	return int((l.Rate + 7) / 8)
}

// Time returns how long so many bytes take to cross the line, by its declared figures alone.
func (l Line) Time(bytes int) time.Duration {
	if l.Rate == 0 {
		return l.Delay
	}
	return l.Delay + time.Duration(int64(bytes)*8*int64(time.Second)/l.Rate)
}

func (l Line) orUsual() Line {
	if l.Rate = cmp.Or(l.Rate, usualLine.Rate); !l.HasDelay {
		l.Delay = usualLine.Delay
	}
	return l
}

// Mesh is a manifest's graph, with a price on each link. It never changes.
type Mesh struct {
	*graph.Graph
	// All but avoided go by EdgeIndex, and are nil if no line is declared.
	prices                      []int32
	backups, thinSpurs, avoided wire.Bits
}

// Mesh returns the manifest's graph and prices, which all its users share.
func (m *Manifest) Mesh() *Mesh {
	if m.mesh.Load() == nil {
		m.mesh.CompareAndSwap(nil, m.NewMesh())
	}
	return m.mesh.Load()
}

// NewMesh builds the graph, and prices its links.
func (b *Body) NewMesh() *Mesh {
	m := &Mesh{Graph: b.Graph()}
	for _, host := range b.Avoided {
		m.avoided.Add(int(host))
	}
	edges := m.Edges()
	if len(b.Lines) == 0 || len(edges) == 0 {
		return m
	}
	line := func(v, w int) Line { return b.Line(HostID(v), HostID(w)).orUsual() }
	times := make([]time.Duration, len(edges))
	for i, e := range edges {
		times[i] = relayTime + line(e[0], e[1]).Time(pricedBytes)
	}
	median := slices.Sorted(slices.Values(times))[len(times)/2]
	widest := m.Widest(func(v, w int) int64 { return line(v, w).Rate })
	looped := slices.Repeat([]bool{true}, m.Len())
	m.TrimDeadEnds(looped, func(int) bool { return false })
	m.prices = make([]int32, m.EdgeIndexes())
	for i, e := range edges {
		at := m.EdgeIndex(e[0], e[1])
		m.prices[at] = int32(min(max(HopCost*times[i]/median, leastCost), mostCost))
		switch l := line(e[0], e[1]); {
		case !looped[e[0]] || !looped[e[1]]:
			// No path has a choice in a dead end. At its true price, a search for a host there would first cross the whole mesh.
			if m.prices[at] = HopCost; l.Thin() {
				m.thinSpurs.Add(at)
			}
		case l.Thin() && widest(e[0], e[1]) >= thicker*l.Rate:
			m.backups.Add(at)
			m.prices[at] += backupCost
		}
	}
	return m
}

// Line returns what is declared of the link between two hosts, given in either order.
func (b *Body) Line(v, w HostID) Line { return b.Lines[Between(v, w)] }

// Price returns the price of the link between two neighbours, in either direction.
func (m *Mesh) Price(v, w int) int {
	if m.prices == nil {
		return HopCost
	}
	return int(m.prices[m.EdgeIndex(v, w)])
}

// Cost is a graph.Cost: the link's price, and that of an avoided relay. It charges a relay on the way out, which spares an avoided far end.
func (m *Mesh) Cost(from, to int) int {
	if m.avoided.Has(from) {
		return m.Price(from, to) + avoidedCost
	}
	return m.Price(from, to)
}

// Avoids reports whether the operators want routes to go round a host.
func (m *Mesh) Avoids(v int) bool { return m.avoided.Has(v) }

// Backup reports whether the link between two neighbours is thin, and much thicker links join its ends.
func (m *Mesh) Backup(v, w int) bool { return len(m.backups) > 0 && m.backups.Has(m.EdgeIndex(v, w)) }

// ThinSpur reports whether the link between two neighbours is thin, and lies in a dead end.
func (m *Mesh) ThinSpur(v, w int) bool {
	return len(m.thinSpurs) > 0 && m.thinSpurs.Has(m.EdgeIndex(v, w))
}

// MainLinks counts those of a host's links that are no thin spurs.
func (m *Mesh) MainLinks(v int) (count int) {
	for _, w := range m.Neighbours(v) {
		if !m.ThinSpur(v, w) {
			count++
		}
	}
	return count
}

// Quiet returns how long the connection between two neighbours may carry nothing. A thin spur may be paid for by the byte, and no route waits to leave it.
func (m *Mesh) Quiet(v, w int) time.Duration {
	if m.ThinSpur(v, w) {
		return 3 * time.Second
	}
	return time.Second
}
