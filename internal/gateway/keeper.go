package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
		g.takeOver(o)
		if g.catchUp(o) {
			g.saveOutputs(ctx)
		}
		pause := g.step(ctx, o)
		if o.standby {
			pause = min(pause, tryEvery)
		}
		select {
		case <-time.After(pause):
		case <-o.wake:
		case <-ctx.Done():
		}
	}
}

// step reads an output back, writes it if that is called for, and returns the time until the next step.
func (g *Gateway) step(ctx context.Context, o *output) time.Duration {
	attempt, abort := context.WithCancel(ctx)
	defer abort()
	g.ledger.mu.Lock()
	w := g.follow(o)
	o.abort = abort
	if w == nil {
		g.ledger.mu.Unlock()
		g.lookForClosed(attempt, o)
		return checkEvery
	}
	before := *w.progress
	g.takeAsSent(w)
	g.takeAsUnsent(w)
	g.takeAsAccepted(w)
	// A new order is written at once, without a read, unless that could lower what is in effect.
	mayLower := w.raiseOnly && (w.row.scale != 0 || w.hasStageAbove())
	look := w.row.readBack != nil && (w.Stage != due || w.refused || w.waits || g.doubted(w) || mayLower || !g.maySend(w))
	g.ledger.mu.Unlock()

	shows := field.Sample{Err: field.ErrWriteOnly}
	if look {
		shows = w.row.readBack(attempt)
	}
	if attempt.Err() != nil {
		return 0
	}
	g.ledger.mu.Lock()
	was, knew := before.Stage, *o.memory
	if look {
		w.learn(shows)
	}
	if o.memory.Holds && !knew.Holds {
		g.markAs(keptMark, w)
	}
	write := g.judge(w, shows, look) && g.mayWrite(w)
	if w.Stage == taken && was != taken {
		g.logOutput(slog.LevelInfo, "output confirmed", w)
	}
	g.review(o)
	pause := tryEvery
	if !write && (w.Stage == taken || g.left(w.order) <= 0) {
		pause = checkEvery
	}
	changed := write || w.Stage != was || w.Final != before.Final || w.Accepted != before.Accepted || *o.memory != knew || w.Over != w.savedOver
	w.savedOver = w.Over
	g.ledger.mu.Unlock()

	if write && g.send(attempt, w) {
		pause = 0
	}
	if changed {
		g.saveOutputs(ctx)
	}
	if pause == checkEvery {
		g.lookForClosed(attempt, o)
	}
	return pause
}

func (g *Gateway) saveOutputs(ctx context.Context) {
	g.complain(ctx, "the state of the outputs cannot be recorded", g.ledger.save())
}

// doubted reports whether an order is from before this process was the output's writer. It may have been carried out
// with no record here: nothing tells a snapshot of the whole disk from a gateway that was down.
func (g *Gateway) doubted(w *wanted) bool {
	return w.Opened.Before(g.clock.Began()) || g.openedBefore(w.order, w.row.leftAt)
}

// openedBefore compares an order's date with a moment of the monotonic clock, which may be zero for none.
func (g *Gateway) openedBefore(o *order, moment time.Time) bool {
	return !moment.IsZero() && o.Opened.Before(g.clock.Latest().Add(-time.Since(moment)))
}

// maySend reports whether an order is in force, and no newer one has come.
func (g *Gateway) maySend(w *wanted) bool { return g.inForce(w.order) && !w.overtaken }

// learn takes in what a reading says of the output itself.
func (w *wanted) learn(shows field.Sample) {
	row := w.row
	w.writeOnly, row.shows = errors.Is(shows.Err, field.ErrWriteOnly), nil
	if shows.Err != nil {
		return
	}
	row.shows = &shows.Value
	if row.mayReset(w.Value) && w.Stage != due && min(time.Since(w.tried), time.Since(w.since)) >= row.within {
		row.memory.Holds = shows.Value == row.shown(w.Value)
		row.memory.Pulses = !row.memory.Holds && (row.memory.Pulses || w.Accepted > 0)
	}
}

// judge takes in what the read-back shows, if it was looked at, and reports whether a command is called for. It needs the ledger's lock.
func (g *Gateway) judge(w *wanted, shows field.Sample, looked bool) (write bool) {
	row, inForce, doubted := w.row, g.maySend(w), g.doubted(w)
	// A reading from before the command says nothing of it, until the equipment has had its time to change.
	settled := shows.Err == nil && !shows.Taken.Before(w.tried.Add(row.within))
	current := shows.Err == nil && (w.Stage == taken || shows.Taken.After(w.tried) || time.Since(w.tried) >= row.within)
	unread := looked && shows.Err != nil && !w.writeOnly
	switch w.Stage {
	case due:
		w.Echoes = (inForce || w.refused || !w.closes()) && w.bar == "" && g.showsEarlier(w)
	case sent:
		w.Echoes = w.Echoes && w.Accepted == 0 && g.showsEarlier(w)
	case taken, barred:
	}
	w.Echoes = w.Echoes && (!current || shows.Value == row.shown(w.Value))
	// Such a reading says nothing of this order, for as long as no command for it has been answered.
	echo := w.Echoes && w.Stage != taken
	odd := current && w.offScale(shows.Value)
	switch {
	case w.bar != "" && w.Stage == due && (!current || shows.Value != row.shown(w.Value)):
		w.Stage, w.Trouble, w.Overruled = barred, w.bar, true
	case current && w.opposed && w.Stage != taken && w.exceededBy(shows.Value, false):
		w.Stage, w.Trouble = barred, byStranger
	case odd && w.raiseOnly && w.Stage == due && w.exceededBy(shows.Value, false):
		w.waits, w.Trouble = true, fmt.Sprintf("it reads %v, which is more than any order writes, and a proposal lowers nothing", shows.Value)
	case current && w.raiseOnly && w.exceededBy(shows.Value, false) && !odd,
		current && shows.Value == row.shown(w.Value) && !echo && (w.Stage != due || w.refused || doubted || !inForce):
		w.Stage, w.Trouble = taken, ""
	case w.Stage == taken && shows.Err == nil:
		w.Trouble = fmt.Sprintf("it had taken, and now reads %v", shows.Value)
	case w.Stage == taken, w.Stage == barred:
	case w.Stage == due && w.overtaken:
		w.Trouble = cmp.Or(w.Trouble, "a newer order came before it could be written")
	case w.Stage == due && unread && (w.refused || (doubted && time.Since(w.since) < min(row.within, g.left(w.order)/2))):
	case w.Stage == due && shows.Err != nil && w.raiseOnly && g.mayHaveMore(w):
		w.waits, w.Trouble = true, "it would lower what may have been written last, and nothing shows that to be gone"
	case w.Stage == due && g.left(w.order) <= 0:
		w.Trouble = cmp.Or(w.Trouble, "it expired before it could be written")
	case w.Stage == due: // A standby waits for the writer's word, if no reading would tell.
		return inForce && (!echo || !row.standby)
	case settled && echo:
		w.Trouble = "its command was not answered, and the output had that value before"
		return inForce && w.Spent < maxCommands && !w.closes()
	case settled:
		w.Trouble = fmt.Sprintf("it reads %v after the command", shows.Value)
		return inForce && w.Spent < maxCommands && !w.mayHaveClosed(w.progress)
	case unread && time.Since(w.tried) >= row.within:
		w.Trouble = "it cannot be read back: " + shows.Err.Error()
	}
	return false
}

// showsEarlier reports whether an output that is read back itself would show an order's value because of an earlier order.
// The breaker may have been switched since, and only a command would tell.
func (g *Gateway) showsEarlier(w *wanted) bool {
	row := w.row
	given := row.memory.Given
	if !row.mayPulse || (given != nil && *given != w.Value) {
		return false
	}
	answered := g.markedAs(answeredMark, row.output)
	// A writer that shares the machine's memory marks a command before it leaves, and again once it is answered.
	if g.openedBefore(w.order, row.heardUntil) || w.Opened.Before(row.toldOf) || g.wasAnswered(w.claim) {
		return false
	}
	// With a new state, only the machine's memory tells of the earlier command.
	if given == nil && (automatic(w.ID) || row.scale != 0 || !answered.After(time.Unix(0, 0)) ||
		!g.markedAs(answeredWith(w.Value), row.output).Equal(answered) || !g.neverLeft(w)) {
		return false
	}
	// After a shed that was never sent, a close has nothing to undo.
	return !w.closes() || g.repeatsLast(w)
}

// repeatsLast reports whether an order asks of its output what the last order for it did.
// That leaves out a proposal to restore by the output that sheds, which then has nothing to undo.
func (g *Gateway) repeatsLast(w *wanted) bool {
	for _, o := range slices.Backward(g.ledger.Orders) {
		if q := g.questions[o.Question]; q != nil && o.compare(w.orderRef) < 0 {
			if row := q.writeTo(w.row.output, o.Winner); row != nil {
				return row.values[o.Winner] == w.Value && (!automatic(w.ID) || w.row.guessed || !w.row.question.restoring())
			}
		}
	}
	return false
}

// mayHaveClosed reports whether a claim's breaker may have been closed. It may have tripped again at once, and must not be closed
// onto the fault twice. Only an unanswered command whose own output denies it is known to have been lost.
func (c *claim) mayHaveClosed(p *progress) bool {
	lost := !c.row.question.restoring() && c.row.mayPulse && !p.mayHavePulsed()
	return c.closes() && (p.Stage == sent || p.Stage == taken) && !lost
}

// mayHaveMore reports whether more than is wanted was written last, or was ordered when another gateway may have written it, or at a time of which the ledger has no record.
func (g *Gateway) mayHaveMore(w *wanted) bool {
	given := w.row.memory.Given
	return (given != nil && w.exceededBy(*given, true)) || (w.passed != nil && (w.passed.Opened.Before(g.ledger.Whole) || g.leftByAnother(w.passed)))
}

// mayWrite holds back an order that may have been carried out already.
func (g *Gateway) mayWrite(w *wanted) bool {
	if !w.row.standby && g.doubted(w) && !g.goesInDoubt(w) {
		w.Stage, w.Doubted, w.Trouble = barred, true, "it is from before this gateway took the output over, so it may have been carried out already"
		return false
	}
	return g.unlocked(w)
}

// goesInDoubt lets a shed go, unless the state is a copy. A pulse, or a command that nothing shows to shed or to close, goes only if it is known never to have left.
func (g *Gateway) goesInDoubt(w *wanted) bool {
	direction, guessed := w.inferred()
	switch {
	case w.Opened.Before(g.ledger.file.Restored), w.lowers(), direction == closesBreaker && (!guessed || w.row.lockout != nil): // A lockout may have been set and cleared meanwhile.
		return false
	case direction != shedsLoad && w.Opened.Before(g.ledger.Whole):
		return false
	case w.Stage == due && g.pulsedBefore(w):
		w.Final = true
		return false
	case w.row.pulses(w.Value), guessed:
		w.fresh = w.fresh || (w.Stage == due && g.neverLeft(w))
		return w.fresh
	}
	return true
}

// closes reports whether a command puts load back, by its row or because it is for less than the output has.
func (c *claim) closes() bool { return c.direction() == closesBreaker || c.lowers() }

func (c *claim) lowers() bool {
	row := c.row
	if row.shows != nil && row.readBack != nil {
		return c.exceededBy(*row.shows, false)
	}
	return row.memory.Given != nil && c.exceededBy(*row.memory.Given, true)
}

// lockedSince reports whether a row's lockout has been set since its order was opened, however late that came.
func (g *Gateway) lockedSince(w *wanted) bool {
	return w.row.lockout.setSince(w.since) || w.row.lockout.setSince(time.Now().Add(w.Opened.Sub(g.clock.Latest())))
}

// unlocked reports whether the lockout, and what is known of pruned orders, let the row be written. A lockout that is set bars the order for good, so that clearing it moves nothing.
func (g *Gateway) unlocked(w *wanted) bool {
	if g.mayUndoPruned(w) {
		w.Stage, w.Trouble = barred, byUnknown
		return false
	}
	if bar := w.barToRestore(); bar != "" {
		w.Stage, w.Trouble = barred, bar
		return false
	}
	lockout := w.row.lockout
	if lockout == nil {
		return true
	}
	value, err := lockout.readUndisputed()
	switch {
	case (err == nil && value != 0) || g.lockedSince(w):
		w.Stage, w.Trouble = barred, "its lockout "+lockout.name+" is set, or has been since the order was opened"
	case err != nil:
		w.waits, w.blind, w.Trouble = true, true, "its lockout "+lockout.name+" cannot be read"
	default:
		return true
	}
	return false
}
