// Package expiry carries the deadlines of messages over a restart.
//
// A stored run has its deadline on the running clock of the start that took it, and one row for each start says when
// that was. So a wall clock that is put right later mends all deadlines at once. Each also has a date of its own, in case that row is lost.
package expiry

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// Expiry is when a run ends.
type Expiry struct {
	// Deadline is on Loop.Now's clock.
	Deadline time.Duration
	// date is set only for one from the disk, until it is sure.
	date *dated
}

// At returns an Expiry that is sure.
func At(deadline time.Duration) Expiry { return Expiry{Deadline: deadline} }

// Sure is false while wall clocks may yet move the deadline.
func (e *Expiry) Sure() bool { return e.date == nil }

// Calendar knows when a host's starts were.
type Calendar struct {
	env       *core.Env
	graceEnds time.Duration
	// started is this start, as the disk has it under startID if startStored. The wall clocks are next looked at at lookAt.
	started     rows.Start
	startID     uint64
	startStored bool
	lookAt      time.Duration
	// wallAtStart is when Loop.Now read 0, by the wall clock before any step.
	wallAtStart time.Time
	// starts has the earlier ones while the disk is read, and startsInUse those that its runs name.
	starts      map[uint64]rows.Start
	startsInUse []uint64
}

// NewCalendar reads nothing yet.
func NewCalendar(env *core.Env) *Calendar { return &Calendar{env: env} }

// clockEvery spaces the looks at the wall clocks.
const clockEvery = time.Second

// dated is a deadline that was read from the disk.
type dated struct {
	core.Date
	// start is 0 for a row that names none. Otherwise the deadline is at on its clock.
	start uint64
	at    time.Duration
	// limit is when it ends if the host has been down for no time.
	limit time.Duration
}

// Stored returns a deadline as the disk keeps it.
func (c *Calendar) Stored(e *Expiry) rows.Deadline {
	left := e.Deadline - c.env.Now()
	if d := e.date; d != nil {
		return rows.Deadline{Date: d.Date, Left: left, Start: d.start, At: d.at}
	}
	return rows.Deadline{Date: c.env.DateIn(left + time.Millisecond), Left: left, Start: c.startID, At: e.Deadline}
}

// Restore sets the latest that a deadline can be. Only Redate knows better. If the machine has run ever since, no wall clock has a say.
func (c *Calendar) Restore(e *Expiry, stored rows.Deadline) {
	d := &dated{stored.Date, stored.Start, stored.At, c.env.Now() + stored.Left}
	e.date, e.Deadline = d, d.limit
	from, known := c.starts[d.start]
	if !known {
		return
	}
	if !slices.Contains(c.startsInUse, d.start) {
		c.startsInUse = append(c.startsInUse, d.start)
	}
	if boot := c.env.Boot; boot.ID != 0 && boot.ID == from.Boot.ID && boot.Uptime >= from.Boot.Uptime {
		e.Deadline, e.date = min(e.Deadline, from.Boot.Uptime+d.at-boot.Uptime), nil
		return
	}
	d.Date = from.Date
	d.Own += (d.at + time.Millisecond).Milliseconds()
}

// Open reads the earlier starts. For so long it then waits for a neighbour to bear out the clock.
func (c *Calendar) Open(grace time.Duration) {
	c.graceEnds = c.env.Now() + grace
	c.startID, c.started, c.starts = c.env.Incarnation.Nonce|1, rows.Start{Boot: c.env.Boot}, map[uint64]rows.Start{}
	c.wallAtStart = c.env.Wall().Add(-c.env.Now())
	rows.Scan(c.env.Disk, rows.Starts, func(key, r *wire.Reader) bool {
		id, s := key.Fixed64(), rows.ReadStart(r)
		if key.Finish() != nil || r.Finish() != nil {
			return false
		}
		c.starts[id] = s
		return true
	})
}

// ForgetStarts comes after the runs are read.
func (c *Calendar) ForgetStarts() {
	rows.Scan(c.env.Disk, rows.Starts, func(key, _ *wire.Reader) bool { return slices.Contains(c.startsInUse, key.Fixed64()) })
	c.starts, c.startsInUse = nil, nil
}

// NoteStart writes when this start was, unless the disk says about the same.
func (c *Calendar) NoteStart() {
	date, was := c.env.DateIn(time.Millisecond-c.env.Now()), c.started.Date
	const slack = 100 // In milliseconds.
	moved := max(date.Own-was.Own, was.Own-date.Own, date.Near-was.Near, was.Near-date.Near, date.Far-was.Far, was.Far-date.Far)
	if c.startStored && moved <= slack && date.Heard == was.Heard {
		return
	}
	c.started.Date, c.startStored = date, true
	c.env.Disk.Put(rows.Starts, rows.Key(c.startID), c.started.Encode())
}

// KnowsTime is false for a host that has just started, until a neighbour bears out its clock or all have had time to speak.
func (c *Calendar) KnowsTime() bool { return c.env.Now() >= c.graceEnds || c.env.ClockIsBacked() }

// Redate takes the time that the host was down out of a restored run's life. Once a neighbour has borne out the clock, that is final.
func (c *Calendar) Redate(e *Expiry, now time.Duration) {
	if e.date == nil || !c.KnowsTime() {
		return
	}
	left := c.env.Until(e.date.Date)
	if now+left > e.date.limit+clockEvery { // Most clocks show a time before the run was written, so they say nothing of how long ago that was.
		left = max(time.UnixMilli(e.date.Own).Sub(c.env.Wall()), 0)
	}
	// Its own clock, as it read at the start, is one more. Among those that are close, the one that leaves less counts.
	if first := time.UnixMilli(e.date.Own).Sub(c.wallAtStart.Add(now)); first > left-core.PlainlyWrong {
		left = min(left, max(first, 0))
	}
	e.Deadline = now + min(e.Deadline-now, left)
	if c.env.ClockIsBacked() && !c.env.Wall().Before(c.env.Manifest().Issued) {
		e.date = nil
	}
}

// DisputedUntil returns how long a restored run lives by this host's clock or by half of all, whichever leaves it more. It is 0 if they agree, and did at its writing.
func (c *Calendar) DisputedUntil(e *Expiry) time.Duration {
	if e.Sure() {
		return 0
	}
	now := c.env.DateIn(0)
	switch {
	case !c.KnowsTime() || c.env.Wall().Before(c.env.Manifest().Issued):
		return 0
	case !now.Heard, now.Near|now.Far|e.date.Near|e.date.Far == 0:
		return 0
	}
	moved := min(now.Near-e.date.Near, now.Far-e.date.Far, 0)
	return c.env.Now() + min(e.date.limit-c.env.Now(), time.UnixMilli(e.date.Own-moved).Sub(time.UnixMilli(now.Own)))
}

// Follow writes this start again, if the wall clocks have moved.
func (c *Calendar) Follow() {
	if now, was := c.env.Now(), c.started; now >= c.lookAt && c.startStored {
		c.lookAt = now + clockEvery
		if c.NoteStart(); c.started != was {
			c.env.Disk.Sync(func(error) {})
		}
	}
}

// NeverDown is for a run that this process took. Its clock may have been wrong all along, with no neighbour to say so.
func (c *Calendar) NeverDown(e *Expiry) {
	if e.date != nil && !e.date.Heard {
		*e = At(min(e.Deadline, c.env.Now()+time.UnixMilli(e.date.Own).Sub(c.env.Wall())))
	}
}
