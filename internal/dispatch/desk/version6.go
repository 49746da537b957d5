package desk

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// Gateways of version 6 sign no word, and cannot read a step that carries one. They count a withdrawn feeder against the limit until
// a step has been free to close it. A desk that needs that room keeps the feeder once more, and then releases it.

// mostRecalled keeps such a step small enough for a motion.
const mostRecalled = 100

// elders counts the gateways of version 6.
func (d *Desk) elders() (n int) {
	for _, h := range d.reports {
		if h.elder {
			n++
		}
	}
	return n
}

// unreleased returns the feeders that they count so.
func (d *Desk) unreleased() map[int]bool {
	feeders := map[int]bool{}
	for at, n := range d.tellers(func(h *heard) []int { return h.unreleased }) {
		if d.heeds(n) || d.Standing.Action(at) == step.Keep {
			last := d.releaseOf(at, 0)
			feeders[at] = last == nil || last.Withdraws
		}
	}
	return feeders
}

// releaseIsIdle reports whether no order has a feeder off, and a release would close nothing.
func (d *Desk) releaseIsIdle(at int, now time.Time) bool {
	t := d.turn(at)
	if s, seen := d.sight(at, now); seen {
		return !t.Held && (s.Position == report.Closed || !s.Permit || s.OtherShed)
	}
	return !t.Held && t.Withdrawn
}
