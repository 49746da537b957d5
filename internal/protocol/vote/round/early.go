package round

import (
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// keepIfEarly takes an opener's call up again once its term has begun here. A term's first motion can overtake
// the news of its start, and no list gives a voter the same call twice.
func (a *authority) keepIfEarly(req request, c *quorum.Call) {
	isEarly := func() bool { return a.terms.At(c.Slot.Number) < c.Slot.Term }
	if c.View > 0 || !isEarly() || !a.terms.MayOpen(req.Caller) {
		return
	}
	if a.early == nil {
		a.early = map[core.HostID]core.Timer{}
	} else if last := a.early[req.Caller]; last != nil {
		last.Stop()
	}
	until := a.env.Now() + quorum.PaceFor(a.spec().Deadline)
	var look func()
	look = func() {
		if !isEarly() {
			a.onSlotCall(req, c)
		} else if a.env.Now() < until {
			a.early[req.Caller] = a.env.After(recheckAfter, look)
		}
	}
	look()
}
