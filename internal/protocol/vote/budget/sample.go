package budget

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// Processors that are busy for fullUse of the time have none to spare, and under idleUse they have plenty.
	fullUse, idleUse = 0.95, 0.5
	// Hosts that wait for a full one are busy for at least heldUpUse of the time. It takes leastWitnesses rounds to show that.
	heldUpUse, leastWitnesses = 0.78, 3
	// If a quarter of the rounds were in time, the others need no more than nearMiss of their deadline.
	nearMiss = 1.15
)

// sample is what one review has seen.
type sample struct {
	rounds  []*Round
	typical *Round
	// use is the share of the time in which the processors were busy, and needs the time that the rounds need, in deadlines.
	use, needs float64
	// load is the share of the demand that gave those.
	load float64
	// opened is the share of the demand that it saw opened, and inTime the part of the rounds that did not miss.
	opened, inTime float64
	// full is set if this host has no time to spare, or is held up by others that have none.
	full bool
	// queued is set if the rounds opened one by one, and waited for the processor. Their time then says little of their work.
	queued bool
}

func (b *Budget) sample(rounds []*Round, use float64) sample {
	slices.SortStableFunc(rounds, func(x, y *Round) int { return cmp.Compare(x.needs(), y.needs()) })
	inTime := slices.DeleteFunc(slices.Clone(rounds), func(r *Round) bool { return r.needs() > 1 })
	typical := typicalOf(rounds, inTime)
	s := sample{rounds: rounds, typical: typical, use: use, needs: typical.needs(), load: typical.load}
	s.opened, s.inTime = b.demand.share(b.justOpened), float64(len(inTime))/float64(len(rounds))
	if rounds[len(rounds)/4].needs() <= 1 {
		s.needs = min(s.needs, nearMiss)
	}
	heldUp := len(rounds) >= leastWitnesses && use >= heldUpUse && b.env.Overload() >= pace.MaxOverload*9/10
	s.full = use >= fullUse || heldUp && s.needs > wantedTime
	if !b.limited() {
		return s
	}
	// Openers must agree on a share, or the boldest would take the others' room. All see much the same rounds.
	if common := (s.load + s.opened + typical.debt) / 2; s.full || s.busyAndSlow() || common > s.load {
		s.load = common
	}
	s.queued = b.env.Overload() > 0 && !s.mostMissed() && !together(rounds, typical)
	return s
}

// mostMissed is false if a round of this host's own was in time.
func (s sample) mostMissed() bool { return s.needs > 1 }

// busyAndSlow is how a mesh whose hubs are full looks from its other hosts.
func (s sample) busyAndSlow() bool { return s.use > idleUse && s.needs > wantedTime }

func (s sample) byTime() float64 { return s.load * wantedTime / s.needs }

// grown returns what a load whose rounds were quick may grow to.
func (s sample) grown() float64 {
	if s.use < brinkUse {
		return s.byTime()
	}
	return s.load * min(wantedTime/s.needs, max(brinkTime/s.needs, nudge))
}

// typicalOf returns one of the slower rounds that were in time, unless most have missed. The quickest come first in rounds.
func typicalOf(rounds, inTime []*Round) *Round {
	// Other authorities may be failing on purpose, so they count for nothing against a round of its own that was in time.
	if 2*len(inTime) >= len(rounds) || slices.ContainsFunc(inTime, func(r *Round) bool { return r.own }) {
		return inTime[len(inTime)*3/4]
	}
	return rounds[len(rounds)/2]
}

// together reports whether nearly all rounds opened with a given one. Its time then shows how much work they all were.
func together(rounds []*Round, with *Round) bool {
	near := 0
	for _, r := range rounds {
		if (r.opened - with.opened).Abs() < with.authority.Deadline/8 {
			near++
		}
	}
	return 6*near > 5*len(rounds)
}
