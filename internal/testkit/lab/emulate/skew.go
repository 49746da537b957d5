package emulate

import (
	"sync/atomic"
	"time"
)

// maxDrift is the inverse of the fastest rate at which two machines' clocks
// are expected to part: 100 parts in a million.
const maxDrift = 10_000

// skew is what one end of a link between machines knows of their clocks.
type skew struct {
	// leastAge is the least that any timestamp has had on arrival, or 0 before the first.
	leastAge atomic.Int64
	at       time.Time
}

// learn estimates how far our clock is ahead of the writer's. Each end's least age is its skew and the real network's
// delay, so half their difference is ours. That delay then counts as part of the emulated one: a round trip
// may take longer than the link's, but never less.
func (s *skew) learn(now time.Time, age, theirs time.Duration) time.Duration {
	if !s.at.IsZero() {
		age = min(age, time.Duration(s.leastAge.Load())+now.Sub(s.at)/maxDrift)
	}
	s.leastAge.Store(int64(age))
	if s.at = now; theirs == 0 {
		return age
	}
	return (age - theirs) / 2
}
