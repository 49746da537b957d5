package switchgear

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// What can be wrong with an output's order, from the worst.
const (
	// Missed means that the order has not been seen to take, though it should have by now.
	Missed = "missed"
	// Mismatched means that it had taken, and the output has moved since.
	Mismatched = "mismatched"
	// HeldBack means that it may not be sent.
	HeldBack = "held_back"
	// Unconfirmed means that its command was accepted, and nothing can show whether it took.
	Unconfirmed = "unconfirmed"
	// Conflicting means that another authority asked for something else. It can come on top of the others.
	Conflicting = "conflicting"
)

const (
	// watchFor is how long after its order's expiry an output is still watched, if the event is over.
	watchFor = time.Hour
	// OverdueAfter is how long a restore may be due before its lack is an alarm.
	OverdueAfter = 2 * time.Minute
	// stepWait is how long a step's trip may be in line. After an outage the voters first close its rounds.
	stepWait = 8 * time.Second
	// conflictShown is the least time for which a conflict is reported, so that it is scraped however brief its orders are.
	conflictShown = 30 * time.Second
)

// Alarm is what is wrong with a task. Its Kind is empty if nothing is.
type Alarm struct {
	Task      *Task
	Kind, Why string
}

// Alarm returns the worst that is wrong with the output's orders.
func (o *Output) Alarm(v View) (worst Alarm) {
	rank := func(kind string) int {
		return slices.Index([]string{Missed, Mismatched, HeldBack, Unconfirmed, ""}, kind)
	}
	for _, t := range o.watched() {
		if kind, why := o.trouble(t, v); rank(kind) < rank(worst.Kind) {
			worst = Alarm{t, kind, why}
		}
	}
	return worst
}

// Watching reports whether the output's position is of use now.
func (o *Output) Watching(v View) bool {
	return v.Standby || o.Permit != nil || slices.ContainsFunc(o.watched(), func(t *Task) bool { return !released(t, v) })
}

func released(t *Task, v View) bool {
	return !v.Meter.InEvent() && (v.Earliest.Sub(t.Expires) > watchFor || t.Void && v.Now.Sub(t.End) > watchFor)
}

func (o *Output) trouble(t *Task, v View) (kind, why string) {
	r, over := o.Steady(o.position(v), v.Now), v.Left(t.Order) == 0
	clearAlready := o.Sense == Coil && t.ByHand && !t.raised
	unseen := o.Sense == Blind || (o.Once && o.Sense != Contact) || (t.Lowered && (clearAlready || !o.showsRest())) || (o.Level && r.Absent)
	switch {
	case released(t, v), o.needless(t), o.leftOpen(t), over && o.outlived(t):
		return "", ""
	case t.Stage == Done:
		if r.Known && !o.shows(t, r) && !t.Undone && !o.free(t, v) && !o.movedOn(t) {
			return Mismatched, "it had taken, and has moved since"
		}
		if o.stranded(t, v) {
			return Missed, "the sag is long over, and no restore has been ordered. See whether a gateway that proposes is running"
		}
		return "", ""
	case v.Early(t.Order):
		return HeldBack, "it is dated ahead of this machine's clock"
	case o.presumed(t, r):
		return "", ""
	case t.Ageless && t.Stage == Due && !t.takesBack():
		return o.late(t, v, "it is from before a boot, and no voter that has run since has told its age")
	case t.Stage == Barred && t.Trouble == fromBefore && over && !o.Closes(t, v):
		return Missed, t.Trouble
	case t.Stage == Barred && t.Trouble == leftToAPerson:
		return "", ""
	case t.Stage == Barred:
		return HeldBack, t.Trouble
	case t.Stage == Sent && unseen && t.Accepted:
		return Unconfirmed, "nothing shows its position"
	case t.Stage == Sent && t != o.command && o.CameBack(t, r):
		return o.late(t, v, "it has moved since the command, and is open again. It may have closed onto a fault")
	case t.Stage == Sent && t != o.command && o.stirred(t, r):
		return o.late(t, v, "its count of operations has moved since the command, and it still reads open")
	case t.Stage == Sent && t != o.command:
		return o.late(t, v, cmp.Or(t.Trouble, "it has not been seen to move since the command"))
	case v.Standby && unseen:
		return Unconfirmed, "it is left to another gateway, and nothing shows its position"
	case o.overtaken(t):
		return Missed, "a newer order came before it could be sent"
	case o.notOursToOpen(t) != "":
		return o.late(t, v, "its position is unknown")
	case v.Lock(t).Unsure && (over || v.Now.Sub(t.Seen) > o.Within):
		return HeldBack, haltUnknown
	case o.lowers(t, r):
		return o.closeTrouble(t, v)
	case v.Lock(t).Unread != "":
		return HeldBack, "its lockout " + v.Lock(t).Unread + " cannot be read"
	case v.Standby && o.inLine(t) && (over || v.Now.Sub(t.Seen) >= stepWait):
		return Missed, "it was left to the first gateway, and has not been seen to take"
	case over:
		return Missed, cmp.Or(t.Trouble, "it expired before it could be sent")
	case o.inLine(t) && v.Now.Sub(t.Seen) < stepWait:
		return "", ""
	case o.inLine(t) && t.Stage == Due:
		return Missed, cmp.Or(t.Trouble, "the voters have not said that its order still stands")
	}
	return o.late(t, v, cmp.Or(t.Trouble, "nothing shows that a command has arrived"))
}

// CameBack reports whether a breaker has closed on a task's command, and is open again. A count may move well ahead of its contact.
// One that has stayed closed for a while has not come back.
func (o *Output) CameBack(t *Task, r Reading) bool {
	held := t.Stage == Done && r.Switched.Sub(o.last.left) > BlindFor
	return !held && o.stirred(t, r) && (r.Turned.After(o.last.left) || r.Taken.Sub(r.Switched) >= 2*o.Within)
}

// stirred reports whether a breaker reads open though its contact or its count has moved since a task's close left.
func (o *Output) stirred(t *Task, r Reading) bool {
	return !o.Level && t.Lowered && o.last.task == t && r.Known && r.Level == Open && r.Switched.After(o.last.left)
}

// stranded reports whether a task is gateways' shed that alone keeps load off, though its restore is overdue.
func (o *Output) stranded(t *Task, v View) bool {
	alone := t.Kind == Shed && !t.ByHand && !t.EndsEvent && v.Recovered && t == o.Newest() && o.Hold() == nil && o.StepHold() == nil
	return alone && v.Now.Sub(t.End) > OverdueAfter && (o.Permit != nil || o.Mover != nil && o.Mover.By == BySag && o.Mover.Level == Open)
}

// inLine reports whether a step's first command waits for the voters' word, or behind other commands.
func (o *Output) inLine(t *Task) bool {
	unsent := t.Stage == Due || (t == o.command && t.before == Due)
	return t.Step && unsent && (t.waits || t.Trouble == "")
}

// free reports whether others may undo a task: it is gateways' shed and its event is over, or an order has come that only others can carry out.
func (o *Output) free(t *Task, v View) bool {
	overtakenBy := func(kind Kind) bool {
		return slices.ContainsFunc(o.after(t), func(later *Task) bool { return later.Kind == kind && later.overtakes(t) })
	}
	if t.takesBack() {
		return o.CloseOnly && t.ByHand && overtakenBy(ShedsOthers)
	}
	restored := slices.ContainsFunc(o.after(t), func(later *Task) bool { return later.EndsEvent && !later.Refused })
	eventOver := v.Left(t.Order) == 0 && !v.Meter.InEvent() && !t.ByHand && (restored || t.EndsEvent || !v.AwaitsRestore)
	return eventOver || (o.TripOnly && overtakenBy(RestoresOthers))
}

// outlived reports whether a task is gateways' shed, and that of a later event has taken.
func (o *Output) outlived(t *Task) bool {
	return t.Kind == Shed && !t.ByHand && slices.ContainsFunc(o.after(t), func(later *Task) bool {
		return later.Kind == Shed && later.Stage == Done && !later.ByHand && !later.Follows(t.Order)
	})
}

// leftOpen reports whether a restore has nothing to do, since another shed's own restore will close the output.
func (o *Output) leftOpen(t *Task) bool {
	cameBeforeTheTrip := t.Kind == Restore && t.Stage == Done && !t.InPerson() && o.Hold() != nil
	return !t.Lowered && !t.Refused && (o.keptOpen(t) || cameBeforeTheTrip)
}

// late is Missed, once the equipment has had its time.
func (o *Output) late(t *Task, v View, why string) (kind, _ string) {
	allowed := o.Within + tryEvery
	if v.Standby {
		allowed += o.Within
	}
	waited := v.Now.Sub(t.Seen)
	if t.Lowered {
		waited = v.Now.Sub(t.sent)
	} else if t.Step && !t.firstSent.IsZero() { // The alarm has another feeder opened in its place.
		waited = v.Now.Sub(t.firstSent)
	}
	if waited > allowed || (t.Trouble != "" && (!t.Step || t.Lowered)) {
		return Missed, why
	}
	return "", ""
}

func (o *Output) closeTrouble(t *Task, v View) (kind, why string) {
	over, unknown := v.Left(t.Order) == 0, o.Sense == Contact && !v.Position.Known
	patient := !over && (v.Now.Sub(t.Seen) <= o.Within || !o.awaitsCalm(t, v) && v.Now.Sub(t.awaited) <= o.Within)
	switch forbidden, lock := o.forbids(t, v), v.Lock(t); {
	case t.Kind == Shed && o.Sense == Blind && len(o.sameEvent(t)) > 0, v.Standby && !over, t == o.command && patient:
		return "", ""
	case v.Standby:
		return HeldBack, "it was left to the gateway that closes, and has not been seen to take"
	case unknown && patient, o.closing(t, v):
		return "", ""
	case unknown && !o.Level:
		return HeldBack, "its position is unknown"
	case forbidden == duringSag && !over && !t.InPerson(), patient && (forbidden == meterUnread || forbidden == oldPosition):
		return "", ""
	case forbidden != "":
		return HeldBack, forbidden
	case lock.Unread != "":
		return HeldBack, "its lockout " + lock.Unread + " cannot be read"
	case t.Trouble != "" && !t.waits:
		return Missed, t.Trouble
	case !over && o.awaitsExpiry(t, v), patient:
		return "", ""
	case t.waits || !over:
		return HeldBack, cmp.Or(t.Trouble, "a newer order may have been saved, and the authorities have not said")
	}
	return Missed, "it expired before it could be sent"
}

// closing reports whether the close of another order is on its way.
func (o *Output) closing(t *Task, v View) bool {
	return t.takesBack() && (o.command != nil && o.command != t || !o.closed.IsZero() && v.Now.Sub(o.closed) < o.Within)
}

// needless reports whether a gateways' restore finds nothing here that an order has shed, or nothing that an earlier one has not dealt with.
func (o *Output) needless(t *Task) bool {
	if t.Kind != Restore || t.ByHand || t.Refused || t.Lowered || o.Permit != nil {
		return false
	}
	for _, earlier := range slices.Backward(o.Tasks[:slices.Index(o.Tasks, t)]) {
		if earlier.asks() && (earlier.Stage == Sent || earlier.Stage == Done || !earlier.takesBack()) {
			return earlier.To <= t.To
		}
	}
	return o.Sense != Contact || !o.low.IsZero() // What has been open since the start may have been shed by an order that is forgotten.
}

// movedOn reports whether a later order has moved the output, though it does not replace this one.
func (o *Output) movedOn(t *Task) bool {
	return slices.ContainsFunc(o.after(t), func(later *Task) bool {
		mayUndo := later.ByHand || later.Kind != Restore || !t.ByHand
		return mayUndo && !later.elsewhere() && !later.Refused && later.To != t.To && (later.Stage == Sent || later.Stage == Done)
	})
}

// Conflict returns the newest order for the output if another authority's, in force with it, asked for something else.
func (o *Output) Conflict(v View) Alarm {
	var newest *Task
	for _, t := range slices.Backward(o.Tasks) {
		if t.Void || !t.asks() {
			continue
		}
		if newest == nil {
			newest = t
			continue
		}
		rivals := t.Authority != newest.Authority && !newest.Opened.After(t.Expires) && t.To != newest.To && newest.overtakes(t)
		ends := slices.MaxFunc([]time.Time{t.Expires, newest.Expires, newest.Opened.Add(conflictShown)}, time.Time.Compare)
		if rivals && v.Own.Before(ends) {
			return Alarm{newest, Conflicting, fmt.Sprintf("authority %q ordered %q in slot %d", t.Authority, t.Winner, t.Slot)}
		}
		if t.To != newest.To {
			break
		}
	}
	return Alarm{}
}

// Confirmed returns the newest task that the output has shown, or nil.
func (o *Output) Confirmed() *Task {
	for _, t := range o.watched() {
		if t.Stage == Done {
			return t
		}
	}
	return nil
}

// Outranks reports whether a task says where the output should be, whatever older orders asked.
func (t *Task) Outranks() bool { return !t.Void && !t.Refused && (!t.elsewhere() || !t.OnlyAdds()) }
