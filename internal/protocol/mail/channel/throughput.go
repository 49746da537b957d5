package channel

import (
	"math"
	"time"
)

const (
	// rateMemory is how long an acknowledgement weighs on the rate.
	rateMemory = 2 * time.Second
	// ceilingFor is how long the rate of a full path is believed after its backlog has gone. Bursts come back.
	ceilingFor = 15 * time.Second
	// A flow leaves a queueShare of its messages' expiry waiting in the relays' queues, within these limits.
	queueShare                    = 32
	leastTolerated, mostTolerated = MaxAckDelay, time.Second
	// A backlog may take a backlogShare of a new message's expiry. The rest is for its confirmation, and for a path that slows or fails.
	backlogShare = 4
	// It may take twice that while the flow offers less than mildOverload times what the path carries,
	// unless one of its host's paths has timed out within troubleFor.
	mildOverload, troubleFor = 3, 15 * time.Second
	// No message is refused behind less than leastBacklog, since a few messages give no rate to speak of.
	leastBacklog = 2 * leastWindow
	// longestDrain keeps the time for a backlog from overflowing.
	longestDrain = 24 * time.Hour
)

// throughput follows the rate at which a channel's bytes are acknowledged while they have to wait, at the
// sender or in a queue. At other times the rate shows only what the path was given. The zero value knows of no wait.
type throughput struct {
	bytes, seconds float64
	// The first acknowledgement of bytes that waited, and the latest.
	since, at time.Duration
	// offered is End.Offered at the first, and acked counts the bytes of the later ones.
	offered, acked int64
}

func (t *throughput) note(acked int, now time.Duration) {
	kept := math.Exp(-float64(now-t.at) / float64(rateMemory))
	t.bytes, t.seconds, t.at = kept*t.bytes+float64(acked), kept*t.seconds+(now-t.at).Seconds(), now
	t.acked += int64(acked)
}

// rate is in bytes a second.
func (t *throughput) rate() float64 { return t.bytes / t.seconds }

// ceiling is the most that a path has carried since it was last full.
type ceiling struct {
	rate  float64
	until time.Duration
}

// tolerated is the queueing delay that this flow does not mind.
func (c *Channel) tolerated() time.Duration {
	return min(max(c.end.Lifetime()/queueShare, leastTolerated), mostTolerated)
}

// queueing is what queues added to the last round trip. One that was there before the flow came looks
// like a part of its path, so only so much of that is believed.
func (c *Channel) queueing() time.Duration {
	return c.out.queued + max(0, c.out.unqueued-c.end.Lifetime()/lifetimeShare-c.batching()/2)
}

// noteProgress takes an acknowledgement, after its round trip has been noted.
func (c *Channel) noteProgress(acked int, now time.Duration) {
	out, t := &c.out, &c.out.throughput
	slow := c.queueing() > c.tolerated()
	limited := out.backlogged && (c.saturated() || out.queued >= leastQueue || !out.window.opening())
	switch {
	case !slow && !limited:
		*t = throughput{}
	case t.since == 0:
		*t = throughput{since: now, at: now, offered: c.end.Offered()}
	default:
		t.note(acked, now)
	}
	if c.saturated() && out.backlogged {
		out.ceiling = ceiling{t.rate(), now + ceilingFor}
	}
	if c.saturated() && out.estimate.unproven == 0 { // While unproven, the round trip was another path's.
		out.window.fit(t.rate(), out.unqueued, c.tolerated())
	}
}

// saturated reports whether the path is known to be the limit: answers have kept coming for a while, and each showed
// that bytes wait. What a pause, a restart or a partition has held back is answered all at once.
func (c *Channel) saturated() bool {
	t := &c.out.throughput
	return t.bytes > 0 && t.at-t.since >= c.tolerated()
}

// Full reports whether a message might expire behind those on their way and some more bytes. It also returns how
// long these need, at the rate that the path has lately shown.
func (c *Channel) Full(expiry time.Duration, more func() int) (needs time.Duration, full bool) {
	out, now, allowed := &c.out, c.set.env.Now(), expiry/backlogShare
	// A path that stays silent is broken and not full, and messages wait for it.
	idle := len(out.flight) == 0 && len(out.unsent) == 0 && !c.end.Pending()
	if idle || now-out.silentSince > min(2*allowed, maxTimeout) {
		out.throughput = throughput{}
		return 0, false
	}
	// A queue that was there before the flow came looks like a part of its path, so only so much of that is believed.
	limit, rate := allowed+min(out.unqueued, allowed)+c.batching()/2, out.ceiling.rate
	switch lately := out.throughput; {
	case c.saturated():
		lately.note(0, max(lately.at, now-c.batching()))
		rate = lately.rate()
		// While paths hold and a backlog grows slowly, there is time to look for room.
		if now >= c.set.troubledUntil && c.end.Offered()-lately.offered < mildOverload*lately.acked {
			limit += allowed
		}
	case now >= out.ceiling.until:
		return 0, false
	}
	bytes := more() + len(out.unsent)
	for _, s := range out.flight {
		bytes += len(s.data)
	}
	needs = time.Duration(min(float64(bytes)/rate, longestDrain.Seconds()) * float64(time.Second))
	return needs, bytes >= leastBacklog && needs > limit
}
