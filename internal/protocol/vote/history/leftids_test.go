package history_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The archive of the left term names a slot in which the kept branch has a tally too. No disk is lost.
func TestIDOfALeftTermOutlastsThePruningOfTheKeptRoundInItsSlot(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	slot := w.save()
	w.amend(winning(600))
	w.leaveWith(map[uint64]string{slot: "left"}, common, winning(700))
	w.wantSavedOnce(0, "left", slot)
	w.Run(time.Minute)
	if w.prune(slot+1, 0, 1, 2, 3); len(w.holders(slot)) > 0 {
		t.Fatal("nothing is pruned")
	}
	opened, err := w.try(0, question("left"))
	if w.Run(period); err == nil && opened.Motion.Slot.Number != slot && w.saved[opened.Motion.Slot.Number] {
		t.Error("the id is saved again")
	}
}

func founding(name string, every time.Duration) func(*manifest.Body) {
	return func(b *manifest.Body) {
		founded := b.Authorities[0]
		founded.Name, founded.Period = name, every
		b.Authorities[0].WinPermille = 600
		b.Authorities = append(b.Authorities, founded)
	}
}

func TestIDsOfAnAuthorityThatALeftBranchFoundedGoToItsNamesake(t *testing.T) {
	tooltest.Slow(t)
	for name, kept := range map[string][]func(*manifest.Body){
		"with the same identifier": {founding("south", period)},
		"with another period":      {founding("south", 2*period)},
		"that is founded later":    {founding("west", period), founding("south", period)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, layout(4, 4))
			common := w.Hosts[0].Chain
			w.amend(founding("south", period))
			w.nextSlot()
			tooltest.Must(w.Hosts[0].Propose(1, question("shed")))
			w.Run(period)
			w.leave(common, kept[0])
			for _, change := range kept[1:] {
				w.amend(change)
			}
			south, shed := manifest.AuthorityID(len(kept)), question("shed")
			if _, err := w.Hosts[0].Node.Rounds.Examine(south, &shed); !errors.Is(err, round.ErrIDInUse) {
				t.Errorf("the opener says %v", err)
			}
			for _, h := range w.Hosts {
				if _, refused := h.Node.Rounds.History.Log(south).Repeats(&tally.Motion{Question: shed}); !refused {
					t.Errorf("host %d would endorse the id again", h.ID)
				}
			}
			if _, err := w.Hosts[0].Node.Rounds.Examine(south-1, &shed); err != nil {
				t.Errorf("another authority says %v", err)
			}
		})
	}
}

func TestIDOfALeftBranchIsForgottenWhenItsTimeIsUp(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	common := w.Hosts[0].Chain
	w.amend(winning(600))
	w.save()
	w.leave(common, winning(700))
	if rows, _ := w.stored(0, "left-ids"); rows != 1 {
		t.Fatalf("%d ids are remembered", rows)
	}
	for _, h := range w.Hosts {
		h.Node.Rounds.History.RememberFor = time.Minute
	}
	slot := w.save()
	w.Run(2 * time.Minute)
	w.prune(slot+1, 0, 1, 2, 3)
	if rows, _ := w.stored(0, "left-ids"); rows != 0 {
		t.Errorf("%d ids are left", rows)
	}
	w.saveAt(0, "motion 1")
}
