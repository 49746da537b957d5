package play

import (
	"slices"
	"time"
)

// cores are those that all hosts share, as they do in a run on one machine. With none, each host has its own.
type cores struct {
	// freeAt holds when each has done all the work that it was given, and given is the sum of that work.
	freeAt []time.Duration
	given  time.Duration
}

// take queues some work, and returns how long it is until that is done.
func (c *cores) take(now, work time.Duration) time.Duration {
	if len(c.freeAt) == 0 {
		return work
	}
	first := &c.freeAt[slices.Index(c.freeAt, slices.Min(c.freeAt))]
	*first, c.given = max(*first, now)+work, c.given+work
	return *first - now
}

// times returns how much time the cores have had so far, and how much of it they were idle.
func (c *cores) times(now time.Duration) (all, idle float64) {
	done := c.given
	for _, at := range c.freeAt {
		all, done = all+now.Seconds(), done-max(at-now, 0)
	}
	return all, all - done.Seconds()
}
