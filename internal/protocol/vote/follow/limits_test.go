package follow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// moveAfterFailures gives a follower a late failure and some others on a voter. It is on a bystander at the next late one.
func moveAfterFailures(t *testing.T, failures int) {
	tooltest.Slow(t)
	r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 3}, nil })
	named := r.pollPastGaps("b")
	r.passUnheard("b", "first")
	r.bringBack()
	r.Run(time.Minute)
	for i := range failures {
		r.failInTheOpen(fmt.Sprint(i))
	}
	r.passUnheard("b", "second")
	r.bringBack()
	r.Run(time.Minute)
	if named = named.With(r.pollPastGaps("e")...); len(named) > 0 {
		t.Errorf("errors named %v", named)
	}
}

func TestFollowerThatMovesAfterFewFailuresGetsNoErrorAtALateOne(t *testing.T) {
	moveAfterFailures(t, 4)
}

func TestFollowerThatMovesAfterManyFailuresGetsNoErrorAtALateOne(t *testing.T) {
	tooltest.Slow(t)
	moveAfterFailures(t, follow.MaxFailures+4)
}

func TestEmptySlotsAmongManyUnnamedRoundsAreNoGapWithoutArchivers(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 3}, nil })
		r.want(host)
		r.Partition(3)
		var ids []string
		for i := range 40 {
			r.open("d", fmt.Sprint("unheard ", i), 0)
			r.Run(2 * time.Second)
			ids = append(ids, fmt.Sprint(i))
			r.open("a", ids[i], 0)
			r.Run(2 * time.Second)
		}
		r.Heal()
		r.Run(time.Minute)
		last := r.save(0, "last")
		r.want(host, append(ids, "last")...)
		r.prune(last+1, "a", "b", "c", "d")
		if named := r.pollPastGaps(host); len(named) > 0 {
			t.Errorf("on %s, errors named %v", host, named)
		}
	}
}
