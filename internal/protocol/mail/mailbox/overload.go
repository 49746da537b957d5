package mailbox

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A host that is behind first has messages gathered into larger batches, which costs only time.
// From refuseFrom on it also refuses some of those that an agent sends beyond lightRate.
const (
	refuseFrom = pace.MaxOverload / 2
	// lightRate, in bytes a second, costs too little to be worth refusing. An agent may save up for lightBurst.
	lightRate, lightBurst = 32 << 10, 2 * time.Second
	// mostRefused is the share at the highest overload. By then batches are so large that more would save little.
	mostRefused = 0.5
	// Behind messages that have waited for longestBacklog to leave, all are refused at any overload.
	longestBacklog = 750 * time.Millisecond
)

// shed says why a run is refused for the sake of rounds.
func (m *Mailbox) shed(lane *outLane, r *outRun) error {
	excess, light := m.env.Overload()-refuseFrom, &lane.sender.light
	// Hubs that are behind hold messages back, so this is how their load reaches its senders.
	if m.env.Overload() > 0 && lane.held.runs > m.Limits.smallBytes()/2 && lane.oldestWait(r.takenAt) > longestBacklog {
		return fmt.Errorf("%w, and earlier messages for this receiver have yet to leave", ErrOverloaded)
	}
	if excess <= 0 {
		return nil
	}
	if light.Debt(r.takenAt) < lightBurst {
		light.Spend(r.takenAt, time.Duration(r.size)*time.Second/lightRate)
		return nil
	}
	if share := mostRefused * float64(excess) / float64(pace.MaxOverload-refuseFrom); m.env.Rand.Float64() < share {
		return fmt.Errorf("%w, and refuses %.0f%% of new messages so that rounds go on", ErrOverloaded, 100*share)
	}
	return nil
}

// oldestWait returns how long the first run that has yet to leave has waited.
func (l *outLane) oldestWait(now time.Duration) time.Duration {
	if len(l.unsent) == 0 {
		return 0
	}
	return now - l.unsent[0].takenAt
}

// writeAfter is how old a run must be for a busy host to write it. Overload makes every journey longer.
func (m *Mailbox) writeAfter() time.Duration { return longestSave + 12*m.env.Overload() }
