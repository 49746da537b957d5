package desk

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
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
)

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
	// counts is set if its load is off towards the order.
	counts, permit bool
	// shedAside is set if it is out by a question of the gateways, or that question's restore has left it open.
	shedAside bool
}

// switched reports whether the mesh may shed the feeder, or has.
func (f *feeder) switched() bool { return f.Ordered || f.UnderFrequency || f.turn.Held }

// missed reports whether nobody says where such a feeder stands.
func (f *feeder) missed() bool { return f.state == silent && f.switched() }

// expected reports whether a feeder that is missed may only be waiting for its gateway's first report.
func (f *feeder) expected() bool { return f.missed() && f.unheard }

// survey returns the table's feeders as they stand.
func (d *Desk) survey(now time.Time) []*feeder {
	d.heedClock(now)
	d.observe(d.Table.Feeders, now)
	all, drill := make([]*feeder, len(d.Table.Feeders)), d.drill(now)
	for i, at := range d.Table.Feeders {
		f := &feeder{Feeder: d.Table.Feeder(at), at: at, turn: d.turn(at), load: d.load(at, nil)}
		if s, seen := d.sight(at, now); seen {
			f.load, f.permit = d.load(at, s.MW), s.Permit
			f.judge(s, drill)
		} else {
			f.state, f.why, f.unheard = silent, d.whySilent(at, now), d.listening(now) && d.reports[d.Table.Gateways(at)[0]] == nil
		}
		t := f.turn
		if t.isOff() {
			f.load = t.Load
		}
		awaited := f.unheard || now.Sub(t.learned) < confirmWithin
		switch {
		case awaited && t.wanted() && t.Off.IsZero() && t.Failed == "":
			f.state, f.why = opening, ""
		case awaited && t.Held && !t.wanted() && (t.isOff() || f.unheard):
			f.state, f.why = closing, ""
		case t.Held && f.state == silent:
			f.why += ", and it may be off"
		}
		f.counts = t.isOff() && (t.wanted() || f.state == failedToClose) && t.WatchOnly == drill
		all[i] = f
	}
	return all
}

func (f *feeder) judge(s sight, drill bool) {
	switch t := f.turn; {
	case t.isOff() && t.wanted():
		f.state = off
	case t.isOff():
		f.state, f.why = failedToClose, cmp.Or(s.Why, "it still reads open")
	case s.Position == report.Open:
		f.state = out
		if byQuestion := s.Order != nil && !strings.HasPrefix(s.Order.ID, IDPrefix); byQuestion && (s.Order.Wants == report.Open || s.Alarm != "") {
			f.shedAside, f.why = true, s.Why
		}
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
	case s.LockedOut:
		return "its lockout would keep it from closing again"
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
	if d.silent(d.reports[gateway], now) {
		return fmt.Sprintf("gateway %s does not report", gateway)
	}
	return fmt.Sprintf("gateway %s cannot read its position", gateway)
}

// drill reports whether every gateway that is heard only watches.
func (d *Desk) drill(now time.Time) (all bool) {
	for _, h := range d.reports {
		if !d.silent(h, now) {
			if all = h.watchOnly; !all {
				break
			}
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
