// Package emulate wraps a host's links, clock and disk so that the lab can
// slow, silence and break them. It runs inside the host's own process, and its
// cost counts as the host's, so it starts no goroutine and never polls.
package emulate

import (
	"sync/atomic"
	"time"
)

// Clock is a wall clock that can jump. The zero value tells the true time.
// It is safe for concurrent use.
type Clock struct {
	shift atomic.Int64
}

// Shift sets how far the clock is ahead of the true time.
func (c *Clock) Shift(by time.Duration) { c.shift.Store(int64(by)) }

// Now returns the shifted time. It carries no monotonic reading, which would
// hide a jump from comparisons.
func (c *Clock) Now() time.Time {
	return time.Now().Round(0).Add(time.Duration(c.shift.Load()))
}
