package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestRestoreOfOneGroupSaysWhatStaysOffAndNoTakeoverClosesThat(t *testing.T) {
	w := newWorld(t, 100, tens(3)...)
	w.group("ABB")
	w.body.Grants[0].Groups = []string{"A"}
	w.order(1, 30, 0)
	w.order(0, 0, 0)
	w.run(time.Minute)
	if w.wantView(1, 0, 20, "more is off than is ordered"); w.view(0).GetExcessMw() != 20 {
		t.Error(w.view(0))
	}
	w.desks[0] = nil
	w.run(3*time.Minute, w.within(20, 20))
}

func TestTakeoverShedsNoMoreThanTheOrdersDispatcherMight(t *testing.T) {
	w := newWorld(t, 100, 25, 25, 25)
	w.body.Grants[0].LimitKW, w.body.Grants[0].AloneKW = 10_000, 5_000
	w.order(0, 5, time.Minute)
	w.desks[0] = nil
	w.run(3*time.Minute, w.within(0, 0))
}

func TestAskOfALesserDispatcherDoesNotHoldUpTheRotation(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.body.Grants[1].AloneKW, w.body.Grants[1].Approvers = 10_000, []manifest.AgentID{0}
	w.order(0, 10, time.Minute)
	w.run(57 * time.Second)
	w.order(1, 30, 0)
	w.run(6*time.Second, w.within(10, 20))
	w.wantOff("f1")
}

func TestApprovalGivesNoMoreThanTheAskersLimit(t *testing.T) {
	w := newWorld(t, 100, 6, 6, 6, 6, 6, 6)
	w.body.Grants[1] = manifest.Grant{Agent: 1, LimitKW: 20_000, AloneKW: 5_000, Rotation: time.Minute, Approvers: []manifest.AgentID{0}}
	w.order(1, 18, time.Minute)
	w.give(0, &qmeshv1.OrderRequest{Approve: true})
	w.wantOff("f0 f1 f2")
	w.run(3*time.Minute, w.within(0, 20))
}

func TestOrderGoesOnWithinNarrowerRightsAndSaysSo(t *testing.T) {
	for name, narrow := range map[string]func(*world){
		"a standby with longer turns": func(w *world) { w.desks[0], w.body.Grants[1].Rotation = nil, 90*time.Second },
		"lowered limits":              func(w *world) { w.body.Grants[0].LimitKW, w.body.Grants[1].LimitKW = 15_000, 15_000 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, tens(6)...)
			w.order(0, 20, time.Minute)
			narrow(w)
			w.run(50*time.Second, w.within(20, 20))
			w.run(time.Minute)
			w.wantConcern(1, "the order goes on only within the rights of")
			if w.desks[0] == nil {
				w.wantOff("f2 f3")
			}
		})
	}
}

func TestOrderThatNoHostCarriesOnIsCalledStalled(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, time.Minute)
	w.stopped = true
	w.run(time.Minute)
	if w.wantView(1, 10, 10, "no host is carrying the order on"); !w.view(1).GetStalled() {
		t.Error(w.view(1))
	}
}

func TestThiefWhoBlocksClosesStaysWithinTheLimit(t *testing.T) {
	swapAsAThief(t, true, step.Notes{})
}

func TestThiefWhoCallsItsTripsFailedStaysWithinTheLimit(t *testing.T) {
	swapAsAThief(t, false, step.Notes{Withdraws: true})
}

func TestThiefWhoCannotBlockClosesStaysWithinTheLimit(t *testing.T) {
	swapAsAThief(t, false, step.Notes{})
}

func swapAsAThief(t *testing.T, blocks bool, notes step.Notes) {
	w := newWorld(t, 10, tens(4)...)
	w.desks[0], w.desks[1] = nil, nil
	for at, b := range w.breakers {
		m := w.motion(0, &step.Step{Order: step.Order{KW: 10_000}, After: w.ledger.Newest().Slot, Open: []int{at}, Notes: notes})
		if w.table.Vote(m, &w.ledger, false) == nil {
			w.save(m, true)
		}
		b.LockedOut = blocks
		w.run(time.Minute, w.within(10, 10))
	}
}
