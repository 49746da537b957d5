package gather

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// Floods never cross a removed host. So a silent relay on a voter's other side would turn containment into
// a cut, if the caller did not also route its calls to that voter through the removed host.

// maxBypasses keeps an authority's calls within the trickle that a removed host may carry.
const maxBypasses = 16

func (g *Gatherer) findBypasses(atlas *route.Atlas, e *electorate, tree *namedTree) (bypasses []core.Path) {
	if !atlas.AnyConvicted() || len(e.silent) == 0 || tree.code == nil {
		return nil
	}
	silent := slices.Collect(e.silent.All())
	g.env.Rand.Shuffle(len(silent), func(i, j int) { silent[i], silent[j] = silent[j], silent[i] })
	var failed []core.Path
	for _, voter := range silent {
		failed = append(failed, tree.route(voter))
	}
	around := atlas.Cheapest(int(g.env.Self), route.Shunning(route.ThroughRemoved(atlas.Cost), failed...))
	for _, voter := range silent {
		path := route.Hosts(around.Path(voter))
		if len(bypasses) < maxBypasses && isBypass(atlas, path) {
			bypasses = append(bypasses, path)
		}
	}
	return bypasses
}

func (c *Call) sendByBypasses() {
	if c.tree == nil {
		return
	}
	for _, path := range c.tree.bypasses {
		if voter := path[len(path)-1]; c.message.Audience.Has(int(voter)) {
			c.g.env.Net.Send(path, core.PortGather, core.ClassRound, c.g.macs.add(voter, c.message.Encode()))
		}
	}
}

func isBypass(atlas *route.Atlas, path core.Path) bool {
	return atlas.AnyConvicted() && slices.ContainsFunc(path, func(host core.HostID) bool { return atlas.Removed(int(host)) })
}
