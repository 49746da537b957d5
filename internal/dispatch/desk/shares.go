package desk

import (
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// A host that has been away gets the newest steps first. So what it books for a turn is a guess, until it has that turn's own steps.

// shares says what a feeder's Turn.Earlier holds of the turns since a slot. The memory had summed up all before that.
type shares struct {
	since  uint64
	booked map[uint64]booking
}

// booking is one turn's share. It is final if the desk has seen the feeder fail, or close.
type booking struct {
	lasted time.Duration
	final  bool
}

// sharesOf must first be called while the feeder has the turn that the memory had.
func (d *Desk) sharesOf(at int) *shares {
	if d.shares[at] == nil {
		d.shares[at] = &shares{since: d.turn(at).Slot, booked: map[uint64]booking{}}
	}
	return d.shares[at]
}

// recallSteps takes from the memory what the missed steps follow. The steps from before the stop do not come again.
func (d *Desk) recallSteps() {
	if last := d.Standing; last.Slot > 0 {
		d.remember(&last)
	}
	for at, t := range d.Turns {
		if t.wanted() {
			d.rememberedTrips = append(d.rememberedTrips, &step.Motion{Round: step.Round{Slot: t.Slot, Opened: t.Tripped}, Step: step.Step{Open: []int{at}}})
		}
	}
}

// book returns a feeder's share of the emergency, as its latest turn gives way to the next.
func (d *Desk) book(at int, now time.Time, whole time.Duration) time.Duration {
	t, s := d.turn(at), d.sharesOf(at)
	spent := t.spent(now, whole)
	switch {
	case t.guessed && t.Off.IsZero():
		return t.Earlier
	case spent < t.Earlier: // The emergency is a new one.
		clear(s.booked)
	case !t.guessed:
		release := d.releaseOf(at, t.Slot)
		watched := release != nil && release.Opened.Equal(t.Released) && !t.On.IsZero() && t.EarliestOn.IsZero() && t.On.Before(now)
		s.booked[t.Slot] = booking{spent - t.Earlier, t.Failed != "" || watched}
	}
	if len(d.recent) == keptSteps {
		s.since = max(s.since, d.recent[0].Slot)
		maps.DeleteFunc(s.booked, func(slot uint64, _ booking) bool { return slot < s.since })
	}
	return spent
}

// rebook goes by the steps for the turns that one of them has begun, if later steps came first.
func (d *Desk) rebook(m *step.Motion) {
	for _, at := range m.Open {
		t, s, release := d.turn(at), d.sharesOf(at), d.releaseOf(at, m.Slot)
		switch {
		case release == nil:
		case m.Slot == t.Slot && !t.guessed:
			if release.Opened.Before(t.Released) && t.Owed.IsZero() {
				t.Released = release.Opened
			}
		case m.Slot >= s.since && m.Slot <= t.Slot && !s.booked[m.Slot].final && t.Tripped.Sub(m.Opened) < sameEmergency:
			d.amend(at, m.Slot, release.Opened.Sub(m.Opened))
		}
	}
}

// amend replaces the share of the earlier turn that began in a slot.
func (d *Desk) amend(at int, slot uint64, lasted time.Duration) {
	booked := d.sharesOf(at).booked
	d.turn(at).Earlier += lasted - booked[slot].lasted
	booked[slot] = booking{lasted: lasted}
}
