package verify

import (
	"slices"
	"time"
)

// reachOf returns how far the archive has an authority's rounds. The files of one that is retired may end long before the run that found no more.
func (a *Archive) reachOf(c *Coverage) time.Time {
	reach := c.End
	for _, x := range a.signed() {
		if a.retired[c.Authority] && slices.Contains(x.GetComplete(), c.Authority) && x.vouchesUntil().After(reach) {
			reach = x.vouchesUntil().UTC()
		}
	}
	return reach
}

func (a *Archive) noteReach(i *Inventory) {
	i.Reaches = a.VouchedUntil().UTC()
	for _, c := range i.Rounds {
		if reach := a.reachOf(c); reach.Before(i.Reaches) {
			i.Reaches = reach
		}
	}
}

func (a *Archive) demandThrough(i *Inventory, through time.Time) {
	for _, c := range i.Rounds {
		if reach := a.reachOf(c); reach.Before(through) {
			i.lack("the rounds of authority %q from %s to %s", c.Authority, formatTime(reach), formatTime(through))
		}
	}
	if a.VouchedUntil().Before(through) {
		i.lack("an index that was signed at %s or later, by a key that was still in use. Either `qmesh archive` has not run since, or the folder was cut back to an earlier run", formatTime(through))
	}
}
