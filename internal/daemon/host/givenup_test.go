package host_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The opener cannot tell stopped hosts from ones that save a standby's round without it.
func TestOpenerThatGaveItsRoundUpCallsTheSlotOverdueUntilItIsCertified(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m, ctx := hosttest.Start(t, sim.Layout("a-b b-c c-a c-d")), hosttest.Context(t)
		m.AwaitReady("a", "b", "c", "d")
		a, others := m.Agent("a"), []string{"b", "c", "d"}
		time.Sleep(10 * time.Second)
		for _, name := range others {
			m.Stop(name)
		}
		var slot uint64
		for events, err := range a.Follow(ctx, &client.Interest{Results: true}) {
			if must(t, err); slot == 0 {
				slot = tooltest.Must(a.Propose(ctx, &client.Proposal{Authority: "main", Id: "shed", Options: []string{"shed", "hold"}})).GetSlot()
			}
			if told := events.GetResults(); len(told) > 0 {
				if told[0].GetState() != client.Failed || !told[0].GetGivenUp() {
					t.Errorf("its follower is told %v", told[0])
				}
				break
			}
		}
		for way, r := range map[string]*client.Result{
			"read":   tooltest.Must(a.Result(ctx, "main", slot)),
			"latest": tooltest.Must(a.Result(ctx, "main", 0)),
			"listed": tooltest.Must(a.SlotsWithEvidence(ctx, "main", slot, 1))[0],
			"held":   tooltest.Must(a.HeldSlots(ctx, "main", slot, 1))[0],
		} {
			if r.GetState() != client.Overdue || !r.GetGivenUp() {
				t.Errorf("%s: it is %v, and given up: %v", way, r.GetState(), r.GetGivenUp())
			}
		}
		for _, name := range others {
			m.Start(name)
		}
		hosttest.Eventually(t, "the certified failure", func() bool {
			r := tooltest.Must(a.Result(ctx, "main", slot))
			return r.GetState() == client.Failed && len(r.GetEvidence()) > 0 && !r.GetGivenUp()
		})
	})
}
