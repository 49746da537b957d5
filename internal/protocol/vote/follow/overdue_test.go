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
func closeBehindManyFailures(t *testing.T, wait time.Duration) (r *roamer, overdue []uint64, between uint64) {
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
	r.Run(wait)
	r.Host("d").Start()
	return r, overdue, between
}

// eachMoment has the slots begin to close at several moments, since it matters where they fall among the host's reads.
func eachMoment(t *testing.T, check func(r *roamer, overdue []uint64, between uint64)) {
	tooltest.Slow(t)
	for wait := 5 * time.Second; wait < 17*time.Second; wait += 1500 * time.Millisecond {
		check(closeBehindManyFailures(t, wait))
	}
}

func TestFollowerThatIsGivenEachLongOverdueFailureGetsNoError(t *testing.T) {
	eachMoment(t, func(r *roamer, _ []uint64, _ uint64) {
		if named := r.pollPastGaps("e").With(r.pollPastGaps("e")...); len(named) > 0 {
			t.Errorf("errors named %v", named)
		}
	})
}

// Only a cursor that does not list those failures gets the error.
func TestGapForLongOverdueFailuresHidesNoOutcome(t *testing.T) {
	shown := false
	eachMoment(t, func(r *roamer, overdue []uint64, between uint64) {
		var named interval.Set
		for range 60 {
			r.interest.Cursor = follow.WithoutOlder(r.interest.Cursor)
			if gapOf(r.poll("e")) != nil && len(named) == 0 { // As if the tally too had been overdue, and came just now.
				r.outcomes = slices.DeleteFunc(r.outcomes, func(slot uint64) bool { return slot == between })
				r.interest.Cursor = follow.StillOwed(r.interest.Cursor, between)
				named = r.pollPastGaps("e")
			}
			r.Run(time.Second)
		}
		shown = shown || named.Has(between)
		for _, slot := range append(overdue, between) {
			r.wantOutcomeOnce(slot)
		}
	})
	if !shown {
		t.Error("no error named a span with the tally in it, so this shows nothing")
	}
}
