package core

import (
	"slices"
	"time"
)

// sameClock is how far two wall clocks may differ, a reading's time on its way included, and count as one.
const sameClock = time.Second

// PlainlyWrong is how far a clock must be from the others before they may put off what it calls due.
const PlainlyWrong = time.Minute

// clockReading is a neighbour's wall clock at some time on Loop.Now's, so that no jump of this host's own changes it.
type clockReading struct {
	wall time.Time
	at   time.Duration
}

// Boot is one run of the machine, from when it is switched on. Its clock outlives a process, and never jumps.
type Boot struct {
	// ID is 0 if it is not known.
	ID uint64
	// Uptime is what that clock read when Loop.Now read 0.
	Uptime time.Duration
}

// Date is a moment by wall clocks, the only ones that outlive a Boot.
type Date struct {
	// Own is in Unix milliseconds, by this host's clock.
	Own int64
	// Near and Far are how many milliseconds the middle one of its own and its neighbours' clocks was ahead of that.
	// They differ if the clocks were evenly split. Near is then for the half that its own was in.
	Near, Far int64
	// Heard says that some neighbour's clock was known.
	Heard bool
}

// HearClock takes a reading of a neighbour's wall clock that has just come.
func (e *Env) HearClock(neighbour HostID, wall time.Time) {
	if e.clocks == nil {
		e.clocks = map[HostID]clockReading{}
	}
	e.clocks[neighbour] = clockReading{wall, e.Now()}
}

// leads returns how far this host's wall clock, and each that it has heard since it started, is ahead of its own, in order.
func (e *Env) leads() []int64 {
	now, wall, leads := e.Now(), e.Wall(), make([]int64, 1, 8)
	for _, host := range e.Manifest().Neighbours(e.Self) {
		if reading, heard := e.clocks[host]; heard && !e.Standing.Quarantined(host) {
			lead := reading.wall.Add(now - reading.at).Sub(wall)
			if lead.Abs() <= sameClock {
				lead = 0
			}
			leads = append(leads, lead.Milliseconds())
		}
	}
	slices.Sort(leads)
	return leads
}

// ClockIsBacked reports whether some neighbour's wall clock agrees with this host's.
func (e *Env) ClockIsBacked() bool {
	leads := e.leads()
	return slices.Contains(leads[slices.Index(leads, 0)+1:], 0)
}

// ClockMayBeBehind reports whether most neighbours' clocks are ahead of this host's, or none has yet shown that it is not behind.
func (e *Env) ClockMayBeBehind() bool {
	now := e.DateIn(0)
	if !now.Heard {
		return len(e.Manifest().Neighbours(e.Self)) > 0
	}
	return now.Near > 0 || (now.Far > 0 && !e.ClockIsBacked())
}

// DateIn returns the moment after so long.
func (e *Env) DateIn(d time.Duration) Date {
	leads := e.leads()
	near, far := leads[(len(leads)-1)/2], leads[len(leads)/2]
	if near < 0 {
		near, far = far, near
	}
	return Date{e.Wall().Add(d).UnixMilli(), near, far, len(leads) > 1}
}

// Until returns the time left before a date, or 0. Where clocks are evenly split, it goes by the half that leaves less.
// So it does between its own and the others, if they are close: little is lost by that.
func (e *Env) Until(d Date) time.Duration {
	now, moved := e.DateIn(0), int64(0)
	if now.Heard {
		moved = max(now.Near-d.Near, now.Far-d.Far)
	}
	if moved < 0 && -moved < PlainlyWrong.Milliseconds() {
		moved = 0
	}
	return max(time.UnixMilli(d.Own-moved).Sub(time.UnixMilli(now.Own)), 0)
}
