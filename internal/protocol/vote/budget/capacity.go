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
	// Rounds that open one by one are quick until a queue forms, which then grows fast. So they get less of both.
	queuedUse, queuedTime = 0.8, 0.3
	// The capacity goes this part of the way to a higher estimate, which is at most mostGrowth times as high.
	growthGain, mostGrowth = 0.6, 2
	// Where an estimate says only which way to go, it goes by one nudge.
	nudge = 1.08
	// An authority gets at least leastShare of its slots. ample is more capacity than any debt needs.
	leastShare, ample = 1.0 / 32, 16.0
)

// estimate moves the capacity by how some rounds went, on processors that were busy for a share of the time.
func (b *Budget) estimate(rounds []*Round, use float64) {
	typical, short, full := typicalOf(rounds), b.env.ShortOfCPU(), use >= fullUse
	needs, load := typical.needs(), typical.load
	// Openers must agree on a share, or the boldest would take the others' room. All see much the same rounds.
	if common := (load + b.demand.share(justOpened)) / 2; short && (full || common > load) {
		load = common
	}
	byTime, wanted, tolerated := load*wantedTime/needs, wantedTime, toleratedTime
	byUse := load * wantedUse / max(use, 1/ample)
	if short && b.env.Overload() > 0 && needs <= 1 && !together(rounds, typical) {
		byTime, wanted, tolerated = min(byTime, load/nudge), queuedTime, queuedTime
		byUse *= queuedUse / wantedUse
		if full && needs < queuedTime {
			byTime = load * nudge
		}
	}
	if !full {
		b.growTo(max(byUse, byTime, min(b.capacity, load)))
		return
	}
	// Closers take all the time that they can get, so rounds beside them show nothing.
	besideClosers := max(b.debt(), typical.debt) > b.capacity/8
	if !short && needs <= 1 {
		b.capacity = max(byTime, load, 1)
		return
	}
	b.owed = append(b.owed, rounds...)
	switch {
	case needs < wanted:
		b.growTo(byTime)
	case besideClosers:
		b.capacity = min(b.capacity, max(load, 1))
	case needs <= tolerated:
		b.capacity = load
	default: // To leave out a round that has the host to itself would help no other.
		b.capacity = min(max(byTime, typical.cost()/b.demand.unit(), leastShare), b.capacity)
	}
}

func (b *Budget) growTo(estimate float64) {
	if b.env.ShortOfCPU() {
		estimate = b.capacity + growthGain*(min(estimate, mostGrowth*b.capacity)-b.capacity)
	}
	b.capacity = min(estimate, ample)
}

// typicalOf returns one of the slower rounds that were in time, unless most have missed.
func typicalOf(rounds []*Round) *Round {
	slices.SortStableFunc(rounds, func(x, y *Round) int { return cmp.Compare(x.needs(), y.needs()) })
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
