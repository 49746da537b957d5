package history_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRepeatOfAPrunedRoundsQuestionGetsThatRoundFromTheArchivers(t *testing.T) {
	tooltest.Slow(t)
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = 2 * period }}).start(withArchivers())
	ids, slot := map[uint64]string{}, uint64(0)
	for range 8 {
		saved := w.save()
		ids[saved] = w.held(0, saved).Motion.ID
	}
	w.Run(3 * time.Minute)
	for saved := range ids {
		if w.held(0, saved).Record == nil {
			slot = max(slot, saved)
		}
	}
	if slot == 0 {
		t.Fatal("the opener has pruned nothing")
	}
	if opened, err := w.try(0, question(ids[slot])); err != nil || !opened.Repeated || opened.Motion.Slot.Number != slot {
		t.Errorf("the same question gave %+v, %v", opened, err)
	}
	other := question(ids[slot])
	other.Payload = []byte("restore feeder 7")
	if _, err := w.try(0, other); !errors.Is(err, round.ErrIDInUse) || errors.Is(err, round.ErrIDPruned) {
		t.Errorf("another question gave %v", err)
	}
}

// The first repeat waits in the queue while the archivers are asked, and a later proposal then has a round.
func TestPrunedIDIsNeverCalledPassed(t *testing.T) {
	tooltest.Slow(t)
	w := (&world{t: t, prepare: func(n *node.Node) { n.Rounds.History.KeepFor = 2 * period }}).start(withArchivers())
	slot := w.save()
	id := w.held(0, slot).Motion.ID
	for range 7 {
		w.save()
	}
	if w.Run(3 * time.Minute); w.held(0, slot).Record != nil {
		t.Fatal("the round is not pruned")
	}
	for _, asked := range []string{id, "later", id} {
		answer := errors.New("it still waits")
		w.Hosts[0].Do(func(n *node.Node) {
			n.Proposals.Add(&intake.Proposal{Proposal: round.Proposal{Question: question(asked)}, Done: func(opened round.Opened, err error) {
				if answer = err; opened.Repeated != (asked == id) {
					t.Errorf("%q is repeated: %t", asked, opened.Repeated)
				}
			}})
		})
		if w.Run(10 * time.Second); answer != nil {
			t.Errorf("%q is told: %v", asked, answer)
		}
	}
}
