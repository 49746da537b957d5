package dispatch

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
)

const (
	confirmEvery, unsureAfter = desk.TouchEvery, 10 * time.Second

	unconfirmed = "the voters have not confirmed that this host knows the newest order, so its figures may be wrong. See `qmesh status`, and ask another dispatcher's host"
)

// confirm keeps asking whether the desk has every step of late. A host that is cut off would otherwise take silence for no order.
func (p *post) confirm(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-p.caughtUp:
	}
	for ; ctx.Err() == nil; pause(ctx, lookEvery) {
		asked := time.Now()
		brief, cancel := context.WithTimeout(ctx, confirmEvery)
		err := p.orders.Load().Current(brief, p.Now().Add(-desk.TakeOverAfter-confirmEvery))
		if cancel(); err == nil {
			p.confirmed.Store(new(time.Now()))
			p.at((*desk.Desk).InTouch)
			pause(ctx, confirmEvery-lookEvery-time.Since(asked))
		}
	}
}

func (p *post) unsure() bool {
	last := p.confirmed.Load()
	return last == nil || time.Since(*last) > unsureAfter
}
