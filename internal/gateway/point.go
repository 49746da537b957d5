package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	defaultMaxAge = 2 * time.Second
	// scaledDigits hides the error of a binary scale, so that 49500 times 0.001 is not below 49.5.
	scaledDigits = 14
)

var errUnread = errors.New("nothing has been read yet")

// point is a measurement's latest reading.
type point struct {
	name               string
	scale, least, most float64
	maxAge             time.Duration

	mu     sync.Mutex
	latest field.Sample

	// reviewed is what was last logged of it: nothing, unread, good or bad.
	reviewed string
}

func (g *Gateway) addPoint(name string, c pointConfig) error {
	scale, err := scaleOf(c.Scale)
	p := &point{name: name, scale: scale, least: -math.MaxFloat64, most: math.MaxFloat64, maxAge: c.MaxAge.Or(defaultMaxAge)}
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
	return device.Input(c.Address, p.report)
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

func (p *point) report(s field.Sample) {
	s.Value, _ = strconv.ParseFloat(strconv.FormatFloat(s.Value*p.scale, 'g', scaledDigits, 64), 64) // It reads all that it writes.
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest = s
}

// read returns the value, or why there is none to go by.
func (p *point) read() (float64, error) {
	p.mu.Lock()
	s := p.latest
	p.mu.Unlock()
	switch age := time.Since(s.Taken).Round(time.Millisecond); {
	case s.Err != nil:
		return 0, fmt.Errorf("%s is unreadable: %w", p.name, s.Err)
	case age > p.maxAge:
		return 0, fmt.Errorf("%s is stale: it is %v old", p.name, age)
	case age < -p.maxAge:
		return 0, fmt.Errorf("%s is dated %v ahead, so its age is unknown", p.name, -age)
	case !finite(s.Value) || s.Value < p.least || s.Value > p.most:
		return 0, fmt.Errorf("%s reads %v, which is not valid", p.name, s.Value)
	}
	return s.Value, nil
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
