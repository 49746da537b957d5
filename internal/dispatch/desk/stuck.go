package desk

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// noteTripByName remembers that such a trip has failed, or forgets earlier failures if it has worked.
func (d *Desk) noteTripByName(at int, s sight) {
	o, t := s.Order, d.turn(at)
	switch {
	case o == nil || o.Wants != report.Open || !strings.HasPrefix(o.ID, step.DirectiveIDPrefix) || !s.closer || s.watchOnly:
	case o.Stage == report.Done && o.Before == report.Closed:
		t.Stuck = ""
	case o.Stage == report.Sent && s.Position == report.Closed && s.Alarm == "missed" && o.Slot != t.stuckBy:
		t.Stuck, t.stuckBy, d.Turns[at] = cmp.Or(s.Why, "it still reads closed"), o.Slot, t
	}
}

// failedEarlier reports whether a feeder is on, and its trip has failed under an earlier order or turn than its present one.
func (f *feeder) failedEarlier() bool { return f.state == on && f.switched() && f.turn.Stuck != "" }

// remind shows the feeders that have failed earlier as failed, and returns the lines that say so.
func (p *planner) remind() []string {
	stuck := where(p.feeders, (*feeder).failedEarlier)
	if len(stuck) == 0 {
		return nil
	}
	for _, f := range stuck {
		f.state, f.why = failedToOpen, "under an earlier order, "+f.turn.Stuck
	}
	return []string{"failed to open, and has neither worked since nor been acknowledged with `qmesh acknowledge`: " + names(stuck)}
}

// Acknowledge ends the reminders of some feeders, and takes a person's word that those which have left the table are closed.
// It changes nothing if one is unknown.
func (d *Desk) Acknowledge(feeders []string, now time.Time) error {
	var found []int
	gone := slices.Concat(d.unlisted(), d.unlistedByName())
	for _, name := range feeders {
		at, err := d.find(name)
		if i := slices.IndexFunc(gone, func(at int) bool { return d.Table.Feeder(at).Name == name }); i >= 0 {
			at = gone[i]
		} else if err != nil {
			return err
		}
		found = append(found, at)
	}
	for _, at := range found {
		t := d.turn(at)
		d.Turns[at] = t
		s, seen := d.sight(at, now)
		if seen && s.Order != nil {
			t.Dismissed = s.Order.Slot
		}
		if t.Stuck, t.Retripped, t.Acknowledged = "", false, now; d.Table.Lists(at) {
			continue
		}
		d.Acknowledged[at] = true
		if seen {
			continue
		}
		if t.Held = false; t.isOff() {
			d.end(at, time.Time{}, now)
		}
	}
	return nil
}
