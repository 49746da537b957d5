package junction

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A voter may send twice the bundles that core.BundleGap lets it, or these bytes, whichever runs out first. The slots are those of its own authorities.
const allowedPerPeriod, allowedPerSlot = 16 << 10, 1 << 10

// bytesPerSecond returns a voter's allowance.
func (m *mesh) bytesPerSecond(voter core.HostID) float64 {
	rate := allowedPerPeriod / m.period.Seconds()
	for _, id := range scope.Of(m.manifest).Serves(voter) {
		rate += allowedPerSlot * core.SlotRate(&m.manifest.Authorities[id])
	}
	return rate
}

func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (m *mesh) bundlePrice(b *body) time.Duration {
	return max(m.bundleGap/2, timeFor(block.ListedSize(b.Raw), m.bytesPerSecond(b.Host)))
}

// fullDocket is the least that a docket has if the next bundle did not fit.
const fullDocket = block.MaxListedBytes - block.MaxBundle

func listedSize(bodies []*body) (size int) {
	for _, b := range bodies {
		size += block.ListedSize(b.Raw)
	}
	return size
}

// docketPrice lets a signer send the bytes of all the voters in its catchment, and twice the small dockets that core.DocketGap lets it.
func (s *sorter) docketPrice(signer core.HostID, bodies []*body) time.Duration {
	size := listedSize(bodies)
	room := max(0, fullDocket-size)
	return max(s.mesh.docketGap/2*time.Duration(room)/fullDocket, timeFor(size, s.catchmentOf(signer).bytesPerSecond))
}

// mostBehind returns how many items an honest signer may send in allowanceDepth.
func (s *sorter) mostBehind(it *item) uint64 {
	if it.docket == nil {
		return uint64(allowanceDepth / s.mesh.bundleGap)
	}
	return uint64(allowanceDepth/s.mesh.docketGap) + uint64(s.catchmentOf(it.Host).bytesPerSecond*allowanceDepth.Seconds()/2/fullDocket)
}

// spentBy returns the allowance that pays for an item, on all ways together. Only a junction has a second one, for its dockets.
func (s *sorter) spentBy(it *item) *pace.Allowance {
	if s.mesh.junctions.Has(int(it.Host)) {
		return &it.stream.spent
	}
	return &s.origin(it.Host).bundles.spent
}

// catchment is the voters whose bundles a host is the first to list.
type catchment struct {
	hosts          wire.Bits
	bytesPerSecond float64
}

// catchmentOf returns a junction's chains and dead ends, and those of the quarantined junctions that they lead to. Any other host has only itself.
func (s *sorter) catchmentOf(host core.HostID) *catchment {
	if c := s.catchments[host]; c != nil {
		return c
	}
	c, m := &catchment{}, s.mesh
	c.hosts.Add(int(host))
	for reached := []core.HostID{host}; len(reached) > 0; reached = reached[1:] {
		c.bytesPerSecond += m.bytesPerSecond(reached[0])
		for _, next := range m.manifest.Neighbours(reached[0]) {
			if v := int(next); m.junctions.Has(int(host)) && !c.hosts.Has(v) && (!m.junctions.Has(v) || s.quarantined.Has(v)) {
				c.hosts.Add(v)
				reached = append(reached, next)
			}
		}
	}
	s.catchments[host] = c
	return c
}
