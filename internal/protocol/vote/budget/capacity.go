package budget

import (
	"cmp"
	"slices"
)

const (
	// The capacity aims for processors that are busy for wantedUse of the time. From fullUse on they have no time to spare.
	wantedUse, fullUse = 0.9, 0.95
	// It aims for rounds that take wantedTime of their deadline, and is left alone up to toleratedTime.
	wantedTime, toleratedTime = 0.75, 0.85
	// A busy host whose rounds take over strainedTime of their deadline has no room for floods.
	strainedTime = 0.5
	// If a quarter of the rounds were in time, the others need no more than nearMiss of their deadline.
	nearMiss = 1.15
	// Rounds that open one by one are quick until a queue forms, which then grows fast. So they get less of both.
	queuedUse, queuedTime = 0.8, 0.3
	// The capacity goes this part of the way to a higher estimate, which is at most mostGrowth times as high.
	growthGain, mostGrowth = 0.6, 2
	// Where an estimate says only which way to go, it goes by one nudge.
	nudge = 1.08
	// An authority gets at least leastShare of its slots. ample is more capacity than any debt needs.
	leastShare, ample = 1.0 / 32, 16.0
)

// sample is what one review has seen.
type sample struct {
	typical *Round
	// use is the share of the time in which the processors were busy, and needs the time that the rounds need, in deadlines.
	use, needs float64
	// load is the share of the demand that gave those.
	load float64
	// failing is set if some have missed, and the others have little time left.
	failing bool
	// queued is set if the rounds opened one by one, and waited for the processor. Their time then says little of their work.
	queued bool
}

func (b *Budget) sample(rounds []*Round, use float64) sample {
	slices.SortStableFunc(rounds, func(x, y *Round) int { return cmp.Compare(x.needs(), y.needs()) })
	typical := typicalOf(rounds)
	s := sample{typical: typical, use: use, needs: typical.needs(), load: typical.load}
	s.failing = s.needs > toleratedTime && rounds[len(rounds)-1].needs() > 1
	if rounds[len(rounds)/4].needs() <= 1 {
		s.needs = min(s.needs, nearMiss)
	}
	if !b.env.ShortOfCPU() {
		return s
	}
	// Openers must agree on a share, or the boldest would take the others' room. All see much the same rounds.
	if common := (s.load + b.demand.share(justOpened)) / 2; use >= fullUse || s.busyAndSlow() || common > s.load {
		s.load = common
	}
	s.queued = b.env.Overload() > 0 && s.needs <= 1 && !together(rounds, typical)
	return s
}

// busyAndSlow is how a mesh whose hubs are full looks from its other hosts.
func (s sample) busyAndSlow() bool { return s.use > idleUse && s.needs > wantedTime }

func (s sample) byTime() float64 { return s.load * wantedTime / s.needs }

// estimate moves the capacity by how some rounds went, on processors that were busy for a share of the time.
func (b *Budget) estimate(rounds []*Round, use float64) {
	s := b.sample(rounds, use)
	switch {
	case use < fullUse:
		b.growTo(max(b.roomFor(s), min(b.capacity, s.load)))
	case !s.failing && !b.env.ShortOfCPU():
		b.capacity = max(s.byTime(), s.load, 1)
	default:
		b.owed = append(b.owed, rounds...)
		b.fitTo(s)
	}
	b.hadDebt = b.besideClosers(s)
	if use > idleUse && s.needs > strainedTime && b.env.Overload() > 0 {
		b.env.StrainedUntil = b.env.Now() + calmTurns*s.typical.authority.Deadline
	}
}

// roomFor returns the load that processors with time to spare could carry.
func (b *Budget) roomFor(s sample) float64 {
	byUse := s.load * wantedUse / max(s.use, 1/ample)
	switch {
	case s.queued:
		byUse *= queuedUse / wantedUse
	case s.needs < wantedTime:
		return max(byUse, s.byTime())
	}
	if b.env.ShortOfCPU() && s.busyAndSlow() {
		return min(byUse, s.load*nudge)
	}
	return byUse
}

// fitTo moves the capacity of processors that have no time to spare.
func (b *Budget) fitTo(s sample) {
	cutTo := func(estimate float64) { // To leave out a round that has the host to itself would help no other.
		b.capacity = min(max(estimate, s.typical.cost()/b.demand.unit(), leastShare), b.capacity)
	}
	// Closers take all the time that they can get, so rounds beside them show little. Those that this host does not see may end later.
	besideClosers := b.besideClosers(s) || b.hadDebt && s.needs <= 1
	switch {
	case s.queued && s.needs < queuedTime:
		b.growTo(s.load * nudge)
	case !s.queued && s.needs < wantedTime:
		b.growTo(s.byTime())
	case besideClosers && s.needs > 1 && b.demand.share(justOpened) > b.capacity/4: // The debt would never shrink.
		cutTo(min(b.capacity, s.load) * wantedTime)
	case besideClosers:
		cutTo(max(s.load, 1))
	case s.queued:
		cutTo(min(s.byTime(), s.load/nudge))
	case s.needs <= toleratedTime:
		b.capacity = min(b.capacity, s.load)
	default:
		cutTo(s.byTime())
	}
}

func (b *Budget) besideClosers(s sample) bool { return max(b.debt(), s.typical.debt) > b.capacity/8 }

func (b *Budget) growTo(estimate float64) {
	if b.env.ShortOfCPU() {
		estimate = b.capacity + growthGain*(min(estimate, mostGrowth*b.capacity)-b.capacity)
	}
	b.capacity = min(estimate, ample)
}

// typicalOf returns one of the slower rounds that were in time, unless most have missed. The quickest come first in rounds.
func typicalOf(rounds []*Round) *Round {
	inTime := slices.DeleteFunc(slices.Clone(rounds), func(r *Round) bool { return r.needs() > 1 })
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
