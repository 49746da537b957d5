package gather

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// What a call's replies so far say of the later calls of its series.

// NextStep returns how long another call may take to gather a quorum, with an eighth to spare.
func (c *Call) NextStep() time.Duration {
	if len(c.trips) == 0 {
		return 0
	}
	step := c.quorumTrip()*9/8 + timeoutMargin/2
	if c.byFloods() { // Its replies may just miss a bundle.
		step += core.BundleGap(c.g.env.Manifest())
	}
	return step
}

// FloodedStep is NextStep for a call whose replies are flooded. The two are equal once floods carry the series.
func (c *Call) FloodedStep() time.Duration {
	if c.byFloods() {
		return c.NextStep()
	}
	return c.NextStep() + core.FloodWait(c.g.env.Manifest())
}

func (c *Call) byFloods() bool { return c.series.flooding || c.neededFloods() }

// quorumTrip returns the time that the last reply of the quickest quorum spends on the way. The first replies
// are the nearest voters', unless thinking has taken most of the time. They are then a sample of all.
func (c *Call) quorumTrip() time.Duration {
	slices.Sort(c.trips)
	if 2*c.thought > c.age() {
		return c.trips[len(c.trips)*2/3]
	}
	return c.trips[cmp.Or(c.tripsOfQuorum, len(c.trips))-1]
}

// HeardBy returns the age at which voters may first have heard the call: that of its first list, once floods have brought what the tree did not.
func (c *Call) HeardBy() time.Duration {
	if c.heard.Count() == c.routed.Count() {
		return 0
	}
	return c.listedAt
}

// IfAmbushed returns how long so many more calls may take if relays turn on the tree: one timeout, and then floods.
func (c *Call) IfAmbushed(calls int) time.Duration {
	if c.byFloods() {
		return time.Duration(calls) * c.NextStep() * 3 / 2
	}
	return c.patience() + time.Duration(calls)*c.series.floodStep()
}

// Brace has the replies to all later calls flooded as well as routed, if the time that is left is less than needed.
// An overloaded caller does not, since floods would make its replies later still. It only puts off no more lists.
func (c *Call) Brace(needed time.Duration) {
	s := c.series
	s.hurried = s.inTime() < needed
	s.braced = s.hurried && c.g.env.Overload() == 0
}
