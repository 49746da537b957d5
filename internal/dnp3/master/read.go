package master

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// ErrNoPoint means that the outstation has answered, and left the point out.
var ErrNoPoint = errors.New("the outstation gives no value")

var errCorrupt = errors.New("the outstation says that its settings are corrupt (IIN2.5)")

// Value is what a point holds now, or why that is not known.
type Value struct {
	Value float64
	// Asked is when the request left. The value is no older.
	Asked time.Time
	Err   error
}

// Read collects the outstation's events, and returns the present value of each point.
// No value comes from an event, or from the lack of one: a point may have a dead band, or report no events at all.
func (s *Session) Read(ctx context.Context, points []dnp3.Point) (values []Value, err error) {
	err = s.afterCommands(ctx, func(p *peer) (err error) {
		values, err = p.read(ctx, points)
		return err
	})
	return values, err
}

func (p *peer) read(ctx context.Context, points []dnp3.Point) ([]Value, error) {
	values, err := p.gather(ctx, points)
	if err == nil && !p.current.Load() {
		values, err = p.gather(ctx, points)
	}
	if err == nil {
		p.settle(ctx)
	}
	return values, err
}

func (p *peer) gather(ctx context.Context, points []dnp3.Point) ([]Value, error) {
	// A simple outstation answers only polls of classes, and another leaves some points out of class 0. So what one way misses is asked in the other.
	byClass := p.classesOnly || !p.current.Load()
	values := make([]Value, len(points))
	missing, err := p.poll(ctx, byClass, points, values)
	if err == nil && missing > 0 {
		before := missing
		missing, err = p.poll(ctx, !byClass, points, values)
		if err == nil && missing < before {
			p.classesOnly = !byClass
		}
	}
	if err != nil {
		p.current.Store(false)
		return nil, err
	}
	return values, nil
}

// settle clears the restart flag, and invites unsolicited reports. No reading depends on either, so the outstation may refuse or ignore them.
func (p *peer) settle(ctx context.Context) {
	if p.restarted.Swap(false) {
		p.enabled = false
		_, _ = p.ask(ctx, p.config.Timeout, dnp3.Write, []byte(dnp3.ClearRestart))
	}
	if !p.enabled {
		p.enabled = true
		_, _ = p.ask(ctx, p.config.Timeout, dnp3.EnableUnsolicited, []byte(dnp3.EventClasses))
	}
}

// poll fills in the values that the outstation gives, and returns how many are still missing.
func (p *peer) poll(ctx context.Context, byClass bool, points []dnp3.Point, values []Value) (missing int, err error) {
	request := []byte(dnp3.AllClasses)
	if !byClass {
		request = appendRanges([]byte(dnp3.EventClasses), points)
	}
	a, err := p.ask(ctx, p.config.Timeout, dnp3.Read, request)
	if err != nil {
		return 0, err
	} else if a.indications&dnp3.CorruptSettings != 0 {
		return 0, errCorrupt
	}
	if byClass {
		p.current.Store(true)
	}
	given := make(map[dnp3.Point]*dnp3.Reading, len(a.values))
	for i, r := range a.values {
		given[r.Point] = &a.values[i]
	}
	for i, point := range points {
		if r := given[point]; r != nil {
			values[i] = Value{Value: r.Value, Asked: a.asked, Err: r.Doubt()}
		} else if values[i].Asked.IsZero() {
			values[i].Err = fmt.Errorf("%w for %v", ErrNoPoint, point)
			missing++
		}
	}
	return missing, nil
}

// appendRanges asks for each kind's points from the lowest to the highest, in the variation that the outstation prefers.
func appendRanges(request []byte, points []dnp3.Point) []byte {
	for kind := range dnp3.Kinds {
		first, last := dnp3.MaxIndex, -1
		for _, p := range points {
			if p.Kind == kind {
				first, last = min(first, p.Index), max(last, p.Index)
			}
		}
		if last >= 0 {
			request = dnp3.AppendRange(request, dnp3.Type{Group: kind.Group()}, first, last)
		}
	}
	return request
}
