package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// maxProbes is how many relays of a path are asked at once.
	maxProbes = 10
	// A path of longPath hosts is probed from the first loss on, since each try on it takes long and says little.
	longPath = 16
	// verdictWeight is how many losses a silent stretch counts as.
	verdictWeight = 2
	// Probes have a budget, since an overloaded host loses packets to everyone.
	probeBurst    = 48
	probeInterval = 40 * time.Millisecond
	// probeMargin is added to the wait for a probe's answer, and unknownHopTime stands in until a hop has been timed.
	probeMargin    = 100 * time.Millisecond
	unknownHopTime = 20 * time.Millisecond
)

// probing locates the first fault on a path: it lies between the last relay that answers and the next.
// A loss on a long path says little about any one relay, and this says much about a few.
type probing struct {
	path core.Path
	// marks holds the lengths of the beginnings that have not answered yet, rising. The last is the whole path.
	marks []int
	// reached is the length of the longest that has.
	reached int
	began   time.Duration
	broken  func()
}

// Probe implements core.Routes.
func (r *Router) Probe(path core.Path, size int, broken func()) (beginnings []core.Path) {
	d, now := r.destinationOf(path), r.env.Now()
	if d == nil || d.losses < searchAfter && len(path) < longPath {
		return nil
	}
	marks := r.marksOn(path)
	if len(marks) == 0 || r.probes.Wait(now, probeInterval, probeBurst+1-len(marks)) > 0 || !r.budget.spares(len(marks), size, now) {
		return nil
	}
	r.budget.spend(len(marks), size, now)
	r.probes.Spend(now, r.dear(time.Duration(len(marks))*probeInterval))
	for _, mark := range marks {
		beginnings = append(beginnings, path[:mark:mark])
	}
	s := &probing{path: path, marks: append(marks, len(path)), began: now, broken: broken}
	d.probed = path
	r.probings = append(r.probings, s)
	r.judge(s)
	return beginnings
}

// marksOn picks relays at which the path could turn, so that the stretches between them are equally in doubt.
func (r *Router) marksOn(path core.Path) (marks []int) {
	atlas := r.atlas()
	var left, stretch float32
	for _, relay := range relaysOf(path) {
		left += min(r.suspicion.doubt(int(relay)), relayPrior)
	}
	for i, relay := range relaysOf(path) {
		stretch += min(r.suspicion.doubt(int(relay)), relayPrior)
		fork := len(atlas.Neighbours(int(relay))) > 2 && !atlas.Convicted(int(relay))
		if fork && len(marks) < maxProbes && stretch >= left/float32(maxProbes+1-len(marks)) {
			marks, left, stretch = append(marks, i+2), left-stretch, 0
		}
	}
	return marks
}

// probeAnswered takes an answer by a path, which may be the beginning of one in doubt.
func (r *Router) probeAnswered(answered core.Path) {
	for _, s := range r.probings {
		if n := len(answered); n <= len(s.path) && slices.Equal(answered, s.path[:n]) {
			s.marks = slices.DeleteFunc(s.marks, func(mark int) bool { return mark <= n })
			s.reached = max(s.reached, n)
			r.suspicion.cleared(answered)
		}
	}
}

// judge blames the first beginning whose answer is overdue, or waits for it. The silence of the rest adds nothing.
func (r *Router) judge(s *probing) {
	if len(s.marks) > 0 {
		mark := s.marks[0]
		due := s.began + 2*time.Duration(mark-1+endHops)*cmp.Or(r.hopTime, unknownHopTime) + probeMargin
		if wait := due - r.env.Now(); wait > 0 {
			r.env.After(wait, func() { r.judge(s) })
			return
		}
		// The stretch has the hosts at both its ends as relays: one may answer and not pass on, and the other be dead.
		r.atlas()
		stretch := s.path[max(s.reached-2, 0):min(mark+1, len(s.path))]
		for range verdictWeight {
			r.suspicion.Failed(stretch, mark < len(s.path))
		}
		r.bestFor = nil
		if mark < len(s.path) {
			defer s.broken()
		}
	}
	r.probings = slices.DeleteFunc(r.probings, func(other *probing) bool { return other == s })
}
