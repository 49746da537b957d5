package gateway

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// A retained value without a date counts from the liveRun-th message of a run. One that repeats
// the last must come at the meter's own pace, or within steadyGap, which is sooner than a bridge connects again.
const liveRun, steadyGap = 3, 1500 * time.Millisecond

// retainedRun tells a meter that publishes with the retain flag from a broker or a bridge that repeats a dead one.
// Each of those sends one value when it connects, and the same again next time. A live meter goes on.
type retainedRun struct {
	last field.Sample
	// heard counts the messages in a row, and alive those since one that a bridge may have repeated.
	heard, alive int
	// pace is the pause before the last new value that has counted.
	pace time.Duration
}

// follow takes a message, and returns why it is no reading.
func (r *retainedRun) follow(s field.Sample, maxAge time.Duration) error {
	gap := s.Taken.Sub(r.last.Taken)
	if gap > maxAge {
		*r = retainedRun{}
	}
	r.heard, r.alive = r.heard+1, r.alive+1
	switch isNew := s.Value != r.last.Value; {
	case isNew && r.heard >= liveRun: // Only the first can be the broker's own, so this value is newer than the last message.
		r.alive, r.pace = liveRun, gap
	case !isNew && gap > steadyGap && (gap-r.pace).Abs() > r.pace/4:
		r.alive = 1
	}
	if r.last = s; r.alive < liveRun {
		return errors.New("the broker has only a retained value, of unknown age")
	}
	return nil
}
