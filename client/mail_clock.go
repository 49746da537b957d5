package client

import (
	"context"
	"time"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// harmlessGreeting is how long a greeting may take and cost no batch any of its life: mostDoubt, and the host's own allowance.
const harmlessGreeting = (mostDoubt + 250) * time.Millisecond

const (
	// unmarkedDoubt is what those two leave of the second by which an unmarked message may be late.
	unmarkedDoubt = time.Second - harmlessGreeting
	// clockEvery is how often a receiver asks for the host's clock, which may drift by 120 ms meanwhile.
	clockEvery = 10 * time.Minute
	// clockGrain is how many milliseconds readings can differ by rounding.
	clockGrain = 2
)

// mendClock asks for the host's clock again after a greeting that took too long to date batches by.
// It holds them up for no longer than they would otherwise lose.
func (m *Mail) mendClock(ctx context.Context, took time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, took-harmlessGreeting)
	defer cancel()
	for answered := true; answered && took > harmlessGreeting; {
		took, answered = m.askClock(ctx)
	}
}

// followClock keeps the drift between the two clocks from putting expiries in doubt.
func (m *Mail) followClock(ctx context.Context) {
	for wait := time.Second; ; wait = min(10*wait, clockEvery) {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		m.mu.Lock()
		earliest, _ := m.greeting.reaches(m.clock.read(steadyNow()))
		m.mu.Unlock()
		if steadyNow().Sub(earliest) > unmarkedDoubt/4 {
			m.askClock(ctx)
		}
	}
}

func (m *Mail) askClock(ctx context.Context) (took time.Duration, answered bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := m.conn.openMailPipe(ctx, m.credential)
	if err != nil {
		return 0, false
	}
	asked, greeting := steadyNow(), new(qmeshv1.ExchangeResponse)
	if stream.Send(new(qmeshv1.ExchangeRequest)) != nil || stream.Receive(greeting) != nil {
		return 0, false
	}
	came, fresh := steadyNow(), hostClock{greeting.GetClockMs(), asked}
	m.mu.Lock()
	defer m.mu.Unlock()
	if fresh.read(came)+clockGrain < m.clock.earliest(came) || fresh.ms > m.greeting.read(came)+clockGrain { // The host has restarted.
		return 0, false
	}
	if m.clock.hear(fresh.ms, came); fresh.read(came) < m.greeting.read(came) {
		m.greeting = fresh
	}
	return came.Sub(asked), true
}

// expiry is that of a delivery, by steadyNow. It has surely passed by the second time.
type expiry struct{ unmarkedUntil, by time.Time }

// expiryOf returns nil if the host gives none. The caller holds mu.
func (m *Mail) expiryOf(d *qmeshv1.Delivery) *expiry {
	if d.GetExpiresByMs() == 0 {
		return nil
	}
	earliest, _ := m.greeting.reaches(d.GetExpiresAfterMs())
	_, latest := m.clock.reaches(d.GetExpiresByMs() + clockGrain)
	return &expiry{earliest.Add(unmarkedDoubt), latest}
}

// reaches returns the times between which the clock shows some reading, allowing for drift.
func (c *hostClock) reaches(ms uint64) (earliest, latest time.Time) {
	wait := time.Duration(int64(ms-c.ms)) * time.Millisecond
	return c.at.Add(wait - wait.Abs()/driftOneIn), c.at.Add(wait + wait.Abs()/driftOneIn)
}
