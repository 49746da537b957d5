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
	// heldBack: a lockout or an operator's order bars it, it may lower an amount, or the record of it may be lost.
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

func (row *write) alarm(w *wanted) alarm {
	a := alarm{id: w.ID, why: w.Trouble}
	if time.Now().Before(w.ConflictEnds) {
		a.conflict = w.Conflict
	}
	switch {
	case w.Trouble != "" && (w.Stage == barred || (w.Stage == due && w.awaitsReading)):
		a.kind = heldBack
	case w.Stage == taken && w.Trouble != "":
		a.kind = mismatched
	case w.Stage == taken, w.Stage == barred:
	case w.Accepted > 0 && (row.readBack == nil || w.writeOnly):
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
	w, row := g.wantedOf(o)
	last := o.logged
	if w == nil {
		o.logged = alarm{}
		return o.logged
	}
	a := row.alarm(w)
	o.logged = a
	switch changed := a.id != last.id || a.kind != last.kind; {
	case changed && a.kind == unconfirmed:
		g.logOutput(slog.LevelWarn, "order is unconfirmed", o, w, "why", a.why)
	case changed && a.kind != "":
		g.logOutput(slog.LevelError, "order is not in effect", o, w, "alarm", a.kind, "why", a.why)
	case a.kind == "" && last.kind == missed && w.Stage == taken && time.Now().After(w.Expires):
		g.logOutput(slog.LevelWarn, "order is in effect, and may have been carried out after its expiry", o, w)
	case a.kind == "" && last.kind != "" && w.Stage == taken:
		g.logOutput(slog.LevelInfo, "order is in effect", o, w)
	}
	if a.conflict != "" && a.conflict != last.conflict {
		g.logOutput(slog.LevelError, "orders conflict, and this one stands", o, w, "alarm", conflicting, "why", a.conflict)
	}
	if a.kind == missed && !w.lapsed && time.Now().After(w.Expires) {
		w.lapsed = true
		g.logOutput(slog.LevelError, "order expired unfinished", o, w, "why", a.why)
	}
	return a
}

func (g *Gateway) logOutput(level slog.Level, what string, o *output, w *wanted, more ...any) {
	about := []any{"authority", w.Authority, "slot", w.Slot, "id", w.ID, "device", o.place.Device, "at", o.At, "value", w.Value}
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
