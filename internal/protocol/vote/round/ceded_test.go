package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The first term cedes a slot to the second, which loses hosts 4 and 5 before it has closed it.
func TestNewDiskCatchesUpBesideACededSlotThatNoTermCanClose(t *testing.T) {
	tooltest.Slow(t)
	for name, withheld := range map[string]quorum.CallKind{"open": quorum.CallEndorse, "locked": quorum.CallCommit} {
		t.Run(name, func(t *testing.T) {
			body := sim.Layout(complete(6))
			a := &body.Authorities[0]
			a.Voters, a.Openers, a.Proposers = a.Voters[:4], []manifest.HostID{0}, nil
			w := worldOf(t, sim.Options{Body: body})
			saved := w.want(round.Saved, w.propose(0), period, 0).Slot
			slot := w.slot() + 1
			w.tap = func(host core.HostID, call *quorum.Call) bool {
				if call.Slot.Number != slot || call.Slot.Term == 1 {
					return call.Kind != quorum.CallEndorse || call.Value.Ceded
				}
				return call.Kind != withheld || host == 0
			}
			w.propose(0)
			w.publish(0, func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 4, 5} })
			w.Run(time.Minute)
			w.publish(0, func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 3} })
			w.Run(10 * period)
			w.Hosts[4].Crash()
			w.Hosts[5].Crash()
			w.tap = nil
			w.publish(0, func(b *manifest.Body) { b.Hosts[4].Revoked, b.Hosts[5].Revoked = true, true })
			w.Run(10 * period)
			if w.Hosts[0].Node.Rounds.Terms.Of(0).Cession(slot) == nil || w.known(0, slot).Record != nil {
				t.Fatalf("the slot is not ceded and open: %v", w.known(0, slot).State)
			}
			w.restart(3, sim.NewDisk())
			if w.Run(time.Minute); !w.Hosts[3].Node.Env.CatchUp.Complete() {
				t.Fatalf("it still waits for %v", w.Hosts[3].Node.Env.CatchUp.Pending())
			}
			w.want(round.Saved, saved, period, 3)
			w.wantVotes(3)
		})
	}
}
