package watch_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// fiveVoters has a spare of 1. The relays r and s have no vote, and lie on both sides of the voter e.
func fiveVoters(t *testing.T) *world {
	body := sim.Layout("a-b b-c c-d d-a a-c e-r e-s r-b s-d")
	body.Authorities[0].Voters = slices.DeleteFunc(slices.Clone(body.Authorities[0].Voters), func(agent manifest.AgentID) bool {
		return body.Hosts[body.Agents[agent].Host].Name > "e"
	})
	w := newWorld(t, body)
	w.Run(10 * time.Second)
	w.wantSpare(1)
	return w
}

func (w *world) judged() watch.Judgement {
	w.watches[0].Refresh()
	return w.watches[0].Judge(0)
}

func (w *world) wantSpare(spare int) {
	w.t.Helper()
	if j := w.judged(); j.Spare != spare || j.SpareUnknown {
		w.t.Fatalf("at %v the spare is %d, and unknown is %t; want %d", w.Now(), j.Spare, j.SpareUnknown, spare)
	}
}

// runWithNoSpare also demands that the hosts named stay out of reach.
func (w *world) runWithNoSpare(span time.Duration, lost ...string) {
	w.t.Helper()
	for end := w.Now() + span; w.Now() < end; {
		w.Run(20 * time.Millisecond)
		if j := w.judged(); j.Spare > 0 && !j.SpareUnknown {
			w.t.Fatalf("at %v the spare is %d", w.Now(), j.Spare)
		}
		for _, name := range lost {
			if w.watches[0].Reach(w.Host(name).ID) == watch.Reached {
				w.t.Fatalf("at %v the dead %s is within reach", w.Now(), name)
			}
		}
	}
}

func (w *world) restarts(name string, times int, up, down time.Duration, run func(time.Duration)) {
	for range times {
		w.Host(name).Crash()
		run(down)
		w.Host(name).Start()
		run(up)
	}
}

func TestVoterThatKeepsStartingIsNamedAndIsNoSpare(t *testing.T) {
	tooltest.Slow(t)
	for _, life := range []time.Duration{time.Second, 20 * time.Second} {
		w := fiveVoters(t)
		w.restarts("e", 3, life, time.Second, func(span time.Duration) { w.Run(span) })
		w.restarts("e", 5, life, time.Second, func(span time.Duration) { w.runWithNoSpare(span) })
		w.wantSpare(0)
		if named := w.watches[0].KeepStarting(); !slices.Equal(named, []core.HostID{w.Host("e").ID}) {
			t.Errorf("it names %v", named)
		}
		w.Run(time.Minute)
		w.wantSpare(1)
	}
}

func TestRestartedVoterCountsOnceItHasSettled(t *testing.T) {
	tooltest.Slow(t)
	w := fiveVoters(t)
	w.restarts("e", 1, time.Second, 0, func(span time.Duration) { w.Run(span) })
	w.runWithNoSpare(9 * time.Second)
	w.Run(5 * time.Second)
	w.wantSpare(1)
}

func TestDeadVoterStaysDownBesideAHostThatKeepsStarting(t *testing.T) {
	tooltest.Slow(t)
	for _, down := range []time.Duration{100 * time.Millisecond, 50 * time.Second} {
		w := fiveVoters(t)
		w.Host("e").Crash()
		w.Run(15 * time.Second)
		w.restarts("r", 6, 2*time.Second, down, func(span time.Duration) { w.runWithNoSpare(span, "e") })
		w.Host("e").Start()
		w.Run(15 * time.Second)
		w.wantSpare(1)
	}
}

func TestVoterThatDiesBesideAHostThatKeepsStartingShowsAsDown(t *testing.T) {
	tooltest.Slow(t)
	w := fiveVoters(t)
	w.restarts("r", 4, 2*time.Second, 0, func(span time.Duration) { w.Run(span) })
	w.wantSpare(1)
	w.Host("e").Crash()
	w.restarts("r", 3, 2*time.Second, 0, func(span time.Duration) { w.Run(span) })
	w.restarts("r", 10, 2*time.Second, 0, func(span time.Duration) { w.runWithNoSpare(span, "e") })
}

func TestVoterThatDiedWhileAFewHostsWereCutOffIsNoSpare(t *testing.T) {
	tooltest.Slow(t)
	w := fiveVoters(t)
	w.Partition(w.Host("e").ID, w.Host("r").ID, w.Host("s").ID)
	w.Run(10 * time.Second)
	w.Host("e").Crash()
	w.Run(15 * time.Second)
	w.Heal()
	w.runWithNoSpare(30 * time.Second)
	w.wantSpare(0)
}

func TestHostThatDiedWhileItsNeighboursWereCutOffStaysOutOfReach(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "ZA1", "the dead e is within reach")
	w := fiveVoters(t)
	w.Partition(w.Host("e").ID, w.Host("r").ID, w.Host("s").ID)
	w.Run(10 * time.Second)
	w.Host("e").Crash()
	w.Run(15 * time.Second)
	w.Heal()
	w.runWithNoSpare(10*time.Second, "e")
}

// Any host may crash, start or be cut off. A voter that has been dead for 8 s must never be in a spare.
func TestNoSpareCountsADeadVoterUnderDrawnFaults(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(12) {
		w, draw, diedAt := fiveVoters(t), rand.New(rand.NewPCG(seed, 0)), map[string]time.Duration{}
		for range 80 {
			name := []string{"a", "b", "d", "e", "r", "r", "s", "s"}[draw.IntN(8)]
			switch h, act := w.Host(name), draw.IntN(8); {
			case h.Node == nil:
				h.Start()
				delete(diedAt, name)
			case act == 0:
				w.Partition(h.ID, w.Host("e").ID)
			case act < 4:
				w.Heal()
			case act < 7 || name == "a":
				h.Crash()
				h.Start()
			default:
				h.Crash()
				diedAt[name] = w.Now()
			}
			for range 1 + draw.IntN(100) {
				w.Run(100 * time.Millisecond)
				for voter, at := range diedAt {
					if j := w.judged(); voter <= "e" && w.Now() > at+8*time.Second && j.Spare > 0 && !j.SpareUnknown {
						t.Fatalf("seed %d: at %v the spare is %d, and %s died at %v", seed, w.Now(), j.Spare, voter, at)
					}
				}
			}
		}
	}
}
