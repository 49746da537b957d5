package gather

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// askNearest keeps a call that needs few replies to the nearest of the voters whose routes have just worked, and some to spare.
// A list goes to all the same.
func (c *Call) askNearest() {
	last, m := c.series.last, &c.message
	asked := c.request.Enough*sparePercent/100 + 1
	if c.request.Enough == 0 || c.tree == nil || m.FloodAll || last == nil || last.tree != c.tree || last.routed.Count() < asked {
		return
	}
	near := slices.Collect(last.routed.All())
	slices.SortStableFunc(near, func(a, b int) int {
		return cmp.Or(cmp.Compare(c.tree.RoundTrip(core.HostID(a)), c.tree.RoundTrip(core.HostID(b))), cmp.Compare(len(c.tree.Path(a)), len(c.tree.Path(b))))
	})
	var audience wire.Bits
	for _, voter := range near[:asked] {
		audience.Add(voter)
	}
	m.Audience, m.Flood, c.spared = audience, nil, nil
	// So few replies say nothing of the tree, or of a step's time.
	c.tree, c.reviewed = c.tree.Toward(c.g.env.Self, audience), true
}
