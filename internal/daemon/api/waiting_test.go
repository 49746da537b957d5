package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Hosts f to h are to vote too, and are down. So the handover waits, whether e joins as well or not.
func TestFollowerGetsEachTallyOfAWaitingHandoverWhileItIsInForce(t *testing.T) {
	for _, voters := range [][]manifest.AgentID{{0, 1, 2, 3, 4, 5, 6, 7}, {0, 1, 2, 3, 5, 6, 7}} {
		r := newRoamerIn(t, sim.Layout("a-b a-c a-d b-c b-d c-d e-a e-b f-a g-a h-a"), nil)
		r.want("e")
		for _, host := range r.Hosts[5:] {
			host.Crash()
		}
		r.amend(func(b *manifest.Body) { b.Authorities[0].Voters = voters })
		r.want("e")
		for i := range 12 {
			slot := r.open("a", fmt.Sprint(i), 0)
			for range 15 + 7*(i%3) {
				if err := r.poll("e"); err != nil {
					t.Fatal(err)
				}
				r.Run(time.Second / 5)
				if result, _ := r.Host("a").Node.Rounds.Log(0).Held(slot); !slices.Contains(r.outcomes, slot) && sim.Epoch.Add(r.Now()).After(result.Deadline) {
					t.Errorf("with %d voters, round %d has not come by its deadline", len(voters), i)
					break
				}
			}
		}
		if !r.Host("a").Node.Rounds.HandoverWaits(0) {
			t.Fatal("no handover waits")
		}
	}
}
