package desk

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// sameEmergency is how long a turn puts a feeder behind those of every priority that have had none.
const sameEmergency = 12 * time.Hour

// Turn is one feeder's time off, from the step that opens it until it is seen closed.
type Turn struct {
	// Slot and Tripped are of the step that opened it. Changed is the slot of that step, or of the one that has released it since.
	Slot     uint64    `json:"slot"`
	Changed  uint64    `json:"changed"`
	Tripped  time.Time `json:"tripped"`
	Released time.Time `json:"released,omitzero"`
	// Expires is when the step that has released it can no longer close it. Withdrawn is set if that step closes nothing.
	Expires   time.Time `json:"expires,omitzero"`
	Withdrawn bool      `json:"withdrawn,omitempty"`
	// Owed is the date of its last release that did not close it, if a step has kept it again since.
	Owed time.Time `json:"owed,omitzero"`
	// Earlier is how long its earlier turns of the same emergency have lasted.
	Earlier time.Duration `json:"earlier,omitempty"`
	// Held is set for as long as it may be off.
	Held bool `json:"held,omitempty"`
	// Off is when it was seen to open, and On when it was seen to close again.
	Off time.Time `json:"off,omitzero"`
	On  time.Time `json:"on,omitzero"`
	// EarliestOn is when it was last seen open, if nothing dates its close.
	EarliestOn time.Time `json:"earliestOn,omitzero"`
	// OffBy is the slot that Off belongs to, while it is not known whether a later step has found the feeder closed.
	OffBy uint64 `json:"offBy,omitempty"`
	// Load is from before the trip.
	Load
	WatchOnly bool `json:"watchOnly,omitempty"`
	// Failed is why it did not open, or did not stay open.
	Failed string `json:"failed,omitempty"`
	// Stuck is why its gateway could not open it, in this turn or an earlier one, until a trip has worked or a dispatcher has acknowledged that.
	Stuck string `json:"stuck,omitempty"`
	// Acknowledged is when a dispatcher last said that it needs nobody, and Dismissed the slot of its newest order then.
	Acknowledged time.Time `json:"acknowledged,omitzero"`
	Dismissed    uint64    `json:"dismissed,omitempty"`
	// Retripped is set if it has opened again after its close, as protection would make it, and has not been seen closed since.
	Retripped bool `json:"retripped,omitempty"`

	// learned is when the desk learned of the step in Changed, or that its trip waits no more, and ended when it recorded the outage.
	learned, ended time.Time
	// bounced is set if it has read open again, with its permit, just after that.
	bounced bool
	// doubt is why its gateway has missed a trip that the meter shows. That trip is withdrawn at once, since each repeat
	// would let a crew's opening earn a permit, but no other feeder takes its place until it has had its time.
	doubt string
	// waits is set while its gateway has the trip in line, and if its step has expired so. retried is set if the one before had.
	waits, retried bool
	// waited is set once such a wait has ended, and waitAlarmed if its gateway's alarm may be that of the wait.
	waited, waitAlarmed bool
	// lastOpen is when it was last reported open.
	lastOpen time.Time
	// closerSawOpen is set once its closer has said so. That one's reports come in sequence, whatever the clocks do.
	closerSawOpen bool
	// left is set if the feeder has been out of the table in this turn. Its gateway judges its permit anew only at the next step.
	left bool
	// guessed is set if the step that opened it is not known, so that Slot is an earlier turn's.
	guessed bool
	// stuckBy is the slot of the last directive that has failed to open it.
	stuckBy uint64
}

const (
	closedByOthers = "it had opened, and somebody has closed it"
	openedByOthers = "somebody else had opened it"
	openedUnseen   = "it is not known whether its trip has opened it"
	waitedInVain   = "its trip has waited in vain for the voters' word, or behind other commands"
)

func (t *Turn) wanted() bool { return t.Held && t.Released.IsZero() }
func (t *Turn) isOff() bool  { return !t.Off.IsZero() && t.On.IsZero() }

// undecided reports whether its trip has been seen neither to work nor to fail.
func (t *Turn) undecided() bool { return t.Held && t.Off.IsZero() && t.Failed == "" }

// inLine reports whether its trip is wanted, and nothing but a wait has kept it from leaving.
func (t *Turn) inLine() bool { return t.waits && t.wanted() && t.undecided() }

// overtaken reports whether its trip was taken back before it had had its time to show.
func (t *Turn) overtaken() bool {
	return t.undecided() && !t.wanted() && t.Released.Sub(t.Tripped) < confirmWithin
}

// overruled reports whether a person has closed the feeder against the order, since some time.
func (t *Turn) overruled(since time.Time) bool {
	return t.Failed == closedByOthers && !t.WatchOnly && t.On.After(since)
}

// over returns when the turn ended: with its release, or with its close if that came later.
func (t *Turn) over() time.Time { return latest(t.Released, t.On) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// spent is the feeder's share of the emergency so far. A turn that failed counts as a whole one, or it would be tried again and again.
func (t *Turn) spent(now time.Time, whole time.Duration) time.Duration {
	switch {
	case now.Sub(latest(t.Tripped, t.over())) >= sameEmergency:
		return 0
	case t.Failed != "":
		return t.Earlier + max(whole, t.over().Sub(t.Tripped))
	}
	return t.Earlier + max(0, t.over().Sub(t.Tripped))
}

// turn returns a feeder's latest, or an empty one.
func (d *Desk) turn(at int) *Turn { return cmp.Or(d.Turns[at], &Turn{}) }

// beginTurn takes a step's trip of a feeder.
func (d *Desk) beginTurn(at int, m *step.Motion, now time.Time) {
	d.sharesOf(at)
	switch last := d.turn(at); {
	case m.Slot <= last.Slot:
	case last.isOff():
		last.OffBy, last.Slot, last.Changed = cmp.Or(last.OffBy, last.Slot), m.Slot, m.Slot
		last.Tripped, last.Released, last.Owed = m.Opened, time.Time{}, time.Time{}
	default:
		d.Turns[at] = &Turn{
			Slot: m.Slot, Changed: m.Slot, Tripped: m.Opened, Earlier: d.book(at, m.Opened, m.Order.Rotation()),
			Held: true, Load: d.loadBefore(at, m.Slot, now), learned: now, retried: last.inLine(), Stuck: last.Stuck,
		}
	}
}

// followStanding makes the turns agree with the standing step.
func (d *Desk) followStanding(now time.Time) {
	m := &d.Standing
	for _, at := range m.Keep {
		last := d.turn(at)
		releasedUnawares := !last.Released.IsZero() && last.Changed > m.After
		switch {
		case last.wanted():
		case releasedUnawares && (last.Changed < m.Slot || !last.isOff()): // To keep a feeder takes back no release.
		case last.isOff():
			last.Owed, last.Released = last.Released, time.Time{}
		case d.Table.MayOpen(&step.Order{}, at) == nil, d.unseen(at, now), d.Table.Feeder(at) != nil && !d.Table.Lists(at) && last.Off.IsZero() && !d.Acknowledged[at]: // The step that opened it is not known here.
			earlier := d.book(at, m.Opened, m.Order.Rotation())
			d.Turns[at] = &Turn{Slot: last.Slot, Changed: m.Slot, Tripped: m.Began(), Held: true, Load: d.load(at, nil), Stuck: last.Stuck, learned: now}
			d.Turns[at].Earlier, d.Turns[at].guessed = earlier, true
		}
	}
	for at, t := range d.Turns {
		if t.wanted() && m.Action(at) == step.Release && t.Changed != m.Slot {
			by, release := m, d.releaseOf(at, t.Slot)
			if before := d.step(m.After); release != nil && before != nil && before.Action(at) == step.Release && release.Slot < m.Slot {
				by = release // The steps have come from the newest on.
			}
			t.Changed, t.Released, t.learned = max(t.Changed, by.Slot), by.Opened, now
			t.Expires, t.Withdrawn = by.Expires, by.Withdraws && release == d.step(by.Slot)
		}
	}
}
