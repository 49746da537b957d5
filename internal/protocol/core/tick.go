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
	// longestStretch is the most that overload adds to the gap. Longer waits save little more.
	longestStretch = 300 * time.Millisecond
)

// ticker paces all bulk work. It is the only place where messages wait for company.
type ticker struct {
	alarm  *Alarm
	wanted bool
	spent  pace.Allowance
	// saved is what the next gap is shortened by.
	saved time.Duration
}

// WantTick has Tick fire: after this batch of events on a quiet host, and within about TickGap on a busy one.
func (e *Env) WantTick() { e.ticker.wanted = true }

// ShortenTick makes the next gap between ticks at most so long, before any stretch for overload.
func (e *Env) ShortenTick(gap time.Duration) { e.ticker.saved = max(e.ticker.saved, TickGap-gap) }

func (e *Env) untilTick() time.Duration { return e.ticker.spent.Wait(e.Now(), TickGap, tickBurst) }

// EndBatch ends a batch of events: bulk work is done if its tick is due, the cores send what they gathered, and the relay writes it.
func (e *Env) EndBatch() {
	t := &e.ticker
	if t.alarm == nil {
		t.alarm = NewAlarm(e, func() {})
	}
	// A tick that is nearly due shares this wake-up.
	ticks := t.wanted && e.untilTick() <= TickGap/8
	if ticks {
		t.alarm.Stop()
		e.Tick.Fire()
	}
	e.Idle.Fire()
	if ticks {
		stretch := 1 + float64(min(e.Overload(), longestStretch))/float64(TickGap)
		t.spent.Spend(e.Now(), time.Duration(stretch*float64(TickGap-t.saved)))
		t.wanted, t.saved = false, 0
		e.Ticked.Fire()
	}
	e.Flush.Fire()
	if t.wanted {
		t.alarm.By(e.Now() + e.untilTick())
	}
}
