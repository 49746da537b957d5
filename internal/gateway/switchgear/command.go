package switchgear

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// tryEvery is the pause after a trip that did not leave.
const tryEvery = 250 * time.Millisecond

// Why a task is barred.
const (
	fromBefore = "it is from before this gateway took the output over, so it may have been carried out already"
	noOperator = "only an operator may order this, and its proposer is none for this output. See mesh.operators, and a dispatcher's groups"
	sentBefore = "its coil may be a pulse, and has had one for an order that is still in force. Nothing shows whether the breaker is still open"
	oneCommand = "one command both trips and closes it, so the gateway leaves it alone"
	heldOpen   = "an operator's shed holds it, so this order could not close it again"
)

// Command is an attempt that is called for.
type Command struct {
	*Task
	// Closes is set if it puts load back. The output's state must then be on disk after Begin, before it leaves.
	Closes bool
	// The authorities are asked for any order since News that the output lacks. Only with Urgent does it leave without their answer.
	News   time.Time
	Urgent bool
}

// Result is what became of an attempt.
type Result int

const (
	// Untouched means that the command did not leave, or was refused.
	Untouched Result = iota
	// NoNews means that it did not leave, since a newer order could not be ruled out.
	NoNews
	// Unanswered means that it may have been carried out.
	Unanswered
	// Accepted means that the device or broker has taken it.
	Accepted
)

// bar ends a task that must never be sent.
func (o *Output) bar(t *Task, v View) {
	lock := v.Lock(t)
	switch {
	case t.Refused:
		t.Trouble = noOperator
	case o.Toggles:
		t.Trouble = oneCommand
	case lock.Unsigned != "":
		t.Trouble = lock.Unsigned
	case lock.Halted != "" && lock.Set == "" && lock.Unseen == "":
		t.Trouble = lock.Halted
	case lock.Set != "":
		t.Trouble, t.LockedOut = "its lockout "+lock.Set+" is set, or has been since the order was opened", t.takesBack()
	case lock.Unseen != "":
		t.Trouble, t.LockedOut = "its lockout "+lock.Unseen+" was not read for "+BlindFor.String()+", and may have been set", t.takesBack()
	case t.Step && t.Kind == Shed && o.Hold() != nil:
		t.Trouble = heldOpen
	case o.notOursToOpen(t) != "" && o.readsClosed(v):
		t.Trouble = o.notOursToOpen(t)
	case v.Standby, o.withheld(t):
		return
	case o.Once && o.unrecorded(t, v), old(t, v) && o.Closes(t, v):
		t.Trouble = fromBefore
	case o.movedByOthers(t, v) && (o.Level || (o.Permit == nil && o.armed == nil)):
		t.Trouble = movedSince
	default:
		return
	}
	t.Stage = Barred
	if p := o.Permit; p != nil && t.takesBack() && !t.Refused && t.Opened.After(p.Shed) && t.Opened.After(p.HeldBack) {
		p.Manual, p.HeldBack = true, t.Opened
	}
}

func (o *Output) live(t *Task, v View) bool {
	return !o.Toggles && !t.elsewhere() && !t.Refused && (t.Stage == Due || t.Stage == Sent) && v.InForce(t.Order) && !o.overtaken(t)
}

// shedToSend leaves a dispatcher's trip to the closer, which would have no permit to end that turn. The dispatcher's host can take another feeder.
func (o *Output) shedToSend(v View) *Task { return o.shedInForce(v, !v.Standby) }

// shedInForce returns the task that asks for most, of those that would raise the output.
func (o *Output) shedInForce(v View, withSteps bool) (most *Task) {
	for _, t := range o.Tasks {
		raises := (withSteps || !t.Dispatched()) && o.live(t, v) && !t.Lowered && !o.lowers(t, o.position(v))
		if raises && (most == nil || cmp.Or(cmp.Compare(t.To, most.To), cmp.Compare(readiness(t, v), readiness(most, v))) >= 0) {
			most = t
		}
	}
	return most
}

// readiness ranks the sheds that ask for as much, so that none waits behind one that is locked, or behind a step that needs the voters' word.
func readiness(t *Task, v View) int {
	switch {
	case v.Lock(t) != Lock{}:
		return 0
	case t.Step:
		return 1
	}
	return 2
}

// Next returns the command that is called for now, if any.
func (o *Output) Next(v View) (Command, bool) {
	if t := o.shedToSend(v); t != nil {
		return tripFor(t, v), o.mayTrip(t, v) && o.tripIsDue(t, v)
	}
	for _, t := range slices.Backward(o.Tasks) {
		if t.Stage == Due && o.mayClose(t, v) && v.Now.Sub(t.failed) >= o.Within/2 {
			c := Command{Task: t, Closes: true, News: t.Opened}
			if t.Kind == Restore && o.Permit != nil && !t.InPerson() {
				c.News = o.Permit.Shed
			}
			return c, true
		}
	}
	return Command{}, false
}

// tripFor returns a shed's command. A step's is urgent only if it begins an order and its round has just ended.
// Any other's order may have been replaced, even in an earlier slot, and the dispatcher's host makes up for a trip that waits.
func tripFor(t *Task, v View) Command {
	switch {
	case !t.Step:
		return Command{Task: t, News: t.Opened, Urgent: true}
	case t.begins():
		return Command{Task: t, News: t.Opened, Urgent: v.Left(t.Order) > step.ValidFor-time.Second}
	}
	return Command{Task: t, News: t.Opened.Add(-min(t.Opened.Sub(t.Began), step.Lapse))}
}

func (o *Output) mayTrip(t *Task, v View) bool {
	r := o.position(v)
	switch {
	case !o.live(t, v), o.lowers(t, r), v.Lock(t) != Lock{}, o.notOursToOpen(t) != "":
		return false
	case o.Level && cmp.Or(o.shedToSend(v), t).To > t.To: // Another gateway may have written that already.
		return false
	case o.Sense == Contact && o.shows(t, r) && !o.doubtsOpen(t, v):
		return false
	case v.Standby:
		return !o.Once && (r.Known || !o.Level)
	}
	return !o.Once || !o.unrecorded(t, v)
}

// tripIsDue paces the trips of one order.
func (o *Output) tripIsDue(t *Task, v View) bool {
	r := o.position(v)
	// A reading is worth a short wait after a start, and before a level is written.
	awaited := min(o.Within, t.End.Sub(t.Seen)/2)
	if !r.Known && o.Sense == Contact && (v.Now.Sub(v.Since) < awaited || (o.Level && v.Now.Sub(t.Seen) < awaited/2)) {
		return false
	}
	// Several gateways may propose at once, and a breaker takes its time.
	for _, other := range o.Tasks {
		if other.To >= t.To && !other.Lowered && other.sent.After(o.closed) && v.Now.Sub(other.sent) < o.Within && (other == t || !t.ByHand) {
			return false
		}
	}
	switch {
	case v.Now.Sub(t.failed) < tryEvery, v.Standby && v.Now.Sub(t.Seen) < o.Within:
		return false
	case t.Stage == Due:
		return true
	case o.Once:
		return false
	case r.Known && r.Level < t.To:
		return r.Taken.After(t.sent) || o.Relayed
	}
	return !o.Level && (!t.Accepted || o.Relayed)
}

// Repeats reports whether a trip would be sent again until it shows. A level is not written twice without a reading.
func (o *Output) Repeats(v View) bool {
	return o.Sense == Contact && !o.Once && (!o.Level || v.Position.Known)
}

// Allowed reports whether a command may still leave. It is asked again just before the first byte.
func (o *Output) Allowed(c Command, v View) bool {
	if c.Closes {
		return o.mayClose(c.Task, v)
	}
	return o.mayTrip(c.Task, v) && (!c.Urgent || tripFor(c.Task, v).Urgent) && !o.probes(c.Task)
}

// recorded reports whether a task's trips are stored before they leave, so that a crash does not hide who has opened the breaker.
func (o *Output) recorded(t *Task) bool { return t.stepTrips() && o.Sense == Contact }

// probes reports whether an attempt only finds out if the device can be reached again.
// It is not stored, or a crew's opening on a dead line would pass for it. So it sends nothing, and the next one does.
func (o *Output) probes(t *Task) bool { return o.recorded(t) && t.unreached }

// Begin notes that a command may leave from now on.
func (o *Output) Begin(c Command) {
	t := c.Task
	t.Leaving, t.wasLeaving = t.Leaving || o.recorded(t) && !o.probes(t), t.Leaving
	o.command, o.unarmed, o.left, o.storing = t, o.armed, time.Time{}, t.Leaving
	if t.before = t.Stage; t.Stage == Due {
		t.Stage, t.Lowered = Sent, c.Closes
	}
}

// Stored notes that a command which is Leaving waits for the disk no longer.
func (o *Output) Stored() { o.storing = false }

// Leave notes that one of its packets is about to.
func (o *Output) Leave(c Command, v View) {
	if o.left.IsZero() && !c.Closes {
		o.arm(c.Task, v)
	}
	o.left = v.Now
}

// End notes what became of an attempt, whether or not it had begun. Trouble is empty if the command was accepted.
func (o *Output) End(c Command, result Result, trouble string, v View) {
	t := c.Task
	begun := o.command == t
	if o.command, t.waits = nil, result == NoNews; t.Stage == Due || t.Stage == Sent {
		t.Trouble = trouble
	}
	if result == Untouched || result == NoNews {
		if t.failed = v.Now; begun {
			t.Stage, t.Lowered, t.Leaving, o.armed = t.before, false, t.wasLeaving, o.unarmed
			t.unreached = result == Untouched && trouble != "" && o.left.IsZero()
		}
		return
	}
	t.firstSent, t.sent, t.Accepted = cmp.Or(t.firstSent, v.Now), v.Now, t.Accepted || result == Accepted
	if o.armed != nil {
		o.armed.sent = v.Now
	}
	o.moving = &move{task: t, to: t.To, lowers: c.Closes, left: o.left, ended: v.Now}
	t.doubled, o.last = o.last.to == t.To && v.Now.Sub(o.last.ended) < BlindFor, *o.moving
	if !o.Level && o.Sense != Contact {
		o.noteMover(t, UnknownHand, t.To, v)
	}
	if c.Closes {
		o.closed = v.Now
		o.spend(t, v)
	}
	if o.Level && (!c.Closes || result == Accepted) {
		o.Given, o.written = new(t.To), true
	}
}

// WantsAgain returns the newest order of a question if another like it could do at once what it has not: it is a restore that has expired unfinished, or a shed that has been undone.
func (o *Output) WantsAgain(question string, v View) *Order {
	for _, t := range o.watched() {
		if t.Question != question || t.ByHand && t.takesBack() || v.Standby && t.takesBack() {
			continue
		}
		kind, _ := o.trouble(t, v)
		over := v.Left(t.Order) == 0
		switch {
		case t.Kind == Restore && over && t.Stage == Due && !o.overtaken(t) && o.forbids(t, v) == "" && v.Lock(t) == Lock{}:
			return t.Order
		case t.takesBack(), o.Once && t.Stage != Due, o.overtaken(t):
		case kind == Mismatched, t.putsBack() && kind == Missed && over:
			return t.Order
		}
		break
	}
	return nil
}

// Withdrawn reports whether an attempt that is under way should be given up, since a newer order stands or its own has ended.
// A step's trip or a close that still waits for the voters' word, or for the disk, also makes way for a trip that need not.
func (o *Output) Withdrawn(c Command, v View) bool {
	inTheWay := c.stepTrips() && readiness(cmp.Or(o.shedToSend(v), c.Task), v) > readiness(c.Task, v)
	inTheWay = inTheWay || (c.Closes && o.shedToSend(v) != nil)
	waits := c.Task != o.command || o.storing || (c.Closes && o.left.IsZero())
	return o.overtaken(c.Task) || c.Stage == Barred || ((v.Left(c.Order) == 0 || inTheWay) && waits)
}

// Busy reports whether an order in force has yet to take.
func (o *Output) Busy(v View) bool {
	return slices.ContainsFunc(o.Tasks, func(t *Task) bool { return o.live(t, v) })
}
