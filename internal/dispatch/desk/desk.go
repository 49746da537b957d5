// Package desk carries out a dispatcher's order, with no clock, disk or socket. It is told of saved steps and of gateways'
// reports, and says which step comes next. Each dispatcher's host has one for the authority, and any of them can go on from the tallies.
package desk

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const (
	// confirmWithin is how long a gateway has to answer a step, and a breaker to be seen to move.
	confirmWithin = 10 * time.Second
	// RenewEvery is the longest pause between an order's steps. Standbys and returning gateways go by them.
	RenewEvery = 20 * time.Second
	// TakeOverAfter is the pause after which another host goes on.
	TakeOverAfter = RenewEvery + 10*time.Second
	// leadFor ends the attempts at a step so early that none is still waiting, or in force, when the order is seen to lapse.
	leadFor = step.Lapse - 3*step.ValidFor
	// sameEmergency is how long a turn puts a feeder behind those of every priority that have had none.
	sameEmergency = 12 * time.Hour
	// farAhead is how far ahead of the clock a step must be dated to be passed over.
	farAhead = time.Minute
)

// Memory is what a desk keeps across restarts. Without it, turns from over an hour ago are forgotten.
type Memory struct {
	// Standing outranks all other steps that the table allows.
	Standing step.Motion `json:"standing"`
	// Turns holds each feeder's latest, by its position in the table.
	Turns map[int]*Turn `json:"turns"`
}

// Turn is one feeder's time off, from the step that opens it until it is seen closed.
type Turn struct {
	// Slot and Tripped are of the step that opened it. Changed is the slot of that step, or of the one that has released it since.
	Slot     uint64    `json:"slot"`
	Changed  uint64    `json:"changed"`
	Tripped  time.Time `json:"tripped"`
	Released time.Time `json:"released,omitzero"`
	// Earlier is how long its earlier turns of the same emergency have lasted.
	Earlier time.Duration `json:"earlier,omitempty"`
	// Held is set for as long as it may be off.
	Held bool `json:"held,omitempty"`
	// Off is when it was seen to open, and On when it was seen to close again.
	Off time.Time `json:"off,omitzero"`
	On  time.Time `json:"on,omitzero"`
	Load
	WatchOnly bool `json:"watchOnly,omitempty"`
	// Failed is why it did not open, or did not stay open.
	Failed string `json:"failed,omitempty"`

	// learned is when the desk learned of the step in Changed, and ended when it recorded the outage.
	learned, ended time.Time
}

func (t *Turn) wanted() bool { return t.Held && t.Released.IsZero() }
func (t *Turn) isOff() bool  { return !t.Off.IsZero() && t.On.IsZero() }

// spent is the feeder's share of the emergency so far. A turn that failed counts as a whole one, or it would be tried again and again.
func (t *Turn) spent(now time.Time, whole time.Duration) time.Duration {
	switch {
	case now.Sub(t.Tripped) >= sameEmergency:
		return 0
	case t.Failed != "":
		return t.Earlier + max(whole, t.Released.Sub(t.Tripped))
	}
	return t.Earlier + max(0, t.Released.Sub(t.Tripped))
}

// Desk is one host's view of one authority's order. It is for one goroutine at a time.
type Desk struct {
	Memory
	// Table is the newest, and Dispatchers are those of its agents that are on this host. The caller may replace both.
	Table       *step.Table
	Dispatchers []string
	// Ended gains each outage when it ends. The caller stores them, and takes them off.
	Ended []Outage

	ledger  step.Ledger
	reports map[string]*heard
	// newest is the slot of the last step that the table allows.
	newest uint64
	// polls are the latest steps, which every gateway should answer.
	polls   []poll
	started time.Time
	// held is set if the voters have held a step since the standing one, and lapsed if that came too late.
	held, lapsed bool
	// aheadSince is when the standing step was first seen to be dated ahead, and passedOver when a new one last was.
	aheadSince, passedOver time.Time
}

type poll struct {
	slot uint64
	at   time.Time
}

// New returns a desk that has heard no report yet.
func New(table *step.Table, dispatchers []string, memory Memory, now time.Time) *Desk {
	if memory.Turns == nil {
		memory.Turns = map[int]*Turn{}
	}
	return &Desk{Memory: memory, Table: table, Dispatchers: dispatchers, reports: map[string]*heard{}, started: now}
}

// turn returns a feeder's latest, or an empty one.
func (d *Desk) turn(at int) *Turn { return cmp.Or(d.Turns[at], &Turn{}) }

// Saved takes the steps of saved tallies, in any order and any number of times.
func (d *Desk) Saved(now time.Time, steps ...*step.Motion) {
	for _, m := range slices.SortedFunc(slices.Values(steps), func(a, b *step.Motion) int { return cmp.Compare(a.Slot, b.Slot) }) {
		if m.Opened.Sub(now) > farAhead {
			d.passedOver = now
			continue
		}
		if d.ahead(now) && m.After >= d.Standing.Slot && d.Table.Check(m, &d.ledger) == nil { // It knew the standing step, so it is the later.
			d.forgetFuture(now)
		}
		// Voters that check nothing could save anybody's order, which this host would then carry out in its own name.
		if d.ledger.Add(m); d.Table.Check(m, &d.ledger) == nil {
			d.take(m, now)
		}
	}
	d.observe(d.Table.Feeders, now)
}

func (d *Desk) take(m *step.Motion, now time.Time) {
	// A step that was overdue, or that a cut has kept from this host, does not show that the order has gone on.
	stillLapsed := m.Order.Given == d.Standing.Order.Given && !d.live(now) && m.Opened.After(d.started) && now.After(m.Expires)
	if m.Outranks(&d.Standing) {
		d.Standing, d.lapsed, d.held, d.passedOver = *m, stillLapsed, false, time.Time{}
		answered := d.answered(now)
		d.polls = slices.DeleteFunc(d.polls, func(p poll) bool { return p.slot < answered.slot })
		if m.Opened.After(d.started) && now.Before(m.Expires) {
			d.polls = append(d.polls, poll{m.Slot, now})
		}
	}
	for _, at := range m.Open {
		if last := d.turn(at); m.Slot > last.Slot && last.isOff() {
			last.Slot, last.Changed, last.Tripped, last.Released = m.Slot, m.Slot, m.Opened, time.Time{}
		} else if m.Slot > last.Slot {
			d.Turns[at] = &Turn{Slot: m.Slot, Changed: m.Slot, Tripped: m.Opened, Earlier: last.spent(m.Opened, m.Order.Rotation()), Held: true, learned: now}
		}
	}
	d.newest = max(d.newest, m.Slot)
	d.followStanding(now)
}

// followStanding makes the turns agree with the standing step.
func (d *Desk) followStanding(now time.Time) {
	for _, at := range d.Standing.Keep {
		last := d.turn(at)
		releasedUnawares := !last.Released.IsZero() && last.Changed > d.Standing.After
		switch {
		case last.wanted():
		case releasedUnawares && (last.Changed < d.Standing.Slot || !last.isOff()): // To keep a feeder takes back no release.
		case last.isOff():
			last.Released = time.Time{}
		case d.Table.MayOpen(&step.Order{}, at) == nil: // The step that opened it is not known here.
			d.Turns[at] = &Turn{Slot: last.Slot, Changed: d.Standing.Slot, Tripped: d.Standing.Began(), Held: true, learned: now}
		}
	}
	for at, t := range d.Turns {
		if t.wanted() && d.Standing.Action(at) == step.Release && t.Changed != d.Standing.Slot {
			t.Changed, t.Released, t.learned = max(t.Changed, d.Standing.Slot), d.Standing.Opened, now
		}
	}
}

// crossed reports whether a step of a replaced order has come after the standing one. A gateway may have obeyed it before
// the standing one was saved, and only a later step undoes that.
func (d *Desk) crossed() bool { return d.newest > d.Standing.Slot }

// Held notes that the voters did not agree to a step.
func (d *Desk) Held() { d.held = true }

// ahead reports whether the standing step is dated well ahead of the clock.
func (d *Desk) ahead(now time.Time) bool { return d.Standing.Opened.Sub(now) > farAhead }

// heedClock lets an order lapse that has been dated ahead for that long, or it would come back with its date.
func (d *Desk) heedClock(now time.Time) {
	switch {
	case !d.ahead(now):
		d.aheadSince = time.Time{}
	case d.aheadSince.IsZero() || now.Before(d.aheadSince):
		d.aheadSince = now
	case now.Sub(d.aheadSince) >= step.Lapse:
		d.forgetFuture(now)
	}
}

// forgetFuture drops what was saved while all clocks ran ahead, and would outrank every true step. Its order lapses.
func (d *Desk) forgetFuture(now time.Time) {
	d.ledger, d.polls, d.Standing.Round, d.Standing.Since, d.newest = step.Ledger{}, nil, step.Round{}, 0, 0
	for at, t := range d.Turns {
		if t.Slot, t.Changed, t.Tripped, t.Released = 0, 0, now, (time.Time{}); !t.Held {
			delete(d.Turns, at)
		}
	}
}

// live reports whether the standing order has been renewed in time.
func (d *Desk) live(now time.Time) bool {
	return now.Sub(d.Standing.Opened) < step.Lapse && !d.ahead(now) && !d.lapsed
}

// Fate reports whether the desk has a step that was saved in a slot, or a later one, and whether its order had been replaced by then.
func (d *Desk) Fate(s *step.Step, slot uint64) (known, replaced bool) {
	return d.newest >= slot, s.Since != 0 && d.Standing.Began().UnixMilli() > s.Since
}
