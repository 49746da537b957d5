package scope

import (
	"slices"
	"sync/atomic"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Large is the least hosts of a mesh in which one region can be far from another.
const Large = 256

// homeHops gives a home to a host that serves no authority too.
const homeHops = 4

// Home returns the part of the mesh that a host has to do with: the region of each authority that it serves, and the hosts within a few hops.
// If one of those authorities is spread over the mesh, it is all hosts.
func (s *Map) Home(host manifest.HostID) *Ring {
	return remembered(s.homes, host, func() *Ring {
		if slices.ContainsFunc(s.Serves(host), s.Spread) {
			return s.everywhere
		}
		home := slices.Clone(s.near(host).hosts)
		for _, id := range s.Serves(host) {
			home.AddAll(s.Ring(Reach{Authority: id, Ring: RegionRing}).hosts)
		}
		return &Ring{hosts: home}
	})
}

// AtHome is Home(origin).Has(host), for a host that asks about many origins. It keeps nothing for each.
func (s *Map) AtHome(origin, host manifest.HostID) bool {
	if int(host) >= len(s.around) {
		return false
	}
	inRegion := func(id manifest.AuthorityID) bool {
		return s.Spread(id) || s.Ring(Reach{Authority: id, Ring: RegionRing}).Has(host)
	}
	return slices.ContainsFunc(s.Serves(origin), inRegion) || s.near(host).Has(origin)
}

// Toward returns the course for a first try at reaching one host by a flood: the origin's home if the two serve one authority, and else the whole mesh.
func (s *Map) Toward(origin, host manifest.HostID) block.Course {
	shared := slices.ContainsFunc(s.Serves(origin), func(id manifest.AuthorityID) bool { return s.Members(id).Has(int(host)) && !s.Spread(id) })
	if shared {
		return block.Course{Bound: block.AtHome}
	}
	return block.Course{}
}

// Regions lists the authorities whose ring 0 holds a host, in rising order. It needs the rings of all: a tenth of a second at 3,000 hosts.
func (s *Map) Regions(host manifest.HostID) (ids []manifest.AuthorityID) {
	for id := range manifest.AuthorityID(len(s.regions)) {
		if s.Ring(Reach{Authority: id}).Has(host) {
			ids = append(ids, id)
		}
	}
	return ids
}

// near returns the hosts within homeHops.
func (s *Map) near(host manifest.HostID) *Ring {
	return remembered(s.around, host, func() *Ring {
		var near wire.Bits
		near.Add(int(host))
		for range homeHops {
			for v := range slices.Clone(near).All() {
				for _, next := range s.mesh.Neighbours(v) {
					near.Add(next)
				}
			}
		}
		return &Ring{hosts: near}
	})
}

func remembered(sets []atomic.Pointer[Ring], host manifest.HostID, compute func() *Ring) *Ring {
	if int(host) >= len(sets) {
		return nil
	}
	if sets[host].Load() == nil {
		sets[host].CompareAndSwap(nil, compute())
	}
	return sets[host].Load()
}
