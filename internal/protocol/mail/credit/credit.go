// Package credit judges whether a path could carry one more message of a lane before it expires.
package credit

import (
	"math"
	"time"
)

const (
	// A lane that has just fallen behind may have burstShare of a new message's expiry waiting, since a burst is soon over.
	// One that stays behind for as long may have steadyShare. The rest is for the confirmation, and for a path that slows or fails.
	burstShare, steadyShare = 0.5, 0.3
	// Least is what any lane may have waiting, besides what the channel has taken.
	Least = 4 << 10
	// Credit fades over one part in memoryShare of the expiry, from creditMemory to usualMemory. With under leastProof of waiting in it, nothing shows the path to be the limit.
	memoryShare, creditMemory, leastProof = 4, 2 * time.Second, 250 * time.Millisecond
	// After an outage, a path gets one part in reopenShare of that time to open its window, up to usualMemory.
	reopenShare = 2
	// Through a burst, a path is trusted to come back to headroom times what it has carried over usualMemory, up to now or to when the lane fell behind.
	headroom, usualMemory = 2, 8 * time.Second
	// All flows burst together, so what a path carries meanwhile says little. It is also trusted with one part in roomPart of its declared rate.
	roomPart = 8
)

// Credit is what a path has lately carried for a lane, and for how long the lane had to wait for that.
// An outage is no waiting: that path is dead and not full, and messages are kept for the next.
type Credit struct {
	// usual is the bytes again, fading over usualMemory. All three are as of at, and before is usual as of behindFrom.
	bytes, seconds, usual, before float64
	// earnedAt is the last acknowledgement, behindFrom when the lane last had nothing waiting, and countedTo the end of the last wait in seconds.
	at, earnedAt, behindFrom, countedTo time.Duration
	// burstFrom is behindFrom, less the times that refusals had emptied the lane. Those count until refusingUntil.
	burstFrom, refusingUntil time.Duration
	// down is the channel's Down as of at. That time neither makes the lane's backlog older, nor what it usually carries less.
	down time.Duration
	// downAt is when some of that was last counted.
	downAt time.Duration
	// reopening is how much longer the path may need to reach its rate again.
	reopening time.Duration
	// expiry is that of the lane's last message.
	expiry time.Duration
	// measured says that bytes has come to a whole flight. Until then it holds what was sent before the lane fell behind, or nothing.
	measured bool
	// Flying is what the channel has taken, and is not acknowledged.
	Flying int
}

// Path is what a channel knows of its paths.
type Path interface {
	// Down returns for how long there has been none, in all.
	Down(now time.Duration) time.Duration
	// Limited reports whether they set the pace, and since when there has been no outage.
	Limited() (since time.Duration, ok bool)
}

// New returns the credit of a lane that begins.
func New(now time.Duration) Credit { return Credit{at: now, behindFrom: now, burstFrom: now} }

// Refuse notes that a message was turned away after Rate.
func (c *Credit) Refuse() { c.refusingUntil = c.at + time.Duration(steadyShare*float64(c.expiry)) }

// Earn takes bytes that have been acknowledged. Fade comes first.
func (c *Credit) Earn(bytes int) {
	if c.at != c.downAt { // The time that these took has not counted, so they would make the path seem quick.
		c.bytes += float64(bytes)
	}
	c.usual, c.Flying, c.earnedAt = c.usual+float64(bytes), c.Flying-bytes, c.at
}

// Fade brings the credit up to date. behind says that the lane has had more to send since the last time.
func (c *Credit) Fade(path Path, behind bool, now time.Duration) {
	down := path.Down(now)
	outage := min(down-c.down, now-c.at)
	if outage > 0 {
		c.downAt = now
	}
	if now > c.at {
		c.reopening = min(max(c.reopening+outage/reopenShare-(now-c.at-outage), 0), usualMemory)
		kept := math.Exp(-float64(now-c.at) / float64(min(max(c.expiry/memoryShare, creditMemory), usualMemory)))
		c.bytes, c.seconds, c.usual = kept*c.bytes, kept*c.seconds, math.Exp(-float64(now-c.at-outage)/float64(usualMemory))*c.usual
		if since, limited := path.Limited(); behind && limited {
			from := c.at
			if c.seconds >= leastProof.Seconds() { // The bytes of the round trip that shows it to be full again count, so its time must too.
				from = max(c.countedTo, c.earnedAt, c.behindFrom)
			}
			c.seconds, c.countedTo = c.seconds+min(now-max(from, since), creditMemory).Seconds(), now
		}
	}
	if c.at, c.down, c.behindFrom = now, down, c.behindFrom+outage; !behind {
		c.behindFrom, c.before = now, c.usual
	}
	if c.burstFrom += outage; !behind && now >= c.refusingUntil {
		c.burstFrom = now
	}
}

// Rate returns the bytes that the path carries in a second, and how many may wait with a message of some expiry. It is false if nothing shows the path to be the limit.
// room is what the path is declared to carry, or 0.
func (c *Credit) Rate(expiry time.Duration, room int) (rate, most float64, proved bool) {
	c.expiry = expiry
	c.measured = c.seconds >= leastProof.Seconds() && (c.measured || c.bytes >= float64(c.Flying))
	burst, share := burstShare*expiry.Seconds(), steadyShare
	if !c.measured || c.reopening > 0 || (c.at-c.earnedAt).Seconds() > burst {
		return 0, 0, false
	}
	if rate = c.bytes / c.seconds; (c.at - c.burstFrom).Seconds() <= burst {
		rate, share = max(rate, headroom*max(c.usual, c.before)/usualMemory.Seconds(), float64(room)/roomPart), burstShare
	}
	return rate, Least + rate*share*expiry.Seconds(), true
}
