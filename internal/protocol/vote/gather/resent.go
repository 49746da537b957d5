package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// Thin links lose packets, and all that follows one waits until TCP has sent it again. In a large electorate that
// holds up some reply in most rounds. If it counted as missed, a calm mesh would flood, and honest relays would be suspects.
// So it is among busy hosts, where those floods would make more replies late.

// TCP's timer takes resendWait and one and a half round trips. A call and its reply get time for one such stall, and their own trip.
const resendWait, resendTrips = 250 * time.Millisecond, 3

// resentBy returns the age by which a voter's reply has come up a sound tree, if that takes a thin link or this host is overloaded, or else 0. It leaves the next round time to do better.
func (c *Call) resentBy(voter core.HostID) time.Duration {
	m, left := c.tree.Manifest, c.series.span()-(c.began-c.series.began)
	if c.g.env.Overload() > 0 {
		return left - c.series.span()/16
	}
	if len(m.Lines) == 0 {
		return 0
	}
	path := route.Hosts(c.tree.Path(int(voter)))
	for i := 1; i < len(path); i++ {
		if m.Line(path[i-1], path[i]).Thin() {
			return min(c.thought+resendWait+resendTrips*route.RoundTrip(m, path), left-c.series.span()/4)
		}
	}
	return 0
}

// reviewResent judges the voters that the review has given more time.
func (c *Call) reviewResent(voters wire.Bits) {
	var by time.Duration
	for v := range voters.All() {
		by = max(by, c.resentBy(core.HostID(v)))
	}
	if by == 0 {
		return
	}
	c.g.env.After(by-c.age(), func() {
		for v := range voters.All() {
			if c.routed.Has(v) {
				c.series.electorate.missed.Remove(v)
			} else {
				c.series.electorate.missed.Add(v)
			}
		}
		if !c.routed.Holds(voters) {
			c.g.trees.Weigh(c.tree, func(v int) route.Fate {
				switch {
				case c.routed.Has(v): // Without these, a few silent voters would make suspects of the hubs that all others have passed.
					return route.Arrived
				case voters.Has(v):
					return route.Silent
				}
				return route.Unknown
			})
		}
	})
}
