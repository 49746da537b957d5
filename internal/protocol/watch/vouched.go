package watch

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// toldTime is a voter's last answer to a question for the time.
type toldTime struct {
	// These are by Loop.Now. set is when its clock may last have been set.
	askedAt, booted, set time.Duration
	date                 time.Time
	// agrees is set if its clock was this host's, and agreesWithNeighbours if it was once they had put that right.
	agrees, agreesWithNeighbours bool
}

// CheckClock has the voters asked for an agent, if it doubts an order's age or this host's clock seems to be ahead.
func (w *Watch) CheckClock(doubts bool) {
	if doubts || w.ClockError() < 0 {
		w.timeCheck.wantedAt = new(w.env.Now())
		w.askVotersTime()
	}
}

// ClockRun returns for how long this host's clock is known not to have stood still, by its own uptime or an authority's word.
func (w *Watch) ClockRun(authority manifest.AuthorityID) time.Duration {
	return max(w.uptime(), w.vouched(authority, func(told toldTime) (time.Duration, bool) {
		return w.env.Now() - told.booted, told.agreesWithNeighbours || (told.agrees && w.borneOut)
	}))
}

// ClockAhead returns by how much, at the least, an authority's voters have lately found this host's clock to be ahead.
func (w *Watch) ClockAhead(authority manifest.AuthorityID) time.Duration {
	return w.vouched(authority, func(told toldTime) (time.Duration, bool) {
		age := w.env.Now() - told.askedAt
		ahead := w.env.Wall().Sub(told.date.Add(age))
		return ahead, ahead > maxTolerance && age <= 2*slowestAsking
	})
}

// ClockUnset returns for how long voters whose clocks agree with this host's, as it is now, have run without being set.
func (w *Watch) ClockUnset(authority manifest.AuthorityID) time.Duration {
	return w.vouched(authority, func(told toldTime) (time.Duration, bool) {
		return w.env.Now() - told.set, w.env.Wall().Sub(told.date.Add(w.env.Now()-told.askedAt)).Abs() <= maxTolerance
	})
}

// vouched returns the largest figure that more of an authority's hosts have told than may be faulty, or 0.
func (w *Watch) vouched(authority manifest.AuthorityID, figure func(toldTime) (time.Duration, bool)) time.Duration {
	if len(w.timeCheck.told) == 0 {
		return 0
	}
	var figures []time.Duration
	members := w.env.Manifest().Electorate(authority).Members
	for _, member := range members {
		told, answered := w.timeCheck.told[member.Host]
		if value, counts := figure(told); answered && counts {
			figures = append(figures, value)
		}
	}
	slices.Sort(figures)
	for i, value := range slices.Backward(figures) {
		if backers := len(figures) - i; !manifest.Supermajority(len(members)-backers, len(members)) {
			return value
		}
	}
	return 0
}
