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
	// polled is its value in the last poll, and stirred is set if the one before had another.
	polled  *float64
	stirred bool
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
	in.stirred = in.polled != nil && *in.polled != v.Value
	in.shown, in.polled = &v.Value, &v.Value
}

// takeEvent reports at once, since a close may be about to leave. An event says what was, so it is no reading.
func (in *input) takeEvent(e dnp3.Reading) {
	s := field.Sample{Err: errEvent, Set: isSet(e)}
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
