package client

import (
	"context"
	"time"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// harmlessGreeting is how long a greeting may take and cost no batch any of its life: mostDoubt, and the host's own allowance.
const harmlessGreeting = (mostDoubt + 250) * time.Millisecond

// mendClock asks for the host's clock again after a greeting that took too long to date batches by.
// It holds them up for no longer than they would otherwise lose.
func (m *Mail) mendClock(ctx context.Context, took time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, took-harmlessGreeting)
	defer cancel()
	for took > harmlessGreeting {
		stream, err := m.conn.openMailPipe(ctx, m.credential)
		if err != nil {
			return
		}
		asked, greeting := steadyNow(), new(qmeshv1.ExchangeResponse)
		if stream.Send(new(qmeshv1.ExchangeRequest)) != nil || stream.Receive(greeting) != nil {
			return
		}
		came := steadyNow()
		m.mu.Lock()
		m.clock.hear(greeting.GetClockMs(), came)
		m.greeting, took = hostClock{greeting.GetClockMs(), asked}, came.Sub(asked)
		m.mu.Unlock()
	}
}
