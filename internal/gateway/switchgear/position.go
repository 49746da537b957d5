package switchgear

import (
	"slices"
	"time"
)

// usualAge is the oldest that a reading is on a sound line.
const usualAge = 2 * time.Second

// protectionTakes is how long a breaker that has closed onto a fault is expected to stay so.
const protectionTakes = 750 * time.Millisecond

// move is a command that may have been carried out, and that no reading has yet shown to have worked or failed.
type move struct {
	task   *Task
	to     float64
	lowers bool
	// left is when its last packet did, and ended when it was answered or given up.
	left, ended time.Time
	// failed is set once a reading has shown that it did not work in its time.
	failed bool
}

// Fresh reports whether a reading is recent enough for a close to rest on it, however long the file lets it count otherwise.
func (o *Output) Fresh(taken, now time.Time) bool {
	return now.Sub(taken) <= min(max(usualAge, o.Within), BlindFor)
}

// upToDate reports whether a close may rest on the position. A contact that reports seldom may never be fresh together with the lockout,
// so its report from after the order counts until the next is due.
func (o *Output) upToDate(t *Task, v View) bool {
	r := v.Position
	return o.Fresh(r.Taken, v.Now) || (r.Taken.After(t.Seen) && v.Now.Sub(r.Taken) <= r.Interval && r.Interval <= BlindFor)
}

// followMove ends the wait for the last command once a reading shows it, or is late enough to show that it failed.
func (o *Output) followMove(r Reading) {
	m := o.moving
	if m == nil || !r.Known || r.Taken.Before(m.left) {
		return
	}
	if arrived := r.Level == m.to || (r.Level < m.to) == m.lowers; arrived || r.Taken.Sub(m.ended) >= o.Within {
		o.last.failed = !arrived
		if o.moving, o.arrival = nil, (Reading{}); arrived && !o.Level {
			o.arrival = r
		}
	}
}

// Steady passes over a contact's bounce just after a command has shown. It is for reports and alarms, and no command rests on it.
func (o *Output) Steady(r Reading, now time.Time) Reading {
	if a := o.arrival; r.Known && r.Taken.Sub(a.Taken) < bounceFor && now.Sub(a.Taken) < usualAge {
		r.Level = a.Level
	}
	return r
}

// Settling reports whether a close by name has shown too lately to be called done. Protection may yet open the breaker, and Steady may hide that it has.
func (o *Output) Settling(t *Task, r Reading, now time.Time) bool {
	closed := o.Sense == Contact && r.Known && o.Steady(r, now).Level == Closed
	held := r.Level == Closed && r.Taken.Sub(r.Turned) >= protectionTakes
	return t.closesByHand() && t.Stage == Done && o.last.task == t && now.Sub(o.last.ended) < BlindFor && closed && !held
}

// lowering reports whether the last command was a close, which the reading may be too old to show.
func (o *Output) lowering() bool { return o.moving != nil && o.moving.lowers }

// position hides a reading that a close may be about to change.
func (o *Output) position(v View) Reading {
	if o.Sense == Blind || (v.Position.Known && o.lowering() && (o.Level || v.Now.Sub(o.closed) < o.Within)) {
		return Reading{}
	}
	return v.Position
}

// current reports whether a reading was taken after a task came, and after the last command.
func (o *Output) current(t *Task, r Reading) bool {
	return !r.Taken.Before(t.Seen) && o.moving == nil && (o.command == nil || o.command == t)
}

// presumed reports whether the newest reading is as a task wants it, and no command of this gateway has gone against that since.
// A device that reports only changes gives no other.
func (o *Output) presumed(t *Task, r Reading) bool {
	return o.Sense == Contact && o.shows(t, r) && (o.moving == nil || o.moving.to == t.To)
}

// proves reports whether a reading that a task wants is of that task. Somebody may have switched since an older one.
// A latched coil may hold the value of an earlier command, though a crew has switched the breaker since.
func (o *Output) proves(t *Task, v View) bool {
	if o.Sense == Contact {
		return (o.current(t, v.Position) || (t.Over && o.presumed(t, v.Position))) && !o.mayBeUndone(t, v)
	}
	if t.closesByHand() && !v.Standby {
		return t.raised
	}
	sawItMove := !o.low.IsZero() && t.Seen.Sub(o.low) < o.Within
	// Only gateways say which event they propose for. Another agent may ask again because the breaker has been closed.
	done := func(other *Task) bool { return other.Stage == Done && !t.Stranger }
	return t.takesBack() || t.Accepted || (sawItMove && (v.Standby || t.Stage == Sent)) || slices.ContainsFunc(o.sameEvent(t), done)
}

// doubtsOpen reports whether a breaker is tripped though it last read open, since no newer reading comes and a trip can do no harm.
func (o *Output) doubtsOpen(t *Task, v View) bool {
	harmless := !o.Level && !o.Once
	overdue := v.Now.Sub(t.Seen) >= min(o.Within, t.End.Sub(t.Seen)/2)
	return harmless && !t.Accepted && (overdue || o.lowering())
}

// reopenSheds has the sheds in force tried again if the gateway's own close took after they were seen to be done.
func (o *Output) reopenSheds(v View) {
	for _, t := range slices.Backward(o.Tasks) {
		if t.Lowered {
			return
		}
		if t.Kind == Shed && t.Stage == Done && v.InForce(t.Order) && !o.Once {
			t.Stage = Due
		}
	}
}

// Lacks reports whether the output stands below a level. With no contact, it does unless its coil shows the level,
// an operator holds it there, or a shed for as much has been in force since some moment. That shed has its own alarms.
func (o *Output) Lacks(level float64, since time.Time, v View) bool {
	r := o.Steady(v.Position, v.Now)
	if o.Sense == Contact || r.Known && r.Level >= level || level <= o.Rest {
		return r.Known && r.Level < level
	}
	hold := o.Hold()
	return !slices.ContainsFunc(o.Tasks, func(t *Task) bool {
		return t.asks() && !t.takesBack() && t.To >= level && (t == hold || t.End.After(since) && !o.overtaken(t))
	})
}

// readsClosed is true of a breaker that has no contact, since nothing more will be known of it.
func (o *Output) readsClosed(v View) bool {
	r := o.Steady(o.position(v), v.Now)
	return o.Sense != Contact || (r.Known && r.Level == Closed)
}
