package round_test

import (
	"errors"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Host 0's proposer is refused once, sees that host 1 has taken over, and proposes no more.
func TestHostThatIsRefusedJustAfterItsTurnKeepsNoSlotEmpty(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.want(round.Saved, w.propose(0), period/2)
	taken := func(host int) bool {
		_, err := w.try(host, question(w.Now().String()))
		return errors.Is(err, round.ErrNotItsTurn)
	}
	taken(1)
	w.nextSlot()
	w.Hosts[0].Do(func(n *node.Node) { n.Rounds.ClaimNext(0, "refused") })
	if taken(1) {
		t.Fatal("the standby did not get the slot that it had claimed")
	}
	if w.nextSlot(); taken(1) {
		t.Error("the next slot is kept for a host that has no proposal")
	}
}

func TestStandbyThatOnceWaitedInVainStillGivesBackARefusedProposersClaim(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.want(round.Saved, w.propose(0), period/2)
	w.Hosts[1].Do(func(n *node.Node) { _, _ = n.Rounds.ProposeIn(0, w.slot()+1, question("ahead")) })
	w.Run(3 * period)
	w.want(round.Saved, w.propose(0), period/2)
	w.nextSlot()
	w.Hosts[1].Do(func(n *node.Node) { n.Rounds.ClaimNext(0, "shed") })
	if _, err := w.try(0, question("shed")); err != nil {
		t.Fatal(err)
	}
	w.nextSlot()
	if _, err := w.try(0, question("next")); err != nil {
		t.Errorf("the acting host is told: %v", err)
	}
}

func TestRefusedProposerKeepsItsClaimOnlyUntilItsQuestionIsDecided(t *testing.T) {
	for refused, kept := range map[string]bool{"shed": false, "another": true} {
		w := worldWithOpeners(t, 0, 1, 2)
		w.want(round.Saved, w.propose(0), period/2)
		w.nextSlot()
		w.Hosts[1].Do(func(n *node.Node) { n.Rounds.ClaimNext(0, refused) })
		if _, err := w.try(0, question("shed")); err != nil {
			t.Fatal(err)
		}
		w.nextSlot()
		if _, err := w.try(0, question("next")); errors.Is(err, round.ErrNotItsTurn) != kept {
			t.Errorf("after a standby was refused %q, the acting host is told %v", refused, err)
		}
	}
}
