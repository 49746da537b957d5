package switchgear

import (
	"slices"
	"time"
)

const (
	spared       = "a dispatcher has spared it"
	openedByName = "a dispatcher has opened it by name, so only `qmesh close` closes it"
)

// Marks is what directives say of one breaker. The zero value stops nothing.
type Marks struct {
	// Spared is set if no dispatcher may trip it.
	Spared bool
	// Opened, unless it is 0, is the slot of the directive that has opened it.
	Opened uint64
}

// Stop adds what they say of a task to its lock.
func (m Marks) Stop(lock *Lock, t *Task) {
	switch {
	case m.Spared && t.Kind == Shed && t.Dispatched():
		lock.Halted = spared
	case m.Opened > 0 && t.takesBack() && (!t.Directive || t.Slot < m.Opened):
		lock.Halted = openedByName
	}
}

// Dispatched reports whether an order is a dispatcher's step or directive, and so goes by the feeder table alone.
func (o *Order) Dispatched() bool { return o.Step || o.Directive }

// mayYetShow allows for a contact that is slower than the file says, and for a device that queues its commands.
func (t *Task) mayYetShow(v View) bool {
	return (t.Stage == Sent || t.doubled) && v.Now.Sub(t.sent) < BlindFor
}

// mayBeUndone reports whether a task is a directive's, and an earlier command the other way may yet show. A load transfer goes on once it is done.
func (o *Output) mayBeUndone(t *Task, v View) bool {
	return t.Directive && (o.neverShown(v.Position) || slices.ContainsFunc(o.Tasks[:slices.Index(o.Tasks, t)], func(earlier *Task) bool {
		return earlier.To != t.To && (earlier.mayYetShow(v) || earlier.othersMayYetShow(t, v) || o.repeatMayShow(earlier, v) || o.unmovedSince(earlier))
	}))
}

// unmovedSince is neverShown by the state, for a command of an earlier process.
func (o *Output) unmovedSince(t *Task) bool {
	m := o.Mover
	return t.Stage == Sent && m != nil && m.Level != t.To && m.At.Before(t.Opened)
}

// repeatMayShow reports whether a device may still queue a second trip for a task. Only a close that has been seen to take rules that out.
func (o *Output) repeatMayShow(t *Task, v View) bool {
	byAnother := (v.Standby || old(t, v)) && t.Stage == Done && !t.prompt && t.End.After(t.Seen)
	took := func(later *Task) bool {
		return later.takesBack() && (later.Lowered || later.raised && (v.Standby || old(later, v)))
	}
	return t.Kind == Shed && (t.doubled || byAnother) && !slices.ContainsFunc(o.after(t), took)
}

// neverShown reports whether a command against a reading has left, and the breaker has not moved since. No time ends that doubt.
// A trip may follow a close that has not shown, and no close follows such a trip.
func (o *Output) neverShown(r Reading) bool {
	var sent time.Time
	if r.Level == Open {
		sent = o.closed
	} else if o.last.to == Open {
		sent = o.last.left
	}
	return !sent.IsZero() && !r.Switched.After(sent)
}

// othersMayYetShow is mayYetShow for another process: the closer until a later task came, or the one from which this has taken over.
func (t *Task) othersMayYetShow(later *Task, v View) bool {
	until := later.Seen
	if !v.Standby {
		until = v.Since
	}
	mayBeRepeated := t.Kind == Shed && !t.prompt
	unseen := (t.Stage != Done || mayBeRepeated) && !t.elsewhere() && !t.Refused && (v.Standby || old(t, v))
	neverShown := (t.Stage == Due || t.Stage == Sent || t.Trouble == fromBefore) && t.End.After(t.Seen) && !v.Position.Switched.After(t.Seen)
	return unseen && (neverShown || v.Now.Sub(until) < BlindFor && v.Latest.Sub(t.Expires) < BlindFor)
}

// ClosedForGood reports whether a breaker reads closed, and no directive that it has had can still trip it.
func (o *Output) ClosedForGood(v View) bool {
	mayTrip := func(t *Task) bool {
		inForce := (t.Stage == Due || t.Stage == Sent) && !t.Over && !o.overtaken(t)
		return t.Directive && t.Kind == Shed && (inForce || t.mayYetShow(v))
	}
	r := o.Steady(v.Position, v.Now)
	atRest := o.Sense == Contact && r.Known && r.Level == Closed && o.moving == nil && o.command == nil
	return atRest && !v.Standby && v.Now.Sub(v.Since) >= o.Within && !slices.ContainsFunc(o.Tasks, mayTrip)
}
