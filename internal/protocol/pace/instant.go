package pace

import "time"

const (
	// QuietPeriod is the time between the instants at which all hosts do their background work: audits, heartbeats
	// and summaries. A frame costs far more than a packet in it, and a wake-up more still, so these share them.
	QuietPeriod = 4 * time.Second
	// instantPhase puts those instants after the rounds that open on even seconds, and leaves their traffic time to end before the next.
	instantPhase = 1100 * time.Millisecond
)

// SinceInstants returns the time on the clock whose round figures are the shared instants.
func SinceInstants(wall time.Time) time.Duration {
	return time.Duration(wall.UnixNano()) - instantPhase
}

// RestPeriod takes the place of QuietPeriod on a thin spur with no traffic, which may be paid for by the byte.
const RestPeriod = 16 * QuietPeriod

// UntilInstant returns the wait for the next shared instant that is a multiple of period.
func UntilInstant(wall time.Time, period time.Duration) time.Duration {
	return period - SinceInstants(wall)%period
}
