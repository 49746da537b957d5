package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

const (
	// All outputs are looked at every observeEvery. One that reads itself does so every readEvery until its order has taken, and then every checkEvery.
	observeEvery, readEvery, checkEvery = 100 * time.Millisecond, 250 * time.Millisecond, time.Second
	// Before a command, the authorities are asked for a newer order. An urgent trip waits for the answer for shedWait, or for startWait
	// after a start, and then goes without. Any other command never does, and asks again after closeWait.
	shedWait, startWait, closeWait = 400 * time.Millisecond, 2 * time.Second, 10 * time.Second
	// renewWait is the longest that such a command holds its device's line for a new answer. Polls wait meanwhile, and it needs fresh ones.
	renewWait = 1500 * time.Millisecond
	// justNow is how old that answer may be when the command leaves.
	justNow = time.Second
)

var (
	errNoNews    = errors.New("a newer order may have been saved")
	errWithdrawn = errors.New("it is no longer called for")
)

func (g *Gateway) locked(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	do()
}

// observe keeps the outputs' cores up to date, also while a command waits.
func (g *Gateway) observe(ctx context.Context) {
	for field.Sleep(ctx, observeEvery) {
		g.locked(g.look)
	}
}

// look shows each output where it stands, and starts or stops its command. It needs the gateway's lock.
func (g *Gateway) look() {
	g.age()
	for _, q := range g.questions {
		q.lookAtMeter()
	}
	for _, o := range g.outputs {
		v := g.view(o)
		g.noteCourse(o)
		o.Observe(v)
		if o.Forfeited {
			g.disk.ask()
		}
		if o.attempt != nil && o.Withdrawn(*o.attempt, v) {
			o.abort()
		}
		if _, due := o.Next(v); due && o.attempt == nil {
			signal(o.wake)
		}
		g.review(o, v)
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// keep is an output's one writer.
func (g *Gateway) keep(ctx context.Context, o *output) {
	for ctx.Err() == nil {
		g.takeOver(o)
		g.readBack(ctx, o)
		if g.send(ctx, o) {
			continue
		}
		select {
		case <-time.After(readEvery):
		case <-o.wake:
		case <-ctx.Done():
		}
	}
}

// readBack reads an output that is its own position, unless a trip would have to wait for that.
func (g *Gateway) readBack(ctx context.Context, o *output) {
	wanted := false
	g.locked(func() {
		v, pause := g.view(o), checkEvery
		c, due := o.Next(v)
		if o.Busy(v) {
			pause = readEvery / 2
		}
		firstTrip := due && !o.Level && !c.Closes && c.Stage == switchgear.Due && !v.Standby && o.read.Taken.Before(c.Seen) && c.Trouble == ""
		wanted = o.readsItself && o.Watching(v) && !firstTrip && (due || time.Since(o.read.Taken) >= pause)
		o.busyUntil = time.Now().Add(hungAfter)
	})
	if wanted {
		s := field.Sample{Taken: time.Now()}
		s.Value, s.Err = o.raise.Read(ctx)
		g.locked(func() { o.read = s })
	}
}

// attempt is one try at a command.
type attempt struct {
	*Gateway
	switchgear.Command
	o *output
	// asked is when the authorities last answered, or a trip stopped waiting for them. took is how long that was in coming.
	asked time.Time
	took  time.Duration
	// haltable is set if a stand-down would stop it.
	haltable bool
	// announced is set if the state says that it is on its way.
	announced bool
}

// send makes an attempt if one is called for, and reports whether it was.
func (g *Gateway) send(ctx context.Context, o *output) (due bool) {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	a, wait := &attempt{Gateway: g, o: o}, shedWait
	g.locked(func() {
		v := g.view(o)
		o.Observe(v)
		if a.Command, due = o.Next(v); !due {
			return
		}
		if a.Opened.Before(v.Date(g.started)) {
			wait = startWait
		}
		if wait = min(wait, v.Left(a.Order)/2); !a.Urgent {
			wait = closeWait
		}
		a.haltable = o.Haltable(a.Task, v)
		o.attempt, o.abort, o.busyUntil = &a.Command, abort, time.Now().Add(hungAfter)
	})
	if due {
		a.end(ctx, a.run(ctx, wait))
	}
	return due
}

func (a *attempt) run(ctx context.Context, wait time.Duration) error {
	if a.haltable && !a.Urgent {
		if err := a.catchUp(ctx, a.News, wait); err != nil {
			return field.NotSent(fmt.Errorf("%w: %w", errNoNews, err))
		}
	}
	if err := a.ask(ctx, wait); err != nil {
		return err
	}
	to, value := a.o.commandFor(a.Task)
	var expires time.Time
	var repeats bool
	a.locked(func() {
		v := a.view(a.o)
		a.o.Begin(a.Command)
		expires, repeats, a.announced = a.Expires, a.o.Repeats(v), a.Leaving
	})
	if a.announced {
		a.disk.syncIfSound(ctx)
		if a.locked(a.o.Stored); ctx.Err() != nil {
			return field.NotSent(ctx.Err())
		}
	}
	if a.Closes {
		a.locked(func() { a.o.recording = true })
		err := a.disk.sync(ctx)
		if a.locked(func() { a.o.recording = false }); err != nil {
			return field.NotSent(fmt.Errorf("a close must be on record first: %w", err))
		}
		if err := a.refresh(ctx, wait); err != nil {
			return err
		}
	}
	command := field.Command{
		Value: value, Order: a.ID, Expires: expires, Closes: a.Closes, Repeats: repeats,
		Sending: func(peer string) error { return a.leave(ctx, to, peer) },
		Left: func() (left time.Duration) {
			a.locked(func() { left = a.clocks().Left(a.Order) })
			return left
		},
	}
	if a.mesh.WatchOnly {
		return a.pretend(ctx, command)
	}
	return to.Write(ctx, command)
}

// ask has newer orders entered.
func (a *attempt) ask(ctx context.Context, wait time.Duration) error {
	began := time.Now()
	err := a.askSigned(ctx, a.News, wait, a.Closes)
	if a.asked, a.took = time.Now(), time.Since(began); err != nil && !a.Urgent {
		return field.NotSent(fmt.Errorf("%w: %w", errNoNews, err))
	}
	if a.Urgent && ctx.Err() == nil {
		a.tripNews.Store(&news{since: a.News, asked: a.asked, inVain: err != nil})
	}
	return field.NotSent(ctx.Err())
}

// refresh asks again if the answer has grown old. Only the wall clock counts a suspension.
// A trip may hold its device's line meanwhile, so those of one order share an answer, and wait in vain only once.
func (a *attempt) refresh(ctx context.Context, wait time.Duration) error {
	if shared := a.tripNews.Load(); a.Urgent && shared != nil && shared.since.Equal(a.News) && !shared.asked.Before(a.asked) {
		if a.asked = shared.asked; shared.inVain {
			return nil
		}
	}
	if max(time.Since(a.asked), time.Since(a.asked.Round(0))) <= justNow {
		return nil
	}
	return a.ask(ctx, wait)
}

// leave is the last step before the first byte. The device may have been slow, or the gateway paused, so it looks at everything again.
func (a *attempt) leave(ctx context.Context, to *command, peer string) error {
	wait := shedWait
	if !a.Urgent { // Distant voters never answer so soon.
		wait = min(shedWait+a.took, renewWait)
	}
	err := errors.Join(a.mayCommand(a.o, to, peer), a.refresh(ctx, wait))
	a.locked(func() {
		a.age()
		v := a.view(a.o)
		if a.o.Observe(v); err == nil && !a.o.Allowed(a.Command, v) {
			err = errWithdrawn
		}
		if err == nil {
			a.o.Leave(a.Command, v)
		}
	})
	return err
}

func (a *attempt) end(ctx context.Context, err error) {
	result, trouble := switchgear.Accepted, ""
	switch {
	case errors.Is(err, errNoNews):
		result, trouble = switchgear.NoNews, err.Error()
	case errors.Is(err, field.ErrNotSent), errors.Is(err, field.ErrRefused):
		if result = switchgear.Untouched; ctx.Err() == nil && !errors.Is(err, errWithdrawn) {
			trouble = "the write failed: " + err.Error()
		}
	case errors.Is(err, field.ErrOddAnswer):
	case err != nil:
		result, trouble = switchgear.Unanswered, "the write failed: "+err.Error()
	}
	a.locked(func() {
		if result == switchgear.Accepted || result == switchgear.Unanswered {
			a.o.read = field.Sample{Err: errUnread}
		}
		if a.o.attempt = nil; result == switchgear.Accepted && a.mesh.WatchOnly {
			a.logOutput(slog.LevelInfo, "output would have been written", a.o, a.Task)
		} else if result == switchgear.Accepted {
			a.logOutput(slog.LevelInfo, "output written", a.o, a.Task, siem.Switching.By(a.Proposer), "answered", true)
		} else if result == switchgear.Unanswered {
			a.logOutput(slog.LevelInfo, "command sent, with no answer", a.o, a.Task, siem.Switching.By(a.Proposer), "answered", false)
		}
		a.o.End(a.Command, result, trouble, a.view(a.o))
	})
	if a.disk.ask(); a.announced && result != switchgear.Accepted {
		a.disk.rush()
	}
}
