package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// A wrong clock stops closes, and nothing else. No date ends a hold, or a sag's trip.

// clocks reads the time.
func (g *Gateway) clocks() switchgear.Clocks {
	c := switchgear.Clocks{Now: time.Now(), Up: g.machine.uptime(), Own: g.clock.Own(), Latest: g.clock.Latest()}
	if c.Earliest = c.Own; len(g.sources) > 0 && !g.overruled() {
		if host := g.hostTime(); !host.IsZero() {
			c.Earliest = slices.MinFunc([]time.Time{c.Own, host.Add(-g.hostAhead(g.mesh.Authority))}, time.Time.Compare)
		}
	}
	if g.overruled() {
		own := g.wall().Round(0).Sub(g.now().Round(0))
		c.Fast, c.Slow = max(0, own, g.hostOffset()), max(0, -own)
	}
	return c
}

// followClocks is the one check of the time. It needs the gateway's lock.
func (g *Gateway) followClocks() {
	g.heed(nil)
	now := g.clocks()
	booted := now.Own.Add(-now.Up)
	if back := g.state.Booted.Sub(booted); back > tally.ClockAllowance {
		g.log.Warn("the clock has been set back, so dates no longer show which order is newer, and only a person closes what is off", "by", back.Round(time.Second))
		for _, o := range g.outputs {
			o.HoldBack(now.Own.Add(back))
		}
		g.putBack = slices.MinFunc([]time.Time{g.putBack, now.Latest}, time.Time.Compare)
	}
	if booted.Sub(g.state.Booted).Abs() > justNow { // Anything less would only wear the disk.
		g.state.Booted = booted
	}
	if wrong := g.overruled() || now.Latest.Sub(now.Earliest) > tally.ClockAllowance; wrong != g.badClock {
		if g.badClock = wrong; wrong {
			g.log.Error("this machine's clock, its host's and the voters' differ, so orders may be missed", "own", g.wall().Round(0), "host", g.hostsWord())
		}
	}
	g.voidFarOrders(now)
}

// voidFarOrders puts the orders that were saved while the voters' clocks ran ahead before the true ones that have followed.
// Each would otherwise outrank those until its date.
//
// That looks like a true order seen by a slow clock. So a void order keeps its trips and its hold, and loses only its rank and its closes.
// No other close comes of such a mistake, since the voters then sign that they know of a later round.
func (g *Gateway) voidFarOrders(now switchgear.Clocks) {
	voided := false
	for _, far := range g.state.Orders {
		if far.Void || far.Opened.Sub(now.Latest) <= tally.ClockAllowance {
			continue
		}
		if at := slices.IndexFunc(g.state.Orders, func(o *order) bool { return !o.Void && now.InForce(&o.Order) && g.cameAfter(o, far) }); at >= 0 {
			far.Void, far.Before, voided = true, g.state.Orders[at].Opened, true
			if far.Step && g.hasTable(far.Authority) {
				g.feeders[far.Authority].ledger.DropFrom(far.Slot)
			}
			g.log.Warn("order is outranked, since it was saved under clocks that ran ahead", "authority", far.Authority, "slot", far.Slot, "id", far.ID)
		}
	}
	if voided {
		slices.SortFunc(g.state.Orders, func(a, b *order) int { return a.Compare(&b.Order) })
	}
	for _, o := range g.outputs {
		if voided {
			o.Rerank()
		}
		o.ForgetVoidDispatches()
	}
}

// cameAfter reports whether an order that is in force is taken to be newer than one that is dated ahead.
func (g *Gateway) cameAfter(o, far *order) bool {
	q := g.questions[o.Question]
	sheds := q != nil && q.shedsLoad() && !q.takesBack(o.Winner) || q != nil && q.reserve
	farTrips := far.End.After(o.Seen) && slices.ContainsFunc(g.outputs, func(out *output) bool { return out.RaisedBy(&far.Order) })
	switch {
	case g.leadsTo(far, o), farTrips && (far.Dispatched() || !sheds || !o.OnlyAdds()):
		return false
	case o.Opened.After(g.clock.Began()) && o.Seen.Sub(far.Seen) > justNow:
		return true
	}
	// Both were read at a start, or the far one came last. Only a sag cannot wait for the next order to settle that.
	return sheds && !far.Step && (q.point == nil || q.shedAsked() != "")
}

// leadsTo reports whether the signed names of their previous rounds lead from one order back to another.
func (g *Gateway) leadsTo(from, to *order) bool {
	for from.Authority == to.Authority && from.Previous > to.Slot && from.Previous < from.Slot {
		at := slices.IndexFunc(g.state.Orders, func(o *order) bool { return o.Authority == from.Authority && o.Slot == from.Previous })
		if at < 0 {
			return false
		}
		from = g.state.Orders[at]
	}
	return from.Authority == to.Authority && from.Previous == to.Slot
}

// meshClocks has the host's date for both, if that is known. The host dates the gateway's proposals, so this machine's clock does not come into them.
func (g *Gateway) meshClocks() switchgear.Clocks {
	now := g.clocks()
	now.Own = cmp.Or(g.hostTime(), now.Own)
	now.Latest = now.Own
	return now
}
