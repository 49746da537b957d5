package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// passUnheardRound returns the slot of a round that only d, which is cut off, knows of. The follower's cursor has passed it as empty.
func passUnheardRound(t *testing.T, laterFailures int) (r *roamer, unheard uint64, ids []string) {
	r = newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 3}, nil })
	r.want("e")
	r.open("a", "first", 0)
	r.Run(10 * time.Second)
	r.Partition(3)
	unheard, ids = r.open("d", "unheard", 0), []string{"first"}
	for i := range 2 * follow.FewSpans {
		ids = append(ids, fmt.Sprint(i))
		r.Run(4 * time.Second)
		r.open("a", fmt.Sprint(i), 0)
	}
	r.want("e", ids...)
	r.interest.Cursor = follow.WithFailures(r.interest.Cursor, unheard+1, laterFailures, sim.Epoch.Add(r.Now()))
	if runs, _ := follow.FirstPlace(r.interest.Cursor); runs > follow.FewSpans {
		t.Fatal("the cursor has passed no slot")
	}
	r.Run(5 * time.Second)
	return r, unheard, ids
}

// lateCases has the follower stay on a host, or come to one that has restarted since the failure.
func lateCases(t *testing.T, laterFailures int, check func(r *roamer, host string, unheard uint64, ids []string)) {
	for _, host := range []string{"b", "e"} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(host, " restarts ", restarts), func(t *testing.T) {
				r, unheard, ids := passUnheardRound(t, laterFailures)
				r.want(host, ids...)
				r.Heal()
				if r.Run(time.Minute); !r.Host("b").Node.Rounds.History.Log(0).Decided(unheard) {
					t.Fatal("the round has not failed")
				}
				if restarts {
					r.Host(host).Crash()
					r.Run(time.Minute)
					r.Host(host).Start()
				}
				check(r, host, unheard, ids)
			})
		}
	}
}

func TestFollowerGetsAFailureInAnEmptySlotThatItsCursorHasPassed(t *testing.T) {
	tooltest.Slow(t)
	lateCases(t, 0, func(r *roamer, host string, unheard uint64, ids []string) {
		r.want(host, ids...)
		r.wantOutcomeOnce(unheard)
		for _, other := range []string{"a", "d", "e"} {
			r.want(other, ids...)
		}
		r.wantOutcomeOnce(unheard)
	})
}

func TestFollowerThatCannotTellALateFailureFromARepeatIsToldItsSlotOnce(t *testing.T) {
	tooltest.Slow(t)
	lateCases(t, follow.MaxFailures+1, func(r *roamer, host string, unheard uint64, ids []string) {
		if named := r.pollPastGaps(host); !slices.Equal(named, interval.Set{{From: unheard, Below: unheard + 1}}) {
			r.t.Errorf("errors named %v, and slot %d failed", named, unheard)
		}
		r.want("c", ids...)
	})
}

func TestStreamGetsAFailureInAnEmptySlotThatItsCursorHasPassed(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r, unheard, _ := passUnheardRound(t, 0)
		r.stream(host)
		r.Run(time.Minute)
		r.Heal()
		r.Run(time.Minute)
		r.wantOutcomeOnce(unheard)
	}
}

func TestNewFollowerGetsARoundThatWasOverdueThoughTheVotersLoseTheirDisksBeforeItsHostHearsOfIt(t *testing.T) {
	tooltest.Slow(t)
	if !getsOverdueRoundAfterTheVotersRestart(t, func(voter *sim.Host) { voter.Disk = sim.NewDisk() }) {
		t.Error("the follower never got the outcome")
	}
}

// passUnheard has a open a round that nobody hears, and d go on until a cursor on the host has passed its slot as empty.
func (r *roamer) passUnheard(host, name string) (unheard uint64) {
	r.open("a", name, 0)
	r.Run(10 * time.Second)
	r.Partition(0)
	unheard = r.open("a", name+"-unheard", 0)
	for i := range 2 * follow.FewSpans {
		r.Run(20 * time.Second)
		r.open("d", fmt.Sprint(name, "-", i), 0)
		if err := r.poll(host); err != nil {
			r.t.Fatal(err)
		}
	}
	return unheard
}

// bringBack restarts a first. If its routine check were under way, that would find the slot empty, and the round would never fail.
func (r *roamer) bringBack() {
	a := r.Host("a")
	disk := a.Disk.Copy()
	a.Crash()
	a.Disk = disk
	r.Heal()
	a.Start()
}

// failInTheOpen has a round fail whose motion all have heard.
func (r *roamer) failInTheOpen(id string) (slot uint64) {
	slot = r.open("a", id, 0)
	for r.Host("b").Node.Rounds.History.Log(0).LastUsed(slot+1) != slot {
		r.Run(100 * time.Microsecond)
	}
	r.Partition(0)
	r.Run(4 * time.Second)
	r.Heal()
	r.Run(6 * time.Second)
	return slot
}

func TestFollowerThatWasGivenMoreFailuresThanItListsGetsNoErrorAtALateOne(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		t.Run(host, func(t *testing.T) {
			r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 3}, nil })
			other := &roamer{Mesh: r.Mesh, t: t, interest: r.interest}
			other.stream(host)
			named := r.pollPastGaps(host)
			failed := []uint64{r.passUnheard(host, "first")}
			r.bringBack()
			r.Run(time.Minute)
			for i := range follow.MaxFailures + 4 {
				failed = append(failed, r.failInTheOpen(fmt.Sprint(i)))
			}
			named = named.With(r.pollPastGaps(host)...)
			failed = append(failed, r.passUnheard(host, "second"))
			r.bringBack()
			r.Run(time.Minute)
			if named = named.With(r.pollPastGaps(host)...); len(named) > 0 {
				t.Errorf("errors named %v", named)
			}
			for _, slot := range failed {
				r.wantOutcomeOnce(slot)
			}
		})
	}
}

func TestLateFailureThatACursorCannotListIsNamedThoughAnotherIsGivenJustThen(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 3}, nil })
		r.pollPastGaps(host)
		unheard := r.passUnheard(host, "first")
		r.interest.Cursor = follow.WithFailures(r.interest.Cursor, unheard+1, follow.MaxFailures+1, sim.Epoch.Add(r.Now()))
		next := r.open("a", "next", 0)
		r.Run(10 * time.Second)
		r.bringBack()
		for polls := 0; polls < 100 && !slices.Contains(r.outcomes, next) && r.poll(host) == nil; polls++ {
			r.Run(3 * time.Second)
		}
		if named := r.pollPastGaps(host); !named.Has(unheard) {
			t.Errorf("on %s, errors named %v. Slot %d has failed: %t", host, named, unheard, r.Host("a").Node.Rounds.History.Log(0).Decided(unheard))
		}
		r.wantOutcomeOnce(next)
	}
}
