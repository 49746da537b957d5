package dnp3

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// An outstation is asked for its link status when it has not been polled for quietLimit.
	// It is dead if it has said nothing for so long, and missed so many requests in a row.
	quietLimit, deadAfterMisses = 3 * time.Second, 3
	// shortestPause lies between two polls, however many events come unasked.
	shortestPause = 20 * time.Millisecond
)

func (d *device) Input(at field.Address, report func(field.Sample)) error {
	point, err := parseInput(at)
	if err == nil {
		d.points, d.reports, d.passed[point] = append(d.points, point), append(d.reports, report), [2]bool{}
	}
	return err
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
		}
		d.rest(ctx, time.Now().Add(pause))
	}
	return nil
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
	values, err := d.session.Read(ctx, d.points)
	if !d.note(err) {
		for _, report := range d.reports {
			report(field.Sample{Err: err})
		}
		return false
	}
	for i, passed := range d.takePassed() {
		v, report := values[i], d.reports[i]
		for state, was := range passed {
			// The gateway must learn that a breaker has moved and come back. With no time, the sample counts as a change and never as a reading.
			if was && (v.Err != nil || v.Value != float64(state)) {
				report(field.Sample{Value: float64(state)})
			}
		}
		if v.Err != nil {
			report(field.Sample{Err: v.Err})
		} else {
			report(field.Sample{Value: v.Value, Taken: v.Asked})
		}
	}
	return true
}

func (d *device) noteEvents(events []dnp3.Reading, unsolicited bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range events {
		passed, watched := d.passed[e.Point]
		if watched && e.Kind.IsState() && e.Doubt() == nil {
			passed[int(e.Value)] = true
			d.passed[e.Point] = passed
		}
		if watched && unsolicited {
			d.wake()
		}
	}
}

func (d *device) wake() {
	select {
	case d.news <- struct{}{}:
	default:
	}
}

// takePassed returns the states that each point's events have had, and forgets them.
func (d *device) takePassed() [][2]bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	passed := make([][2]bool, len(d.points))
	for i, point := range d.points {
		passed[i] = d.passed[point]
	}
	for point := range d.passed {
		d.passed[point] = [2]bool{}
	}
	return passed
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
