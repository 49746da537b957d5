// Package timeline tells a run's time, which counts from the start of its measured part.
package timeline

import (
	"context"
	"sync/atomic"
	"time"
)

// Timeline is safe for concurrent use. Until Fix, all its times are far in the past.
type Timeline struct {
	zero atomic.Int64
}

// New returns a timeline whose zero is not yet known.
func New() *Timeline {
	t := new(Timeline)
	t.Fix(time.Now().Add(time.Hour))
	return t
}

// Fix sets when the measured part starts.
func (t *Timeline) Fix(zero time.Time) { t.zero.Store(zero.UnixNano()) }

// Wall converts a run time to the machine's time.
func (t *Timeline) Wall(at time.Duration) time.Time { return time.Unix(0, t.zero.Load()).Add(at) }

// Of converts the machine's time to a run time.
func (t *Timeline) Of(wall time.Time) time.Duration { return wall.Sub(t.Wall(0)) }

// Now returns the run time.
func (t *Timeline) Now() time.Duration { return t.Of(time.Now()) }

// Reach waits until the given run time, and reports false if ctx ends first.
func (t *Timeline) Reach(ctx context.Context, at time.Duration) bool {
	for ctx.Err() == nil && t.Now() < at {
		select {
		case <-time.After(at - t.Now()):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
