package budget

const (
	// The capacity aims for processors that are busy for wantedUse of the time.
	wantedUse = 0.9
	// It aims for rounds that take wantedTime of their deadline, and is left alone up to toleratedTime.
	wantedTime, toleratedTime = 0.75, 0.85
	// Records are checked after their rounds, so processors may be full once those take brinkTime. From brinkUse on, only nudges lead past that.
	brinkTime, brinkUse = 0.55, 0.7
	// Rounds that open one by one are quick until a queue forms, which then grows fast. So they get less of both.
	queuedUse, queuedTime = 0.8, 0.3
	// The capacity goes this part of the way to a higher estimate, which is at most mostGrowth times as high.
	growthGain, mostGrowth = 0.6, 2
	// Where an estimate says only which way to go, it goes by one nudge.
	nudge = 1.08
	// Rounds can be slow whatever their number. So after retryAfter reviews with no miss, a load that was once easy gets one more try.
	// After each probeAfter, any other gets a nudge.
	retryAfter, probeAfter = 2, 16
	// A lost period leaves keptShare of what has lately been saved, which counts for fading times as much at each review.
	keptShare, fading = 2.0 / 3, 0.9
	// An authority gets at least leastShare of its slots. ample is more capacity than any debt needs.
	leastShare, ample = 1.0 / 32, 16.0
)

// limited reports whether the capacity is under the demand, or has been of late.
func (b *Budget) limited() bool { return b.env.Now() < b.limitedUntil }

// wasEasy reports whether about the present demand has been carried with time to spare.
func (b *Budget) wasEasy() bool { return !b.retried && b.easy*nudge*nudge >= b.demand.unit() }

// estimate moves the capacity and the debt by how some rounds went.
func (b *Budget) estimate(s sample) {
	// Closers take all the time that they can get, so rounds beside them say nothing of the capacity.
	besideClosers := b.weighs(max(b.debt(), s.typical.debt))
	carriedBefore := b.justCarried
	if b.justCarried = 0; s.full && s.mostMissed() {
		b.collapse(s, besideClosers)
		return
	}
	b.excused, b.proven = nil, max(b.proven*fading, min(s.opened*s.inTime, s.load))
	switch {
	case besideClosers:
	case b.limited():
		b.adjust(s)
	default:
		b.capacity = min(max(b.roomFor(s), 1), ample)
		if s.needs < toleratedTime {
			b.justCarried = b.demand.sum(b.justOpened)
			if carried := min(carriedBefore, b.justCarried); carried > 0 && (b.retried || carried > b.easy) {
				b.easy, b.retried = carried, false
			}
		}
	}
}

// collapse deals with rounds that have missed on full processors.
func (b *Budget) collapse(s sample, besideClosers bool) {
	b.steady = 0
	switch {
	case besideClosers:
		b.draining = true
	case !b.excusedMissed() && b.wasEasy() && !b.limited(): // The start of an attack costs more than what follows.
		b.excused = s.rounds
		return
	default: // Their progress understates the capacity if they had to wait for the last period's work.
		b.cutTo(max(s.byTime(), b.proven*keptShare), s)
		b.proven = 0
	}
	b.owed, b.excused = append(append(b.owed, b.excused...), s.rounds...), nil
}

// excusedMissed goes by hindsight. A review comes before the deadline, so the rounds that it gave up on may have been in time after all.
func (b *Budget) excusedMissed() bool { return b.excused != nil && b.sample(b.excused, 1).mostMissed() }

// adjust fits a capacity that has been cut.
func (b *Budget) adjust(s sample) {
	b.steady++
	if s.full {
		b.owed = append(b.owed, s.rounds...)
	}
	switch {
	case b.steady >= retryAfter && b.wasEasy() && b.capacity < 1:
		b.capacity, b.retried, b.limitedUntil = 1, true, 0
	case s.typical.debt > 0 && s.needs < wantedTime: // Fewer rounds were opened, and their closers may have had little left to do.
	case !s.full:
		b.growTo(max(b.roomFor(s), min(b.capacity, s.load)))
	case s.queued && s.needs < queuedTime:
		b.growTo(s.load * nudge)
	case s.queued:
		b.cutTo(min(s.byTime(), s.load/nudge), s)
	case s.needs < wantedTime:
		b.growTo(s.grown())
	case s.needs > toleratedTime:
		b.cutTo(s.load/nudge, s)
	case b.steady%probeAfter == 0:
		b.growTo(b.capacity * nudge)
	default:
		b.cutTo(s.load, s)
	}
}

// roomFor returns the load that processors with time to spare could carry.
func (b *Budget) roomFor(s sample) float64 {
	byUse := s.load * wantedUse / max(s.use, 1/ample)
	switch {
	case s.queued:
		byUse *= queuedUse / wantedUse
	case s.needs < wantedTime:
		return max(byUse, s.grown())
	}
	if s.busyAndSlow() {
		return min(byUse, s.load*nudge)
	}
	return byUse
}

// cutTo leaves room for one round. To leave out one that has the host to itself would help no other.
func (b *Budget) cutTo(estimate float64, s sample) {
	b.capacity = min(max(estimate, s.typical.cost()/b.demand.unit(), leastShare), b.capacity)
}

func (b *Budget) growTo(estimate float64) {
	b.capacity = min(b.capacity+growthGain*(min(estimate, mostGrowth*b.capacity)-b.capacity), ample)
}
