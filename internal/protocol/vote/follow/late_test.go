package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestFollowerGetsAFailureInAnEmptySlotThatItsCursorHasPassed(t *testing.T) {
	tooltest.ExpectFailure(t, "RA2", "bug: ")
	r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 3}, nil })
	r.want("e")
	r.open("a", "first", 0)
	r.Run(10 * time.Second)
	r.Partition(3)
	unheard, ids := r.open("d", "unheard", 0), []string{"first"}
	for i := range 2 * follow.FewSpans {
		ids = append(ids, fmt.Sprint(i))
		r.Run(4 * time.Second)
		r.open("a", fmt.Sprint(i), 0)
	}
	r.want("e", ids...)
	r.Heal()
	r.want("e", ids...)
	r.want("e", ids...)
	if !r.Host("b").Node.Rounds.Log(0).Decided(unheard) {
		t.Fatal("the round has not failed")
	}
	if !slices.Contains(r.outcomes, unheard) {
		t.Error("bug: the follower never got the failure")
	}
}

func TestNewFollowerGetsARoundThatWasOverdueThoughTheVotersLoseTheirDisksBeforeItsHostHearsOfIt(t *testing.T) {
	tooltest.ExpectFailure(t, "RW2", "bug: ")
	if !getsOverdueRoundAfterTheVotersRestart(t, func(voter *sim.Host) { voter.Disk = sim.NewDisk() }) {
		t.Error("bug: the follower never got the outcome")
	}
}
