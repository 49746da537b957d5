// Package scope says which part of the mesh an authority's floods cross, so that what a host carries does not grow with the mesh.
//
// An authority's members are the hosts that vote or open for it, and its heart is those and the cheapest paths from its openers to them.
// Its region is the hosts nearest to the heart. Ring 0 is that without the backup links, ring 1 has them, and ring 2 is the mesh. None has a dead end without a member.
// All of it follows from the manifest alone, so hosts agree on it, and a flood names a ring in two bytes.
package scope

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Reach names one ring of one authority.
type Reach = block.Reach

// The rings, from the narrowest.
const (
	LeanRing   = block.LeanRing
	RegionRing = block.RegionRing
	LastRing   = block.LastRing
)

// Map has the rings of one manifest. It works each out when it is first asked for, and is safe for concurrent use.
// Its methods take any numbers, and callers must not change what they return.
type Map struct {
	mesh *manifest.Mesh
	// lean is the mesh without its backup links.
	lean          *graph.Graph
	slow          map[manifest.Link]bool
	pieces, stems func() []int32
	regions       []region
	serves        [][]manifest.AuthorityID
	// around has the hosts within homeHops of each host, and homes each one's Home.
	around, homes []atomic.Pointer[Ring]
	everywhere    *Ring
}

type region struct {
	members wire.Bits
	rings   func() *rings
}

// maps holds the Map of each manifest that is in use. A Map must not point to its manifest, or both would stay for ever.
var maps sync.Map

// Of returns a manifest's map, which all its users share.
func Of(m *manifest.Manifest) *Map {
	key := weak.Make(m)
	known, ok := maps.Load(key)
	if !ok {
		if known, ok = maps.LoadOrStore(key, newMap(&m.Body, m.Mesh())); !ok {
			runtime.AddCleanup(m, func(key weak.Pointer[manifest.Manifest]) { maps.Delete(key) }, key)
		}
	}
	return known.(*Map)
}

// New is Of for a body that may not be signed yet.
func New(b *manifest.Body) *Map { return newMap(b, b.NewMesh()) }

func newMap(b *manifest.Body, mesh *manifest.Mesh) *Map {
	hosts := len(b.Hosts)
	s := &Map{
		mesh: mesh, lean: mesh.Graph, regions: make([]region, len(b.Authorities)), serves: make([][]manifest.AuthorityID, hosts),
		around: make([]atomic.Pointer[Ring], hosts), homes: make([]atomic.Pointer[Ring], hosts),
	}
	s.everywhere = &Ring{}
	for host := range hosts {
		s.everywhere.hosts.Add(host)
	}
	s.slow, s.pieces, s.stems = slowLinks(b, mesh), sync.OnceValue(s.fastPieces), sync.OnceValue(s.findStems)
	if len(b.Lines) > 0 {
		s.lean = mesh.WithoutEdges(mesh.Backup)
	}
	for id := range b.Authorities {
		r, openers := &s.regions[id], slices.Clone(b.Authorities[id].Openers)
		join := func(host manifest.HostID) {
			if b.Active(host) && !r.members.Has(int(host)) {
				r.members.Add(int(host))
				s.serves[host] = append(s.serves[host], manifest.AuthorityID(id))
			}
		}
		for _, host := range openers {
			join(host)
		}
		for _, agent := range b.Authorities[id].Voters {
			join(b.Agents[agent].Host)
		}
		r.rings = sync.OnceValue(func() *rings { return s.ringsAround(r.members, openers) })
	}
	return s
}

// Members returns the hosts that vote or open for an authority.
func (s *Map) Members(id manifest.AuthorityID) wire.Bits {
	if int(id) >= len(s.regions) {
		return nil
	}
	return s.regions[id].members
}

// Serves lists the authorities of which a host is a member, in rising order.
func (s *Map) Serves(host manifest.HostID) []manifest.AuthorityID {
	if int(host) >= len(s.serves) {
		return nil
	}
	return s.serves[host]
}

// Fellows reports whether two hosts are members of one authority.
func (s *Map) Fellows(a, b manifest.HostID) bool {
	if len(s.Serves(b)) < len(s.Serves(a)) {
		a, b = b, a
	}
	return slices.ContainsFunc(s.Serves(a), func(id manifest.AuthorityID) bool { return s.regions[id].members.Has(int(b)) })
}

// Ring returns the ring that a reach names. For one that the manifest lacks, that is nil: the whole mesh.
func (s *Map) Ring(r Reach) *Ring {
	if int(r.Authority) >= len(s.regions) || r.Ring < 0 || r.Ring > LastRing {
		return nil
	}
	return &s.regions[r.Authority].rings().each[r.Ring]
}

// Course returns where a flood of an origin's goes.
func (s *Map) Course(origin manifest.HostID, c *block.Course) *Ring {
	var bound *Ring
	switch {
	case c.Bound == block.InRing:
		bound = s.Ring(c.Reach)
	case c.Bound == block.AtHome:
		bound = s.Home(origin)
	case len(c.Scope) > 0:
		bound = &Ring{}
	}
	if bound == nil || len(c.Scope) == 0 {
		return bound
	}
	named := slices.Clone(c.Scope)
	named.Add(int(origin))
	return &Ring{hosts: bound.hosts, skips: bound.skips, named: named}
}

// Spread reports whether an authority's ring 0 has all the links of its last, so that there is nothing to widen.
func (s *Map) Spread(id manifest.AuthorityID) bool {
	return int(id) >= len(s.regions) || s.regions[id].rings().spread
}
