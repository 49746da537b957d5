package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestPilotDoesNotBecomeADrillWhenItsSwitchingGatewayFallsSilent(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.gateways[1].watchOnly = true
	w.order(0, 20, 0)
	w.gateways[0].cut = true
	w.run(time.Minute)
	if v := w.view(0); v.GetWatchOnly() || v.GetOffMw() != 20 || v.GetUnseenMw() != 20 {
		t.Error(v)
	}
	w.gateways[0].cut = false
	w.run(time.Minute, w.within(20, 20))
}

func TestPretendedTripIsMarkedAmongTrueOnes(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.gateways[1].watchOnly = true
	w.byHand(0, report.Open)
	w.byHand(2, report.Open)
	if listed := w.view(0).GetFeeders(); len(listed) != 2 || listed[0].GetWatchOnly() || !listed[1].GetWatchOnly() {
		t.Error(listed)
	}
}

func TestPlanOfADrillCannotBeConfirmedOnceAGatewaySwitches(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	digest := func(watchOnly bool) string {
		w.gateways[0].watchOnly = watchOnly
		w.report()
		_, plan, _ := w.desks[0].Plan("d0", &qmeshv1.OrderRequest{Mw: new(10.0)}, w.now)
		return plan.GetDigest()
	}
	if digest(true) == digest(false) {
		t.Error("the two plans have one digest")
	}
}

func TestOrdersOfOneAmountAreToldApart(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.group("AB")
	first := w.give(0, &qmeshv1.OrderRequest{Mw: new(10.0), Groups: []string{"A"}})
	second := w.give(1, &qmeshv1.OrderRequest{Mw: new(10.0), Groups: []string{"B"}})
	if id := w.view(0).GetOrderId(); id == first.GetOrderId() || id != second.GetOrderId() {
		t.Errorf("the orders are %d and %d, and the view has %d", first.GetOrderId(), second.GetOrderId(), id)
	}
}

func TestFeederCountsAsOffUntilItIsSeenClosed(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 20, 0)
	w.gateways[0].cut = true
	w.order(0, 0, 0)
	w.run(time.Minute, func() {
		if v := w.view(0); v.GetOffMw() != 20 {
			t.Fatal(v)
		}
	})
}

func TestDeskThatHearsNoGatewayInAnOrderDoesNotKnow(t *testing.T) {
	for name, blind := range map[string]func(*world){
		"it has lost its memory": func(w *world) { w.start(1, desk.Memory{}) },
		"all gateways have stopped": func(w *world) {
			w.gateways[0].cut = true
			w.run(time.Minute)
		},
	} {
		w := newWorld(t, 100, tens(2)...)
		w.order(0, 10, 0)
		sure := !w.view(1).GetUnsure()
		if blind(w); !sure || !w.view(1).GetUnsure() {
			t.Errorf("%s, and the desk shows %v", name, w.view(1))
		}
	}
}

func TestDeskThatWasAwayBooksNoTimeForWhichAFeederWasOn(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"another order": func(w *world) { w.order(0, 10, 0) },
		"a crew's work": func(w *world) {
			w.byHand(0, report.Open)
			w.byHand(0, report.Closed)
		},
	} {
		w := newWorld(t, 100, 10)
		w.order(0, 10, 0)
		backup := stored(w.desks[1].Memory)
		w.desks[1] = nil
		w.order(0, 0, 0)
		w.run(2 * time.Minute)
		meanwhile(w)
		w.start(1, backup)
		w.report()
		if ended := w.desks[1].Ended; len(ended) != 1 || !ended[0].GetOn().AsTime().Equal(w.breakers[0].moves[1]) {
			t.Errorf("after %s the outages are %v, and the mesh has switched at %v", name, ended, w.breakers[0].moves)
		}
	}
}

func TestStuckFeederStaysInViewUntilATripHasWorked(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	wantReminders := func(n int) {
		t.Helper()
		w.order(0, 0, 0)
		w.run(2 * time.Minute)
		w.start(1, w.desks[1].Memory)
		w.report()
		if v := w.view(1); len(v.GetReminders()) != n || len(v.GetFeeders()) != n {
			t.Error(v)
		}
	}
	w.breakers[0].stuck = true
	w.order(0, 10, 0)
	wantReminders(1)
	w.byHand(0, report.Open)
	w.byHand(0, report.Closed)
	if w.desks[1].Acknowledge([]string{"f0", "F1"}, w.now) == nil {
		t.Error("it takes a misspelt name")
	}
	wantReminders(1)
	w.breakers[0].stuck = false
	w.order(0, 20, 0)
	wantReminders(0)
}

func TestShedFeederIsSoonSilentThoughNoStepAsksItsGateway(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 30, 0)
	w.stopped, w.gateways[0].cut = true, true
	w.run(36 * time.Second)
	if v := w.view(0); v.GetUnseenMw() != 20 || v.GetFeeders()[0].GetState() != qmeshv1.FeederView_STATE_SILENT {
		t.Error(v)
	}
}

func TestFeederThatWasNeverSeenOpenIsNotCalledOffForTooLong(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.gateways[1].cut = true
	w.order(0, 30, time.Minute)
	w.stopped = true
	w.run(3 * time.Minute)
	w.stopped = false
	w.run(11 * time.Second)
	w.wantConcern(0, "may be off for too long: f2")
}
