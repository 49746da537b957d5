package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestFeederThatAnotherShedKeepsOpenAfterARestoreNeedsAttention(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.breakers[0].OtherShed = true
	w.order(0, 0, 0)
	w.run(2*time.Minute, func() { w.wantView(0, 0, 0, "off by an automatic shed") })
}

func TestFeederThatTripsAsSoonAsItIsRestoredNeedsAttention(t *testing.T) {
	for after, concerns := range map[time.Duration][]string{time.Second: {"open again"}, time.Minute: nil} {
		w := newWorld(t, 100, tens(4)...)
		w.order(0, 10, 0)
		w.order(0, 0, 0)
		w.run(after)
		w.byHand(0, report.Open)
		w.run(2*time.Minute, func() { w.wantView(0, 0, 0, concerns...) })
		w.byHand(0, report.Closed)
		w.wantView(0, 0, 0)
	}
}

func TestFeederThatBouncedAndHasItsPermitIsStillTheOrders(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.byHand(0, report.Closed)
	w.breakers[0].Position, w.breakers[0].Permit = report.Open, true
	w.report()
	w.run(time.Minute, w.within(10, 10))
	w.order(0, 0, 0)
	w.run(time.Minute)
	w.wantOff("")
}

func TestDrillShedsNothingWhenAGatewayLeavesThePilot(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.gateways[0].watchOnly, w.gateways[1].watchOnly = true, true
	w.report()
	w.order(0, 10, time.Minute)
	w.run(30 * time.Second)
	w.desks[0], w.gateways[1].watchOnly = nil, false
	w.start(1, w.desks[1].Memory)
	w.run(3*time.Minute, w.within(0, 0))
	w.wantConcern(1, "the order was given as a drill")
	w.order(1, 10, 0)
	w.wantOff("f2")
}

func TestTrueTripIsNotShownAsPretendedWhenItsGatewayJoinsThePilot(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.gateways[0].watchOnly = true
	if w.report(); w.view(0).GetFeeders()[0].GetWatchOnly() {
		t.Error(w.view(0))
	}
}

func TestFeederThatLeavesTheTableStillCountsAsOffAndAgainstTheLimit(t *testing.T) {
	w := newWorld(t, 20, tens(6)...)
	w.order(0, 20, 0)
	w.body.Feeders[0].Retired = true
	w.table = step.NewTable(&w.body, "north")
	w.desks[0].Table, w.desks[1] = w.table, nil
	w.run(time.Minute, w.within(20, 20))
	w.gateways[0].lie = func(r *report.Report) { r.Breakers = r.Breakers[1:] }
	w.run(time.Minute, w.within(20, 20))
	if v := w.view(0); v.GetOffMw() != 20 || v.GetUnseenMw() != 10 {
		t.Error(v)
	}
}

func TestBlankDeskTakesNoRenewalForTheReleaseOfAFailedClose(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].lag, w.breakers[0].believed = 3*time.Second, true
	w.order(0, 10, 0)
	w.breakers[0].LockedOut = true
	w.order(0, 0, 0)
	w.run(time.Minute)
	w.order(0, 10, 0)
	w.run(time.Minute)
	w.start(0, desk.Memory{})
	w.report()
	w.run(time.Minute, w.within(10, 10))
}

func TestGroupIsFoundInEitherUnicodeForm(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.body.Feeders[2].Group = "Su\u0308d"
	w.give(0, &qmeshv1.OrderRequest{Mw: new(10.0), Groups: []string{"S\u00fcd"}})
	w.wantOff("f2")
}

func TestOrderSettlesThoughNoBreakerOpensAndItsTurnsAreShort(t *testing.T) {
	w := newWorld(t, 100, tens(10)...)
	w.body.Grants[0].Rotation = 10 * time.Second
	for _, b := range w.breakers {
		b.stuck = true
	}
	for _, g := range w.gateways {
		g.lie = func(r *report.Report) { // An alarm takes its time.
			for i, b := range r.Breakers {
				if b.Order != nil && uint64(w.now.Unix()) < b.Order.Slot+3 {
					r.Breakers[i].Alarm = ""
				}
			}
		}
	}
	w.order(0, 10, 0)
	if w.run(50*time.Second, w.report); !w.view(0).GetSettled() {
		t.Error(w.view(0))
	}
}

// TestTripIsNotCalledFailedWhileItWaitsOrForAnOlderAlarm is its control.
func TestTripThatWaitsForLongerThanItsStepIsNotReplaced(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].stuck = true
	w.gateways[0].lie = func(r *report.Report) {
		b := &r.Breakers[0]
		b.Alarm, b.Order.Stage, b.Order.Waits = "", report.Due, true
	}
	w.order(0, 10, 0)
	w.run(time.Minute)
	w.wantMoves(1, 0)
}
