package channel

import "time"

const (
	// judgeEvery is the time over which a backlog's growth is measured.
	judgeEvery = time.Second
	// leastQueue is the delay that shows the path, and not the window, to be the limit.
	leastQueue = 100 * time.Millisecond
	// longQueue is the delay that is worth a detour even for a flow whose backlog all fits in the relays' queues.
	// So is one that takes a lifetimeShare of its messages' time to live.
	longQueue, lifetimeShare = 2 * time.Second, 8
)

// backlog compares what an End is given with what its path delivers, while the End has to wait.
type backlog struct {
	judgeAt time.Duration // 0 while there is no backlog
	// offered is End.Offered at the start of the period, and acked the bytes delivered since.
	offered, acked int64
	// detourAt is when a long queue may next lead to a trial.
	detourAt time.Duration
}

// lookForRoom takes an acknowledgement by the path in use, and what its round trip would be without queues.
func (c *Channel) lookForRoom(acked int, roundTrip, base, now time.Duration) {
	b, path := &c.out.backlog, c.out.lastPath()
	tolerable := max(leastQueue, min(longQueue, c.end.Lifetime()/lifetimeShare))
	switch {
	case c.outgrowsPath(acked, roundTrip-base, now):
		// A fair queue lets one small packet through a full link quickly, so a detour must show almost none.
		c.set.env.Routes.Crowded(path, base+(roundTrip-base)/4)
	case c.end.Leads() && roundTrip-min(base, 2*tolerable) > tolerable && now >= b.detourAt:
		// The detour must be much better, or flows would only trade queues.
		b.detourAt = now + roundTrip // A detour may share the full link, and trials must not add much to it.
		c.set.env.Routes.Crowded(path, roundTrip/2)
		c.sendTrial(0, now) // No segment may follow, since new messages are refused behind such a queue.
	}
}

// outgrowsPath takes an acknowledgement, and reports whether the flow should look for a path with more room. The
// chance is the share of its load that the path does not carry. So about as many flows leave a queue as are
// too many for it, and a backlog that is shrinking stays, however long it is.
func (c *Channel) outgrowsPath(acked int, queued, now time.Duration) bool {
	b := &c.out.backlog
	if !c.out.backlogged {
		b.judgeAt = 0
		return false
	}
	b.acked += int64(acked)
	if now < b.judgeAt {
		return false
	}
	last := *b
	b.judgeAt, b.offered, b.acked = now+judgeEvery, c.end.Offered(), 0
	load := b.offered - last.offered
	if last.judgeAt == 0 || queued < leastQueue || load <= last.acked || c.set.env.Rand.Int64N(load) >= load-last.acked {
		return false
	}
	b.judgeAt = 0
	return true
}
