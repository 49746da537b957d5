package channel

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// longestGather is the most that records wait for company, and smallSegment the size from which that would save little.
const longestGather, smallSegment = time.Second, 2 << 10

// gathers reports whether new records should wait for more, and if so has the channel woken in time. On a full link a
// small packet costs several times its size in headers and inclusion proofs, so a channel that meets a queue sends fewer.
func (c *Channel) gathers(now time.Duration) bool {
	out := &c.out
	if len(out.flight) == 0 || len(out.unsent) > 0 || out.estimate.smooth == 0 {
		return false
	}
	// Bytes that are overdue show a queue before any round trip can.
	queued := max(c.queueing(), now-out.flight[0].sentAt-out.estimate.smooth-MaxAckDelay)
	longest := min(max(c.end.Lifetime()/lifetimeShare, longestGather/2), longestGather)
	until := out.flight[len(out.flight)-1].sentAt + min(queued-leastQueue, longest)
	if now >= until || c.end.Offered()-out.taken >= smallSegment {
		return false
	}
	if c.gathered == nil {
		c.gathered = core.NewAlarm(c.set.env, c.Wake)
	}
	c.gathered.By(until)
	return true
}
