package desk

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// mostEarly bounds the tallies that wait for the clock. It is more than an hour's.
const mostEarly = 1024

// early holds what was passed over as dated ahead, by slot. The host's own clock may have been slow, and nobody gives a tally twice.
type early struct {
	retries map[uint64]retry
	looked  time.Time
}

type retry struct {
	opened time.Time
	// step is nil for a directive.
	step *step.Motion
	do   func(now time.Time)
}

func (e *early) keep(slot uint64, r retry) {
	if e.retries == nil {
		e.retries = map[uint64]retry{}
	}
	if e.retries[slot] = r; len(e.retries) > mostEarly {
		delete(e.retries, slices.Min(slices.Collect(maps.Keys(e.retries))))
	}
}

// heed tries them again once the clock is set forward. The mere passing of time must bring back none that was saved while all clocks ran ahead.
func (e *early) heed(now time.Time) {
	wasSet := now.Sub(e.looked) > farAhead
	if e.looked = now.Round(0); wasSet { // Elapsed time does not show that a clock was set.
		e.retry(math.MaxUint64, now)
	}
}

// retry tries those up to a slot again.
func (e *early) retry(through uint64, now time.Time) {
	for _, slot := range slices.Sorted(maps.Keys(e.retries)) {
		if r := e.retries[slot]; slot <= through {
			delete(e.retries, slot)
			r.do(now)
		}
	}
}
