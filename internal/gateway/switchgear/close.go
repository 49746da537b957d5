package switchgear

import (
	"cmp"
	"slices"
	"time"
)

// Why a close must wait, or can never go.
const (
	noPermit    = "no shed of the mesh was seen to open it, or it may have been switched since. Only an order by hand for this one breaker closes it"
	noContact   = "it has no status contact to show that a shed opened it. Only an order by hand for this one breaker closes it"
	onHold      = "an operator has shed, so only an operator restores"
	manualOnly  = "an earlier close was held back, or the clock has been set back, so it takes a new order by hand"
	otherShed   = "another shed keeps it open"
	mayLower    = "it may lower what is in effect, and a proposal lowers nothing. An operator's order sets it"
	newerShed   = "a newer order sheds more"
	closedSince = "a close has been sent since this order was opened, and it may have tripped again"
	movedSince  = "it has moved since this order was opened, so protection or a crew may have opened it. It takes a new order by hand"
	nameless    = "its host has not told this gateway its name, so another may be the closer"
	wrongClock  = "by this gateway's clock or its host's the order is not in force, and the voters' time alone closes nothing"
	uncounted   = "its count of operations cannot be read"
	duringSag   = "shed load is not put back during a sag"
	meterUnread = "this gateway's meter cannot be read, so there may be a sag"
	oldPosition = "its position has not been reported of late"
)

// Grid is what a gateway's own meters say of putting load back.
type Grid int

const (
	// Unread means that one of them has no fresh reading.
	Unread Grid = iota
	// Sagging means that one asks for a shed.
	Sagging
	// Calm means that none does. A gateway that has none must say that it relies on the voters.
	Calm
)

// mayClose decides every command that puts load back. It is asked again before each packet that can cause one.
func (o *Output) mayClose(t *Task, v View) bool {
	r := o.position(v)
	ours := !v.Standby && !old(t, v) && !t.Void && o.live(t, v)
	// An operator sets a level that cannot be read.
	needed := o.lowers(t, r) && (o.Sense != Contact || (r.Known && !o.shows(t, r)) || (!r.Known && o.Level && t.ByHand))
	return ours && needed && v.Lock(t) == Lock{} && o.forbids(t, v) == "" && !o.awaitsExpiry(t, v)
}

// forbids says why a task may not lower the output now, if it may not.
func (o *Output) forbids(t *Task, v View) string {
	if why := o.lacksRight(t, v); why != "" {
		return why
	}
	switch {
	case o.Missing.bars(t) != "":
		return o.Missing.bars(t)
	case v.Nameless:
		return nameless
	case !v.borneOut(t.Order):
		return wrongClock
	case t.Kind == Restore && o.Counted && (o.Permit.Operations == nil || v.Position.Counted.IsZero()):
		return uncounted
	case o.outbid(t):
		return newerShed
	case !o.Level && o.closed.After(v.OpenedAt(t.Order)):
		return closedSince
	case o.movedByOthers(t, v) && (o.Level || !o.permitted()):
		return movedSince
	case o.Sense == Contact && (!o.Level || !t.ByHand) && !o.upToDate(t, v):
		return oldPosition
	case t.Reserve:
		return ""
	}
	return map[Grid]string{Sagging: duringSag, Unread: meterUnread}[v.Grid(t)]
}

// movedByOthers reports whether an output may have been opened since the order of a task that needs no permit. That order knew nothing of it.
func (o *Output) movedByOthers(t *Task, v View) bool {
	r, opened := v.Position, v.OpenedAt(t.Order)
	switch {
	case t.Kind == Restore, t.Kind == Shed:
		return false
	case o.Level: // It may be on its way to an earlier order's amount.
		return t.met && r.Known && r.Level > t.To
	case !t.ByHand: // A reserve has one try in a sag, whoever has opened it.
		return o.Sense == Contact && r.Switched.After(opened)
	}
	return r.CountChanged.After(opened) || (o.Sense == Contact && r.Changed.After(opened))
}

// lacksRight says why the orders and the permit do not let a task lower the output, if they do not.
func (o *Output) lacksRight(t *Task, v View) string {
	switch {
	case t.Kind == Shed, o.Unsigned && !t.ByHand:
		return mayLower
	case t.Kind == Close && !t.ByHand:
		return o.reserveIsSpent(t, v)
	case t.Kind != Restore, o.Level && t.ByHand:
		return ""
	case !o.Level && o.Sense != Contact:
		return noContact
	case !t.InPerson() && o.Hold() != nil:
		return onHold
	case o.keptOpen(t), !t.Step && o.unreleased():
		return otherShed
	case !o.permitted() || !t.Opened.After(o.Permit.Shed) || o.Permit.Level <= t.To:
		return noPermit
	case o.Permit.Manual && !t.chosenAfter(o.Permit.HeldBack):
		return manualOnly
	}
	return ""
}

// outbid reports whether a newer order sheds more of the output than a task leaves.
func (o *Output) outbid(t *Task) bool {
	return slices.ContainsFunc(o.after(t), func(later *Task) bool { return later.Kind == Shed && !later.Refused && later.To > t.To })
}

// awaitsCalm reports whether a close is waiting as any does after a sag.
func (o *Output) awaitsCalm(t *Task, v View) bool {
	return o.awaitsExpiry(t, v) || (!t.InPerson() && !t.Reserve && v.Grid(t) == Sagging)
}

// awaitsExpiry reports whether a task is gateways' restore, while a standby that has not heard of it might still trip.
func (o *Output) awaitsExpiry(t *Task, v View) bool {
	return t.Kind == Restore && !t.ByHand && slices.ContainsFunc(o.Tasks, func(shed *Task) bool {
		return shed.Kind == Shed && !shed.ByHand && v.Left(shed.Order) > 0
	})
}

// Unclosable says why a dispatcher's order that began at some date could not close the breaker, whatever the grid does, or returns "".
// For one that reads closed, that is only what its file or a directive says. A moment's doubt must not shed another in its place.
func (o *Output) Unclosable(began time.Time, v View) string {
	release := &Task{Order: &Order{ByHand: true, Step: true, Began: began, Opened: v.Latest, Seen: v.Now}, Kind: Restore}
	lock, r := v.Lock(release), o.Steady(v.Position, v.Now)
	lockout := cmp.Or(lock.Set, lock.Unseen, lock.Unread)
	switch why := cmp.Or(o.Missing.bars(release), lock.Unsigned, lock.Halted); {
	case why != "":
		return why
	case o.Sense != Contact:
		return noContact
	case r.Known && r.Level == Closed:
		return ""
	case lockout != "":
		return "its lockout " + lockout + " is set, or may have been"
	case lock.Unsure:
		return haltUnknown
	case !r.Known:
		return "its position is unknown"
	case o.Counted && r.Counted.IsZero():
		return uncounted
	case o.armed != nil:
		return ""
	}
	return o.lacksRight(release, v)
}
