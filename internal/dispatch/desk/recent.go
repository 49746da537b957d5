package desk

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// keptSteps covers an hour of a busy order.
const keptSteps = 512

// remember keeps a step among the recent ones, which tell what happened while this host was away.
func (d *Desk) remember(m *step.Motion) {
	if at, found := d.place(m.Slot); !found {
		d.recent = slices.Insert(d.recent, at, m)
		d.recent = slices.Delete(d.recent, 0, max(0, len(d.recent)-keptSteps))
	}
}

func (d *Desk) place(slot uint64) (at int, found bool) {
	return slices.BinarySearchFunc(d.recent, slot, func(m *step.Motion, slot uint64) int { return cmp.Compare(m.Slot, slot) })
}

// step returns the recent one of a slot, or nil.
func (d *Desk) step(slot uint64) *step.Motion {
	if at, found := d.place(slot); found {
		return d.recent[at]
	}
	return nil
}

// lacksMissedSteps reports whether one is still to come that lies between the memory's last and the newest.
func (d *Desk) lacksMissedSteps() bool {
	for slot := d.newest; slot > d.remembered; {
		m := d.step(slot)
		if m == nil {
			return true
		}
		slot = min(m.After, slot-1)
	}
	return false
}

// releaseOf returns the last step that is known to have released a feeder from the turn that began in a slot, or nil.
func (d *Desk) releaseOf(at int, tripped uint64) (release *step.Motion) {
	from, _ := d.place(tripped + 1)
	for _, m := range d.recent[from:] {
		if m.Action(at) == step.Trip {
			break
		}
		if before := d.step(m.After); before != nil && before.Action(at) != step.Release && m.Action(at) == step.Release {
			release = m
		}
	}
	return release
}

// stoodStill reports whether a stall that has since ended reached into a span of time.
func (d *Desk) stoodStill(from, until time.Time) bool {
	return slices.ContainsFunc(d.recent, func(next *step.Motion) bool {
		before := d.step(next.After)
		return before != nil && next.Opened.After(from) && !before.Opened.After(until) && next.Opened.Sub(before.Opened) >= stalledAfter
	})
}
