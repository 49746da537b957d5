package switchgear

import (
	"slices"
	"time"
)

// The mesh undoes only its own move. What a person has switched stands until a person or a sag changes it.

// Why a task may not undo a breaker's last move.
const (
	closedByAPerson = "a person has closed it since its order began"
	leftToAPerson   = "a person has closed it, so no restore opens it"
	notOurReserve   = "no sag was seen to close it, or it may have been switched since. It takes a person to open it"
)

// Hand is who has moved a breaker.
type Hand string

const (
	// UnknownHand means that it may have been the mesh, or anybody else.
	UnknownHand Hand = ""
	// BySag is gateways' order, which trips a feeder or closes a reserve.
	BySag Hand = "sag"
	// ByOperator is the same order given by hand.
	ByOperator Hand = "operator"
	// ByRestore is an order that puts back what those have moved.
	ByRestore Hand = "restore"
	// ByStep is a dispatcher's order for an amount, whichever way it switches.
	ByStep Hand = "step"
	// ByName is a person's command for this one breaker. It takes the breaker even if that stood so already.
	ByName Hand = "name"
	// ByOther is no command of the mesh: SCADA, a crew or protection.
	ByOther Hand = "other"
)

func (t *Task) hand() Hand {
	switch {
	case t.Step:
		return ByStep
	case t.Named, t.Directive, t.closesByHand() && !t.Reserve:
		return ByName
	case t.EndsEvent, t.Kind == Restore:
		return ByRestore
	case t.ByHand:
		return ByOperator
	}
	return BySag
}

// Mover is who has put a breaker where it was last seen. It outlasts a restart.
type Mover struct {
	By    Hand    `json:"by,omitempty"`
	Level float64 `json:"level"`
	// At is the date by which that had happened, and Order that of the order, if it was one.
	At    time.Time `json:"at"`
	Order time.Time `json:"order,omitzero"`
	// The rest is kept only while a shed has a reserve closed. Doubted is set once that may have been opened and closed unseen.
	Doubted bool `json:"doubted,omitempty"`
	// Seen is a recent time, since the machine's boot, at which it read so. Operations is its count of them.
	Seen       time.Duration `json:"seen,omitempty"`
	Operations *float64      `json:"operations,omitempty"`

	// noted is when this process saw the move, or zero. read is set once it has seen the breaker at all.
	noted time.Time
	read  bool
}

func (o *Output) noteMover(t *Task, by Hand, level float64, v View) {
	o.Mover = &Mover{By: by, Level: level, At: v.Latest, Seen: v.Up, noted: v.Now, read: true}
	if t != nil {
		o.Mover.By, o.Mover.Order = t.hand(), t.Opened
	}
}

// followMover takes a look at the contact. A breaker that has none goes by its commands.
func (o *Output) followMover(v View) {
	r, m := o.Steady(v.Position, v.Now), o.Mover
	if m != nil && m.At.After(v.Latest) { // A clock was ahead.
		m.At = v.Latest
	}
	switch {
	case o.Level, o.Sense != Contact, !r.Known:
	case m == nil || m.Level != r.Level:
		t, otherwise := o.causeOf(r.Level, v)
		o.noteMover(t, otherwise, r.Level, v)
		o.Mover.Doubted = o.closedForAShed() && t == o.last.task && o.last.failed // A crew may have done what the command could not.
	default:
		if m.read = true; o.closedForAShed() {
			m.watch(r, o.Equipment, v)
		}
	}
}

// causeOf returns the task that has just brought the breaker to a level, or else who may have.
func (o *Output) causeOf(level float64, v View) (_ *Task, otherwise Hand) {
	before := o.Mover
	unshown := o.last.task != nil && o.last.to == level && (before == nil || o.last.ended.After(before.noted))
	switch {
	case o.command != nil && !o.left.IsZero() && o.command.To == level:
		return o.command, UnknownHand
	case unshown && v.Now.Sub(o.last.ended) < BlindFor:
		return o.last.task, UnknownHand
	case unshown && o.last.task.Step && o.last.lowers && !o.last.failed: // This is the first reading since its close.
		return o.last.task, UnknownHand
	case before == nil || !before.read:
		return o.causeBeforeTheStart(level)
	}
	for _, t := range slices.Backward(o.Tasks) {
		anothers := v.Standby || (t.Kind == Shed && !t.Dispatched()) // A second gateway trips too.
		if anothers && t.To == level && t.Stage != Done && t.asks() && v.Now.Sub(t.End) < BlindFor {
			return t, UnknownHand
		}
	}
	if unshown {
		return nil, UnknownHand
	}
	return nil, ByOther
}

// causeBeforeTheStart goes by the state. A close is on record before it leaves. So is a step's trip, on a sound disk, and a sag's never is.
// A task that was done before the breaker last stood otherwise has made its one move.
func (o *Output) causeBeforeTheStart(level float64) (_ *Task, otherwise Hand) {
	t := o.newest(func(t *Task) bool { return t.Lowered || t.Accepted || t.Leaving })
	switch {
	case t != nil && t.To == level && !t.Undone && (o.Mover == nil || t.Stage != Done && t.Expires.After(o.Mover.At)):
		return t, UnknownHand
	case o.Mover != nil && level == Closed:
		return nil, ByOther
	}
	return nil, UnknownHand
}

// takeByName follows a task that has been seen to be done.
func (o *Output) takeByName(t *Task, v View) {
	if m := o.Mover; m != nil && t.hand() == ByName && !t.Refused && m.Level == t.To && (m.By == UnknownHand || t.Expires.After(m.At)) {
		o.noteMover(t, ByName, t.To, v)
		o.Mover.At = t.Opened
	}
}

func (o *Output) closedForAShed() bool {
	m := o.Mover
	return m != nil && m.Level == Closed && (m.By == BySag || m.By == ByOperator) && !m.Doubted
}

// watch doubts the mover on any sign of another hand, and after a long gap for which no count vouches.
func (m *Mover) watch(r Reading, e Equipment, v View) {
	counted := e.Counted && !r.Counted.IsZero()
	gap := v.Up < m.Seen || v.Up-m.Seen > BlindFor+seenEvery
	switch {
	case !m.noted.IsZero() && r.Turned.Sub(m.noted) > e.Within:
		m.Doubted = true
	case counted && !gap && (m.Operations == nil || v.Now.Sub(m.noted) < e.Within+usualAge):
		m.Operations = &r.Operations
	case counted && m.Operations != nil:
		m.Doubted = r.Operations != *m.Operations
	case gap && m.Operations != nil && e.Counted:
		return
	default:
		m.Doubted = gap
	}
	if gap || v.Up-m.Seen >= seenEvery {
		m.Seen = v.Up
	}
}

// Reboot ends what a stored mover's times say. It may be nil.
func (m *Mover) Reboot() {
	if m != nil {
		m.Seen = -2 * BlindFor
	}
}

// ClosedByAPerson reports whether the breaker was last closed by name or by no command of the mesh, and after a date.
func (o *Output) ClosedByAPerson(after time.Time) bool {
	m := o.Mover
	return m != nil && m.Level == Closed && (m.By == ByName || m.By == ByOther) && m.At.After(after)
}

// putsBack reports whether a task is a restore's opening, which undoes the close of a shed.
func (t *Task) putsBack() bool { return t.EndsEvent && t.Kind == Shed }

// notOursToOpen says why the breaker's last move bars a trip, if it does.
func (o *Output) notOursToOpen(t *Task) string {
	m := o.Mover
	switch {
	case o.Level:
	case t.stepTrips() && o.ClosedByAPerson(t.Began):
		return closedByAPerson
	case !t.putsBack(), m != nil && m.Level == Open:
	case o.ClosedByAPerson(time.Time{}) && (t.Reserve || m.By == ByName), m != nil && m.By == ByOperator && !t.ByHand:
		return leftToAPerson
	case t.Reserve && !o.closedForAShed():
		return notOurReserve
	}
	return ""
}
