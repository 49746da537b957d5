package round

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	// Each cut keeps cutShare of the slots in use, and maxCuts leave about one in six.
	cutShare, maxCuts = 0.65, 4
	// The first cut waits for rounds to fail through failingPeriods more, since a stall alone can cost the rounds of two.
	// That wait is skipped for waryPeriods after the last cut.
	failingPeriods, waryPeriods = 2, 10
	// An overdue slot holds new rounds back for at most backlogPeriods, since it may be one that cannot close.
	backlogPeriods = 5
)

const restsForCPU = "the mesh is short of processor time, so it leaves this slot out to save rounds in others"

// admission lets a mesh with too little CPU save some of its rounds. If every round were opened, all would miss their
// deadlines together, and closing them would cost more than they did. So openers leave out a share of the slots.
// A host goes by all the rounds in which it votes, so it also learns from the slots that it leaves out.
type admission struct {
	cuts int
	// failing says that no round has been saved in time since failingSince.
	failing      bool
	failingSince time.Duration
	// changedAt is when cuts last changed, and waryUntil is waryPeriods after it last rose.
	changedAt, waryUntil time.Duration
}

// noteMiss is given each round that reaches its deadline with no endorsed tally.
func (s *Service) noteMiss(spec *manifest.Authority) {
	a, now := &s.admission, s.env.Now()
	if !s.env.Saturated() {
		return
	}
	if !a.failing {
		a.failing, a.failingSince = true, now
	}
	lasting := now-a.failingSince > failingPeriods*spec.Period-spec.Period/2 || now < a.waryUntil
	if lasting && now-a.changedAt > spec.Period*3/2 { // The rounds of the period after a change were opened before it.
		a.cuts, a.changedAt, a.waryUntil = min(a.cuts+1, maxCuts), now, now+waryPeriods*spec.Period
	}
}

// noteSaved takes back one cut for a round with time to spare, or after a while for any that is in time, and all for one that needed little of its time.
func (s *Service) noteSaved(r *Result, spec *manifest.Authority) {
	if r.State != Saved || r.Late {
		return
	}
	a, now, took := &s.admission, s.env.Now(), r.Learned.Sub(r.Motion.Opened)
	a.failing = false
	switch {
	case a.cuts == 0 || now-a.changedAt < spec.Period*3/4:
	case took < spec.Deadline/4:
		a.cuts, a.changedAt = 0, now
	case took < spec.Deadline*2/3 || now-a.changedAt > waryPeriods*spec.Period/2: // A close vote is slow on any mesh.
		a.cuts, a.changedAt = a.cuts-1, now
	}
}

// behind is the gate for new rounds, this host's own and late ones of others.
func (s *Service) behind() bool { return s.env.Overload() > 0 }

// closesFirst reports whether this host has no time left, and overdue slots have begun to pile up.
// To close a round costs several times as much as to save it, so one that was opened now would fail, and add to the pile.
func (a *authority) closesFirst() bool {
	if !a.behind() || !a.env.Saturated() {
		return false
	}
	overdue := 0
	for _, sl := range a.slots {
		// One that has only just become overdue may yet be saved by the commitments that are on their way.
		if age := a.env.Now() - sl.closing.leftAt; sl.closing.left && age > sl.Period/8 && age < backlogPeriods*sl.Period {
			overdue++
		}
	}
	return overdue > 1
}

// rests reports whether this host leaves a slot out. All of an authority's hosts draw the same lot, so no standby steps in.
func (a *authority) rests(slot uint64) bool {
	if a.closesFirst() {
		return true
	}
	if a.admission.cuts == 0 || !a.behind() {
		return false
	}
	return a.lot(slot) >= math.Pow(cutShare, float64(a.admission.cuts))
}

// sitsOut reports whether this host leaves a turn of closing out. On an overloaded mesh a closer's call takes several turns to be heard, and each would add a rival.
func (sl *slot) sitsOut(turn uint64) bool {
	length := turnLength(sl.Agreement)
	return sl.auth.lot(turn) >= float64(length)/float64(length+2*sl.env.Overload())
}

// lot returns a number from 0 to 1 for a slot or a turn. Every host draws the same one.
func (a *authority) lot(number uint64) float64 {
	return rand.New(rand.NewPCG(number, uint64(a.id))).Float64()
}
