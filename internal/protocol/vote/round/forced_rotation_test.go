package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestCheatThatWasRotatedByHandHasNoVoteAfterAForcedHandover(t *testing.T) {
	tooltest.ExpectFailure(t, "TO1", "the tally counts the culprit")
	rotateACheatByHand(t, true)
}

func TestCheatThatWasRotatedByHandHasNoVoteAfterAPlainManifest(t *testing.T) {
	rotateACheatByHand(t, false)
}

func rotateACheatByHand(t *testing.T, forced bool) {
	w := newWorld(t, 4)
	w.convict(2)
	w.choose = func(agent manifest.AgentID) int { return []int{1, 0, 1, 0}[agent] } // The opener waits for the cheat's vote.
	w.Rekey(w.Hosts[2], w.Hosts[0], false)
	w.Hosts[2].Start()
	w.Run(10 * time.Second)
	w.publish(0, func(b *manifest.Body) {
		if forced {
			b.Authorities[0].ForcedFrom = w.slot() + 1
		}
	})
	w.Run(time.Minute)
	if w.want(round.Saved, w.propose(0), 2*period, 0).Count.Members.Has(2) {
		t.Error("the tally counts the culprit")
	}
}
