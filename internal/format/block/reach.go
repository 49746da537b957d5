package block

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// The rings around an authority. Each holds the one before.
const (
	// LeanRing is its region, without the backup links.
	LeanRing = iota
	// RegionRing is its region with them.
	RegionRing
	// LastRing has every path between two of its hosts.
	LastRing
)

// Reach names a ring of hosts and links around an authority, which each host works out from the manifest.
type Reach struct {
	Authority manifest.AuthorityID
	Ring      int
}

func (r Reach) put(w *wire.Writer) { w.Count(int(r.Authority)*(LastRing+1) + r.Ring) }

func readReach(r *wire.Reader) Reach {
	n := r.Below(manifest.MaxAuthorities * (LastRing + 1))
	return Reach{manifest.AuthorityID(n / (LastRing + 1)), n % (LastRing + 1)}
}

// Bound says which part of the mesh a flood keeps to.
type Bound byte

const (
	// ByScope is the hosts in its Scope, or all if that is empty.
	ByScope Bound = iota
	// InRing is the ring that its Reach names, and those hosts.
	InRing
	// AtHome is the regions and surroundings of its origin, and those hosts.
	AtHome
	numBounds
)
