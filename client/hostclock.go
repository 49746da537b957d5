package client

import (
	"sync/atomic"
	"time"
)

// longestAsleep is the most that suspended has returned.
var longestAsleep atomic.Int64

// steadyNow reads a clock that never jumps and, unlike Go's, runs on while the machine is suspended.
// The result is good only for comparing with others of its kind.
func steadyNow() time.Time {
	if asleep := int64(suspended()); asleep > longestAsleep.Load() {
		longestAsleep.Store(asleep)
	}
	return time.Now().Add(time.Duration(longestAsleep.Load()))
}

// driftOneIn bounds how fast two machines' clocks move apart.
const driftOneIn = 5000

// hostClock is a reading of the host's clock, and when it came.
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

// read errs late, which costs a message none of its life. It returns 0 for a host that gives no readings.
func (c *hostClock) read(now time.Time) uint64 {
	if c.ms == 0 {
		return 0
	}
	since := now.Sub(c.at)
	return c.ms + uint64((since + since/driftOneIn).Milliseconds())
}

// earliest is read for what must not happen late: the host's clock shows no less.
func (c *hostClock) earliest(now time.Time) uint64 {
	if c.ms == 0 {
		return 0
	}
	since := now.Sub(c.at)
	return c.ms + uint64((since - since/driftOneIn).Milliseconds())
}

// mostDoubt is how many milliseconds late a batch may be dated. With the host's own allowance, that stays under the second by which a message may be late.
const mostDoubt = 500

// date is read for a batch. A reading that was slow to come would cut its life short, so it counts from when the first was asked for.
func (c *hostClock) date(asked hostClock, now time.Time) uint64 {
	least := c.read(now)
	return max(least, min(asked.earliest(now), least+mostDoubt))
}
