package route

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// crowdWindow is how long floods are counted, and maxCrowdEach how many of one host's, so that a few cannot silence the rest.
const (
	crowdWindow  = 4 * time.Second
	maxCrowdEach = 4
)

// crowd counts the searches that have lately passed this host. Each host
// that slows its own as the count grows holds the whole mesh to one budget.
type crowd struct {
	each       map[core.HostID]int
	this, last int
	ends       time.Duration
}

// Size returns the count in this window or the last, whichever is more.
func (c *crowd) Size(now time.Duration) int {
	if now >= c.ends {
		c.last = c.this
		if now >= c.ends+crowdWindow {
			c.last = 0
		}
		c.each, c.this, c.ends = map[core.HostID]int{}, 0, now+crowdWindow
	}
	return max(c.this, c.last)
}

// Add counts a flood.
func (c *crowd) Add(origin core.HostID, now time.Duration) {
	c.Size(now)
	if c.each[origin] < maxCrowdEach {
		c.each[origin]++
		c.this++
	}
}
