package gather

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// Scope returns the hosts that a flood must cross to find every path from this host to the given ones.
func (g *Gatherer) Scope(hosts []core.HostID) wire.Bits {
	among := route.SetOf(hosts)
	among.Add(int(g.env.Self))
	return g.atlases.Current().Scope(among, nil)
}
