package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"time"
)

// What can be wrong with an output's order. Each is also the name of the health point that counts such outputs.
const (
	// missed: the value has not been seen to take, though it should have by now.
	missed = "missed"
	// mismatched: it had taken, and the output has changed since.
	mismatched = "mismatched"
	// conflicting: another authority asked for something else, and the newer order stands.
	conflicting = "conflicting"
	// heldBack: a lockout or an operator's order bars it, it may lower an amount, it may be done or overtaken already, or its time has not come.
	heldBack = "held_back"
	// unconfirmed: the command was accepted, and nothing can show whether it took.
	unconfirmed = "unconfirmed"
)

// alarm is what is wrong with an output. The zero value is nothing.
type alarm struct {
	id string
	// kind is any but conflicting, which can come on top of the others.
	kind, why, conflict string
}

func (a alarm) kinds() (kinds []string) {
	if a.kind != "" {
		kinds = append(kinds, a.kind)
	}
	if a.conflict != "" {
		kinds = append(kinds, conflicting)
	}
	return kinds
}

// alarmOf needs the ledger's lock.
func (g *Gateway) alarmOf(w *wanted) alarm {
	a, row := alarm{id: w.ID, why: w.Trouble}, w.row
	if c := g.planOf(row.subject).conflicts[row.output]; g.clock.Own().Before(c.ends) {
		a.conflict = c.with
	}
	switch {
	case g.early(w.order):
		a.kind, a.why = heldBack, "it is dated ahead of this machine's clock"
	case w.Trouble != "" && (w.Stage == barred || (w.Stage == due && w.waits)):
		a.kind = heldBack
	case w.Stage == taken && w.Trouble != "":
		a.kind = mismatched
	case w.Stage == taken, w.Stage == barred:
	// A writer that has told its standby of a command pages if that fails.
	case (row.readBack == nil || w.writeOnly) && (w.Accepted > 0 || (row.standby && w.standby && (w.Final || g.writerMayHaveSent(w.claim)))):
		a.kind, a.why = unconfirmed, "it has no read-back"
	case w.Trouble != "" || time.Since(w.since) > row.within+tryEvery:
		a.kind, a.why = missed, cmp.Or(w.Trouble, "nothing shows that the command has arrived")
	}
	if a.kind == missed && w.standby {
		a.why += ", and " + errStandby.Error()
	}
	return a
}

// review returns an output's alarm, and logs a change. It needs the ledger's lock.
func (g *Gateway) review(o *output) alarm {
	w, last := o.wanted, o.logged
	var a alarm
	if w != nil {
		a = g.alarmOf(w)
	}
	if r := o.unjudged; r != nil {
		a.id, a.kind, a.why = r.GetMotion().GetId(), missed, "its host calls it saved, and that cannot be verified"
		if o.logged = a; a.id != last.id || a.kind != last.kind {
			g.log.Error("order is not in effect", "authority", r.GetAuthority(), "slot", r.GetSlot(), "id", a.id, "device", o.place.Device, "at", o.At, "alarm", a.kind, "why", a.why)
		}
		return a
	}
	switch well := w != nil && (a.kind == unconfirmed || (a.kind == "" && w.Stage == taken)); {
	case well && w.refusal != nil:
		a.id, a.kind, a.why = w.refusal.ID, heldBack, cmp.Or(w.refusal.bar, byStranger)
		w = &wanted{claim: w.refusal, progress: w.progress}
	case well && w.owed != nil && !w.owed.reached():
		a.id, a.kind, a.why = w.owed.ID, missed, "it asked for more than the output has, and has expired"
		w = &wanted{claim: w.owed, progress: w.progress}
	}
	if o.logged = a; w == nil {
		return a
	}
	expired := g.left(w.order) <= 0
	switch changed := a.id != last.id || a.kind != last.kind; {
	case changed && a.kind == unconfirmed:
		g.logOutput(slog.LevelWarn, "order is unconfirmed", w, "why", a.why)
	case changed && a.kind != "":
		g.logOutput(slog.LevelError, "order is not in effect", w, "alarm", a.kind, "why", a.why)
	case a.kind == "" && last.kind == missed && w.Stage == taken && expired:
		g.logOutput(slog.LevelWarn, "order is in effect, and may have been carried out after its expiry", w)
	case a.kind == "" && last.kind != "" && w.Stage == taken:
		g.logOutput(slog.LevelInfo, "order is in effect", w)
	}
	if a.conflict != "" && a.conflict != last.conflict {
		g.logOutput(slog.LevelError, "orders conflict, and this one stands", w, "alarm", conflicting, "why", a.conflict)
	}
	if (a.kind == missed || (a.kind == heldBack && w.waits)) && !w.lapsed && expired {
		w.lapsed = true
		g.logOutput(slog.LevelError, "order expired unfinished", w, "why", a.why)
	}
	return a
}

func (g *Gateway) logOutput(level slog.Level, what string, w *wanted, more ...any) {
	about := []any{"authority", w.Authority, "slot", w.Slot, "id", w.ID, "device", w.row.place.Device, "at", w.row.At, "value", w.value()}
	g.log.Log(context.Background(), level, what, append(about, more...)...)
}

// countAlarms returns the health points that are about outputs.
func (g *Gateway) countAlarms() map[string]float64 {
	counts := map[string]float64{"bad_outputs": 0, missed: 0, mismatched: 0, conflicting: 0, heldBack: 0, unconfirmed: 0}
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	for _, o := range g.outputs {
		a := g.review(o)
		for _, kind := range a.kinds() {
			counts[kind]++
		}
		counts["bad_outputs"] += flag(a.conflict != "" || (a.kind != "" && a.kind != unconfirmed))
	}
	return counts
}
