package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

const (
	// motionSyncWait is how long a slow disk may hold up an opening in a slot that the lease covers.
	motionSyncWait = 25 * time.Millisecond

	// turnsPerPace closers take a turn in one pace.
	turnsPerPace = 5
	// turnsBehind is how long a closer may go on after its turn, and turnsAhead allows for clocks and for closers that are skipped.
	turnsBehind, turnsAhead = 8 * turnsPerPace, 2 * turnsPerPace
	// maxDoublings bounds the time that the silent get once some voters have refused a step.
	maxDoublings = 3
)

func turnLength(a tally.Agreement) time.Duration { return quorum.Pace(a) / turnsPerPace }

func turnAt(a tally.Agreement, t time.Time) uint64 {
	return uint64(max(0, t.UnixNano()) / int64(turnLength(a)))
}

// closerOf returns the member that closes in a turn. Members with close numbers often fail together, so the rotation
// strides through them by the golden section, which soon leaves any such run. It visits each member once.
func closerOf(a tally.Agreement, turn uint64) int {
	n := uint64(len(a.Members))
	stride := (n*618 + 500) / 1000
	for gcd(stride, n) != 1 {
		stride++
	}
	return int(((turn + uint64(a.Slot.Authority)) % n) * stride % n)
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// turnIsNear reports whether a closer may still, or already, act on a turn.
func (sl *slot) turnIsNear(turn uint64) bool {
	current := turnAt(sl.Agreement, sl.env.Wall())
	return turn <= current+turnsAhead && turn+turnsBehind >= current
}
