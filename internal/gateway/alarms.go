package gateway

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// Each alarm is also the name of the health point that counts such outputs.
const (
	missed      = switchgear.Missed
	mismatched  = switchgear.Mismatched
	conflicting = switchgear.Conflicting
	heldBack    = switchgear.HeldBack
	unconfirmed = switchgear.Unconfirmed
)

// strayShown is how long an order that does not match the file is an alarm.
const strayShown = time.Hour

// logged is what the log last said of an output.
type logged struct {
	alarm, conflict switchgear.Alarm
	// confirmed and lapsed are the last tasks that it gave as done, and as expired unfinished.
	confirmed, lapsed *switchgear.Task
	permit, faulty    bool
}

// alarmOf needs the gateway's lock.
func (o *output) alarmOf(v switchgear.View) switchgear.Alarm {
	for _, u := range []*unusable{o.unjudged, o.stray} {
		if u == nil || (u == o.stray && v.Earliest.Sub(u.Expires) > strayShown) {
			continue
		}
		// It is dealt with once a later order has come for the output.
		if !slices.ContainsFunc(o.Tasks, func(t *switchgear.Task) bool { return t.Opened.After(u.Opened) && t.Outranks() }) {
			return switchgear.Alarm{Task: &switchgear.Task{Order: &u.Order, To: o.Top}, Kind: missed, Why: u.why}
		}
	}
	return o.Alarm(v)
}

// review logs what has changed about an output. It needs the gateway's lock.
func (g *Gateway) review(o *output, v switchgear.View) {
	last, a, conflict := &o.logged, o.alarmOf(v), o.Conflict(v)
	if unshed := g.questions[o.subject].unshed(o, v); unshed.Kind != "" && (a.Kind == "" || a.Kind == unconfirmed) {
		a = unshed
	}
	if t := o.Confirmed(); t != nil && t != last.confirmed {
		last.confirmed = t
		g.logOutput(slog.LevelInfo, "output confirmed", o, t)
	}
	switch changed := a.Kind != last.alarm.Kind || (a.Kind != "" && a.Task.ID != last.alarm.Task.ID); {
	case changed && a.Kind == unconfirmed:
		g.logOutput(slog.LevelWarn, "order is unconfirmed", o, a.Task, "why", a.Why)
	case changed && a.Kind != "":
		g.logOutput(slog.LevelError, "order is not in effect", o, a.Task, "alarm", a.Kind, "why", a.Why)
	case changed && last.alarm.Kind == missed && last.alarm.Task == last.confirmed && v.Left(last.confirmed.Order) == 0:
		g.logOutput(slog.LevelWarn, "order is in effect, and may have been carried out after its expiry", o, last.confirmed)
	case changed && last.alarm.Task == last.confirmed:
		g.logOutput(slog.LevelInfo, "order is in effect", o, last.confirmed)
	}
	if conflict.Kind != "" && conflict != last.conflict {
		g.logOutput(slog.LevelError, "orders conflict, and this one stands", o, conflict.Task, "alarm", conflicting, "why", conflict.Why)
	}
	if t := a.Task; (a.Kind == missed || a.Kind == heldBack) && t.Kind != "" && t.Stage != switchgear.Barred && t != last.lapsed && v.Left(t.Order) == 0 {
		last.lapsed = t
		g.logOutput(slog.LevelError, "order expired unfinished", o, t, "why", a.Why)
	}
	if permit := o.Permit != nil; permit != last.permit {
		last.permit = permit
		g.log.Info("the permit to restore has changed", "output", o.name, "permit", permit)
	}
	last.alarm, last.conflict = a, conflict
}

func (g *Gateway) logOutput(level slog.Level, what string, o *output, t *switchgear.Task, more ...any) {
	c, value := o.commandFor(t)
	about := []any{"authority", t.Authority, "slot", t.Slot, "id", t.ID, "device", c.device, "at", c.At, "value", value, "output", o.name}
	g.log.Log(context.Background(), level, what, append(about, more...)...)
}

// alarms returns an output's alarms as they stand. It needs the gateway's lock.
func (g *Gateway) alarms(o *output) []switchgear.Alarm {
	v := g.view(o)
	g.review(o, v)
	return slices.DeleteFunc([]switchgear.Alarm{o.logged.alarm, o.logged.conflict}, func(a switchgear.Alarm) bool { return a.Kind == "" })
}

// countAlarms returns the health points that are about outputs.
func (g *Gateway) countAlarms() map[string]float64 {
	counts := map[string]float64{"bad_outputs": 0, "bad_links": 0, "needs_settings": float64(len(g.needs)), "holds": 0, missed: 0, mismatched: 0, conflicting: 0, heldBack: 0, unconfirmed: 0}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, o := range g.outputs {
		fault := o.fault()
		if fault != nil && !o.logged.faulty {
			g.log.Warn("output cannot be reached", "output", o.name, "error", fault)
		}
		bad := fault != nil
		o.logged.faulty = bad
		for _, a := range g.alarms(o) {
			counts[a.Kind]++
			// A broker's answer says nothing of the device.
			bad = bad || a.Kind != unconfirmed || (o.Relayed && a.Task.Accepted)
		}
		counts["bad_outputs"] += flag(bad)
		counts["bad_links"] += flag(fault != nil)
		counts["needs_settings"] += flag(len(o.needs) > 0)
		counts["holds"] += flag(o.Hold() != nil || o.StepHold() != nil || o.marks().Opened > 0)
	}
	counts["needs_settings"] += flag(g.closerUnknown)
	counts["stands_down"], counts["unsure"] = flag(g.halt.By != ""), flag(g.unsure())
	counts["bad_clock"] = flag(g.badClock)
	counts["differs"], counts["watch_only"] = float64(len(g.differs)), flag(g.mesh.WatchOnly)
	return counts
}
