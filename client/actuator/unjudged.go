package actuator

import (
	"context"

	"github.com/quarantine-mesh/qmesh/client"
)

// doubter is a Host that can pass on the tallies which it cannot judge. Programs' own Hosts need not be.
type doubter interface {
	Unjudged(ctx context.Context, authority string) ([][]byte, error)
}

var _ doubter = (*client.Agent)(nil)

// askForUnjudged feeds Config.Unconfirmed on a host that missed the rounds of a waiting handover, and so gives no result for them.
func (a *Actuator) askForUnjudged(ctx context.Context) {
	host, passesOn := a.config.Host.(doubter)
	for ; passesOn && a.config.Unconfirmed != nil && ctx.Err() == nil; pause(ctx, retryAfter, nil) {
		if network := a.newest.Load(); network == nil || !network.Waiting(a.config.Authority) {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, catchUpWait)
		tallies, _ := host.Unjudged(brief, a.config.Authority) // It is asked again.
		cancel()
		for _, evidence := range tallies {
			a.offerUnconfirmed(evidence)
		}
	}
}
