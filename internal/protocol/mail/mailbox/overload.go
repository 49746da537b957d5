package mailbox

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A host that is behind first has messages gathered into larger batches, which costs only time.
// If that is not enough, from refuseFrom on it also refuses some of those that an agent sends beyond lightRate.
const (
	// refuseFrom lies above what the burst of rounds in each period keeps up on a host that has time between them.
	refuseFrom = pace.MaxOverload * 4 / 5
	// lightRate, in bytes a second, costs too little to be worth refusing. An agent may save up for lightBurst,
	// and no one batch costs it more than a second.
	lightRate, lightBurst = 64 << 10, 4 * time.Second
	// mostRefused is the share at the highest overload. By then batches are so large that more would save little.
	mostRefused = 0.5
	// One message with little time to live keeps each hold to one of holdsPerLifetime, for shortestFor.
	holdsPerLifetime, shortestFor = 24, 10 * time.Second
)

// shortest is the least time to live among a host's recent messages.
type shortest struct{ lifetime, until time.Duration }

func (s *shortest) note(lifetime, now time.Duration) {
	if lifetime <= s.lifetime || now >= s.until {
		*s = shortest{lifetime, now + shortestFor}
	}
}

// gate is all that messages know of the host's shortage of time: how much longer they are gathered, and the share that is refused.
// The most urgent message sets the pace for all.
func (m *Mailbox) gate() (hold time.Duration, refused float64) {
	hold = m.env.Overload()
	refused = mostRefused * float64(hold-refuseFrom) / float64(pace.MaxOverload-refuseFrom)
	if m.env.Now() < m.shortest.until {
		hold = min(hold, m.shortest.lifetime/holdsPerLifetime)
	}
	return hold, refused
}

func (m *Mailbox) hold() time.Duration {
	hold, _ := m.gate()
	return hold
}

// shed says why a run is refused for the sake of rounds.
func (m *Mailbox) shed(lane *outLane, r *outRun) error {
	_, share := m.gate()
	if share <= 0 || !m.env.Saturated() {
		return nil
	}
	if light := &lane.sender.light; light.Debt(r.takenAt) < lightBurst {
		light.Spend(r.takenAt, min(time.Duration(r.size)*time.Second/lightRate, time.Second))
		return nil
	}
	if m.env.Rand.Float64() < share {
		return fmt.Errorf("%w, and refuses %.0f%% of new messages so that rounds go on", ErrOverloaded, 100*share)
	}
	return nil
}
