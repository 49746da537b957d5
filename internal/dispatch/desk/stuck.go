package desk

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

// Acknowledge ends the reminders of some feeders. It changes nothing if one is unknown.
func (d *Desk) Acknowledge(feeders []string) error {
	var turns []*Turn
	for _, name := range feeders {
		at, err := d.find(name)
		if err != nil {
			return err
		}
		turns = append(turns, d.turn(at))
	}
	for _, t := range turns {
		t.Stuck = ""
	}
	return nil
}
