package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// RateMemory is how long a link that was full counts as slower than it is declared. Only traffic can show that it no longer is.
const RateMemory = 2 * time.Minute

// Outages is what follows from hosts' reports on their own links. It may be out of date, and a liar
// can add its own links to it. So it may save work, and must bar nothing. The zero value has none.
type Outages struct {
	// Links holds those that either end has lost, with the lower host first.
	Links map[manifest.Link]bool
	// Slow holds those that either end has found far slower than they are declared.
	Slow map[manifest.Link]bool
	// Hosts holds those that the other links do not join to this one.
	Hosts wire.Bits
	// Changes counts those of Links.
	Changes int
}

// Down reports whether the link between two hosts is lost.
func (o *Outages) Down(a, b HostID) bool { return o.Links[manifest.Link{A: min(a, b), B: max(a, b)}] }

// CutOff reports whether a host is down, or lies behind lost links.
func (o *Outages) CutOff(host HostID) bool { return o.Hosts.Has(int(host)) }
