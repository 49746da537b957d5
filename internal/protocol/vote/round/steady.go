package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// steadyTick is how often the steady clock is stored. A restart looks that much longer than it was.
	steadyTick = 10 * time.Second
	// leastJump is the least that the wall clock must gain between two readings to have jumped.
	leastJump = 100 * time.Millisecond
	// longestDoubt is how long a jump must stand to be believed, however far it went.
	longestDoubt = 24 * time.Hour
)

var steadyKey = []byte("steady")

// steadyClock tells the slots that have really passed from those that the wall clock may only have jumped
// over. A time in which the host was down counts as a jump, since it cannot tell the two apart.
type steadyClock struct {
	env *core.Env
	// steady gains only the time that this host runs, until it reaches landed. Then it is the wall clock again.
	steady time.Time
	// landed is where the last jump ended, at landedAt.
	landed   time.Time
	landedAt time.Duration
	// wall is the last reading, taken at readAt.
	wall   time.Time
	readAt time.Duration
}

func (c *steadyClock) start(env *core.Env) {
	*c = steadyClock{env: env, steady: env.Manifest().Issued, readAt: env.Now()}
	if stored, err := tally.Decode(env.Disk.Get(markTable, steadyKey), (*wire.Reader).Int); err == nil {
		c.steady = time.UnixMilli(stored)
	} else if c.steady.IsZero() { // An undated manifest leaves nothing to hold the clock against.
		c.steady = env.Wall()
	}
	c.tick()
}

func (c *steadyClock) tick() {
	c.read()
	var w wire.Writer
	w.Int(c.steady.UnixMilli())
	c.env.Disk.Put(markTable, steadyKey, w)
	c.env.After(steadyTick, c.tick)
}

// read brings the clock up to date.
func (c *steadyClock) read() {
	now, wall := c.env.Now(), c.env.Wall()
	passed := now - c.readAt
	if wall.After(c.wall.Add(passed+leastJump)) || wall.Before(c.landed) {
		c.landed, c.landedAt = wall, now
	}
	c.wall, c.readAt = wall, now
	// While the wall clock is behind, steady waits for it: a return to the right time then skips next to nothing.
	if gained := c.steady.Add(passed); gained.Before(c.landed) && now-c.landedAt < longestDoubt {
		c.steady = gained
	} else if wall.After(c.steady) {
		c.steady = wall
	}
}

// passed reports whether, at the last reading, the time from start to end was over and had not been jumped over.
func (c *steadyClock) passed(start, end time.Time) bool {
	return !end.After(c.wall) && (!end.After(c.steady) || !start.Before(c.landed))
}
