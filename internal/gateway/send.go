package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// Before a command, the authorities are asked for a newer order. One that sheds waits for the answer for shedWait, or for startWait
	// if it is in doubt, and then goes without. One that closes never does, and raises an alarm after closeWait.
	shedWait, startWait, closeWait = 400 * time.Millisecond, 2 * time.Second, 2 * time.Second
	// justNow is how old that answer may be when the command leaves.
	justNow = time.Second
	// maxTurns is how often a recorded command asks for its link in one attempt.
	maxTurns = 10
)

var (
	errOvertaken  = errors.New("a newer order may have been saved")
	errHistory    = errors.New("an operator may have shed in rounds that this gateway has missed, and they are still being read")
	errUnrecorded = errors.New("the command is not on record yet")
	errLocked     = errors.New("it may be locked out")
)

// sending is one attempt at a command.
type sending struct {
	*Gateway
	w *wanted
	// before and given are the stage and the last value from before the attempt.
	before stage
	given  *float64
	closes bool
	// recorded is set once the ledger has the command as sent.
	recorded bool
	// asked is when the authorities last answered.
	asked time.Time
}

func (g *Gateway) locked(do func()) {
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	do()
}

// send makes one attempt, and reports whether a command may have been carried out.
func (g *Gateway) send(ctx context.Context, w *wanted) bool {
	s, wait := &sending{Gateway: g, w: w}, shedWait
	var expires time.Time
	g.locked(func() {
		g.shorten(w.order)
		expires = w.Expires
		s.before, s.given, s.closes = w.Stage, w.row.memory.Given, w.closes()
		if g.doubted(w) {
			wait = startWait
		}
		if wait = min(wait, g.left(w.order)/2); s.closes {
			wait = g.left(w.order)
		}
	})
	if w.row.standby {
		return s.note(ctx, errStandby)
	}
	command := field.Command{
		Value: w.Value, Order: w.ID, Expires: expires, Sending: func(peer string) error { return s.leave(ctx, peer) },
		Left: func() (left time.Duration) {
			g.locked(func() {
				g.shorten(w.order)
				left = g.left(w.order)
			})
			return left
		},
	}
	err := s.ask(ctx, wait)
	if err == nil {
		err = w.row.Write(ctx, command)
	}
	// The device can be reached. That the command may be carried out goes on disk now, while the device's link is free for polls.
	if errors.Is(err, errUnrecorded) {
		g.locked(func() { w.Stage, w.row.memory.Given, w.row.shows = sent, &w.Value, nil })
		if err, s.recorded = field.NotSent(g.ledger.save()), true; err == nil {
			err = s.write(ctx, command)
		}
	}
	return s.note(ctx, err)
}

// write gives a command further turns if its lockout was stale at the first, as it is when a silent unit has just held the link.
func (s *sending) write(ctx context.Context, command field.Command) (err error) {
	for turn, barredNow := 1, false; ; turn++ {
		err = s.w.row.Write(ctx, command)
		s.locked(func() { barredNow = s.w.Stage == barred })
		if !errors.Is(err, errLocked) || barredNow || turn == maxTurns || !field.Sleep(ctx, lookEvery) {
			return err
		}
	}
}

// ask has newer orders entered, which ends ctx if one of them overrules the command.
func (s *sending) ask(ctx context.Context, wait time.Duration) error {
	if s.closes {
		defer time.AfterFunc(closeWait, func() {
			s.locked(func() {
				if s.w.Stage == due && ctx.Err() == nil {
					s.w.waits, s.w.Trouble = true, errOvertaken.Error()+", and the authorities have not said"
				}
			})
		}).Stop()
	}
	if s.closes && s.w.fromNoOperator() && !s.knowsEarlier() {
		return field.NotSent(errHistory)
	}
	err := s.askForNewer(ctx, s.w.news, wait)
	s.asked = time.Now()
	if !s.closes {
		return field.NotSent(ctx.Err())
	}
	if err != nil {
		return field.NotSent(fmt.Errorf("%w: %w", errOvertaken, err))
	}
	if err := s.askForEarlier(ctx, s.w, wait); err != nil {
		return field.NotSent(fmt.Errorf("%w: %w", errHistory, err))
	}
	return field.NotSent(ctx.Err())
}

// leave is the last step before the first byte. The device or the disk may have been slow, or the gateway paused, so it looks at everything again.
func (s *sending) leave(ctx context.Context, peer string) error {
	err := s.mayCommand(s.w.row.output, peer)
	switch {
	case err != nil:
		return err
	case !s.recorded:
		return errUnrecorded
	case max(time.Since(s.asked), time.Since(s.asked.Round(0))) > justNow: // Only the wall clock counts a suspension.
		err = s.ask(ctx, shedWait)
	}
	s.locked(func() {
		if err == nil && !s.unlocked(s.w) {
			err = fmt.Errorf("%w: %s", errLocked, s.w.Trouble)
		}
	})
	if err == nil && ctx.Err() == nil {
		s.w.noteTrip()
		s.doubtAccepted(s.w)
		s.mark(s.w.row.output, s.w.Opened)
		s.tellStandbys(s.w)
	}
	return err
}

// note records what became of the attempt, and reports whether a command may have been carried out.
func (s *sending) note(ctx context.Context, err error) bool {
	w, row := s.w, s.w.row
	standby := errors.Is(err, errStandby)
	untouched := !standby && (errors.Is(err, field.ErrNotSent) || errors.Is(err, field.ErrRefused))
	answered := row.mayPulse && (err == nil || errors.Is(err, field.ErrOddAnswer))
	if err == nil {
		s.markAs(acceptedMark, w)
	}
	if answered {
		s.markAs(answeredMark, w)
	}
	if answered && row.scale == 0 {
		s.markAs(answeredWith(w.Value), w)
	}
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	w.Echoes = w.Echoes && !answered
	w.standby, w.waits = standby, errors.Is(err, errOvertaken) || errors.Is(err, errHistory) || errors.Is(err, errLocked)
	switch {
	case untouched, standby, errors.Is(err, field.ErrFailed) && !s.closes:
	case errors.Is(err, field.ErrFailed): // It may have closed, and failed because the breaker tripped at once.
		w.Spent, w.Final = maxCommands, true
	// With no answer, a pulse that was sent looks like a coil whose command was lost. A shed must not be lost.
	case answered, row.mayReset(w.Value) && (s.closes || row.memory.Pulses):
		w.Spent, w.Final = maxCommands, row.mayReset(w.Value)
	default:
		w.Spent++
	}
	switch {
	case !untouched: // A standby goes on as if it had sent the writer's command, whether or not it can reach the device.
		w.Stage, w.tried, w.refused = sent, time.Now(), false
		s.noteGiven(w, s.given)
	case w.Stage == barred:
		row.memory.Given = s.given
	default:
		w.Stage, row.memory.Given, w.refused = s.before, s.given, w.refused || errors.Is(err, field.ErrRefused)
	}
	switch {
	case err == nil && s.before == due:
		w.Trouble, w.since = "", time.Now()
		fallthrough
	case err == nil:
		w.Accepted++
		s.logOutput(slog.LevelInfo, "output written", w)
	case ctx.Err() == nil && w.Stage != barred && !standby:
		w.Trouble = "the write failed: " + err.Error()
	}
	s.review(row.output)
	return !untouched
}
