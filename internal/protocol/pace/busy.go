package pace

import "time"

// hubLoad is about how much more work the busiest relays have than another host. They are then full, though it has time to spare.
const hubLoad = 1.8

// ProcessorTimes are totals since some moment in the past.
type ProcessorTimes struct {
	// Idle and All are those of the cores that the process may use.
	Idle, All float64
	// Wanted is what the process has used, and how long a quota has held it back.
	Wanted time.Duration
}

// Busy adds up the time in which a host could have had no more processor time, or a busier one like it could not: one loop can
// use little more than one core. Waiting for a disk or a peer is not that.
type Busy struct {
	last      ProcessorTimes
	at, total time.Duration
}

// Total takes a new reading, and the load to have been even since the last.
func (b *Busy) Total(now time.Duration, times ProcessorTimes) time.Duration {
	passed, busy := float64(now-b.at), hubLoad*float64(times.Wanted-b.last.Wanted)
	if all := times.All - b.last.All; all > 0 {
		busy = max(busy, passed*(1-(times.Idle-b.last.Idle)/all))
	}
	b.last, b.at, b.total = times, now, b.total+time.Duration(min(max(busy, 0), passed))
	return b.total
}
