package outstation

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// classOf has the class of each kind's events. Outputs have none.
var classOf = [dnp3.Kinds]byte{dnp3.Binary: 1, dnp3.Double: 1, dnp3.Analog: 2, dnp3.Counter: 3}

type entry struct {
	dnp3.Reading
	set time.Time
}

// queue has one kind's events that a master has not confirmed, so that a restless measurement pushes out no position.
type queue struct {
	events []dnp3.Reading
	// gone counts the events that have left it.
	gone uint64
	// overflows counts the events that were pushed out, and told how many of those the master has confirmed hearing of.
	overflows, told uint64
}

// dropUpTo removes events until so many have gone in all.
func (q *queue) dropUpTo(gone uint64) {
	if gone > q.gone {
		q.events, q.gone = q.events[gone-q.gone:], gone
	}
}

// Set gives a point its present value. One that the point cannot have, such as NaN, marks it as lost. The point must be in the table.
func (o *Outstation) Set(p dnp3.Point, value float64) { o.SetFlagged(p, value, dnp3.Online) }

// Lose marks a point as lost until the next Set. It keeps its last value.
func (o *Outstation) Lose(p dnp3.Point) { o.Set(p, math.NaN()) }

// SetFlagged is Set with a quality.
func (o *Outstation) SetFlagged(p dnp3.Point, value float64, flags dnp3.Flags) {
	o.mu.Lock()
	defer o.mu.Unlock()
	e, now := &o.points[p.Kind][p.Index], time.Now()
	o.age(e, now)
	if !possible(p.Kind, value) {
		value, flags = e.Value, dnp3.Lost
	}
	e.set = now
	o.change(e, value, flags, now)
}

func possible(kind dnp3.Kind, value float64) bool {
	switch {
	case kind == dnp3.Double && (value == dnp3.InTravel || value == dnp3.Indeterminate):
		return true
	case kind.IsState():
		return value == dnp3.Off || value == dnp3.On
	case kind == dnp3.Counter:
		return value >= 0 && value < math.MaxInt64
	}
	return math.Abs(value) <= math.MaxFloat64
}

// age marks a point that has gone stale. It is called before each use, so no timer is needed.
func (o *Outstation) age(e *entry, now time.Time) {
	if limit := o.config.StaleAfter; limit > 0 && e.Flags&dnp3.Online != 0 && now.Sub(e.set) > limit {
		o.change(e, e.Value, dnp3.Lost, e.set.Add(limit))
	}
}

func (o *Outstation) ageAll(now time.Time) {
	for _, table := range o.points {
		for i := range table {
			o.age(&table[i], now)
		}
	}
}

func (o *Outstation) change(e *entry, value float64, flags dnp3.Flags, when time.Time) {
	if e.Value == value && e.Flags == flags {
		return
	}
	if e.Value, e.Flags, e.Time = value, flags, when; classOf[e.Kind] == 0 {
		return
	}
	for _, m := range o.masters {
		q := &m.events[e.Kind]
		if q.events = append(q.events, e.Reading); len(q.events) > o.config.MaxEvents {
			q.dropUpTo(q.gone + 1)
			q.overflows++
		}
	}
}
