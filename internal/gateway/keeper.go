package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// An output is looked at every tryEvery until its value has taken, and every checkEvery from then on.
	tryEvery, checkEvery = 250 * time.Millisecond, time.Second
	// maxCommands is how many a device may have carried out for one order. Its read-back may be wrong, and never show the value.
	maxCommands = 3
	// watchFor is how long after its order's expiry an output is still read back, if no reading says whether the order is still needed.
	watchFor = time.Hour
)

// keep is an output's one writer.
func (g *Gateway) keep(ctx context.Context, o *output) {
	for ctx.Err() == nil {
		pause := checkEvery
		if g.unread.Load() == 0 {
			pause = g.step(ctx, o)
		}
		select {
		case <-time.After(pause):
		case <-o.wake:
		case <-ctx.Done():
		}
	}
}

// wantedOf returns an output's state and the row that gives it, or nil if nothing is wanted of it. It needs the ledger's lock.
func (g *Gateway) wantedOf(o *output) (*wanted, *write) {
	e := g.ledger.event(o.subject)
	w := e.Outputs[o.key()]
	var row *write
	if w != nil {
		row = g.rowFor(o, w.orderRef)
	}
	if row == nil || row.values[w.Winner] != w.Value {
		// The file may have been edited since the newest order came, as to mend a device's address.
		row = g.rowFor(o, e.orderRef)
		if row == nil || time.Now().After(e.Expires) {
			return nil, nil
		}
		w = row.want(e, e.orderRef, nil, false)
		e.Outputs[o.key()] = w
	}
	if w.Released {
		return nil, nil
	}
	// Once an event is over, people are free to undo by hand what it did.
	over := time.Since(w.Expires) > watchFor || (e.Cleared && !w.ByHand && w.Stage == taken)
	if over && time.Now().After(w.Expires) && (row.question.restoring() || row.question.asked() == "") {
		w.Released = true
		return nil, nil
	}
	return w, row
}

func (g *Gateway) rowFor(o *output, order orderRef) *write {
	if q := g.questions[order.Question]; q != nil {
		return q.writeTo(o, order.Winner)
	}
	return nil
}

// step reads an output back, writes it if that is called for, and returns the time until the next step.
func (g *Gateway) step(ctx context.Context, o *output) time.Duration {
	attempt, abort := context.WithCancel(ctx)
	defer abort()
	g.ledger.mu.Lock()
	w, row := g.wantedOf(o)
	o.abort = abort
	if w == nil {
		g.ledger.mu.Unlock()
		return checkEvery
	}
	if (w.Stage == due || w.Stage == sent) && w.Opened.Before(g.ledger.file.Restored) {
		w.Stage, w.Trouble = barred, "the state folder is a copy or has lost a file, so it may have been carried out already"
		if w.Given == nil || math.Abs(w.Value) > math.Abs(*w.Given) {
			w.Given = new(w.Value)
		}
	}
	// An order from before the start may have been carried out with no record here. A value that was last written by this gateway says nothing of that.
	mayBeDone := w.refused || (w.Opened.Before(g.ledger.loaded) && (w.Given == nil || *w.Given != w.Value))
	// A new order is written at once, without a read, unless that could lower an amount.
	look := row.readBack != nil && (w.Stage != due || mayBeDone || w.RaiseOnly || time.Now().After(w.Expires))
	g.ledger.mu.Unlock()

	shows := field.Sample{Err: field.ErrWriteOnly}
	if look {
		shows = row.readBack(attempt)
	}
	if attempt.Err() != nil {
		return 0
	}
	g.ledger.mu.Lock()
	was := w.Stage
	write := row.judge(w, shows, look, mayBeDone)
	command, now := field.Command{Value: w.Value, Order: w.ID, Expires: w.Expires}, w.Stage
	if now == taken && was != taken {
		g.logOutput(slog.LevelInfo, "output confirmed", o, w)
	}
	g.review(o)
	g.ledger.mu.Unlock()

	pause := tryEvery
	switch {
	case write && g.send(attempt, row, w, command):
		pause = 0
	case !write && (now == taken || time.Now().After(command.Expires)):
		pause = checkEvery
	}
	if write || now != was {
		g.complain(ctx, "the state of the outputs cannot be recorded", g.ledger.save())
	}
	return pause
}

// judge takes in what the read-back shows, if it was looked at, and reports whether to write. It needs the ledger's lock.
func (row *write) judge(w *wanted, shows field.Sample, looked, mayBeDone bool) (write bool) {
	inForce := time.Now().Before(w.Expires)
	if looked {
		w.writeOnly = errors.Is(shows.Err, field.ErrWriteOnly)
	}
	// A reading from before the command says nothing of it, until the equipment has had its time to change.
	settled := shows.Err == nil && !shows.Taken.Before(w.tried.Add(row.within))
	current := shows.Err == nil && (w.Stage == taken || shows.Taken.After(w.tried) || time.Since(w.tried) >= row.within)
	switch {
	case current && row.lowers(w, shows.Value, row.shown),
		current && shows.Value == row.shown(w.Value) && (w.Stage != due || mayBeDone || !inForce):
		w.Stage, w.Trouble = taken, ""
		return false
	case w.Stage == taken && shows.Err == nil:
		w.Trouble = fmt.Sprintf("it had taken, and now reads %v", shows.Value)
		return false
	case w.Stage == taken, w.Stage == barred:
		return false
	case w.Stage == due && w.refused && looked && shows.Err != nil && !w.writeOnly:
		return false
	case w.Stage == due && shows.Err != nil && w.Given != nil && row.lowers(w, *w.Given, func(value float64) float64 { return value }):
		w.awaitsReading, w.Trouble = true, fmt.Sprintf("it would lower the %v that was written last, and nothing shows that to be gone", *w.Given)
		return false
	case w.Stage == due && !inForce:
		w.Trouble = cmp.Or(w.Trouble, "it expired before it could be written")
		return false
	case w.Stage == due:
		return row.unlocked(w)
	case settled:
		w.Trouble = fmt.Sprintf("it reads %v after the command", shows.Value)
		// A breaker that was closed may have tripped again at once, and must not be closed onto the fault twice.
		return inForce && w.Spent < maxCommands && !row.question.restoring() && row.unlocked(w)
	case looked && shows.Err != nil && !w.writeOnly && time.Since(w.tried) >= row.within:
		w.Trouble = "it cannot be read back: " + shows.Err.Error()
	}
	return false
}

// lowers reports whether a value is more than an order that must not lower it. unit converts what is written to the value's scale.
func (row *write) lowers(w *wanted, value float64, unit func(float64) float64) bool {
	want, nothing := unit(w.Value), unit(row.values[row.question.otherwise])
	return w.RaiseOnly && (value-want)*(want-nothing) > 0
}

// unlocked reports whether the lockout lets the row be written. One that is set bars the order for good, so that clearing it moves nothing.
func (row *write) unlocked(w *wanted) bool {
	if row.lockout == nil {
		w.awaitsReading = false
		return true
	}
	value, err := row.lockout.read()
	w.awaitsReading = err != nil
	if err != nil {
		w.Trouble = "its lockout " + row.lockout.name + " cannot be read"
	} else if value != 0 {
		w.Stage, w.Trouble = barred, "its lockout "+row.lockout.name+" is set"
	}
	return err == nil && value == 0
}

// send makes one attempt, and reports whether a command may have been carried out. That it may is on disk before its first byte leaves.
func (g *Gateway) send(ctx context.Context, row *write, w *wanted, command field.Command) bool {
	change := func(do func()) {
		g.ledger.mu.Lock()
		defer g.ledger.mu.Unlock()
		do()
	}
	var before stage
	var given *float64
	change(func() { before, given = w.Stage, w.Given })
	command.Sending = func(peer string) error {
		err := g.mayCommand(row.output, peer)
		change(func() {
			if row.unlocked(w) {
				w.Stage, w.Given = sent, &command.Value
			} else {
				err = errors.New(w.Trouble)
			}
		})
		return cmp.Or(err, g.ledger.save())
	}
	err := row.Write(ctx, command)
	// A standby goes on as if it had sent the writer's command. So it sends one of its own, if it takes over, only after a read.
	standby := errors.Is(err, errStandby)
	untouched := !standby && (errors.Is(err, field.ErrNotSent) || errors.Is(err, field.ErrRefused))
	change(func() {
		w.standby = standby
		switch {
		case untouched, standby, errors.Is(err, field.ErrFailed):
		case row.mayPulse && (err == nil || errors.Is(err, field.ErrOddAnswer)):
			w.Spent = maxCommands
		default:
			w.Spent++
		}
		if !untouched {
			w.tried, w.refused = time.Now(), false
		} else if w.Stage != barred {
			w.Stage, w.Given, w.refused = before, given, w.refused || errors.Is(err, field.ErrRefused)
		}
		switch {
		case err == nil && before == due:
			w.Trouble, w.since = "", time.Now()
			fallthrough
		case err == nil:
			w.Accepted++
			g.logOutput(slog.LevelInfo, "output written", row.output, w)
		case ctx.Err() == nil && w.Stage != barred && !standby:
			w.Trouble = "the write failed: " + err.Error()
		}
		g.review(row.output)
	})
	return !untouched
}
