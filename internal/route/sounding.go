package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
)

const (
	// maxProbes is how many relays of a path are asked at once.
	maxProbes = 6
	// Probes have a budget, since an overloaded host loses packets to everyone.
	probeBurst    = 48
	probeInterval = 40 * time.Millisecond
	// probeMargin is added to the wait for a probe's answer, and unknownHopTime stands in until a hop has been timed.
	probeMargin    = 100 * time.Millisecond
	unknownHopTime = 20 * time.Millisecond
)

// sounding locates the first fault on a path: it lies between the last relay that answers and the next.
// A loss on a long path says little about any one relay, and this says much about a few.
type sounding struct {
	path core.Path
	// marks holds the lengths of the beginnings that have not answered yet, rising. The last is the whole path.
	marks []int
	began time.Duration
}

// Sound implements core.Routes.
func (r *Router) Sound(path core.Path) (beginnings []core.Path) {
	d, now := r.destinationOf(path), r.env.Now()
	if d == nil || d.losses < searchAfter {
		return nil
	}
	marks := marksOn(r.atlas(), path)
	if len(marks) == 0 || r.probes.Wait(now, probeInterval, probeBurst+1-len(marks)) > 0 {
		return nil
	}
	r.probes.Spend(now, time.Duration(len(marks))*probeInterval)
	for _, mark := range marks {
		beginnings = append(beginnings, path[:mark:mark])
	}
	s := &sounding{path: path, marks: append(marks, len(path)), began: now}
	r.soundings = append(r.soundings, s)
	r.judge(s)
	return beginnings
}

// marksOn picks relays evenly from those at which a path could turn. Between those, one fault is as good as another.
func marksOn(atlas *Atlas, path core.Path) (marks []int) {
	var forks []int
	for i, relay := range relaysOf(path) {
		if len(atlas.Neighbours(int(relay))) > 2 && !atlas.Convicted(int(relay)) {
			forks = append(forks, i+2)
		}
	}
	if len(forks) <= maxProbes {
		return forks
	}
	for i := 1; i <= maxProbes; i++ {
		marks = append(marks, forks[i*(len(forks)+1)/(maxProbes+1)-1])
	}
	return marks
}

// sounded takes an answer by a path, which may be the beginning of one in doubt.
func (r *Router) sounded(answered core.Path) {
	for _, s := range r.soundings {
		if n := len(answered); n <= len(s.path) && slices.Equal(answered, s.path[:n]) {
			s.marks = slices.DeleteFunc(s.marks, func(mark int) bool { return mark <= n })
		}
	}
}

// judge blames the first beginning whose answer is overdue, or waits for it. The silence of the rest adds nothing.
func (r *Router) judge(s *sounding) {
	if len(s.marks) > 0 {
		mark := s.marks[0]
		due := s.began + 2*time.Duration(mark-1+endHops)*cmp.Or(r.hopTime, unknownHopTime) + probeMargin
		if wait := due - r.env.Now(); wait > 0 {
			r.env.After(wait, func() { r.judge(s) })
			return
		}
		// One hop more makes the silent host a relay, since it may be the one that is dead.
		r.atlas()
		r.suspicion.Failed(s.path[:min(mark+1, len(s.path))], mark < len(s.path))
		r.bestFor = nil
	}
	r.soundings = slices.DeleteFunc(r.soundings, func(other *sounding) bool { return other == s })
}
