package round_test

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestVotersThatRebootVoteOnUntilAForcedHandoverIsDue(t *testing.T) {
	tooltest.Slow(t)
	for _, missedIt := range []bool{false, true} {
		for _, passes := range []bool{false, true} {
			t.Run(fmt.Sprintf("down for the manifest: %v, passes a term: %v", missedIt, passes), func(t *testing.T) {
				w := twoElectorates(t)
				w.want(round.Saved, w.propose(0), period, 0)
				if w.tap = stallsTerm(1); passes {
					w.publish(4, changeRules)
					w.Run(2 * period)
				}
				reboot := func() {
					w.Hosts[1].Crash()
					w.Hosts[2].Crash()
				}
				if missedIt {
					reboot()
				}
				chain := w.publish(4, func(b *manifest.Body) {
					toSecondElectorate(&b.Authorities[0])
					b.Authorities[0].ForcedFrom = w.slot() + forcedIn
				})
				if w.Run(4 * period); !missedIt {
					reboot()
				}
				w.Hosts[1].Start()
				w.Hosts[2].Start()
				w.Run(6 * period)
				if term := w.want(round.Saved, w.propose(0), period, 0).Record.Slot.Term; term != 1 {
					t.Fatalf("term %d saved it", term)
				}
				w.Run(forcedIn * period)
				if term := w.want(round.Saved, w.propose(0), period, 4).Record.Slot.Term; term != chain.Latest().Number {
					t.Errorf("term %d saves after the forced slot", term)
				}
			})
		}
	}
}
