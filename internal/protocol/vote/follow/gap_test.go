package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// pollPastGaps polls a host for half a minute, and returns the slots that errors have named.
func (r *roamer) pollPastGaps(host string) (named interval.Set) {
	r.t.Helper()
	for range 30 {
		if err := r.poll(host); gapOf(err) != nil {
			named, r.interest.Cursor = named.With(gapOf(err).Slots), gapOf(err).Past
		} else if err != nil {
			r.t.Fatal(err)
		}
		r.Run(time.Second)
	}
	return named
}

func (r *roamer) prune(below uint64, hosts ...string) {
	r.t.Helper()
	r.Run(10 * time.Second)
	for _, host := range hosts {
		r.Host(host).Do(func(n *node.Node) { n.Rounds.History.Prune(0, below, func(int) {}) })
		r.Run(12 * time.Second)
	}
	for _, host := range hosts { // The first had to wait for the others.
		r.Host(host).Do(func(n *node.Node) { n.Rounds.History.Prune(0, below, func(int) {}) })
	}
	r.Run(100 * time.Millisecond)
	if r.Host("b").Node.Rounds.History.Log(0).Decided(below - 1) {
		r.t.Fatal("nothing was pruned")
	}
}

func (r *roamer) open(host, id string, validFor time.Duration) (slot uint64) {
	r.t.Helper()
	for range 8 {
		r.Run(2*time.Second - r.Now()%(2*time.Second) + 5*time.Millisecond)
		if opened, err := r.Host(host).Propose(0, tally.Question{ID: id, Options: []string{"yes", "no"}, ValidFor: validFor}); err == nil {
			return opened.Motion.Slot.Number
		}
	}
	r.t.Fatalf("%s cannot open a round", host)
	return 0
}

// leaveOpen returns a slot that only d, which is dead, can help to close.
func (r *roamer) leaveOpen() (slot uint64) {
	r.Host("d").Crash()
	r.Host("c").Crash()
	slot = r.open("a", "stuck", 15*time.Minute)
	r.Run(time.Second / 2)
	r.Host("c").Start()
	r.Run(20 * time.Second)
	return slot
}

func (r *roamer) wantOutcomeOnce(slot uint64) {
	r.t.Helper()
	if times := len(slices.DeleteFunc(slices.Clone(r.outcomes), func(s uint64) bool { return s != slot })); times != 1 {
		r.t.Errorf("the outcome came %d times", times)
	}
}

func TestNewFollowerGetsTheOutcomeOfARoundThatWasOverdue(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		for _, pruned := range []bool{false, true} {
			t.Run(fmt.Sprint(host, " pruned ", pruned), func(t *testing.T) {
				r := newRoamer(t, nil)
				r.save(0, "before")
				open := r.leaveOpen()
				if after := r.save(0, "after"); pruned {
					r.prune(after+1, "a", "b", "c")
				}
				r.want(host)
				r.Host("d").Start()
				r.Run(time.Minute)
				r.want(host)
				r.want("a")
				r.wantOutcomeOnce(open)
			})
		}
	}
}

func TestStreamGetsTheOutcomeOfARoundOfWhichItsHostHearsLate(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r := newRoamer(t, nil)
		r.Host(host).Crash()
		r.Host("d").Crash()
		r.Host("c").Crash()
		open := r.open("a", "stuck", 15*time.Minute)
		r.Run(20 * time.Second)
		r.Host(host).Start()
		r.stream(host)
		r.Run(20 * time.Second)
		r.Host("c").Start()
		r.Host("d").Start()
		r.Run(time.Minute)
		r.wantOutcomeOnce(open)
	}
}

func TestNewFollowerIsToldIfTheRoundThatWasOverdueIsPrunedWhileItIsAway(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	open := r.leaveOpen()
	r.want("e")
	r.Host("d").Start()
	r.Run(time.Minute)
	r.prune(open+1, "a", "b", "c", "d")
	if !r.pollPastGaps("e").Has(open) {
		t.Error("no error named the slot")
	}
}

func TestGapAroundAnOpenSlotLeavesItsOutcomeOwed(t *testing.T) {
	tooltest.Slow(t)
	for _, away := range []bool{false, true} {
		r := newRoamer(t, nil)
		r.want("b")
		r.save(0, "before")
		open := r.leaveOpen()
		after := r.save(0, "after")
		r.prune(after+1, "a", "b", "c")
		if !r.pollPastGaps("b").Has(after) {
			t.Fatal("no error named the pruned round")
		}
		r.Host("d").Start()
		r.Run(time.Minute)
		last := r.save(0, "last")
		if !away {
			r.want("b", "last")
			r.wantOutcomeOnce(open)
			continue
		}
		r.prune(last+1, "a", "b", "c", "d")
		if !r.pollPastGaps("e").Has(open) {
			t.Error("the slot was closed and pruned, and no error named it")
		}
	}
}

// Host d is cut off while a round is saved, and opens the next before it has heard of that one.
func TestFollowerIsToldOfAPrunedRoundThatNoLaterMotionNames(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "d", "e"} {
		r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 3}, nil })
		r.open("a", "first", 0)
		r.Run(10 * time.Second)
		r.want("d")
		r.Partition(3)
		r.Host("d").Node.Env.Ports[core.PortHistory] = func(core.Packet) {}
		unnamed := r.open("a", "unnamed", 0)
		r.Run(10 * time.Second)
		r.Heal()
		r.Run(5 * time.Second)
		next := r.open("d", "next", 0)
		r.Run(10 * time.Second)
		if err := r.poll("d"); err != nil || !slices.Equal(r.got, []string{"next"}) || r.Host("d").Node.Rounds.History.Log(0).Record(next).Motion.Previous >= unnamed {
			t.Fatalf("the follower has %q and %v, or the motion names the round", r.got, err)
		}
		steady := *r
		steady.interest = follow.Request{Results: true, Cursor: r.interest.Cursor}
		steady.want("b", "unnamed", "next")
		r.prune(next+1, "a", "b", "c")
		r.Host("d").Crash()
		r.Host("d").Disk = sim.NewDisk()
		r.Host("d").Start()
		r.Run(10 * time.Second)
		if !r.pollPastGaps(host).Has(unnamed) {
			t.Errorf("%s named no gap", host)
		}
		steady.want(host, "unnamed", "next")
	}
}

func TestFollowerOnAHostThatIsNoVoterGetsAFailureInASlotThatReadEmpty(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.want("e")
	r.Partition(0)
	unheard := r.open("a", "unheard", 0)
	r.want("e")
	if !r.Host("e").Node.Feed.ReadEmpty(0, unheard) {
		t.Fatal("the slot does not read empty")
	}
	r.Heal()
	r.Run(time.Minute)
	r.want("e")
	r.wantOutcomeOnce(unheard)
}

func TestFollowerOnAHostThatIsNoVoterGetsEachFailureOfABacklogInSlotsThatReadEmpty(t *testing.T) {
	tooltest.Slow(t)
	for _, away := range []bool{false, true} {
		r := newRoamer(t, nil)
		r.want("e")
		r.Partition(0)
		var unheard []uint64
		for i := range 30 {
			unheard = append(unheard, r.open("a", fmt.Sprint(i), 0))
		}
		r.want("e")
		r.Heal()
		if away { // The voters restart before the follower's host asks them again.
			r.Run(time.Minute)
			for _, voter := range r.Hosts[:4] {
				voter.Crash()
				voter.Start()
				r.Run(20 * time.Second)
			}
		}
		r.want("e")
		r.want("e")
		if got := slices.Sorted(slices.Values(r.outcomes)); !slices.Equal(got, unheard) {
			t.Errorf("away: %t; the follower has %d of %d failures", away, len(got), len(unheard))
		}
	}
}

func TestFailureInASlotThatReadEmptyReachesAFollowerBeforeItCanBePruned(t *testing.T) {
	r := newRoamer(t, nil)
	r.want("e")
	r.Partition(0)
	unheard := r.open("a", "unheard", 0)
	r.want("e")
	r.Heal()
	for polls, since := 0, 0; polls < 60 && since < 7; polls++ {
		if err := r.poll("e"); err != nil {
			t.Fatal(err)
		}
		if r.Run(time.Second); r.Host("b").Node.Rounds.History.Log(0).Decided(unheard) {
			since++
		}
	}
	r.wantOutcomeOnce(unheard)
}

func TestNewFollowerGetsARoundThatWasOverdueThoughItEndsBeforeItsHostHearsOfIt(t *testing.T) {
	tooltest.Slow(t)
	for at, host := range map[manifest.HostID]string{1: "b", 4: "e"} {
		for _, endsFirst := range []bool{false, true} {
			r := newRoamer(t, nil)
			r.Partition(0)
			r.Partition(at)
			open := r.open("a", "stuck", 15*time.Minute)
			r.Run(20 * time.Second)
			r.Host(host).Crash()
			r.Host(host).Start()
			if !endsFirst {
				r.want(host)
			}
			r.Heal()
			r.Partition(at)
			r.Run(time.Minute)
			if !r.Host("a").Node.Rounds.History.Log(0).Decided(open) {
				t.Fatal("the round has not ended")
			}
			r.want(host)
			r.Heal()
			r.want(host)
			r.want(host)
			if got := slices.Equal(r.outcomes, []uint64{open}); got == endsFirst || len(r.outcomes) > 1 {
				t.Errorf("it ended before the follower began: %t; on %s that has %v", endsFirst, host, r.outcomes)
			}
		}
	}
}

// Host d was down for the later rounds, and still holds the earlier ones, which the others have pruned too.
func TestCursorPastAGapStillAwaitsTheRoundsThatItsHostHeld(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.want("d")
	owed := []uint64{r.save(0, "first"), r.save(0, "second")}
	r.Host("d").Node.Env.Disk.Sync(func(error) {}) // A crash may lose what nobody has synced.
	r.Run(time.Second)
	r.Host("d").Crash()
	owed = append(owed, r.save(0, "third"), r.save(0, "fourth"))
	r.prune(owed[3]+1, "a", "b", "c")
	r.Host("d").Start()
	r.Run(10 * time.Second)
	other := *r // Its poll has the voters asked.
	other.pollPastGaps("d")
	err := r.poll("d")
	if gapOf(err) == nil || !r.Host("d").Node.Rounds.History.Log(0).Decided(owed[1]) {
		t.Fatalf("d says %v, or has pruned", err)
	}
	r.interest.Cursor = gapOf(err).Past
	r.save(0, "later")
	r.Host("d").Crash() // Or b would read them there.
	named := r.pollPastGaps("b")
	if !named.Has(owed[0]) || !named.Has(owed[1]) {
		t.Errorf("slots %v neither came nor are among %v", owed[:2], named)
	}
}

func TestFollowerGetsAPrunedTallyThatOneVoterHasYetToDelete(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r := newRoamer(t, nil)
		r.want(host)
		r.save(0, "first")
		r.prune(r.save(0, "second")+1, "a", "b", "c")
		r.save(0, "held")
		if named := r.pollPastGaps(host); len(named) > 0 {
			t.Errorf("%s calls %v lost, which d holds", host, named)
		}
		r.want(host, "first", "second", "held")
	}
}

// The follower gets the middle round from host d, which has missed the first.
func TestGapWithoutArchiversReachesOverNoTallyThatTheFollowerHas(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.want("d")
	r.Host("d").Node.Env.Ports[core.PortHistory] = func(core.Packet) {}
	r.Partition(3)
	first := r.save(0, "first")
	r.Run(10 * time.Second)
	r.Heal()
	r.Run(5 * time.Second)
	middle := r.save(0, "middle")
	r.want("d", "middle")
	r.Host("d").Crash()
	last := r.save(0, "last")
	r.prune(last+1, "a", "b", "c")
	if named := r.pollPastGaps("b"); !named.Has(first) || named.Has(middle) || !named.Has(last) {
		t.Errorf("the errors name %v, with %d and %d pruned, and %d delivered", named, first, last, middle)
	}
}
