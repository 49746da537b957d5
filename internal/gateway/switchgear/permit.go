package switchgear

import (
	"cmp"
	"slices"
	"time"
)

const (
	// BlindFor is the longest that a breaker or its lockout may go unread, whatever the file says, before a crew may have been at it.
	BlindFor = 10 * time.Second
	// seenEvery is how often a permit's time of last sight moves on, which its keeper then stores.
	seenEvery = 2 * time.Second
	// bounceFor is how long a contact may go on moving once it has read open. No recloser is as quick.
	bounceFor = 250 * time.Millisecond
)

// Permit is the evidence that a shed of the mesh has opened a breaker, and that nobody has moved it since.
type Permit struct {
	// Shed is the date of the order that opened it, and Level what that left it with.
	Shed  time.Time `json:"shed"`
	Level float64   `json:"level"`
	// ByStep is set if that order was a dispatcher's step.
	ByStep bool `json:"byStep,omitempty"`
	// Seen is a recent time, since the machine's boot, at which it read open, and Tripped the one at which its trip left, or 0.
	Seen    time.Duration `json:"seen"`
	Tripped time.Duration `json:"tripped,omitempty"`
	// Manual is set once a close has been held back for good, and HeldBack is the date of its order. It then takes a newer order by hand.
	Manual   bool      `json:"manual,omitempty"`
	HeldBack time.Time `json:"heldBack,omitzero"`
	// Withheld is the date of the newest restore that came while the file lacked a guard.
	Withheld time.Time `json:"withheld,omitzero"`
	// LockedOut is about when, since the machine's boot, its lockout was last set, or 0.
	LockedOut time.Duration `json:"lockedOut,omitempty"`
	// LockoutRead is a recent such time at which its lockout was read, and Unread the end of the last long gap in those readings, or 0.
	LockoutRead time.Duration `json:"lockoutRead,omitempty"`
	Unread      time.Duration `json:"unread,omitempty"`
	// Operations is the breaker's count of them, as far as it was watched while it counted the trip. Untripped is its count before that.
	Operations *float64 `json:"operations,omitempty"`
	Untripped  *float64 `json:"untripped,omitempty"`

	// mostCounted is how far its shed may move the count: by the trip, and by the gateway's own close just before, which may not have been counted yet.
	mostCounted float64
	// earned is when it was last proved, and sent when its last command left.
	earned, sent time.Time
	// bouncing is set while its last reading is of a bounce, and rested is when the next showed the end of that.
	bouncing bool
	rested   time.Time
	// watched is exactly when it last read open, since the machine's boot, and lockoutWatched when its lockout was last read.
	watched, lockoutWatched time.Duration
	// unseen is the end of a gap in the watch for which the count has yet to vouch, or zero.
	unseen time.Time
	// vouched is when the count last did, and countChanged when it took its value. pinned is set once it may move no more.
	vouched, countChanged time.Time
	pinned                bool
	// carried is set from CarryUncounted until the first readings.
	carried bool
}

// arm notes a trip that leaves while the output reads Rest. An older reading of a breaker may hide a crew's opening.
func (o *Output) arm(t *Task, v View) {
	r := o.position(v)
	atRest := r.Known && r.Level <= o.Rest && (o.Level || v.Now.Sub(r.Taken) < o.Within)
	switch {
	case t.putsBack() && t.Reserve:
	case o.Level && o.Permit != nil:
		o.Permit.Level, o.Permit.sent = max(o.Permit.Level, t.To), v.Now
	case atRest && o.Sense == Contact, o.Level && !r.Known && !o.lowers(&Task{Kind: Shed, To: o.Rest}, r):
		o.armed = &Permit{Shed: t.Opened, Level: t.To, ByStep: t.Step, Seen: v.Up, Tripped: v.Up, sent: v.Now, mostCounted: 1}
		if v.Now.Sub(o.closed) < o.Within+usualAge {
			o.armed.mostCounted++
		}
		if !r.Counted.IsZero() {
			o.armed.Untripped = &r.Operations
		}
	}
}

// followPermit grants the permit when the breaker opens, and ends it on any sign of another hand.
func (o *Output) followPermit(v View) {
	r := v.Position
	if t := o.shedInForce(v, true); v.Standby && t != nil && t.Stage == Due && v.Now.Sub(t.Seen) < o.Within && o.Sense == Contact {
		o.arm(t, v) // The closer's trip is on its way.
	}
	if p := o.armed; p != nil {
		// The time counts from when the trip left until now. A device's answer, or a reading, may have waited through a pause.
		switch inTime := v.Up-p.Seen <= o.earnsWithin(); {
		case o.Sense == Blind && o.command == nil, r.Known && r.Level > o.Rest && inTime:
			o.Permit, o.armed, p.earned, p.Seen, p.watched = p, nil, v.Now, v.Up, v.Up
		case !inTime, r.Known && o.command == nil && r.Taken.Sub(p.sent) > o.Within+tryEvery:
			o.armed = nil
		}
	}
	if o.Permit != nil && !o.keepsPermit(v) {
		o.Permit, o.Forfeited = nil, true
	}
	if o.Permit != nil && !v.Standby {
		o.noteWithheld(v)
	}
	if o.Permit != nil && v.Lockout != nil {
		o.followLockout(v)
	}
}

// earnsWithin is how soon after its trip an output must be seen to have moved. A breaker that is seen open later may have stuck, and been opened by a crew.
func (o *Output) earnsWithin() time.Duration {
	if o.Level {
		return BlindFor
	}
	return min(o.Within+tryEvery, BlindFor)
}

func (o *Output) keepsPermit(v View) bool {
	p, r := o.Permit, v.Position
	// Another process may have carried this out, and a crew may have opened the breaker since.
	if slices.ContainsFunc(o.Tasks, func(t *Task) bool {
		return t.takesBack() && !t.elsewhere() && !t.Refused && t.Opened.After(p.Shed) && t.Opened.Before(v.Date(v.Since)) && !v.Standby && !o.withheld(t)
	}) {
		return false
	}
	if o.Level {
		return !r.Known || r.Taken.Sub(p.sent) < o.Within || (r.Level > o.Rest && r.Level <= p.Level)
	}
	if p.earned.IsZero() && !p.inherit(v) {
		return false
	}
	if p.carried {
		if inTime := p.takeUp(v, o.Counted); p.carried {
			return inTime
		}
	}
	settled := p.settles(r, o.Within)
	if v.Now.Before(settled) {
		return p.followCount(r, o.Within)
	}
	if moved := r.Changed.After(settled) || (r.Known && r.Level != Open && !r.Taken.Before(settled)); moved {
		return false
	}
	// A command may hold the line for as long as its breaker takes.
	silent := v.Up-p.watched > min(r.MaxAge+o.Within, BlindFor)
	if failed := r.Failed.After(settled) && r.Failed.After(p.vouched); failed || silent {
		p.lostSight(v, silent)
	}
	if r.Known {
		p.watched = max(p.watched, v.Up-v.Now.Sub(r.Taken))
	}
	if p.unseen.IsZero() && p.watched-p.Seen >= seenEvery {
		p.Seen = p.watched
	}
	return (p.unseen.IsZero() || p.Operations != nil) && p.followCount(r, o.Within)
}

// settles returns the moment after which a change of the contact is no bounce. One that a poll has caught ends with the next poll, if that is in time.
func (p *Permit) settles(r Reading, within time.Duration) time.Time {
	settled := p.earned.Add(bounceFor)
	if r.Known {
		if p.bouncing && r.Level == Open && r.Taken.Sub(p.earned) < within {
			p.rested = r.Turned
		}
		p.bouncing = r.Level != Open && r.Taken.Before(settled)
	}
	return slices.MaxFunc([]time.Time{settled, p.rested}, time.Time.Compare)
}

// AtStop returns the permit as its keeper stores it last, with the times of sight that otherwise lag. It may be nil.
func (p *Permit) AtStop() *Permit {
	if p == nil {
		return nil
	}
	last := *p
	if last.LockoutRead = max(p.LockoutRead, p.lockoutWatched); p.unseen.IsZero() {
		last.Seen = max(p.Seen, p.watched)
	}
	return &last
}

// inherit takes up the permit of an earlier process, and reports false if that ended too long ago.
func (p *Permit) inherit(v View) bool {
	p.earned, p.watched, p.unseen, p.pinned = v.Since.Add(-bounceFor), v.Up, v.Since, true
	return p.Seen <= v.Up && v.Up-p.Seen <= BlindFor
}

// lostSight notes a gap, in which a crew may have closed the breaker and opened it. Only its count can show that none has.
func (p *Permit) lostSight(v View, lasts bool) {
	if p.pinned = true; lasts {
		p.unseen = v.Now
	} else if v.Position.Failed.After(p.unseen) {
		p.unseen = v.Position.Failed
	}
}

// followCount reports false if the count of operations shows another hand. It may move only while the breaker is watched, and has just tripped:
// nothing says whether a counter takes openings, closings or both.
func (p *Permit) followCount(r Reading, within time.Duration) bool {
	switch {
	case r.Counted.IsZero():
		return true
	case p.pinned, r.Counted.Sub(p.earned) > within+usualAge: // One that is this late may hold more than the trip.
		if !p.unseen.IsZero() && r.Known && !r.Taken.Before(p.unseen) && !r.Counted.Before(p.unseen) {
			p.unseen, p.vouched = time.Time{}, p.unseen
		}
		return p.Operations != nil && r.Operations == *p.Operations && !r.CountChanged.After(p.countChanged)
	}
	p.Operations, p.countChanged, p.pinned = &r.Operations, r.CountChanged, r.Counted.Sub(p.earned) >= within
	p.Untripped = cmp.Or(p.Untripped, p.Operations)
	return *p.Untripped <= r.Operations && r.Operations <= *p.Untripped+p.mostCounted
}

// permitted reports whether the permit can be used now. After a gap it waits for the count of operations.
func (o *Output) permitted() bool { return o.Permit != nil && o.Permit.unseen.IsZero() }

// NoteForeignClose ends the permit of a gateway that stood by when an operator closed a breaker under another agent's name.
// That may be the name of this breaker's closer.
func (o *Output) NoteForeignClose(order *Order, stoodBy bool) {
	if stoodBy && !o.Level && o.Permit != nil && order.Opened.After(o.Permit.Shed) {
		o.Permit, o.Forfeited = nil, true
	}
}

// HoldBack leaves the permit, and any that a trip is about to earn, to an order that a person gives after a date.
func (o *Output) HoldBack(until time.Time) {
	for _, p := range []*Permit{o.Permit, o.armed} {
		if p != nil && until.After(p.HeldBack) {
			p.Manual, p.HeldBack, o.Forfeited = true, until, true
		}
	}
}

// spend uses the permit for a close. A level keeps it for what is still shed.
func (o *Output) spend(t *Task, v View) {
	if o.armed = nil; o.Permit != nil && o.Level && t.To > o.Rest {
		o.Permit.Level, o.Permit.sent = t.To, v.Now
	} else {
		o.Permit = nil
	}
}
