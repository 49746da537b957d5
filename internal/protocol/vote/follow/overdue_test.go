package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// closeBehindManyFailures has two slots stay overdue, with a tally between them, until the follower on e has been given more
// failures than its cursor lists. They have then just begun to close.
func closeBehindManyFailures(t *testing.T) (r *roamer, overdue []uint64, between uint64) {
	r = newRoamer(t, nil)
	r.want("e")
	proposeAndPoll := func(count int) {
		for range count {
			r.save(0, fmt.Sprint(r.Now()))
			if err := r.poll("e"); err != nil {
				t.Fatal(err)
			}
		}
	}
	proposeAndPoll(3)
	overdue = append(overdue, r.leaveOpen())
	between = r.save(0, fmt.Sprint("between/at:", overdue[0]+5))
	r.Host("c").Crash()
	overdue = append(overdue, r.open("a", "stuck too", 15*time.Minute))
	r.Run(time.Second / 2)
	r.Host("c").Start()
	r.Run(20 * time.Second)
	proposeAndPoll(follow.MaxFailures + 4) // These fail, since too few voters can vouch for an id with no date.
	if slices.ContainsFunc(overdue, r.Host("b").Node.Rounds.History.Log(0).Decided) || len(r.got) != 4 {
		t.Fatalf("a slot has closed too soon, or the wrong rounds were saved: %q", r.got)
	}
	r.Run(5 * time.Second)
	r.Host("d").Start()
	return r, overdue, between
}

func TestFollowerThatIsGivenEachLongOverdueFailureGetsNoError(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "FW1", "errors named")
	r, _, _ := closeBehindManyFailures(t)
	if named := r.pollPastGaps("e").With(r.pollPastGaps("e")...); len(named) > 0 {
		t.Errorf("errors named %v", named)
	}
}

func TestGapForLongOverdueFailuresHidesNoOutcome(t *testing.T) {
	tooltest.Slow(t)
	r, overdue, between := closeBehindManyFailures(t)
	r.outcomes = slices.DeleteFunc(r.outcomes, func(slot uint64) bool { return slot == between })
	var named interval.Set
	for range 60 {
		if gapOf(r.poll("e")) != nil && len(named) == 0 { // As if the tally too had been overdue, and came just now.
			r.interest.Cursor = follow.StillOwed(r.interest.Cursor, between)
			named = r.pollPastGaps("e")
		}
		r.Run(time.Second)
	}
	if !named.Has(between) {
		t.Errorf("errors named %v, which shows nothing of slot %d", named, between)
	}
	for _, slot := range append(overdue, between) {
		r.wantOutcomeOnce(slot)
	}
}
