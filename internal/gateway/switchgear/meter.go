package switchgear

import "time"

// Meter is what a gateway's own readings have shown of the condition that a question answers, such as a sag.
type Meter struct {
	// ClearFor is how long a calm must last to end an event, and Hides the longest gap in the readings that can hide none.
	ClearFor, Hides time.Duration
	// Unsettled is set if an event went on when the last process ended, until there is a reading.
	Unsettled bool

	// read is when it last had a reading, and asked when the condition last held. calmSince began the last unbroken calm.
	read, asked, calmSince time.Time
	// calmed is the end of the last whole calm, and began that of the last one after which the condition has held.
	calmed, began time.Time
	// held is for how long in all the condition may have held since then.
	held time.Duration
	// waitsUntil is the end of the calm that must follow an earlier process's sag.
	waitsUntil time.Time
}

// Look takes in a reading, by whether the condition holds for it. A missing reading says nothing, so the caller leaves that out.
func (m *Meter) Look(now time.Time, holds bool) {
	if m.CalmSince(m.calmSince) {
		m.calmed, m.held = m.read, 0
	}
	if holds || m.asked.Equal(m.read) || now.Sub(m.read) > m.Hides {
		m.held += min(now.Sub(m.read), m.Hides)
	}
	if holds || now.Sub(m.read) > m.Hides {
		m.calmSince = now
	}
	if m.read, m.Unsettled = now, false; holds {
		m.asked, m.began = now, m.calmed
	}
}

// CalmSince reports whether the readings up to the last show a whole calm that lies after a moment.
func (m *Meter) CalmSince(moment time.Time) bool {
	return min(m.read.Sub(m.calmSince), m.read.Sub(moment)) >= m.ClearFor
}

// InEvent reports whether the condition has held, and no reading since is late enough to end that event.
func (m *Meter) InEvent() bool { return m.Unsettled || m.askedOfLate() }

// Sagged is InEvent, unless the condition was too brief for any proposal.
func (m *Meter) Sagged() bool {
	return m.askedOfLate() && m.held >= m.Hides || m.read.Before(m.waitsUntil)
}

func (m *Meter) askedOfLate() bool { return !m.asked.IsZero() && m.read.Sub(m.asked) < m.ClearFor }

// Inherit takes up a sag that an earlier process had seen of late, and which may have lasted until this one's start.
func (m *Meter) Inherit(start time.Time) { m.waitsUntil = start.Add(m.ClearFor) }

// Outlasted reports whether the condition has held so near an order's end that closes may have waited until then.
func (m *Meter) Outlasted(o *Order) bool {
	return o.End.Sub(m.asked).Abs() < m.ClearFor+usualAge
}

// NewEventSince reports whether the readings have shown a whole calm after a moment, and then another event.
func (m *Meter) NewEventSince(moment time.Time) bool { return m.began.Sub(moment) >= m.ClearFor }
