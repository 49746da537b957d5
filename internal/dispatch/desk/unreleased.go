package desk

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// The voters cannot see that a withdrawn trip has failed, so they count its feeder against the limit until a step has been free to close it.
// A desk that needs that room keeps the feeder once more, and then releases it.

// mostRecalled keeps such a step small enough for a motion.
const mostRecalled = 100

// unreleased returns the feeders that the voters count so. Gateways tell of those from steps that this host never had.
// A few of them may lie, so their word counts only once a step has been held.
func (d *Desk) unreleased() map[int]bool {
	feeders, tellers := map[int]bool{}, map[int]int{}
	for _, h := range d.reports {
		for _, at := range h.unreleased {
			tellers[at]++
		}
	}
	for at, n := range tellers {
		if d.held || 3*n > len(d.reports) || d.Standing.Action(at) == step.Keep {
			last := d.releaseOf(at, 0)
			feeders[at] = last == nil || last.Withdraws
		}
	}
	for _, at := range d.ledger.Unreleased() {
		feeders[at] = true
	}
	return feeders
}

// releaseIsIdle reports whether no order has a feeder off, and a release would close nothing.
func (d *Desk) releaseIsIdle(at int, now time.Time) bool {
	t := d.turn(at)
	if s, seen := d.sight(at, now); seen {
		return !t.Held && (s.Position == report.Closed || !s.Permit || s.OtherShed)
	}
	return !t.Held && t.Withdrawn
}

// charged returns the feeders that count against the limit only as unreleased: those that can be released, and the others.
func (p *planner) charged() (idle, others []*feeder) {
	unreleased := p.unreleased()
	for _, f := range p.feeders {
		switch {
		case !unreleased[f.at] || f.turn.Held || !p.Table.Charges(p.rights, f.at):
		case p.releaseIsIdle(f.at, p.now):
			idle = append(idle, f)
		default:
			others = append(others, f)
		}
	}
	return idle, others
}

// afford puts off the trips for which the voters see no room, and makes that room. If they hold the release there is a sag, in which they allow more.
func (p *planner) afford(m moves) moves {
	if len(m.open) == 0 {
		return m
	}
	idle, _ := p.charged()
	fitting := func(sag bool) []*feeder {
		roomKW := p.roomKW() - usualKW(idle...) + int64(p.rights.MostOffKW(sag)-p.rights.LimitKW)
		return where(m.open, func(f *feeder) bool {
			if f.turn.Held || slices.Contains(idle, f) { // It is counted already.
				return roomKW >= 0
			}
			fits := usualKW(f) <= roomKW
			if fits {
				roomKW -= usualKW(f)
			}
			return fits
		})
	}
	batch := idle[:min(len(idle), mostRecalled)]
	switch open := fitting(false); {
	case len(open) > 0:
		return moves{open: open}
	case slices.ContainsFunc(batch, func(f *feeder) bool { return !f.inStep }):
		return moves{recall: batch}
	case p.held && len(fitting(true)) > 0:
		return moves{open: fitting(true)}
	}
	return moves{release: batch}
}
