package desk

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	on            = qmeshv1.FeederView_STATE_ON
	opening       = qmeshv1.FeederView_STATE_OPENING
	off           = qmeshv1.FeederView_STATE_OFF
	closing       = qmeshv1.FeederView_STATE_CLOSING
	failedToOpen  = qmeshv1.FeederView_STATE_FAILED_TO_OPEN
	failedToClose = qmeshv1.FeederView_STATE_FAILED_TO_CLOSE
	silent        = qmeshv1.FeederView_STATE_SILENT
	out           = qmeshv1.FeederView_STATE_OUT
	spared        = qmeshv1.FeederView_STATE_SPARED
	opened        = qmeshv1.FeederView_STATE_OPENED
)

// closeTakes is how long after a step's end its close may still be on its way to the desk.
const closeTakes = 3 * time.Second

// feeder is all that is known of one at one moment.
type feeder struct {
	*manifest.Feeder
	at    int
	turn  *Turn
	state qmeshv1.FeederView_State
	load  Load
	// why explains a bad state, or why a feeder that is on should not be opened.
	why string
	// fit is set if it is known to be closed, and could be closed again. unheard is set if it is too soon to know.
	fit, unheard bool
	// sheds is set from when an order's trip shows until the feeder is seen closed. No other is opened in its place meanwhile.
	sheds bool
	// stays is set if it sheds, and no close may have reached it. Only such load lets other feeders come back.
	stays          bool
	spared, permit bool
	// bar is why the order could not close it now, if that is known.
	bar string
	// explained is set unless its gateway is too old to say.
	explained bool
	// seen is set if a gateway says where it stands, closer if that is the one that can close it, and watchOnly if it only pretends.
	seen, closer, watchOnly bool
	// mayOpen is set while its trip is awaited, even if that has been taken back.
	mayOpen bool
	// unsent is set if that trip was still in line when its step expired.
	unsent bool
	// mayClose is set if it is off, and a step in force may still close it.
	mayClose bool
	// Once a release has left it open, unbarred is set if another could close it. again is set if the next step is to keep it for that.
	unbarred, again bool
	// shedAside is set if it is out by a question of the gateways, or that question's restore has left it open.
	// mayRest is set if its gateway is too old to tell that from a reserve at rest. A row with a stage is no reserve's.
	shedAside, mayRest bool
	// If it is out since a known time after a step closed it, restored and reopened date those two moves.
	restored, reopened time.Time
	// opened is set while it counts as opened by name, and unmoved if its gateway calls that missed.
	opened, unmoved bool
	// overruled is set if a person has closed it since the order began, and cameBack if it has opened again on the last close.
	overruled, cameBack bool
	// stranded is set if it is off, and has lost its permit. Somebody may have been at it.
	stranded bool
	// inStep is set if the standing step names it.
	inStep bool
}

// kept reports whether the next step names the feeder, unless it lets it go.
func (f *feeder) kept() bool { return f.turn.wanted() || f.again }

// swaps reports whether a feeder is spared and can come back, so that another is to take its place first.
func (f *feeder) swaps() bool {
	return f.spared && f.state == off && f.bar == "" && f.turn.Owed.IsZero() && !f.closesFirst()
}

// closesFirst reports whether only a try can show that a feeder comes back, so that none is opened to relieve it until it has.
func (f *feeder) closesFirst() bool { return f.seen && (!f.explained || f.turn.left) }

// counts reports whether its load stays off, towards the amount.
func (f *feeder) counts() bool { return f.stays && !f.swaps() }

// closable reports whether it counts towards the order, and a release would reach it. Otherwise releases would pile up at its gateway.
func (f *feeder) closable() bool { return f.counts() && f.closer }

// switched reports whether the mesh may shed the feeder, or has.
func (f *feeder) switched() bool { return f.Ordered || f.UnderFrequency || f.turn.Held || f.inStep }

// missed reports whether nobody says where such a feeder stands.
func (f *feeder) missed() bool { return f.state == silent && f.switched() }

// expected reports whether a feeder that is missed may only be waiting for its gateway's first report.
func (f *feeder) expected() bool { return f.missed() && f.unheard }

// survey returns the table's feeders as they stand, for an order that began at some time.
func (d *Desk) survey(began, now time.Time) []*feeder {
	d.Board.Inherit(d.Table, d.Board)
	d.observe(d.Table.Feeders, now)
	all, drill := make([]*feeder, len(d.Table.Feeders)), d.drill()
	for i, at := range d.Table.Feeders {
		all[i] = d.look(at, drill, began, now)
	}
	return all
}

func (d *Desk) look(at int, drill bool, began, now time.Time) *feeder {
	t := d.turn(at)
	t.left = t.left || !d.Table.Lists(at)
	f := &feeder{Feeder: d.Table.Feeder(at), at: at, turn: t, load: d.load(at, nil), watchOnly: t.isOff() && t.WatchOnly}
	f.inStep, f.spared, f.opened = d.Standing.Action(at) != step.Release, d.Board.Spares(at), d.Board.OpenedBy(at).Slot > 0
	f.mayClose = t.isOff() && !t.wanted() && !t.Withdrawn && now.Before(t.Expires.Add(closeTakes))
	s, seen := d.sight(at, now)
	if seen {
		f.load, f.permit, f.seen, f.closer = d.load(at, s.MW), s.Permit, true, s.closer
		f.unmoved, f.bar = s.Alarm == "missed" || s.Alarm == "held_back", d.barOf(f, s, began, now)
		f.overruled = s.closer && (s.ClosedByAPerson(began) || s.ClosedUnseen() && d.WasOut[at].After(began))
		f.cameBack = s.Order != nil && s.Order.CameBack && s.Order.Slot != t.Dismissed
		f.explained = s.explains
		f.watchOnly = s.watchOnly && (t.WatchOnly || !t.isOff())
		f.judge(s, d.stepOrder(s), drill, now)
		f.judgeRelease(s, d.stepOrder(s))
		if b, _ := d.boardOf(d.Table.Gateways(at)[0], now); f.fit && b.Spared[at] > d.Board.Spared[at].Ended.Slot && !f.spared {
			f.fit, f.why = false, sparedThere
		}
	} else {
		f.state, f.why, f.unheard = silent, d.whySilent(at, now), d.unheard(at, now)
		f.bar = f.why
	}
	inLine := seen && d.stepOrder(s).Waits && now.Sub(t.learned) < step.ValidFor+confirmWithin
	waited := seen && t.inLine() && d.live(now)
	f.unsent = waited && !inLine && s.sent.Sub(t.Tripped) >= step.ValidFor
	awaited := f.unheard || inLine || waited || now.Sub(t.learned) < confirmWithin
	deaf := d.live(now) && !d.couldHear(now)
	switch {
	case t.wanted() && t.undecided() && (awaited || deaf):
		f.state, f.why = opening, ""
	case awaited && t.Held && !t.wanted() && (t.isOff() || f.unheard) && (seen || !d.down() && now.Before(t.Expires.Add(closeTakes))),
		seen && f.mayClose && !s.knows(t.Changed, t),
		seen && t.undecided() && !t.wanted() && now.Sub(t.learned) < TakeOverAfter: // The answer to the next renewal tells.
		f.state, f.why = closing, ""
	case f.opened && f.state == silent && d.lastSeenOpen(at):
		f.why += ", and it was last seen off"
	case (t.Held || f.opened) && f.state == silent:
		f.why += ", and it may be off"
	}
	f.mayOpen = f.state == opening || seen && t.overtaken() && (now.Sub(t.Tripped) < confirmWithin || deaf)
	if t.isOff() || f.mayOpen {
		f.load = cmp.Or(t.Load, d.load(at, nil))
	}
	f.sheds = t.isOff() && (drill || !t.WatchOnly) && !f.heldByName()
	// An order goes by what it has found off. Of its own releases it needs word.
	stillOpen := t.Withdrawn || t.Released.Before(began) || seen && (s.knows(t.Changed, t) || s.sent.After(t.Expires))
	f.stays = f.sheds && (t.wanted() || stillOpen && !f.mayClose)
	return f
}

// heldByName reports whether the orders have let go of a feeder that a dispatcher keeps open.
func (f *feeder) heldByName() bool { return f.opened && !f.turn.wanted() }

// barOf says why an order that began at some time could not close a feeder. A gateway of an earlier release gives no reason of its own.
func (d *Desk) barOf(f *feeder, s sight, began, now time.Time) string {
	switch {
	case !d.Table.Lists(f.at):
		return "it has left the table"
	case f.opened:
		return "it is open by name, until `qmesh close`"
	case d.Board.Halts(began, now):
		return d.Table.Authority + " stands down, or has since the order began"
	case !s.closer:
		return d.whySilent(f.at, now)
	case s.CannotClose != "":
		return s.CannotClose
	case d.haltedAt(f.at, began):
		return "its gateway stands down for another authority, or has since the order began"
	case s.LockedOut:
		return "its lockout is set, or cannot be read"
	case !f.turn.isOff():
		return ""
	case s.NeedsNewOrder != "" && !began.After(d.Standing.Began()):
		return s.NeedsNewOrder + ", so give the order again"
	case !s.Permit:
		return "its gateway has no permit to close it"
	}
	return ""
}

// judgeRelease says what has become of the release of a feeder that still reads open.
// One that was only missed is tried again. One that was barred, as by a lockout, waits for a person's new order.
func (f *feeder) judgeRelease(s sight, o *report.Order) {
	t := f.turn
	if f.state != failedToClose || !s.knows(t.Changed, t) {
		return
	}
	barred := o.Wants == report.Closed && o.Stage == report.Barred && (o.Slot >= t.Changed || t.Owed.IsZero())
	// Only a report from after the step's end shows that it was not carried out at the last moment.
	f.mayClose = !barred && !f.opened && (f.mayClose || s.Permit && !t.Withdrawn && s.sent.Before(t.Expires))
	f.unbarred = !f.mayClose && s.closer && s.Permit && !s.LockedOut && !f.opened && s.CannotClose == ""
	f.again = f.unbarred && (!barred || step.NotesIn(o.ID).Withdraws)
}

func (f *feeder) judge(s sight, o *report.Order, drill bool, now time.Time) {
	switch t := f.turn; {
	case t.isOff() && t.wanted():
		f.state = off
		// A permit may come a moment after the trip, and brings a report then.
		if f.stranded = !s.Permit && s.closer && s.sent.Sub(t.Off)+now.Sub(s.at) > closeTakes; f.opened || f.stranded {
			f.why = f.bar
		}
	case t.isOff():
		f.state, f.why = failedToClose, cmp.Or(s.Why, s.CannotClose, "it still reads open")
	case s.Position == report.Open:
		// A reserve's restore leaves it at rest.
		mayBeShed := !s.OpenedBy(report.ByOther) && (s.Order == nil || !s.Order.PutsBack)
		f.state, f.shedAside = out, s.OtherShed && mayBeShed
		if o.Wants == report.Closed && o.Before == report.Open && o.Undone {
			f.restored, f.reopened = o.Took, s.Moved
		}
		if byQuestion := s.Order != nil && !strings.HasPrefix(s.Order.ID, step.IDPrefix); byQuestion && mayBeShed && !s.Order.CameBack && (s.Order.Wants == report.Open || s.Alarm != "" && !strings.HasPrefix(s.Order.ID, step.DirectiveIDPrefix)) {
			f.shedAside, f.why = true, s.Why
		} else if t.Failed == openedUnseen && s.OpenedBy("") {
			f.why = openedUnseen
		}
		f.mayRest = !s.explains && step.StageMW(f.Feeder) == 0
	case t.Held && t.Failed == "" && t.On.IsZero():
		f.state, f.why = silent, "no report says whether its trip has taken"
	case t.Held:
		f.state, f.why = failedToOpen, cmp.Or(t.Failed, "it reads closed")
	default:
		f.state, f.why = on, f.unfit(s, drill)
		f.fit = f.why == ""
	}
}

func (f *feeder) unfit(s sight, drill bool) string {
	switch {
	case !f.Ordered:
		return "it is " + f.Use()
	case s.elder:
		return "its gateway is of version 6 or older"
	case s.LockedOut:
		return "its lockout would keep it from closing again"
	case f.opened:
		return "it has been opened by name, and its gateway has yet to sign that it is closed"
	case s.Mover != nil && (s.Mover.By == report.BySag || s.Mover.By == report.ByOperator):
		return "it is a reserve that a shed has closed"
	case s.ClosedUnseen() && s.Order != nil && s.Order.Reserve && s.Order.Wants == report.Closed:
		return "it is a reserve that a shed may have closed"
	case s.OtherShed:
		return "an operator's shed would keep it from closing again"
	case !s.closer:
		return "only its standby gateway answers, which could not close it again"
	case s.differs != "":
		return "its gateway's file differs from the table"
	case s.watchOnly && !drill:
		return "its gateway only watches"
	case f.load.KW == 0:
		return "it carries no load"
	}
	return ""
}

func (d *Desk) whySilent(at int, now time.Time) string {
	gateway := d.Table.Gateways(at)[0]
	if d.silent(d.closerOf(at), now) {
		return fmt.Sprintf("gateway %s does not report", gateway)
	}
	if d.closerOf(at).differs != "" {
		return fmt.Sprintf("gateway %s cannot read its position, and its file differs from the table", gateway)
	}
	return fmt.Sprintf("gateway %s cannot read its position", gateway)
}

// drill reports whether every gateway only watched when it was last heard, and no feeder may be truly off.
func (d *Desk) drill() (all bool) {
	for _, at := range d.Table.Feeders {
		t := d.turn(at)
		for _, gateway := range d.Table.Gateways(at) {
			watches, known := d.Watches[gateway]
			if !watches && (known || t.Held) || t.isOff() && !t.WatchOnly {
				return false
			}
			all = all || watches
		}
	}
	return all
}

func where(feeders []*feeder, holds func(*feeder) bool) (some []*feeder) {
	for _, f := range feeders {
		if holds(f) {
			some = append(some, f)
		}
	}
	return some
}

// loadKW and usualKW are signed, so that they can be subtracted.
func loadKW(feeders ...*feeder) (sum int64) {
	for _, f := range feeders {
		sum += int64(f.load.KW)
	}
	return sum
}

func usualKW(feeders ...*feeder) (sum int64) {
	for _, f := range feeders {
		sum += int64(f.UsualKW)
	}
	return sum
}
