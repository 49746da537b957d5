package switchgear

import (
	"slices"
	"time"
)

const (
	// blindFor is how long a permit outlasts the last reading of its breaker.
	blindFor = 10 * time.Second
	// seenEvery is how often a permit's time of last sight moves on, which its keeper then stores.
	seenEvery = 2 * time.Second
	// usualAge is the most of a reading's age that counts against a permit. A file that allows more is for a device that reports each change.
	usualAge = 2 * time.Second
	// mostCounted is how far one shed may move a count of operations: by its trip, and by a close just before that had not been counted yet.
	mostCounted = 2
)

// Permit is the evidence that a shed of the mesh has opened a breaker, and that nobody has moved it since.
type Permit struct {
	// Shed is the date of the order that opened it, and Level what that left it with.
	Shed  time.Time `json:"shed"`
	Level float64   `json:"level"`
	// Seen is a recent time, since the machine's boot, at which it read open.
	Seen time.Duration `json:"seen"`
	// Manual is set once a gateways' restore has been held back for good. Only an operator then restores.
	Manual bool `json:"manual,omitempty"`
	// Operations is the breaker's count of them, once it has had time to count the trip. Untripped is its count before that.
	Operations *float64 `json:"operations,omitempty"`
	Untripped  *float64 `json:"untripped,omitempty"`

	// earned is when it was last proved, and sent when its last command left.
	earned, sent time.Time
	// carried is set once this process may let the count carry the permit over a gap.
	carried bool
}

// arm notes a trip that leaves while the output reads Rest. An older reading of a breaker may hide a crew's opening.
func (o *Output) arm(t *Task, v View) {
	r := o.position(v)
	atRest := r.Known && r.Level <= o.Rest && (o.Level || v.Now.Sub(r.Taken) < o.Within)
	switch {
	case o.Level && o.Permit != nil:
		o.Permit.Level, o.Permit.sent = max(o.Permit.Level, t.To), v.Now
	case atRest && o.Sense == Contact, o.Level && !r.Known && !o.lowers(&Task{Kind: Shed, To: o.Rest}, r):
		o.armed = &Permit{Shed: t.Opened, Level: t.To, Seen: v.Up, sent: v.Now}
		if r.Counted {
			o.armed.Untripped = &r.Operations
		}
	}
}

// followPermit grants the permit when the breaker opens, and ends it on any sign of another hand.
func (o *Output) followPermit(v View) {
	r := v.Position
	if t := o.shedToSend(v); v.Standby && t != nil && t.Stage == Due && v.Now.Sub(t.Seen) < o.Within && o.Sense == Contact {
		o.arm(t, v) // The closer's trip is on its way.
	}
	if p := o.armed; p != nil {
		// The time counts from when the trip left until now. A device's answer, or a reading, may have waited through a pause.
		switch inTime := v.Up-p.Seen <= o.earnsWithin(); {
		case o.Sense == Blind && o.command == nil, r.Known && r.Level > o.Rest && inTime:
			o.Permit, o.armed, p.earned, p.Seen = p, nil, v.Now, v.Up
		case !inTime, r.Known && o.command == nil && r.Taken.Sub(p.sent) > o.Within+tryEvery:
			o.armed = nil
		}
	}
	if o.Permit != nil && !o.keepsPermit(v) {
		o.Permit, o.Forfeited = nil, true
	}
}

// earnsWithin is how soon after its trip an output must be seen to have moved. A breaker that is seen open later may have stuck, and been opened by a crew.
func (o *Output) earnsWithin() time.Duration {
	if o.Level {
		return blindFor
	}
	return min(o.Within+tryEvery, blindFor)
}

func (o *Output) keepsPermit(v View) bool {
	p, r := o.Permit, v.Position
	// Another process may have carried this out, and a crew may have opened the breaker since.
	if slices.ContainsFunc(o.Tasks, func(t *Task) bool {
		return t.takesBack() && !t.elsewhere() && !t.Refused && t.Opened.After(p.Shed) && t.Opened.Before(v.Date(v.Since)) && !v.Standby
	}) {
		return false
	}
	if o.Level {
		return !r.Known || r.Taken.Sub(p.sent) < o.Within || (r.Level > o.Rest && r.Level <= p.Level)
	}
	if p.earned.IsZero() {
		p.earned = v.Since
	}
	counted := r.Counted && p.Operations != nil
	switch {
	case r.Changed.After(p.earned), r.Known && r.Level != Open, counted && r.Operations != *p.Operations:
		return false
	case r.Counted && p.Untripped != nil && r.Operations > *p.Untripped+mostCounted:
		return false
	case v.Up < p.Seen, v.Up-p.Seen > blindFor && !p.carried:
		return false
	case !r.Known, v.Up-p.Seen > blindFor && !counted:
		return true
	}
	if r.Counted && !p.carried && v.Now.Sub(p.earned) >= o.Within {
		p.Operations, p.carried = &r.Operations, true
	}
	if seen := v.Up - min(v.Now.Sub(r.Taken), usualAge); seen-p.Seen >= seenEvery {
		p.Seen = seen
	}
	return true
}

// permitted reports whether the permit can be used now. One that rests on the count of operations waits for that, and so does one from before the start.
func (o *Output) permitted(v View) bool {
	p := o.Permit
	if p == nil || o.Level {
		return p != nil
	}
	hasCount, inherited := p.Operations != nil || p.Untripped != nil, !p.earned.After(v.Since) && !p.carried
	return v.Up-p.Seen <= blindFor && (v.Position.Counted || !hasCount || !inherited)
}

// spend uses the permit for a close. A level keeps it for what is still shed.
func (o *Output) spend(t *Task, v View) {
	if o.armed = nil; o.Permit != nil && o.Level && t.To > o.Rest {
		o.Permit.Level, o.Permit.sent = t.To, v.Now
	} else {
		o.Permit = nil
	}
}
