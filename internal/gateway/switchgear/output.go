package switchgear

import (
	"slices"
	"time"
)

// Sense is what shows where an output stands.
type Sense int

const (
	// Blind means that nothing does.
	Blind Sense = iota
	// Contact is a breaker's own status contact, or a level's read-back.
	Contact
	// Coil is the latched coil that trips the breaker. It shows that a command has arrived, and not a crew's switching.
	Coil
)

// Equipment is what the file declares of an output.
type Equipment struct {
	Sense Sense
	// Level is set for a set point. Rest is its level when nothing is shed, and Top the highest that any order asks for.
	Level     bool
	Rest, Top float64
	// Once is set if a second trip may do harm, and Toggles if the command that trips also closes. A stuck contact would have that one close, so it is never sent.
	Once, Toggles bool
	// Counted is set if a point counts a breaker's operations.
	Counted bool
	Missing Missing
	// Apart is set if a breaker is closed by another output than trips it.
	Apart bool
	// TripOnly is set if no order closes it here, and CloseOnly if none trips it. Other equipment may.
	TripOnly, CloseOnly bool
	// Unsigned is set if nothing says which way of a level sheds, so that each command counts as a close.
	Unsigned bool
	// Relayed is set if commands go to a broker, whose answer says nothing of the device.
	Relayed bool
	// Within is how long the equipment may take.
	Within time.Duration
}

// Reading is a look at an output's position. The zero value is an unknown position.
type Reading struct {
	Known bool
	Level float64
	// Absent is set if the device says that the point is not one that can be read.
	Absent bool
	// Taken is when it was asked for, and Changed when the point last gave another value than before.
	Taken, Changed time.Time
	// Switched is Changed and CountChanged without the mere hints, such as a restart of the device. Turned is when the contact itself last gave another value.
	Switched, Turned time.Time
	// Failed is when it last could not be read, and MaxAge how long the file lets a reading count.
	Failed time.Time
	MaxAge time.Duration
	// Interval lay between its last two valid readings.
	Interval time.Duration
	// Operations is the breaker's count of them, and Counted when that was asked for. That is zero if there is none to go by.
	Operations float64
	Counted    time.Time
	// CountChanged is when that last moved, or its device restarted and so may have counted back to the same.
	CountChanged time.Time
}

// Lock is what bars a task from outside. The zero value bars nothing.
type Lock struct {
	// Set names a lockout that has been set since the order was opened, however briefly, and Unseen one that may have been, in a long gap.
	// Unread names one that has no fresh reading.
	Set, Unseen, Unread string
	// Unsigned is why the operators' feeder table bars it, if it does.
	Unsigned string
	// Halted is why a directive does, and Unsure is set while one might.
	Halted string
	Unsure bool
}

// View is the world at one moment.
type View struct {
	Clocks
	Position Reading
	Lock     func(*Task) Lock
	// Lockout is nil if the output has none.
	Lockout *Lockout
	// Standby is set while another gateway is the output's closer. Since is when this one started, or last stood by.
	Standby bool
	Since   time.Time
	// Nameless is set while the gateway does not know whether it is the closer that its file names.
	Nameless bool
	// Meter is that of the question which sheds the output. It has seen nothing if the gateway only obeys.
	Meter Meter
	// AwaitsRestore is set if the gateway has no such meter, so that only a restore shows it the end of a sag.
	AwaitsRestore bool
	// Recovered is set once the gateway's own reading has asked for a restore of the output for so long that one should have been ordered.
	Recovered bool
	// Grid says whether the gateway's own meters let a task put load back.
	Grid func(*Task) Grid
}

// Output is one breaker or level. It is for one goroutine at a time.
type Output struct {
	Equipment
	// Tasks is sorted from the oldest order to the newest.
	Tasks []*Task
	// Permit is nil unless a shed of the mesh is known to have raised it.
	Permit *Permit
	// Forfeited is set when that ends unused, or meets a lockout. The caller clears it, and sees to it that no earlier state brings the permit back.
	Forfeited bool
	// Given is the most that a level may have been left with, or nil. PastUnread is set while the orders from before the start are wanted, and not known.
	Given      *float64
	PastUnread bool
	// Recorded, unless it is zero, is a date before the start from which Tasks has every command that has left.
	Recorded time.Time
	// Kept is set if the newest step of some authority keeps it open. That step may follow a release that has not worked.
	Kept bool
	// Mover is nil until a breaker has been seen.
	Mover *Mover
	// Trips outlasts a restart, as TripsToStore returns it.
	Trips Trips

	// armed is the permit that the last trip will earn, if the breaker is now seen to open. unarmed is what it was before that trip.
	armed, unarmed *Permit
	// command is the task whose attempt is under way, and left when its last packet did. closed is when a command that closes last ended.
	command      *Task
	left, closed time.Time
	// storing is set while that attempt waits for the disk.
	storing bool
	// moving is nil once the readings have caught up with the commands.
	moving *move
	// last is the last such command, whatever they show.
	last move
	// arrival is the reading that first showed a breaker's last command.
	arrival Reading
	// low is when it last read Rest.
	low time.Time
	// read is the date of a level's last reading, and written is set once this process has set it.
	read    time.Time
	written bool
}

// Take adds an order's task, unless the output has it. One that an edit of the file has changed starts anew.
func (o *Output) Take(t *Task) {
	at, found := slices.BinarySearchFunc(o.Tasks, t, func(a, b *Task) int { return a.Compare(b.Order) })
	if found && (o.Tasks[at].Kind != t.Kind || o.Tasks[at].To != t.To) {
		o.Tasks[at] = t
	} else if !found {
		o.Tasks = slices.Insert(o.Tasks, at, t)
	}
}

// after returns the tasks that are newer than one.
func (o *Output) after(t *Task) []*Task { return o.Tasks[slices.Index(o.Tasks, t)+1:] }

func (o *Output) overtaken(t *Task) bool {
	return slices.ContainsFunc(o.after(t), func(later *Task) bool { return later.overtakes(t) })
}

// watched returns the tasks that say where the output should be, newest first.
func (o *Output) watched() (tasks []*Task) {
	for i, t := range slices.Backward(o.Tasks) {
		if !t.elsewhere() && !slices.ContainsFunc(o.Tasks[i+1:], func(later *Task) bool { return later.replaces(t) }) {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// Needs reports whether an order still bears on the output. The caller may forget any other.
func (o *Output) Needs(order *Order) bool {
	is := func(t *Task) bool { return t != nil && t.Order == order }
	return is(o.Hold()) || is(o.lockedOut()) || is(o.newest((*Task).triedReserve)) || is(o.newest(func(t *Task) bool { return t.Step })) || is(o.command) || slices.ContainsFunc(o.watched(), is)
}

// Forget drops the task of an order.
func (o *Output) Forget(order *Order) {
	o.Tasks = slices.DeleteFunc(o.Tasks, func(t *Task) bool { return t.Order == order })
}

// Rerank follows a change of the orders' sequence.
func (o *Output) Rerank() {
	slices.SortFunc(o.Tasks, func(a, b *Task) int { return a.Compare(b.Order) })
}

// ForgetVoidDispatches drops the tasks of void steps and directives. A dispatcher's host gives anew what should stand of those.
func (o *Output) ForgetVoidDispatches() {
	o.Tasks = slices.DeleteFunc(o.Tasks, func(t *Task) bool {
		t.Over = t.Over || t.Void && t.Dispatched()
		return t.Void && t.Dispatched()
	})
}

// RaisedBy reports whether an order asks for the output to be shed.
func (o *Output) RaisedBy(order *Order) bool {
	return slices.ContainsFunc(o.Tasks, func(t *Task) bool {
		return t.Order == order && t.asks() && !t.takesBack() && !t.EndsEvent && t.To > o.Rest
	})
}

// Withdraw drops the task of an order, and reports true, unless it may have moved the output.
// A close that has found the output closed has not, and must not outrank the orders that stand.
func (o *Output) Withdraw(order *Order) bool {
	moved := slices.ContainsFunc(o.Tasks, func(t *Task) bool {
		return t.Order == order && (t.Stage == Sent || t.Stage == Done && (t.Lowered || !t.takesBack()))
	})
	if !moved {
		o.Forget(order)
	}
	return !moved
}

// showsRest reports whether a low reading means that the breaker is closed. A trip coil says nothing of a pulse or of another coil.
func (o *Output) showsRest() bool { return o.Sense == Contact || (!o.Once && !o.Apart) }

// shows reports whether the output reads as a task wants it.
func (o *Output) shows(t *Task, r Reading) bool {
	switch {
	case !r.Known, o.Level && r.Level > o.Top:
		return false
	case t.takesBack():
		return r.Level <= t.To && o.showsRest()
	case t.Kind == Set && !o.outbid(t), o.Unsigned:
		return r.Level == t.To
	}
	return r.Level >= t.To
}

// lowers reports whether a task's command would put load back.
func (o *Output) lowers(t *Task, r Reading) bool {
	switch {
	case t.takesBack(), o.Unsigned:
		return true
	case !o.Level:
		return false
	case r.Known && o.moving == nil:
		return r.Level > t.To
	}
	return (r.Known && r.Level > t.To) || o.mayExceed(t.To)
}

// old reports whether an order is from before this gateway became the output's closer. Another process may have carried it out.
func old(t *Task, v View) bool { return t.Seen.Before(v.Since) || t.Opened.Before(v.Date(v.Since)) }

// unrecorded reports whether a trip may have left for an order though its task does not say so.
func (o *Output) unrecorded(t *Task, v View) bool {
	return old(t, v) && (o.Recorded.IsZero() || t.Opened.Before(o.Recorded))
}

// sameEvent returns the other tasks of a task's event that go as far the same way.
func (o *Output) sameEvent(t *Task) (alike []*Task) {
	var event []*Task
	for _, next := range o.Tasks {
		if !next.asks() {
			continue
		}
		if n := len(event); n > 0 && (next.takesBack() != event[n-1].takesBack() || !next.Follows(event[n-1].Order)) {
			if slices.Contains(event, t) {
				break
			}
			event = nil
		}
		event = append(event, next)
	}
	if !slices.Contains(event, t) {
		return nil
	}
	return slices.DeleteFunc(event, func(other *Task) bool { return other == t || other.To < t.To })
}

// Observe takes in a look at the equipment. It comes before Next, and at least once a second.
func (o *Output) Observe(v View) {
	o.followMove(v.Position)
	r := o.position(v)
	if r.Known && r.Level <= o.Rest {
		if o.Sense == Contact && o.closed.After(o.low) {
			o.reopenSheds(v)
		}
		o.low = v.Now
	}
	o.followPermit(v)
	o.followMover(v)
	o.noteGiven(v)
	o.followTrips(v)
	for _, t := range o.Tasks {
		if t.elsewhere() || t.Stage == Done || t == o.command {
			continue
		}
		o.inherit(t, v)
		t.raised = t.raised || (r.Known && r.Level > t.To)
		t.met = t.met || (o.presumed(t, r) && o.command == nil)
		if o.shows(t, r) && o.proves(t, v) {
			t.Stage, t.Trouble, t.prompt = Done, "", v.Now.Sub(v.OpenedAt(t.Order)) < o.Within
			o.takeByName(t, v)
		} else if t.Stage == Due && !o.overtaken(t) {
			if o.bar(t, v); t.takesBack() && v.Left(t.Order) > 0 && o.awaitsCalm(t, v) {
				t.awaited = v.Now
			}
		}
	}
	for _, t := range o.Tasks {
		if pulsed := o.Once && t.Stage == Done && r.Known && r.Level < t.To && r.Taken.Sub(t.sent) < o.Within; pulsed {
			t.Stage = Sent
		}
		t.Leaving = t.Leaving && (t == o.command || o.moving != nil || !r.Known)
		t.Undone = t.Undone || (t.Stage == Done && r.Known && !o.shows(t, r) && o.free(t, v))
	}
}

// inherit counts what was sent in an event for its other proposals too, where nothing would show a second command to be needed.
func (o *Output) inherit(t *Task, v View) {
	if t.Kind != Shed || t.Stage != Due || (o.Sense != Blind && !o.Once) {
		return
	}
	for _, other := range o.sameEvent(t) {
		if other == o.command {
			continue
		}
		arrived := other.Accepted && (o.Level || !o.Relayed)
		spent := o.Once && (other.Stage == Sent || other.Stage == Done)
		if spent && t.Stranger && o.Sense == Coil {
			t.Stage, t.Trouble = Barred, sentBefore
			return
		}
		if arrived || spent {
			t.Stage, t.Accepted, t.Trouble, t.sent = Sent, other.Accepted, other.Trouble, other.sent
			return
		}
		if o.Once && !v.Standby && o.unrecorded(other, v) {
			t.Stage, t.Trouble = Barred, fromBefore
			return
		}
	}
}

// Closes reports whether a task's command would put load back, and so needs the lockout to be clear.
func (o *Output) Closes(t *Task, v View) bool {
	return o.lowers(t, o.position(v)) && (t.Kind != Shed || o.Unsigned)
}
