package client

import "time"

// driftOneIn bounds how fast two machines' clocks move apart.
const driftOneIn = 5000

// hostClock is the reading of the host's clock that came soonest. It errs late, which costs a message none of its life.
type hostClock struct {
	ms uint64
	at time.Time
}

// hear passes over a reading that was held up on its way.
func (c *hostClock) hear(ms uint64, now time.Time) {
	if since := now.Sub(c.at); ms >= c.ms+uint64((since-since/driftOneIn).Milliseconds()) {
		*c = hostClock{ms, now}
	}
}

// read returns 0 for a host that gives no readings. It goes by the wall clock too, since only that runs while the machine is suspended.
func (c *hostClock) read(now time.Time) uint64 {
	if c.ms == 0 {
		return 0
	}
	since := max(now.Sub(c.at), now.Round(0).Sub(c.at))
	return c.ms + uint64((since + since/driftOneIn).Milliseconds())
}
