package mailbox

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A host that is behind first has messages gathered into larger batches, which costs only time.
// From refuseFrom on it also refuses some of those that an agent sends beyond lightRate.
const (
	// refuseFrom lies above what the burst of rounds in each period keeps up on a host that has time between them.
	refuseFrom = pace.MaxOverload * 4 / 5
	// lightRate, in bytes a second, costs too little to be worth refusing. An agent may save up for lightBurst,
	// and no one batch costs it more than a second.
	lightRate, lightBurst = 64 << 10, 4 * time.Second
	// mostRefused is the share at the highest overload. By then batches are so large that more would save little.
	mostRefused = 0.5
	// shortestFor is how long one message with little time to live keeps batches small.
	shortestFor = 10 * time.Second
)

// shortest is the least time to live among a host's recent messages.
type shortest struct{ lifetime, until time.Duration }

func (s *shortest) note(lifetime, now time.Duration) {
	if lifetime <= s.lifetime || now >= s.until {
		*s = shortest{lifetime, now + shortestFor}
	}
}

// hold is how much longer batches are gathered while the host is short of time. The most urgent message sets the pace for all.
func (m *Mailbox) hold() time.Duration {
	if m.env.Now() >= m.shortest.until {
		return m.env.Overload()
	}
	return channel.Hold(m.env, m.shortest.lifetime)
}

// shed says why a run is refused for the sake of rounds.
func (m *Mailbox) shed(lane *outLane, r *outRun) error {
	excess, light := m.env.Overload()-refuseFrom, &lane.sender.light
	if excess <= 0 {
		return nil
	}
	if light.Debt(r.takenAt) < lightBurst {
		light.Spend(r.takenAt, min(time.Duration(r.size)*time.Second/lightRate, time.Second))
		return nil
	}
	if share := mostRefused * float64(excess) / float64(pace.MaxOverload-refuseFrom); m.env.Rand.Float64() < share {
		return fmt.Errorf("%w, and refuses %.0f%% of new messages so that rounds go on", ErrOverloaded, 100*share)
	}
	return nil
}

// congested says why a run is refused for the sake of its expiry: behind what is waiting, it might not be confirmed in time.
func (l *outLane) congested(r *outRun) error {
	expiry := r.deadline - r.takenAt
	needs, full := l.peer.channel.Full(expiry, l.bytesAhead)
	if !full || l.paused {
		return nil
	}
	return fmt.Errorf("%w: earlier messages need about %v, and these would expire in %v", ErrCongested, needs.Round(time.Millisecond), expiry.Round(time.Millisecond))
}

// bytesAhead is about what the channel takes before a new run of the lane, with the other lanes' turns.
// It leaves out the largest run: one large message among small ones is no sign of overload, and no rate for it has been seen yet.
func (l *outLane) bytesAhead() (bytes int) {
	for _, ahead := range l.unsent {
		bytes += ahead.onWire()
	}
	largest := 0
	for _, lane := range l.peer.lanes {
		for _, s := range lane.streams {
			for _, r := range s.runs {
				largest = max(largest, r.onWire())
			}
		}
	}
	return bytes*len(l.peer.turns) - largest
}

// writeAfter is how old a run must be for a busy host to write it. Overload makes every journey longer.
func (m *Mailbox) writeAfter() time.Duration { return longestSave + 12*m.env.Overload() }
