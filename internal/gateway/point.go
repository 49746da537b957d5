package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	defaultMaxAge = 2 * time.Second
	// scaledDigits hides the error of a binary scale, so that 49500 times 0.001 is not below 49.5.
	scaledDigits = 14
	// clockAllowance is how far a meter's clock may be ahead.
	clockAllowance = 2 * time.Second
)

var errUnread = errors.New("nothing has been read yet")

// point is a measurement's latest reading.
type point struct {
	name               string
	place              place
	scale, least, most float64
	maxAge             time.Duration
	// named holds the values to which the file gives a meaning.
	named []float64

	mu     sync.Mutex
	latest field.Sample
	// ignored is why the last message did not replace latest, if it did not.
	ignored error
	// disputed is set if one whose date does not count has given another value since, or there has been a hint of a move.
	disputed bool
	// rivals are the least and the most that it has been said to be in that dispute. They are NaN if it may have been anything.
	rivals [2]float64
	// nonZero is when it may last have had a valid value other than 0, though the message did not count.
	nonZero time.Time
	// changed is when a message last gave another value than last, whether or not it counted.
	changed time.Time
	last    *float64
	// dated is the newest sample by its date.
	dated    field.Sample
	retained retainedRun
	sight    sight

	// reviewed is what was last logged of it: nothing, unread, good or bad.
	reviewed string
}

func (g *Gateway) addPoint(name string, c pointConfig) error {
	scale, err := scaleOf(c.Scale)
	p := &point{name: name, place: c.place, scale: scale, least: -math.MaxFloat64, most: math.MaxFloat64, maxAge: c.MaxAge.Or(defaultMaxAge)}
	p.latest.Err = errUnread
	g.points[name] = p
	switch {
	case err != nil:
		return err
	case len(c.Valid) == 2 && c.Valid[0] < c.Valid[1]:
		p.least, p.most = c.Valid[0], c.Valid[1]
	case c.Valid != nil:
		return errors.New("valid: give the lowest and the highest value, such as [45, 55]")
	}
	device, err := lookUp("device", c.Device, g.devices)
	if err != nil {
		return err
	}
	for _, q := range g.config.Questions {
		c.Votes = c.Votes || q.Point == name
	}
	return g.tolerate("point."+name, device.Input(c.Address, p.report))
}

func scaleOf(scale *float64) (float64, error) {
	switch {
	case scale == nil:
		return 1, nil
	case *scale == 0 || !finite(*scale):
		return 0, fmt.Errorf("scale: %v would lose the value", *scale)
	}
	return *scale, nil
}

func finite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }

// report takes a sample as the point's reading, unless it is no news of the present.
func (p *point) report(s field.Sample) {
	s.Value = rounded(s.Value * p.scale)
	if errors.Is(s.Err, field.ErrNoValue) {
		if s.Set = true; slices.Contains(p.named, s.Value) { // A controller may show true as a word of all ones.
			s.Err = nil
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	repeat := s.Err != nil || (!s.Dated.IsZero() && s.Dated.Equal(p.dated.Dated)) // Neither settles a dispute.
	switch {
	case errors.Is(s.Err, field.ErrNoNews):
		p.ignored = s.Err
	case s.Err != nil: // Each new connection brings the retained value again, so none goes on with the run of the last.
		p.ignored, p.retained = nil, retainedRun{}
	case !s.Dated.IsZero():
		p.ignored = p.date(&s)
	case s.Retained:
		p.ignored = p.retained.follow(s, p.maxAge)
	default:
		p.ignored = nil
	}
	if s.Err == nil {
		if p.last != nil && *p.last != s.Value {
			p.changed, p.sight.switched, p.sight.turned = time.Now(), time.Now(), time.Now()
		}
		p.last = new(s.Value)
	}
	if s.Moved {
		if p.changed = time.Now(); s.Was != nil {
			p.sight.switched = p.changed
		}
		was := rounded(*cmp.Or(s.Was, new(math.NaN())) * p.scale)
		if p.dispute(was); p.last != nil && finite(was) && was != *p.last {
			p.sight.turned = p.changed
		}
	}
	if s.Set || (s.Err == nil && s.Value != 0 && p.valid(s.Value)) {
		p.noteSet(s)
	}
	// A message that may be the newest does not count, and neither does a reading that it contradicts.
	differs := s.Err == nil && p.latest.Err == nil && s.Value != p.latest.Value
	switch {
	case p.ignored == nil:
		p.latest, p.disputed = s, p.disputed && repeat
	case differs && s.Dated.IsZero():
		p.latest = field.Sample{Err: p.ignored}
	case differs:
		p.dispute(math.NaN())
	}
	p.noteSight(p.latest)
}

func (p *point) dispute(value float64) {
	if !p.disputed {
		p.rivals = [2]float64{value, value}
	}
	p.disputed, p.rivals = true, [2]float64{min(p.rivals[0], value), max(p.rivals[1], value)}
}

// noteSet remembers a value other than 0. Unless a date that counts says otherwise, it may have stood until now.
func (p *point) noteSet(s field.Sample) {
	if p.ignored != nil || s.Dated.IsZero() {
		s.Taken = time.Now()
	}
	if s.Taken.After(p.nonZero) {
		p.nonZero = s.Taken
	}
}

func rounded(value float64) float64 {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', scaledDigits, 64), 64) // It reads all that it writes.
	return value
}

// date gives a sample the age that its date shows, from then on by the monotonic clock. A date that is ahead
// is refused for good: it would pass for new when the clock got there.
func (p *point) date(s *field.Sample) error {
	age := s.Taken.Round(0).Sub(s.Dated)
	switch newest := p.dated.Dated; {
	case age < -clockAllowance:
		return fmt.Errorf("the last value is dated %v ahead, so its age is unknown", -age.Round(time.Millisecond))
	case s.Dated.Before(newest) && newest.Sub(s.Taken) <= clockAllowance:
		return errors.New("the last value is dated before an earlier one")
	case s.Dated.Equal(newest):
		s.Taken = p.dated.Taken
	default:
		s.Taken = s.Taken.Add(-max(age, 0))
	}
	p.dated = *s
	return nil
}

// read returns the value, or why there is none to go by.
func (p *point) read() (float64, error) {
	s := p.sample()
	return s.Value, s.Err
}

// undisputed is sample for a point that a command rests on. It also returns when the point last changed.
func (p *point) undisputed() (s field.Sample, changed time.Time) {
	s = p.sample()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.disputed {
		s = field.Sample{Err: fmt.Errorf("%s is in doubt: a message whose date does not count gives another value", p.name)}
	}
	return s, p.changed
}

// contradicted reports whether the point may have had a value since its last reading that is not valid, or that matters.
func (p *point) contradicted(matters func(float64) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.disputed && slices.ContainsFunc(p.rivals[:], func(value float64) bool { return !p.valid(value) || matters(value) })
}

// setSince reports whether it has read anything but 0 since a moment, however briefly.
func (p *point) setSince(moment time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.nonZero.After(moment)
}

func (p *point) valid(value float64) bool { return p.least <= value && value <= p.most }

func (p *point) sample() field.Sample {
	p.mu.Lock()
	s, ignored := p.latest, p.ignored
	p.mu.Unlock()
	var err error
	// The monotonic clock stands still while the machine is suspended.
	switch age := max(time.Since(s.Taken), time.Since(s.Taken.Round(0))).Round(time.Millisecond); {
	case s.Err != nil:
		err = fmt.Errorf("%s is unreadable: %w", p.name, cmp.Or(ignored, s.Err))
	case age > p.maxAge && ignored != nil:
		err = fmt.Errorf("%s is stale: it is %v old, and %w", p.name, age, ignored)
	case age > p.maxAge:
		err = fmt.Errorf("%s is stale: it is %v old", p.name, age)
	case !p.valid(s.Value):
		err = fmt.Errorf("%s reads %v, which is not valid", p.name, s.Value)
	default:
		return s
	}
	return field.Sample{Err: err}
}

// review reports whether the point is unusable, and logs a change. It is for one goroutine.
func (p *point) review(log *slog.Logger) bool {
	value, err := p.read()
	state := "good"
	if err != nil {
		state = "bad"
	}
	if errors.Is(err, errUnread) {
		state = "unread" // So that the device's first error is logged too.
	}
	if state != p.reviewed && err != nil {
		log.Warn("point is bad", "error", err)
	} else if state != p.reviewed {
		log.Info("point is good", "point", p.name, "value", value)
	}
	p.reviewed = state
	return err != nil
}

// condition is a range of values, without its ends.
type condition struct {
	Below *float64 `toml:"below"`
	Above *float64 `toml:"above"`
}

func (c condition) bounds() (low, high float64) {
	low, high = math.Inf(-1), math.Inf(1)
	if c.Above != nil {
		low = *c.Above
	}
	if c.Below != nil {
		high = *c.Below
	}
	return low, high
}

func (c condition) holds(value float64) bool {
	low, high := c.bounds()
	return low < value && value < high
}

func (c condition) check() error {
	switch low, high := c.bounds(); {
	case c.Below == nil && c.Above == nil:
		return errors.New("below: give below, above or both")
	case math.IsNaN(high-low) || low >= high:
		return fmt.Errorf("below: no value is both above %v and below %v", low, high)
	}
	return nil
}

// covers reports whether c holds wherever other does.
func (c condition) covers(other condition) bool {
	low, high := c.bounds()
	otherLow, otherHigh := other.bounds()
	return low <= otherLow && otherHigh <= high
}
