package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// The steady clock is stored in each steadyTick that has brought an outcome, and else in each idleTick. A power cut looks that much longer than it was.
	steadyTick, idleTick = 10 * time.Second, time.Minute
	// leastJump is the least that the wall clock must gain or lose between two readings to have jumped.
	leastJump = 100 * time.Millisecond
	// maxRuns bounds the spans of a steady clock. One that is left out only makes its slots wait.
	maxRuns = 16
)

// passedKey holds the runs, and uptimeKey what the machine's own clock read when they were stored.
var passedKey, uptimeKey = []byte("passed"), []byte("uptime")

// steadyClock tells the times that have really passed from those that the wall clock may only have jumped
// over. A time in which the machine was off counts as a jump, since it cannot tell the two apart.
type steadyClock struct {
	env    *core.Env
	jumped func()
	// runs holds Unix milliseconds. The end of each run gains the time that this host runs, so a jump of an hour
	// is filled in an hour later. By then it has passed, whichever of the two readings was right.
	runs Spans
	// landed is where the last jump ended. A run begins there once a quorum's clocks bear that out.
	landed uint64
	// wall is the last reading, taken at readAt.
	wall   uint64
	readAt time.Duration
	// storeAt is from when a tick stores it again.
	storeAt time.Duration
}

func millis(t time.Time) uint64 { return uint64(max(0, t.UnixMilli())) }

func (c *steadyClock) start(env *core.Env, jumped func()) {
	now := millis(env.Wall())
	*c = steadyClock{env: env, jumped: jumped, landed: now, wall: now, readAt: env.Now().Truncate(time.Millisecond)}
	c.runs, _ = tally.Decode(env.Disk.Get(stateTable, passedKey), interval.ReadSet)
	if len(c.runs) == 0 && env.Manifest().Issued.IsZero() { // An undated manifest leaves nothing to hold the clock against.
		c.adopt(Span{From: 0, Below: now})
	}
	r := wire.NewReader(env.Disk.Get(stateTable, uptimeKey))
	if boot, stored := r.Fixed64(), tally.ReadDuration(r); r.Finish() == nil && boot == env.Boot.ID && stored < env.Boot.Uptime {
		c.grow(uint64((env.Boot.Uptime - stored).Milliseconds()), now)
	}
	c.tick()
	env.Idle.Watch(func() { // A step can end this incarnation, and each moment in which one goes unnoticed must pass a second time.
		if c.hasJumped(env.Now(), millis(env.Wall())) {
			c.store()
		}
	})
}

func (c *steadyClock) tick() {
	if c.env.Now() >= c.storeAt {
		c.store()
	}
	c.env.After(steadyTick, c.tick)
}

func (c *steadyClock) store() {
	c.passed()
	c.storeAt = c.env.Now() + idleTick
	c.env.Disk.Put(stateTable, passedKey, tally.Encode(c.runs))
	if boot := c.env.Boot; boot.ID != 0 {
		var w wire.Writer
		w.Fixed64(boot.ID)
		tally.PutDuration(&w, boot.Uptime+c.readAt)
		c.env.Disk.Put(stateTable, uptimeKey, w)
	}
}

func (c *steadyClock) hasJumped(now time.Duration, wall uint64) bool {
	ran, leeway := uint64((now - c.readAt).Milliseconds()), uint64(leastJump.Milliseconds())
	return wall > c.wall+ran+leeway || wall+leeway < c.wall+ran
}

// passed reads the clock, and returns the times that have passed.
func (c *steadyClock) passed() Spans {
	now, wall := c.env.Now().Truncate(time.Millisecond), millis(c.env.Wall())
	if c.hasJumped(now, wall) {
		c.landed = wall
		c.jumped()
	}
	c.grow(uint64((now - c.readAt).Milliseconds()), wall)
	c.wall, c.readAt = wall, now
	// The operator's signature on a manifest vouches for its date.
	c.adopt(Span{From: 0, Below: min(wall, millis(c.env.Manifest().Issued))})
	return c.runs.Within(Span{From: 0, Below: wall})
}

// grow adds the milliseconds that have really gone by to each run, as far as the wall clock has come.
func (c *steadyClock) grow(ran, wall uint64) {
	leeway := uint64(leastJump.Milliseconds())
	grown := make(Spans, len(c.runs))
	for i, run := range c.runs {
		grown[i] = Span{From: run.From, Below: max(run.Below, min(run.Below+ran, wall))}
		if wall < millis(c.env.Manifest().Issued) && run.Below >= millis(c.env.Manifest().Issued) { // This reading is known to be wrong, and holds nothing back.
			grown[i].Below = run.Below + ran
		} else if grown[i].Below+leeway >= wall && run.From <= wall {
			grown[i].Below = max(run.Below, wall)
		}
	}
	c.runs = grown
}

// confirm notes that a quorum's clocks are not behind this one.
func (c *steadyClock) confirm() {
	landed := c.landed
	c.passed()
	if c.landed == landed {
		c.adopt(Span{From: landed, Below: c.wall + 1})
		c.storeAt = 0
	}
}

func (c *steadyClock) adopt(run Span) {
	c.runs = c.runs.With(run)
	if len(c.runs) > maxRuns {
		c.runs = c.runs.Without(c.runs[maxRuns/2])
	}
}

// slotsOf returns the slots whose rounds begin and end within spans of Unix milliseconds.
func (l *Log) slotsOf(times Spans) (slots Spans) {
	spec, deadline := l.spec(), l.deadline()
	for _, span := range times {
		from, below := spec.SlotAt(time.UnixMilli(int64(span.From)).Add(spec.Period-1)), spec.SlotAt(time.UnixMilli(int64(span.Below)).Add(-deadline))
		slots = append(slots, Span{From: from, Below: below})
	}
	return slots.With()
}

// deadline returns the longest time that a round which may still be running can have. A manifest shortens only those of its own term.
func (l *Log) deadline() time.Duration {
	longest := l.spec().Deadline
	for _, term := range slices.Backward(l.terms()) {
		a, err := l.term(term)
		if err != nil {
			break
		}
		if end, ended := l.judge.End(l.id, term); ended && l.env.Wall().After(l.spec().SlotStart(end).Add(a.Deadline)) {
			break
		}
		longest = max(longest, a.Deadline)
	}
	return longest
}
