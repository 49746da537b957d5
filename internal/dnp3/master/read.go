package master

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// ErrNoPoint means that the outstation has answered, and left the point out.
var ErrNoPoint = errors.New("the outstation gives no value")

var errCorrupt = errors.New("the outstation says that its settings are corrupt (IIN2.5)")

const (
	// askAgainAfter is how long an outstation is not asked for a point that it lacks by the other way of polling,
	// or to clear a restart flag that it keeps. Either can hold the line for long.
	askAgainAfter = time.Minute
	// An outstation that answers hails, and ignores so many polls in a row, is polled in the other way.
	maxIgnored = 3
)

// Value is what a point holds now, or why that is not known.
type Value struct {
	// Reading is what the outstation gave, if it gave the point. It shows the equipment only if Err is nil.
	dnp3.Reading
	// Asked is when the request left. The value is no older. It is zero if the point was not given.
	Asked time.Time
	Err   error
}

// reading is what has been learnt of how to poll an outstation.
type reading struct {
	// byClass is set if it is asked for all its points, and not for ranges.
	byClass bool
	ignored int
	// unanswered is set if the last poll was. vain counts those that have kept others waiting for a whole timeout since one was answered, and waited dates the last.
	unanswered bool
	vain       int
	waited     time.Time
	// slow is set if the last poll that was answered took so long that a hurried one would be given up in mid-answer.
	// The next request may then destroy that answer, and be lost itself.
	slow bool
	// absent has when each point was last given in neither way.
	absent map[dnp3.Point]time.Time
}

// Read collects the outstation's events, and gives use the present value of each point, before any command can follow.
// No value comes from an event, or from the lack of one: a point may have a dead band, or report no events at all.
func (s *Session) Read(ctx context.Context, points []dnp3.Point, use func([]Value)) error {
	err := s.asPoll(ctx, func(p *peer) (err error) {
		r, shared := &p.reading, p.holdsUpOthers()
		if shared && r.vain >= mostVain && time.Since(r.waited) < seldom {
			return ErrSilent
		}
		// After a poll with no answer, only a late one shows that a whole timeout could help.
		p.hurried = p.unclaimed.Swap(0) <= 0 && r.unanswered && shared && !r.slow
		defer func() {
			r.noteWait(err, shared && !p.hurried)
			p.hurried = false
		}()
		if !p.inStep {
			if err := p.hail(ctx); err != nil {
				return err
			}
		}
		began := time.Now()
		values, err := p.gather(ctx, points)
		if r.note(err); err != nil {
			return err
		}
		r.slow = time.Since(began) > briefHail/2
		use(values)
		p.hurried = false
		p.settle(ctx)
		return nil
	})
	if err != nil {
		s.indicated.Store(0) // A flag that had stuck may stand for a new restart after this.
	}
	return err
}

func (r *reading) noteWait(err error, heldUpOthers bool) {
	if r.unanswered = errors.Is(err, ErrSilent); !r.unanswered {
		r.vain = 0
	} else if heldUpOthers {
		r.vain, r.waited = r.vain+1, time.Now()
	}
}

func (r *reading) note(err error) {
	if r.ignored++; !errors.Is(err, ErrSilent) {
		r.ignored = 0
	} else if r.ignored == maxIgnored {
		r.ignored, r.byClass = 0, !r.byClass
	}
}

// gather asks in the other way for what one way misses. A simple outstation answers only polls of classes, and another leaves some points out of class 0.
func (p *peer) gather(ctx context.Context, points []dnp3.Point) ([]Value, error) {
	r, values := &p.reading, make([]Value, len(points))
	missing, err := p.pollPastEvents(ctx, r.byClass, points, values)
	worthAsking := func(point dnp3.Point) bool {
		return len(missing) == len(points) || time.Since(r.absent[point]) >= askAgainAfter
	}
	if err != nil || !slices.ContainsFunc(missing, worthAsking) {
		return values, err
	}
	for _, point := range missing {
		r.absent[point] = time.Now()
	}
	still, err := p.pollPastEvents(ctx, !r.byClass, points, values)
	if err == nil && len(still) < len(missing) {
		r.byClass = !r.byClass
		clear(r.absent)
	}
	if len(missing) < len(points) && errors.Is(err, ErrSilent) { // What the first way gave stands.
		err = nil
	}
	return values, err
}

// settle clears the restart flag, and invites unsolicited reports. No reading depends on either, so the outstation may refuse or ignore them.
func (p *peer) settle(ctx context.Context) {
	if p.restarted.Swap(false) {
		p.enabled, p.cleared = false, time.Time{}
	}
	if dnp3.Indications(p.indicated.Load())&dnp3.Restarted != 0 && time.Since(p.cleared) >= askAgainAfter {
		p.cleared = time.Now()
		p.suggest(ctx, dnp3.Write, dnp3.ClearRestart)
	}
	if !p.enabled {
		p.enabled = true
		p.suggest(ctx, dnp3.EnableUnsolicited, dnp3.EventClasses)
	}
}

// suggest makes a request whose silence counts against neither the connection nor an outstation that has just answered.
func (p *peer) suggest(ctx context.Context, function dnp3.Function, objects string) {
	if _, err := p.ask(ctx, function, []byte(objects)); errors.Is(err, ErrSilent) {
		p.heard()
	}
}

// pollPastEvents asks again without the events if the answer cannot be read, since they come first in it.
func (p *peer) pollPastEvents(ctx context.Context, byClass bool, points []dnp3.Point, values []Value) (missing []dnp3.Point, err error) {
	present := []byte(dnp3.PresentValues)
	if !byClass {
		present = appendRanges(nil, points)
	}
	missing, err = p.poll(ctx, append([]byte(dnp3.EventClasses), present...), points, values)
	hidden := slices.ContainsFunc(values, func(v Value) bool { return errors.Is(v.Err, dnp3.ErrUnknownObject) })
	if p.inStep && len(present) > 0 && (hidden || errors.Is(err, dnp3.ErrMalformed)) {
		return p.poll(ctx, present, points, values)
	}
	return missing, err
}

// poll fills in the values that the outstation gives, and returns the points that are still missing.
func (p *peer) poll(ctx context.Context, request []byte, points []dnp3.Point, values []Value) (missing []dnp3.Point, err error) {
	a, err := p.ask(ctx, dnp3.Read, request)
	if err != nil {
		return nil, err
	} else if a.indications&dnp3.CorruptSettings != 0 {
		return nil, errCorrupt
	}
	given := make(map[dnp3.Point]*dnp3.Reading, len(a.values))
	for i, r := range a.values {
		given[r.Point] = &a.values[i]
	}
	for i, point := range points {
		if r := given[point]; r != nil {
			values[i] = Value{Reading: *r, Asked: a.asked, Err: r.Doubt()}
		} else if values[i].Asked.IsZero() {
			values[i].Err = cmp.Or(a.unread, fmt.Errorf("%w for %v", ErrNoPoint, point))
			missing = append(missing, point)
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
