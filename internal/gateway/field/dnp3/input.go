package dnp3

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/master"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// eventLag is how long after a poll has shown a change its event may still come.
const eventLag = 2 * time.Second

// burstGap is the longest pause between the events of a contact that bounces.
const burstGap = 100 * time.Millisecond

var (
	errEvent      = fmt.Errorf("%w: an event has come since the last poll", field.ErrNoNews)
	errRestarted  = fmt.Errorf("%w: the outstation has restarted", field.ErrNoNews)
	errLostEvents = errors.New("some of the outstation's events are lost")
)

// input turns what an outstation says of one point into samples.
type input struct {
	reports []func(field.Sample)
	// shown is its value in the last poll or event, with or without a flag. It is nil before the first.
	shown *float64
	// ahead is when a poll has shown a change whose event has not come yet.
	ahead time.Time
	// stamped is the time of its last event by the device's clock, and happened a moment by which that had.
	stamped, happened time.Time
}

func (in *input) report(s field.Sample) {
	for _, report := range in.reports {
		report(s)
	}
}

func (in *input) differs(r dnp3.Reading) bool { return in.shown != nil && *in.shown != r.Value }

func (in *input) takeValue(v master.Value) {
	switch {
	case v.Asked.IsZero():
		in.report(field.Sample{Err: v.Err})
		return
	case v.Err != nil:
		in.report(field.Sample{Err: v.Err, Moved: in.differs(v.Reading) || unsteady(v.Reading), Set: isSet(v.Reading)})
	default:
		in.report(field.Sample{Value: v.Value, Taken: v.Asked})
	}
	if in.differs(v.Reading) {
		in.ahead = time.Now()
	}
	in.shown = &v.Value
}

// takeEvent reports at once, since a close may be about to leave. An event says what was, so it is no reading.
func (in *input) takeEvent(e dnp3.Reading) {
	s := field.Sample{Err: errEvent, Set: isSet(e), MovedBy: in.date(e)}
	if e.Doubt() == nil {
		s.Was = &e.Value
	}
	switch awaited := time.Since(in.ahead) <= eventLag; {
	case awaited && !in.differs(e):
		in.ahead = time.Time{}
	case awaited && betweenStates(e): // That was on its way to the value which the poll has shown.
	case e.Kind.IsState():
		s.Moved, in.shown, in.ahead = true, &e.Value, time.Time{}
	case in.differs(e) || unsteady(e): // A number's events may also come by the clock.
		s.Moved, in.shown = true, &e.Value
	}
	in.report(s)
}

// date returns a moment by which an event had happened. A poll may split a contact's bounce, whose rest then comes late.
// The device's clock is believed only for so short a time, and only while it runs.
func (in *input) date(e dnp3.Reading) time.Time {
	now, after := time.Now(), e.Time.Sub(in.stamped)
	if by := in.happened.Add(after); after > 0 && after < burstGap && by.Before(now) {
		now = by
	}
	in.stamped, in.happened = e.Time, now
	return now
}

func betweenStates(r dnp3.Reading) bool {
	return r.Kind == dnp3.Double && (r.Value == dnp3.InTravel || r.Value == dnp3.Indeterminate)
}

// unsteady reports whether a reading by itself says that its point has changed, or has begun anew.
func unsteady(r dnp3.Reading) bool {
	chatters := r.Kind.IsState() && r.Flags&dnp3.Chatter != 0
	jumped := r.Kind == dnp3.Counter && r.Flags&dnp3.Discontinued != 0
	return betweenStates(r) || chatters || jumped || r.Flags&dnp3.Restart != 0
}

func isSet(r dnp3.Reading) bool { return math.Abs(r.Value) > 0 && !betweenStates(r) }
