package follow_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestFollowThatBeganUnderAClockALittleAheadGetsTheNextOutcome(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c b-d c-d"), Seed: 1})
	mesh.Run(6 * time.Second)
	host, saved := mesh.Hosts[1], 0
	host.ClockError = 40 * time.Second
	host.Do(func(n *node.Node) {
		n.Feed.Attach(&follow.Follower{
			Request: follow.Request{Results: true},
			Deliver: func(events *follow.Events) bool {
				saved += len(events.Results)
				return true
			},
			End: func(err error) { t.Error(err) },
		})
	})
	host.ClockError = 0
	mesh.Run(2*time.Second + 5*time.Millisecond)
	mesh.Hosts[0].Do(func(n *node.Node) {
		if _, err := n.Rounds.Propose(0, tally.Question{ID: "shed", Options: []string{"yes", "no"}}); err != nil {
			t.Error(err)
		}
	})
	mesh.Run(4 * time.Second)
	if saved != 1 {
		t.Errorf("the follower got %d results", saved)
	}
}

func TestFollowThatBeginsWhileARoundIsOverdueGetsItsOutcomeUnlessItHasExpired(t *testing.T) {
	for validFor, want := range map[time.Duration]int{time.Minute: 1, time.Second: 0} {
		mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c a-d b-c b-d c-d"), Seed: 1})
		mesh.Run(6*time.Second + 5*time.Millisecond)
		mesh.Partition(0, 1)
		mesh.Hosts[0].Do(func(n *node.Node) {
			if _, err := n.Rounds.Propose(0, tally.Question{ID: "shed", Options: []string{"yes", "no"}, ValidFor: validFor}); err != nil {
				t.Error(err)
			}
		})
		mesh.Run(10 * time.Second)
		var results []*round.Result
		mesh.Hosts[1].Do(func(n *node.Node) {
			n.Feed.Attach(&follow.Follower{
				Request: follow.Request{Results: true},
				Deliver: func(events *follow.Events) bool {
					results = append(results, events.Results...)
					return true
				},
				End: func(err error) { t.Error(err) },
			})
		})
		mesh.Heal()
		mesh.Run(20 * time.Second)
		if len(results) != want {
			t.Errorf("of a round that was valid for %v, the follower got %v", validFor, results)
		}
	}
}

// The authority leaves every other slot empty, so each round is a run of its own in the cursor.
func TestFollowerFarBehindASparseAuthorityGetsEachOutcomeOnce(t *testing.T) {
	tooltest.Slow(t)
	t.Run("all voters are up", func(t *testing.T) {
		if gaps := followFromFarBehind(t, "a-b", func(*sim.Mesh) {}); gaps != 0 {
			t.Errorf("the follower was told of %d gaps", gaps)
		}
	})
	t.Run("no quorum can call a slot empty", func(t *testing.T) {
		gaps := followFromFarBehind(t, "a-b a-c a-d b-c", func(mesh *sim.Mesh) {
			mesh.Hosts[3].Crash()
			mesh.Hosts[2].Crash()
			mesh.Hosts[2].Start()
		})
		if gaps == 0 {
			t.Error("the cursor passed over slots that may hold a round, and did not say so")
		}
	})
}

func followFromFarBehind(t *testing.T, links string, fault func(*sim.Mesh)) (gaps int) {
	const rounds = follow.MaxSpans + 100
	body := sim.Layout(links)
	a := &body.Authorities[0]
	body.Issued, a.Period, a.Deadline = sim.Epoch, 50*time.Millisecond, 50*time.Millisecond
	mesh := sim.New(sim.Options{Body: body, Seed: 1})
	mesh.Run(6*time.Second + 5*time.Millisecond)
	host, got, latest := mesh.Hosts[1], map[uint64]int{}, ""
	var f *follow.Feed
	host.Do(func(n *node.Node) {
		f = n.Feed
		latest = f.PresentCursor(0)
	})
	for i := range rounds {
		if _, err := mesh.Hosts[0].Propose(0, tally.Question{ID: fmt.Sprint(i), Options: []string{"yes", "no"}}); err != nil {
			t.Fatal(err)
		}
		mesh.Run(2 * a.Period)
	}
	fault(mesh)
	var attach func()
	attach = func() {
		f.Attach(&follow.Follower{
			Request: follow.Request{Results: true, Cursor: latest},
			Deliver: func(events *follow.Events) bool {
				for _, result := range events.Results {
					got[result.Slot]++
				}
				latest = events.Cursor
				return true
			},
			End: func(err error) {
				if gapOf(err) != nil {
					gaps, latest = gaps+1, gapOf(err).Past
				}
				host.Node.Env.After(0, attach)
			},
		})
	}
	host.Do(func(*node.Node) { attach() })
	mesh.Run(time.Minute)
	if counts := slices.Collect(maps.Values(got)); len(counts) != rounds || slices.Max(counts) != 1 {
		t.Errorf("the follower got %d of %d outcomes, and one %d times", len(counts), rounds, slices.Max(counts))
	}
	return gaps
}
