package dnp3

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/master"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// An outstation is asked for its link status when it has not been polled for quietLimit.
	// It is dead if it has said nothing for so long, and missed so many requests in a row.
	quietLimit, deadAfterMisses = 3 * time.Second, 3
	// shortestPause lies between two polls, however many events come unasked.
	shortestPause = 20 * time.Millisecond
	// settlePause follows a poll that has shown a contact to move. The rest of a bounce must come soon, or it looks like a crew's switching.
	settlePause = 100 * time.Millisecond
)

func (d *device) Input(at field.Address, report func(field.Sample)) error {
	point, err := parseInput(at)
	if err != nil {
		return err
	}
	if d.inputs[point] == nil {
		d.points, d.inputs[point] = append(d.points, point), &input{}
	}
	d.inputs[point].reports = append(d.inputs[point].reports, report)
	return nil
}

func (d *device) Run(ctx context.Context) error {
	defer d.line.HangUp()
	if len(d.points) == 0 && !d.commanded {
		<-ctx.Done()
	}
	for ctx.Err() == nil {
		pause := d.settings.Poll.Or(defaultPoll)
		if !d.poll(ctx) {
			pause = min(pause, quietLimit)
		} else if d.contactStirred() && pause > defaultPoll {
			pause = settlePause
		}
		d.rest(ctx, time.Now().Add(pause))
	}
	return nil
}

// contactStirred reports whether a state has changed between the last two polls.
func (d *device) contactStirred() (stirred bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for point, in := range d.inputs {
		stirred = stirred || (in.stirred && point.Kind.IsState())
	}
	return stirred
}

// rest waits until a time, unless there is news or the link fails.
func (d *device) rest(ctx context.Context, until time.Time) {
	field.Sleep(ctx, min(time.Until(until), shortestPause))
	for left := time.Until(until); left > 0; left = time.Until(until) {
		select {
		case <-time.After(min(left, quietLimit)):
			if left > quietLimit && !d.note(d.session.Ping(ctx)) {
				return
			}
		case <-d.news:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (d *device) poll(ctx context.Context) (answered bool) {
	err := d.session.Read(ctx, d.points, func(values []master.Value) {
		d.mu.Lock()
		defer d.mu.Unlock()
		for i, v := range values {
			d.inputs[d.points[i]].takeValue(v)
		}
	})
	if err != nil {
		d.tell(field.Sample{Err: err}, func(dnp3.Kind) bool { return true })
	}
	return d.note(err)
}

// tell gives a sample to the inputs of some kinds.
func (d *device) tell(s field.Sample, concerns func(dnp3.Kind) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for point, in := range d.inputs {
		if concerns(point.Kind) {
			in.report(s)
		}
	}
}

func (d *device) noteEvents(events []dnp3.Reading, unsolicited bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range events {
		if in := d.inputs[e.Point]; in != nil {
			in.takeEvent(e)
			d.wakeIf(unsolicited)
		}
	}
}

func (d *device) noteRestart(unsolicited bool) {
	d.tell(field.Sample{Err: errRestarted, Moved: true}, func(dnp3.Kind) bool { return true })
	d.wakeIf(unsolicited)
}

// noteLoss reports a gap, and no move: a count of operations still shows whether a breaker has stood still.
func (d *device) noteLoss(unsolicited bool) {
	d.tell(field.Sample{Err: errLostEvents}, dnp3.Kind.IsState)
	d.wakeIf(unsolicited)
}

// wakeIf asks for a poll after news that has not come with one.
func (d *device) wakeIf(unsolicited bool) {
	if unsolicited {
		select {
		case d.news <- struct{}{}:
		default:
		}
	}
}

// note keeps the result of a request, and reports whether it went well.
func (d *device) note(err error) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.why = err; err == nil {
		d.heard = time.Now()
	}
	return err == nil
}

func (d *device) fault() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.session.Misses() < deadAfterMisses || time.Since(d.heard) < quietLimit {
		return nil
	}
	return d.why
}
