package switchgear

import "time"

const (
	haltedOrder = "it is from before the last resume, or of a shed from before that. It takes a new order by hand"
	stoppedTrip = "a stand-down has come since it was ordered"
	haltUnknown = "this gateway has not read all directives yet, so it may have been told to stand down"
)

// Halt is what stand-downs say, in all the authorities that a gateway obeys. The zero value stops nothing.
type Halt struct {
	// By names those who have given one that stands, or is empty.
	By string
	// Unsure is set while one may be unread.
	Unsure bool
	// Stopped is the date of the last stand-down, and Resumed that of the last resume.
	Stopped, Resumed time.Time
}

// Haltable reports whether a stand-down stops a task. It stops all but the trips for a sag, and those that a person has just ordered.
func (o *Output) Haltable(t *Task, v View) bool {
	return o.Closes(t, v) || (t.Step && !t.begins()) || (t.EndsEvent && !t.InPerson())
}

// Stop adds what stand-downs say of a task to its lock.
func (h Halt) Stop(lock *Lock, o *Output, t *Task, v View) {
	switch {
	case !o.Haltable(t, v):
		if t.Dispatched() && t.Opened.Before(h.Stopped) {
			lock.Halted = stoppedTrip
		}
	case h.By != "":
		lock.Halted = "a stand-down by " + h.By + " has stopped it. After a resume, it takes a new order by hand" // A task keeps this past the resume.
	case o.rootOf(t).Before(h.Resumed):
		lock.Halted = haltedOrder
	default:
		lock.Unsure = h.Unsure
	}
}

// rootOf returns the date of what a task goes back to: a step's order, or the shed that gateways restore, whichever way that has switched.
func (o *Output) rootOf(t *Task) time.Time {
	switch {
	case t.Step:
		return t.Began
	case t.Kind == Restore && !t.ByHand && o.Permit != nil && o.Permit.Shed.Before(t.Opened):
		return o.Permit.Shed
	case t.putsBack() && !t.ByHand && o.closedForAShed() && o.Mover.Order.Before(t.Opened):
		return o.Mover.Order
	}
	return t.Opened
}
