package channel

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// rateMemory is how long an acknowledgement weighs on the rate.
	rateMemory = 2 * time.Second
	// longestGather is the most that records wait for company, and smallSegment the size from which that would save little.
	longestGather, smallSegment = 500 * time.Millisecond, 2 << 10
	// A path is full once bytes have waited on it for an evidenceShare of their expiry. Until then its rate shows only what it was given.
	evidenceShare = 32
	// A backlog may take a backlogShare of a new message's expiry. The rest is for its confirmation, and for a path that slows or fails.
	backlogShare = 4
	// silenceFactor is how many times its last queue a full path may stay silent, before it counts as broken instead.
	silenceFactor = 8
	// No message is refused behind less than leastBacklog. What a pause or a restart leaves waiting on a
	// light flow looks like a queue, and is gone in a moment.
	leastBacklog = 64 << 10
	// longestDrain keeps the time for a backlog from overflowing.
	longestDrain = 24 * time.Hour
)

// throughput follows the rate at which a channel's bytes are acknowledged. The zero value knows of none.
type throughput struct {
	bytes, seconds float64
	// The first acknowledgement, and the latest.
	since, at time.Duration
}

func (t *throughput) note(acked int, now time.Duration) {
	if t.since == 0 {
		t.since, t.at = now, now
		return
	}
	kept := math.Exp(-float64(now-t.at) / float64(rateMemory))
	t.bytes, t.seconds, t.at = kept*t.bytes+float64(acked), kept*t.seconds+(now-t.at).Seconds(), now
}

// forgetRate ends the measurement after a silence of some length. On a path without a queue, or for far longer than
// its queue explains, silence is a sign of a loss or of a host that stood still, and not of a lack of room.
func (c *Channel) forgetRate(least, now time.Duration) {
	out := &c.out
	if explained := silenceFactor*out.queued + c.set.batching()/2; now-out.throughput.at > min(max(explained, least), maxTimeout) {
		out.throughput, out.queued = throughput{}, 0
	}
}

// Full reports whether a message might expire behind those on their way and some more bytes, of which the oldest
// has waited since a time. It also returns how long these need, at the rate that the path has lately shown.
func (c *Channel) Full(expiry time.Duration, more func() int, since time.Duration) (needs time.Duration, full bool) {
	out, now, allowed := &c.out, c.set.env.Now(), expiry/backlogShare
	c.forgetRate(rateMemory, now)
	// A path that has just come back gets time to clear what waited for it.
	if len(out.flight) == 0 || out.throughput.since == 0 || now-out.throughput.since < allowed {
		return 0, false
	}
	// A queue that was there before the flow came looks like a part of its path, so only so much of that is believed.
	way := min(out.unqueued, allowed) + c.set.batching()/2
	waited := now - min(since, out.flight[0].cutAt)
	// A flow that goes from queue to queue shows no rate, but its messages grow old.
	queues := out.queued > expiry/evidenceShare
	old := min(waited, out.unqueued+out.queued) > way+allowed || queues && waited > way+allowed*3/2
	if !old && (out.throughput.bytes == 0 || waited <= way+expiry/evidenceShare) {
		return 0, false
	}
	bytes := more() + len(out.unsent)
	for _, s := range out.flight {
		bytes += len(s.data)
	}
	if bytes < leastBacklog {
		return 0, false
	}
	if old {
		return waited, true
	}
	lately := out.throughput
	if queues { // Behind a queue, silence lowers the rate. Without one it is a loss.
		lately.note(0, max(lately.at, now-c.set.batching()))
	}
	needs = time.Duration(min(float64(bytes)/lately.bytes*lately.seconds, longestDrain.Seconds()) * float64(time.Second))
	return needs, needs > way+allowed
}

// gathers reports whether new records should wait for more, and if so has the channel woken in time. On a full
// link a small packet costs several times its size in headers and inclusion proofs, so a channel that meets a queue sends fewer.
func (c *Channel) gathers(now time.Duration) bool {
	out := &c.out
	if len(out.flight) == 0 || len(out.unsent) > 0 || out.estimate.smooth == 0 {
		return false
	}
	last := out.flight[len(out.flight)-1]
	// Bytes that are overdue show a queue before any round trip can.
	queued := max(out.queued, now-out.flight[0].cutAt-out.estimate.smooth-MaxAckDelay)
	until := last.cutAt + min((queued-leastQueue)/2, longestGather)
	if now >= until || len(last.data) >= smallSegment {
		return false
	}
	if c.gathered == nil {
		c.gathered = core.NewAlarm(c.set.env, c.Wake)
	}
	c.gathered.By(until)
	return true
}
