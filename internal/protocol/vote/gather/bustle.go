package gather

import (
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// One authority's floods delay the trees of all that share its hubs. If those took that for a loss, their floods would delay the next ones', and so on
// through the mesh. But an opener hears the others order their floods. While they do, it gives its own tree the longest timeout, which still leaves time for floods.

// That takes the orders of manyOrders openers, each for manyReplies, within bustleLasts.
const manyOrders, manyReplies, bustleLasts = 2, 16, time.Second

// A spread authority waits so only in a mesh of manyHosts or more. journal/peaks.md has the gain and the price.
const manyHosts = 256

// bustle holds until when each authority's last order counts.
type bustle map[manifest.AuthorityID]time.Duration

func (g *Gatherer) noteOrder(caller core.HostID, m *CallMessage) {
	if m.floodsOrdered() >= manyReplies && g.opens(caller, m.Authority) {
		g.bustle[m.Authority] = g.env.Now() + bustleLasts
	}
}

// amidFloods reports whether other authorities' floods are passing this host.
func (s *Series) amidFloods() bool {
	all, own, now := s.g.bustle, s.electorate.authority, s.g.env.Now()
	maps.DeleteFunc(all, func(_ manifest.AuthorityID, until time.Duration) bool { return until <= now })
	others := len(all)
	if _, counted := all[own]; counted {
		others--
	}
	m := s.g.env.Manifest()
	return others >= manyOrders && (len(m.Hosts) >= manyHosts || !scope.Of(m).Spread(own))
}
