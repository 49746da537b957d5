package core

import "slices"

// CatchUp tracks what a starting host has still to learn from its peers.
type CatchUp struct {
	pending []string
	// Done fires when the last need is met.
	Done Signal
}

// Need adds a need, named in words for the operator, and returns the function
// that meets it. Cores call it in their constructors. Calling met again does nothing.
func (c *CatchUp) Need(what string) (met func()) {
	c.pending = append(c.pending, what)
	return func() {
		at := slices.Index(c.pending, what)
		if at < 0 {
			return
		}
		c.pending = slices.Delete(c.pending, at, at+1)
		if len(c.pending) == 0 {
			c.Done.Fire()
		}
	}
}

// Pending returns the needs that are not met yet.
func (c *CatchUp) Pending() []string { return slices.Clone(c.pending) }

// Complete reports whether the host has caught up.
func (c *CatchUp) Complete() bool { return len(c.pending) == 0 }
