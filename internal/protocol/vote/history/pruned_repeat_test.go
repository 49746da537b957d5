package history_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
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
