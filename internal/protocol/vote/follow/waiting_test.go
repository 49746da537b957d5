package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Hosts f to h are to vote too, and are down. So the handover waits, whether e joins as well or not.
func TestFollowerGetsEachTallyOfAWaitingHandoverWhileItIsInForce(t *testing.T) {
	tooltest.Slow(t)
	for _, voters := range [][]manifest.AgentID{{0, 1, 2, 3, 4, 5, 6, 7}, {0, 1, 2, 3, 5, 6, 7}} {
		r := newRoamerIn(t, sim.Layout("a-b a-c a-d b-c b-d c-d e-a e-b f-a g-a h-a"), nil)
		r.want("e")
		for _, host := range r.Hosts[5:] {
			host.Crash()
		}
		r.amend(func(b *manifest.Body) { b.Authorities[0].Voters = voters })
		r.want("e")
		r.wantEachInForce("e")
		if !r.Host("a").Node.Rounds.Terms.HandoverWaits(0) {
			t.Fatal("no handover waits")
		}
	}
}

// With d dead and c restarted, no quorum can call the slots before that empty, and each read of them waits for d.
func TestSlotsThatCannotBeSettledHoldUpNoNewOutcome(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.want("e")
	r.Host("d").Crash()
	r.Host("c").Crash()
	r.Run(5 * time.Second)
	r.Host("c").Start()
	r.want("e")
	r.wantEachInForce("e")
}

func (r *roamer) wantEachInForce(host string) {
	r.t.Helper()
	for i := range 12 {
		slot := r.open("a", tally.Dated(fmt.Sprint(i), r.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(r.Now()))), 0)
		result, _ := r.Host("a").Node.Rounds.History.Log(0).Held(slot)
		for range 21 + 7*(i%3) {
			if err := r.poll(host); err != nil {
				r.t.Fatal(err)
			}
			if r.Run(time.Second / 5); !slices.Contains(r.outcomes, slot) && sim.Epoch.Add(r.Now()).After(result.Expires) {
				r.t.Errorf("round %d has expired, and has not come", i)
				break
			}
		}
	}
}

// A cursor that began on a voter before any round begins at the first slot ever. With d dead and c restarted, nobody can say where the history begins.
func TestFollowerOnAHostThatIsNoVoterGetsSavedTalliesThoughNobodyKnowsTheOldestSlot(t *testing.T) {
	r := newRoamer(t, nil)
	r.want("b")
	r.save(0, "first")
	r.Host("d").Crash()
	r.Host("c").Crash()
	r.Host("c").Start()
	r.Run(10 * time.Second)
	r.want("e", "first")
}
