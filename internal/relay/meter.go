package relay

import "time"

// meter is a leaky bucket, kept as the time at which it will be empty. The zero value is empty.
type meter time.Duration

// debt returns how long the bucket needs to run empty.
func (m meter) debt(now time.Duration) time.Duration { return max(0, time.Duration(m)-now) }

func (m *meter) spend(now, cost time.Duration) { *m = meter(now + m.debt(now) + cost) }
