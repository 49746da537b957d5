package desk_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestRestoreThatOvertakesTheContactsStillClosesWhatWasTripped(t *testing.T) {
	for _, lag := range []time.Duration{3 * time.Second, 9 * time.Second, 25 * time.Second} {
		w := newWorld(t, 100, tens(4)...)
		w.breakers[0].lag, w.breakers[1].lag = lag, lag
		w.order(0, 20, 0)
		w.order(0, 0, 0)
		w.run(15*time.Second, func() {
			if names, _ := w.off(); names != "" && w.desks[0].View(w.now, false).GetSettled() {
				t.Fatalf("the restore has settled, and %s are open", names)
			}
		})
		w.run(time.Minute)
		w.wantOff("")
		if w.wantView(0, 0, 0); len(w.desks[0].Ended) != 2 {
			t.Errorf("with a lag of %v, the outages are %v", lag, w.desks[0].Ended)
		}
	}
}

func TestFeederThatPeopleOpenAfterALapseIsNotTheOrders(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.order(0, 10, 0)
	w.stopped = true
	w.run(step.Lapse)
	w.byHand(0, report.Closed)
	w.run(2 * time.Minute)
	w.byHand(0, report.Open)
	if v := w.desks[0].View(w.now, false); v.GetOffMw() != 0 || len(w.desks[0].Ongoing()) > 0 {
		t.Errorf("the desk shows %v", v)
	}
}

func TestMeterThatShowsATripBeforeTheContactShedsNoMore(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.breakers[0].lag, w.breakers[1].lag = 2*time.Second, 2*time.Second
	w.order(0, 20, 0)
	w.run(time.Minute, w.within(20, 20))
}

func TestLeaderThatIsCutOffBeforeTheReportsCallsNoTripFailed(t *testing.T) {
	for _, feeders := range []int{2, 6} {
		w := newWorld(t, 100, tens(feeders)...)
		w.desks[1], w.deaf = nil, true
		w.order(0, 20, 0)
		w.stopped = true
		w.run(12 * time.Second)
		w.stopped = false
		w.run(2*time.Second, w.within(20, 20))  // Its steps may get through sooner than the reports that have waited.
		w.deaf, w.gateways[0].cut = false, true // Nor do those come all at once.
		w.report()
		w.run(2*time.Second, w.within(20, 20))
		w.gateways[0].cut = false
		w.report()
		w.run(time.Minute, w.within(20, 20), func() { w.wantView(0, 20, 20) })
	}
}

func TestTripIsNotCalledFailedWhileItWaitsOrForAnOlderAlarm(t *testing.T) {
	for name, c := range map[string]struct {
		lag time.Duration
		say func(*report.Breaker)
	}{
		"a busy RTU":        {3 * time.Second, func(b *report.Breaker) { b.Alarm, b.Order.Stage, b.Order.Waits = "missed", report.Due, true }},
		"voters are slow":   {25 * time.Second, func(b *report.Breaker) { b.Order.Stage, b.Order.Waits = report.Due, true }},
		"an automatic shed": {2 * time.Second, func(b *report.Breaker) { b.Alarm = "mismatched" }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100, tens(4)...)
			w.breakers[0].lag = c.lag
			w.gateways[0].lie = func(r *report.Report) {
				if r.Breakers[0].Position == report.Closed {
					c.say(&r.Breakers[0])
				}
			}
			w.order(0, 10, 0)
			w.run(time.Minute, w.within(10, 10))
		})
	}
}

func TestStandbyTakesNoLoadFromAGatewayThatHasRestartedSinceTheTrip(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	w.desks[1] = nil
	w.order(0, 20, 0)
	for _, b := range w.breakers[:2] { // So says a gateway of version 5.
		b.Moved, b.Order.Before, b.Order.MWBefore, b.Order.Took = time.Time{}, report.Open, new(0.0), time.Time{}
	}
	w.desks[0] = nil
	w.start(1, desk.Memory{})
	w.run(2*time.Minute, w.within(20, 20))
	w.wantView(1, 20, 20)
}

func TestOrderPassesOverAFeederThatAnOperatorsShedWouldKeepOpen(t *testing.T) {
	w := newWorld(t, 100, tens(2)...)
	w.breakers[0].OtherShed = true
	w.report()
	w.order(0, 10, 0)
	w.wantOff("f1")
}

func TestSecondGatewayThatHasSeenAFeederMoveOutranksAnOlderReport(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.addStandby(func() report.Breaker { return w.breakers[0].Breaker })
	w.order(0, 10, 0)
	w.gateways[0].cut = true
	w.run(2 * time.Second)
	w.byHand(0, report.Closed)
	w.run(2 * time.Second)
	w.wantOff("f2")
}

func TestReleaseThatWasDoneBeforeTheTripShowedEndsNoOutage(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].lag, w.breakers[0].believed, w.sag = 3*time.Second, true, true
	w.order(0, 10, 0)
	w.order(0, 0, 0)
	w.run(time.Minute)
	w.sag, w.breakers[0].LockedOut = false, true
	w.run(time.Minute)
	if w.wantView(0, 0, 10, "failed to close: f0"); len(w.desks[0].Ended) > 0 {
		t.Errorf("these outages have ended: %v", w.desks[0].Ended)
	}
}

func TestReportFromBeforeTheEndOfALongTurnSaysNothingOfItsRelease(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].lag = 3 * time.Second
	for _, mw := range []float64{10, 0, 10} {
		w.order(0, mw, 0)
	}
	w.run(time.Minute)
	w.start(0, desk.Memory{})
	w.run(2 * step.Lapse)
	w.deaf = true
	w.order(0, 0, 0)
	w.run(9*time.Second, func() {
		if f := w.view(0).GetFeeders()[0]; f.GetState() != qmeshv1.FeederView_STATE_CLOSING {
			t.Fatalf("it has closed, and the desk shows %v", f)
		}
	})
}

// alarmOnSlowTrips has gateways call a trip missed for as long as its contact has not shown it.
func (w *world) alarmOnSlowTrips() {
	for _, g := range w.gateways {
		g.lie = func(r *report.Report) {
			for i, b := range r.Breakers {
				if b.Order != nil && b.Order.Stage == report.Sent {
					r.Breakers[i].Alarm = "missed"
				}
			}
		}
	}
}

func TestTripThatItsMeterShowsIsNotReplacedForItsGatewaysAlarm(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	for _, b := range w.breakers {
		b.lag = 6 * time.Second
	}
	w.alarmOnSlowTrips()
	w.order(0, 20, 0)
	w.run(time.Minute, w.within(20, 20))
	w.wantView(0, 20, 20)
}

func TestStuckBreakerWhoseLoadHasGoneIsStillWithdrawnAndReplaced(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].stuck = true
	w.gateways[0].lie = func(r *report.Report) { r.Breakers[0].MW = new(0.0) }
	w.order(0, 10, 0)
	if w.run(2 * time.Second); w.breakers[0].named {
		t.Error("its trip is still in force, so a crew's opening would earn a permit")
	}
	w.run(9 * time.Second)
	w.wantOff("f1")
	w.wantView(0, 10, 10, "failed to open: f0")
}

func TestTripsThatTakeAfterTheyWereMadeUpForNeedAttentionUntilTheSurplusIsBack(t *testing.T) {
	w := newWorld(t, 100, tens(6)...)
	for _, b := range w.breakers[:2] {
		b.lag, b.meterLag = 2*time.Second, 2*time.Second
	}
	w.alarmOnSlowTrips()
	w.order(0, 20, 0)
	w.run(5 * time.Second)
	w.wantOff("f0 f1 f2 f3")
	w.run(3*time.Minute, func() {
		if _, mw := w.off(); mw > 20 {
			w.wantView(1, 20, mw, "more is off than is ordered")
		}
	})
	w.wantView(1, 20, 20)
}

func TestFeederThatOpensAgainWhileStagesGoOnNeedsAttentionUntilItIsClosed(t *testing.T) {
	for _, mw := range []float64{0, 10} {
		w := newWorld(t, 100, tens(4)...)
		w.order(0, 20+mw, 0)
		w.order(0, mw, 0)
		w.run(12 * time.Second)
		w.byHand(0, report.Open)
		w.run(time.Minute)
		w.wantView(0, mw, mw, "open again")

		w.breakers[0].Moved = time.Time{} // Its gateway has restarted.
		w.start(0, w.desks[0].Memory)
		w.run(2 * time.Minute)
		w.wantView(0, mw, mw, "open again")

		w.byHand(0, report.Closed)
		w.byHand(0, report.Open)
		w.wantView(0, mw, mw)
	}
}

// addStandby makes the second gateway a standby for f0, of which it says what it is told.
func (w *world) addStandby(says func() report.Breaker) {
	f := w.body.Feeders
	f[0].Gateways, f[1].Ordered = append(f[0].Gateways, f[2].Gateways...), false
	w.publish()
	w.gateways[1].lie = func(r *report.Report) { r.Breakers = append(r.Breakers, says()) }
}

func TestTrueTripOfAStandbyIsNotShownAsPretended(t *testing.T) {
	for _, pretended := range []report.Position{report.Open, report.Closed} {
		w := newWorld(t, 100, tens(4)...)
		w.addStandby(func() report.Breaker { return report.Breaker{Name: "f0", Position: report.Open, OtherShed: true} })
		w.gateways[0].watchOnly, w.breakers[0].Position = true, pretended
		w.report()
		if f := w.desks[0].View(w.now, true).GetFeeders()[0]; f.GetWatchOnly() || f.GetState() != qmeshv1.FeederView_STATE_OUT {
			t.Errorf("it is open, and the desk shows %v", f)
		}
	}
}

func TestTripThatADeadGatewayHasMissedNamesThatGateway(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.addStandby(func() report.Breaker { return w.breakers[0].Breaker })
	w.gateways[0].cut = true
	w.order(0, 10, 0)
	w.run(time.Minute)
	if f := w.view(0).GetFeeders()[0]; !strings.Contains(f.GetWhy(), "gateway g0 does not report") {
		t.Errorf("the desk shows %v", f)
	}
}
