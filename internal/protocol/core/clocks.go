package core

import (
	"slices"
	"time"
)

const (
	// sameClock is how far two wall clocks may differ, a reading's time on its way included, and count as one.
	sameClock = time.Second
	// furthestClock keeps sums with a liar's clock from overflowing.
	furthestClock = 100 * 365 * 24 * time.Hour
)

// clockReading is a neighbour's wall clock at some time on Loop.Now's, so that no jump of this host's own changes it.
type clockReading struct {
	wall time.Time
	at   time.Duration
}

// Clocks is what a host and its neighbours take the time to be.
type Clocks struct {
	// Least and Most are how far the middle clock is ahead of this host's. They differ if the clocks are evenly split.
	Least, Most time.Duration
	// Heard says that some neighbour's clock is known, and Backed that one agrees with this host's.
	Heard, Backed bool
}

// HearClock takes a reading of a neighbour's wall clock that has just come.
func (e *Env) HearClock(neighbour HostID, wall time.Time) {
	if e.clocks == nil {
		e.clocks = map[HostID]clockReading{}
	}
	e.clocks[neighbour] = clockReading{wall, e.Now()}
}

// Clocks compares this host's wall clock with those that it has heard since it started.
func (e *Env) Clocks() (c Clocks) {
	now, wall, leads := e.Now(), e.Wall(), make([]time.Duration, 1, 16)
	for _, host := range e.Manifest().Neighbours(e.Self) {
		if reading, heard := e.clocks[host]; heard && !e.Standing.Quarantined(host) {
			lead := min(max(reading.wall.Add(now-reading.at).Sub(wall), -furthestClock), furthestClock)
			if lead.Abs() <= sameClock {
				lead, c.Backed = 0, true
			}
			leads, c.Heard = append(leads, lead), true
		}
	}
	slices.Sort(leads)
	c.Least, c.Most = leads[(len(leads)-1)/2], leads[len(leads)/2]
	return c
}
