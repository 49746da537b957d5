package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// maxBypasses keeps an authority's calls within the trickle that a removed host may carry.
	maxBypasses = 16
	// bypassLasts is how long a bypass is tried without a reply by it.
	bypassLasts = 8 * time.Second
)

// bypass is a path through a removed host to a voter that a flood of the whole
// mesh did not reach. Floods never cross a removed host, so without it a silent
// relay on the voter's other side would turn containment into a cut.
type bypass struct {
	path  core.Path
	until time.Duration
}

func (b bypass) voter() core.HostID { return b.path[len(b.path)-1] }

func (c *Call) findBypasses() {
	circuit, atlas, now := c.series.circuit, c.g.atlases.Current(), c.g.env.Now()
	circuit.bypasses = slices.DeleteFunc(circuit.bypasses, func(b bypass) bool { return now >= b.until })
	if !atlas.AnyConvicted() {
		return
	}
	unreached := slices.DeleteFunc(c.votersIn(circuit.silent), func(voter core.HostID) bool { return circuit.bypassTo(voter) >= 0 })
	for _, voter := range c.sample(unreached, min(trialFloods, maxBypasses-len(circuit.bypasses))) {
		cost := route.Shunning(route.ThroughRemoved(atlas.Cost), c.namedRoute(voter))
		path := route.Hosts(atlas.Cheapest(int(c.g.env.Self), cost).Path(int(voter)))
		if slices.ContainsFunc(path, func(host core.HostID) bool { return atlas.Removed(int(host)) }) {
			circuit.bypasses = append(circuit.bypasses, bypass{path: path, until: now + bypassLasts})
		}
	}
}

func (c *circuit) bypassTo(voter core.HostID) int {
	return slices.IndexFunc(c.bypasses, func(b bypass) bool { return b.voter() == voter })
}

func (c *Call) sendByBypasses() {
	var payload []byte
	for _, b := range c.series.circuit.bypasses {
		if c.g.env.Now() < b.until && c.message.Audience.Has(int(b.voter())) {
			if payload == nil {
				payload = c.signed()
			}
			c.g.env.Net.Send(b.path, core.PortGather, core.ClassRound, payload)
		}
	}
}

// reviewBypass reports whether a reply came by its voter's bypass, which is then kept. One that came another way ends it.
func (c *circuit) reviewBypass(p core.Packet, now time.Duration) bool {
	at := c.bypassTo(p.Origin)
	switch {
	case at < 0:
	case slices.Equal(p.Path.Reversed(), c.bypasses[at].path):
		c.bypasses[at].until = now + bypassLasts
		c.silent.Remove(int(p.Origin))
		return true
	default:
		c.bypasses = slices.Delete(c.bypasses, at, at+1)
	}
	return false
}
