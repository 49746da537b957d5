package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// TickGap is the time between a busy host's ticks. A wake-up costs as much as some hundred messages.
	TickGap = 45 * time.Millisecond
	// tickBurst ticks need no gap, so that a lone message and its receipts wait for nothing.
	tickBurst = 4
	// A host that uses under idleLoad of a core gets them anew for each frame of largeFrame bytes.
	idleLoad, largeFrame = 0.02, 16 << 10
	// longestStretch is the most that a hold adds to the gap. Each relay's wait counts in every round trip, and it is the senders' that saves the work.
	longestStretch = 60 * time.Millisecond
	// sliceCost is how much work on messages a vote may find ahead of it, in a server's time.
	sliceCost = 150 * time.Microsecond
)

// ticker paces all bulk work. It is the only place where messages wait for company.
type ticker struct {
	alarm  *Alarm
	wanted bool
	spent  pace.Allowance
	// The next gap is shortened by saved. It counts from when the last tick began, so a long one is followed by no rest.
	saved, began time.Duration

	postWanted bool
	// steps are the watchers of the latest Post, and of its Tick if it ticks. So many of them are done.
	steps []func()
	done  int
	ticks bool
	// queued says that runSlice waits for its turn.
	queued   bool
	runSlice func()
	slice    slice
}

// slice is as much of a tick as is done in one piece.
type slice struct {
	running, full bool
	cost          time.Duration
}

// WantTick has Tick fire: after this batch of events on a quiet host, and within about TickGap on a busy one.
func (e *Env) WantTick() {
	if t := &e.ticker; !t.ticks || !t.slice.running {
		t.wanted = true
	}
}

// WantPost has Post fire, with or without a tick. It is for watchers of Idle, which ask for as long as they have such work.
func (e *Env) WantPost() { e.ticker.postWanted = true }

// Affords is for watchers of Tick and Post to ask before each piece of work, with about what that costs a server. One that is
// refused must return. It is called again, ahead of the later watchers, when other events have had their turn. Elsewhere it is always true.
func (e *Env) Affords(cost time.Duration) bool {
	s := &e.ticker.slice
	if s.running {
		s.full = s.full || s.cost > 0 && s.cost+cost > sliceCost
		s.cost += cost
	}
	return !s.full
}

// ShortenTick makes the next gap between ticks at most so long, before any hold.
func (e *Env) ShortenTick(gap time.Duration) { e.ticker.saved = max(e.ticker.saved, TickGap-gap) }

// NoteFrame takes the size of one that has come or gone. A large message takes many round trips, and an idle host need not slow them.
func (e *Env) NoteFrame(size int) {
	if size >= largeFrame && e.load.cores < idleLoad && e.MailHold() == 0 {
		e.ticker.spent = 0
	}
}

func (e *Env) untilTick() time.Duration { return e.ticker.spent.Wait(e.Now(), TickGap, tickBurst) }

// EndBatch ends a batch of events: the cores send what they gathered, and the relay writes it. Work on messages comes after that.
func (e *Env) EndBatch() {
	t := &e.ticker
	if t.alarm == nil {
		t.alarm, t.runSlice = NewAlarm(e, func() {}), e.runSlice
	}
	due := e.tickDue()
	t.postWanted = false
	e.Idle.Fire()
	e.Flush.Fire()
	switch {
	case t.queued:
	case t.underWay() || t.postWanted || due || t.wanted && e.untilTick() <= 0:
		t.queued = true
		e.Later(t.runSlice)
	case t.wanted:
		t.alarm.By(e.Now() + e.untilTick())
	}
}

// tickDue lets a tick that is nearly due share this wake-up.
func (e *Env) tickDue() bool { return e.ticker.wanted && e.untilTick() <= TickGap/8 }

func (t *ticker) underWay() bool { return t.done < len(t.steps) }

func (e *Env) runSlice() {
	t := &e.ticker
	if t.queued = false; !t.underWay() {
		t.steps, t.done, t.ticks = t.steps[:0], 0, e.tickDue()
		if t.ticks {
			t.alarm.Stop()
			e.followLoad()
			t.steps, t.wanted, t.began = append(t.steps, e.Tick.watchers...), false, e.Now()
		}
		t.steps = append(t.steps, e.Post.watchers...)
	}
	t.slice = slice{running: true}
	for t.underWay() && !t.slice.full {
		if t.steps[t.done](); !t.slice.full {
			t.done++
		}
	}
	t.slice = slice{}
	if t.ticks && !t.underWay() {
		t.spent.Spend(t.began, TickGap-t.saved+min(e.MailHold(), longestStretch))
		t.saved = 0
		e.Ticked.Fire()
	}
}
