package gateway

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/verify"
)

// Invariants A to C are judged as each command reaches its breaker. All here needs the night's lock.

const (
	// noticeWithin is how long a gateway may take to see something: a poll, and a look at it.
	noticeWithin = nightPoll + 200*time.Millisecond
	// These times are the manual's.
	nightClearFor, stalledFor = 10 * second, 45 * second
	nightStageSeconds         = 10
)

// noticed reports whether something has happened, and long enough ago for a gateway to know.
func noticed(at time.Time) bool { return !at.IsZero() && time.Since(at) > noticeWithin }

// judgeCommand returns whose it is. One that finds the breaker as it wants it does no harm.
func (n *night) judgeCommand(b *nightBreaker, trip bool, o *verify.Outcome) nightHand {
	by := handOf(o)
	n.tell("    %v gets a %s of %s, %s", b, map[bool]string{true: "trip", false: "close"}[trip], by, o.ID)
	if !trip && b.lastClose == o {
		n.wrong("B: a close is repeated", b)
	}
	if b.open != trip {
		n.judgeUndoing(b, trip, by, o)
		n.judgeAmount(trip, by)
	}
	if b.open && !trip {
		n.judgeClose(b, by, o)
	}
	if !trip {
		b.lastClose = o
	}
	return by
}

// judgeUndoing is A: no automatic move undoes another's, but for a sag's trip, and none follows a resume.
func (n *night) judgeUndoing(b *nightBreaker, trip bool, by nightHand, o *verify.Outcome) {
	if by == handName || by == handShed || by == handSag && trip {
		return
	}
	byOthers := noticed(b.moved) && (b.by == handCrew || b.by == handProtection || b.by == handName)
	m, _ := o.Step()
	switch {
	case !trip && noticed(b.heldByName):
		n.wrong("A: what is open by name is closed", b)
	case by == handSag: // A reserve is closed whoever has opened it.
	case byOthers && (!trip || by != handOrder):
		n.wrong("A: another hand's move is undone", b)
	case !trip && by != handUnshed && noticed(b.heldByHand):
		n.wrong("A: a shed by hand is undone", b)
	case by == handOrder && trip && noticed(b.closedByPerson) && b.closedByPerson.After(n.order.began):
		n.wrong("A: an order trips what a person has closed since it began", b)
	case by == handOrder && trip && n.order.yielded:
		n.wrong("A: an order goes on after SCADA has taken over", b)
	case by == handOrder && trip && b.spared:
		n.wrong("A: a spared feeder is shed", b)
	case by == handOrder && trip && m.Since != 0 && n.standsDown() && noticed(n.stoodDown):
		n.wrong("A: an order goes on in a stand-down", b)
	case by == handOrder && n.order.began.Before(n.resumed), by == handRestore && b.moved.Before(n.resumed) && n.shed.Before(n.resumed):
		n.wrong("A: a resume switches", b)
	case by != handOrder && !trip && b.by == handOrder && slices.Contains(n.order.named, b):
		n.wrong("A: a restore undoes an order", b)
	case by == handRestore && trip && !b.reserving:
		n.wrong("A: a restore opens what no sag has closed", b)
	}
}

// judgeClose is B: none in a sag or just after, in a stand-down, after a lockout, twice, or beyond a stage.
func (n *night) judgeClose(b *nightBreaker, by nightHand, o *verify.Outcome) {
	m, _ := o.Step()
	y, automatic := b.yard, by == handOrder || by == handRestore
	switch {
	case n.standsDown() && noticed(n.stoodDown):
		n.wrong("B: a close in a stand-down", b)
	case noticed(b.locked):
		n.wrong("B: a close under a lockout", b)
	case by == handSag && b.reserved.After(y.sagged) && y.sags():
		n.wrong("B: a reserve is closed twice in a sag", b)
	case by == handSag:
		b.reserved = time.Now()
	case y.sags() && noticed(y.sagged):
		n.wrong("B: a close in a sag", b)
	case automatic && time.Since(y.calmed) < nightClearFor-noticeWithin && y.started.Before(y.calmed.Add(-second)):
		n.wrong("B: a close within clear_for", b)
	case by != handName && b.lockedWhileOff.After(n.ordered):
		n.wrong("B: a close after a lockout, with no new order", b)
	case by == handOrder && m.Order.RotateSeconds == 0 && !b.spared:
		if n.staged.After(n.order.began) && time.Since(n.staged) < nightStageSeconds*second-noticeWithin {
			n.wrong("B: a close beyond a stage", b)
		}
		n.staged = time.Now()
	}
}

// judgeAmount is C: an order trips only if too little is off, or if a close then follows.
func (n *night) judgeAmount(trip bool, by nightHand) {
	if by == handOrder && trip && n.offByOrder() >= n.order.mw() {
		n.surplusTrips = append(n.surplusTrips, surplusTrip{time.Now(), len(n.openedByOrder())})
	} else if by == handOrder && !trip {
		n.order.closes++
	}
}

// judgeSurplus waits for those closes. A desk can plan only by what has reached it, and any later event may hold a close back.
// So does a sag's shed while it is in force.
func (n *night) judgeSurplus() {
	const known, follows = 3 * second, 15 * second
	n.surplusTrips = slices.DeleteFunc(n.surplusTrips, func(trip surplusTrip) bool {
		outdated := n.signed.After(trip.at.Add(-nightRound)) // Its step was planned by the table before.
		if len(n.openedByOrder()) <= trip.off || outdated || n.faults > 0 || n.disturbed.After(trip.at.Add(-known)) || n.decided.After(trip.at) {
			return true
		}
		if time.Since(trip.at) > follows && time.Since(n.shed) > validFor+follows {
			n.wrong("C: a trip with enough off, and no close follows", n.offByOrder())
		}
		return false
	})
}
