package mailbox

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/credit"
)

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
			if t.lane.credit.Earn(t.bytes); t.lane.written {
				t.lane.askTurn()
			}
		}
	}
}

// fade brings a lane's credit up to date. It must come before each change to whether the lane has more to send.
func (l *outLane) fade(now time.Duration) { l.credit.Fade(l.peer.channel, l.hasMore(), now) }

// congested says why a run is refused for the sake of its expiry: behind what is waiting, it might not be confirmed in time.
func (l *outLane) congested(r *outRun) error {
	l.peer.collect(r.takenAt)
	l.fade(r.takenAt)
	c := &l.credit
	rate, most, proved := c.Rate(r.Deadline-r.takenAt, l.peer.channel.Room())
	if !proved || l.paused {
		return nil
	}
	// One large message among small ones is no sign of overload, and no rate for it has been seen yet.
	waiting, largest := c.Flying+len(l.rest), min(l.begun, c.Flying+len(l.rest))
	for _, ahead := range l.unsent {
		waiting, largest = waiting+ahead.onWire(), max(largest, ahead.onWire())
	}
	if 2*largest > waiting {
		waiting -= largest
	}
	if waiting-c.Flying < credit.Least || float64(waiting+min(waiting, r.onWire())) <= most {
		return nil
	}
	c.Refuse()
	return fmt.Errorf("%w: it carries %.0f bytes a second for this receiver, and %d are waiting", ErrCongested, rate, waiting)
}
