package actuator

import (
	"context"
)

// describe marks an order by what is known of others on its subject.
//
// A later slot supersedes it, with one exception: a round that was saved while the voters' clocks ran ahead
// would outrank every true order until its date. That looks like a true round seen by a clock that has been
// set back. So a round that is dated ahead supersedes only on signed evidence that it came second.
func (a *Actuator) describe(ctx context.Context, w *waiting) Order {
	a.mu.Lock()
	order, ahead := a.state.describe(w.Outcome, w.subject, a.clock.Latest())
	order.Interrupted = order.Interrupted && !w.booked
	a.mu.Unlock()
	if !order.Superseded && ahead != 0 {
		order.Superseded, order.Unsure = a.leadsTo(ctx, ahead, w.Slot)
	}
	return order
}

// leadsTo reports whether the round in one slot is that in another, or came after it. Each motion names the
// last round that its opener knew, and it walks back by those names for as long as the host shows the rounds.
func (a *Actuator) leadsTo(ctx context.Context, from, to uint64) (leads, unsure bool) {
	for from > to {
		before, known := a.roundBefore(from)
		if !known {
			asking, cancel := context.WithTimeout(ctx, retryAfter)
			result, _ := a.config.Host.Result(asking, a.config.Authority, from) // No answer is no evidence.
			between, err := a.judge(asking, result.GetEvidence())
			cancel()
			if err != nil || between.Slot != from || between.Previous >= from {
				return false, true
			}
			before = between.Previous
		}
		from = before
	}
	return from == to, false
}
