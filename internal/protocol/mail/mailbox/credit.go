package mailbox

import (
	"fmt"
	"math"
	"time"
)

const (
	// A lane that has just fallen behind may have burstShare of a new message's expiry waiting, since a burst is soon over.
	// One that stays behind for as long may have steadyShare. The rest is for the confirmation, and for a path that slows or fails.
	burstShare, steadyShare = 0.5, 0.3
	// leastCredit is what any lane may have waiting, besides what the channel has taken.
	leastCredit = 4 << 10
	// Credit fades over creditMemory. With under leastProof of waiting in it, nothing shows the path to be the limit.
	creditMemory, leastProof = 2 * time.Second, 250 * time.Millisecond
	// After an outage, a path gets one part in reopenShare of that time to open its window, up to usualMemory.
	reopenShare = 2
	// Through a burst, a path is trusted to come back to headroom times what it has carried over usualMemory.
	headroom, usualMemory = 2, 8 * time.Second
)

// credit is what a path has lately carried for a lane, and for how long the lane had to wait for that.
// An outage is no waiting: that path is dead and not full, and messages are kept for the next.
type credit struct {
	// usual is the bytes again, fading over usualMemory. All three are as of at.
	bytes, seconds, usual float64
	// earnedAt is the last acknowledgement, and behindFrom when the lane last had nothing waiting.
	at, earnedAt, behindFrom time.Duration
	// down is the channel's Down as of at. That time neither makes the lane's backlog older, nor what it usually carries less.
	down time.Duration
	// reopening is how much longer the path may need to reach its rate again.
	reopening time.Duration
	// flying is what the channel has taken, and is not acknowledged.
	flying int
}

// taken is what a segment of the channel holds of one lane.
type taken struct {
	lane           *outLane
	segment, bytes int
}

// collect credits the lanes with what has been acknowledged.
func (p *peer) collect(now time.Duration) {
	for done, _ := p.channel.Progress(); len(p.taken) > 0 && p.taken[0].segment < done; p.taken = p.taken[1:] {
		if t := p.taken[0]; t.lane.peer == p {
			t.lane.fade(now)
			c := &t.lane.credit
			c.bytes, c.usual, c.flying, c.earnedAt = c.bytes+float64(t.bytes), c.usual+float64(t.bytes), c.flying-t.bytes, now
		}
	}
}

// fade brings a lane's credit up to date. It must come before each change to whether the lane has more to send.
func (l *outLane) fade(now time.Duration) {
	c, behind := &l.credit, l.hasMore()
	down := l.peer.channel.Down(now)
	outage := min(down-c.down, now-c.at)
	if c.down, c.behindFrom = down, c.behindFrom+outage; !behind {
		c.behindFrom = now
	}
	if now > c.at {
		c.reopening = min(max(c.reopening+outage/reopenShare-(now-c.at-outage), 0), usualMemory)
		kept := math.Exp(-float64(now-c.at) / float64(creditMemory))
		c.bytes, c.seconds, c.usual = kept*c.bytes, kept*c.seconds, math.Exp(-float64(now-c.at-outage)/float64(usualMemory))*c.usual
		if since, limited := l.peer.channel.Limited(); behind && limited {
			c.seconds += min(now-max(c.at, since), creditMemory).Seconds()
		}
	}
	c.at = now
}

// congested says why a run is refused for the sake of its expiry: behind what is waiting, it might not be confirmed in time.
func (l *outLane) congested(r *outRun) error {
	l.peer.collect(r.takenAt)
	l.fade(r.takenAt)
	c, expiry := &l.credit, (r.deadline - r.takenAt).Seconds()
	unproved := c.seconds < leastProof.Seconds() || c.reopening > 0
	if unproved || (r.takenAt-c.earnedAt).Seconds() > burstShare*expiry || l.paused {
		return nil
	}
	rate, share := c.bytes/c.seconds, steadyShare
	if (r.takenAt - c.behindFrom).Seconds() <= burstShare*expiry {
		rate, share = max(rate, headroom*c.usual/usualMemory.Seconds()), burstShare
	}
	// One large message among small ones is no sign of overload, and no rate for it has been seen yet.
	waiting, largest := c.flying+len(l.rest), min(l.begun, c.flying+len(l.rest))
	for _, ahead := range l.unsent {
		waiting, largest = waiting+ahead.onWire(), max(largest, ahead.onWire())
	}
	if 2*largest > waiting {
		waiting -= largest
	}
	if waiting-c.flying < leastCredit || float64(waiting+min(waiting, r.onWire())) <= leastCredit+rate*share*expiry {
		return nil
	}
	return fmt.Errorf("%w: it carries %.0f bytes a second for this receiver, and %d are waiting", ErrCongested, rate, waiting)
}
