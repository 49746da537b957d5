package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// starve has the first gateways get no word from the voters, until the returned function is called.
func (w *world) starve(gateways int) (feed func()) {
	starved := w.breakers[:gateways*perGateway]
	for at, b := range starved {
		b.stuck = true
		w.gateways[at/perGateway].lie = func(r *report.Report) {
			for _, b := range r.Breakers {
				if o := b.Order; o != nil && o.Stage == report.Sent {
					o.Stage, o.Waits = report.Due, w.now.Sub(time.Unix(int64(o.Slot), 0)) < step.ValidFor
				}
			}
		}
	}
	return func() {
		for _, b := range starved {
			b.stuck = false
		}
	}
}

func TestSlowStepOpensNoFeederButThoseOfItsPlan(t *testing.T) {
	for _, limit := range []uint64{40, 100} {
		w := newWorld(t, limit, tens(8)...)
		feed := w.starve(2)
		w.order(0, 40, 0)
		w.run(4*time.Minute, w.report, w.within(0, 0))
		w.wantConcern(0, "not tripped yet")
		feed()
		w.run(time.Minute+time.Second, w.report)
		w.wantOff("f0 f1 f2 f3")
		w.wantView(1, 40, 40)
	}
}

func TestUnsentTripIsNotOrderedAgainOnceLessIsWanted(t *testing.T) {
	for mw, want := range map[float64]string{0: "", 10: "f0"} {
		w := newWorld(t, 100, tens(8)...)
		feed := w.starve(2)
		w.order(0, 40, 0)
		w.run(10*time.Second, w.report)
		w.order(0, mw, 0)
		feed()
		w.run(2*time.Minute, w.report, w.within(0, mw))
		w.wantOff(want)
	}
}

func TestGatewayThatAloneGetsNoWordFromTheVotersIsMadeUpFor(t *testing.T) {
	for limit, waits := range map[uint64]time.Duration{10: step.ValidFor, 100: 2 * step.ValidFor} {
		w := newWorld(t, limit, 10, 0, 10)
		w.starve(1)
		w.order(0, 10, 0)
		w.run(waits, w.report, w.within(0, 0))
		w.run(6*time.Second, w.report)
		w.wantOff("f2")
		w.wantConcern(0, "failed to open: f0")
	}
}

func wantOrderMetInTime(t *testing.T, starved int) {
	w := newWorld(t, 100, tens(4)...)
	w.starve(starved)
	w.order(0, 40, 0)
	w.run(step.ValidFor, w.report)
	w.wantOff("f0 f1 f2 f3")
}

func TestOrderIsMetWithinItsFirstStep(t *testing.T) { wantOrderMetInTime(t, 0) }

func TestOrderIsMetWithinItsFirstStepThoughTheVotersWordIsTooSlow(t *testing.T) {
	tooltest.ExpectFailure(t, "K2", `"" are open`)
	wantOrderMetInTime(t, 2)
}

func TestFeederWhoseOpeningCrossesItsWithdrawalIsNotMadeUpFor(t *testing.T) {
	w := newWorld(t, 100, 10, 0, 10)
	w.breakers[0].lag = 4 * time.Second
	w.order(0, 10, 0)
	first := w.ledger.Newest()
	w.run(5 * time.Second)
	w.gateways[0].cut = true
	w.propose(0, &step.Step{Order: first.Order, Since: first.Began().UnixMilli(), After: first.Slot, Notes: step.Notes{Withdraws: true}})
	w.run(3*time.Second, w.within(10, 10))
}

func TestGatewayThatIsOnlyTheLastToGetTheVotersWordIsNotMadeUpFor(t *testing.T) {
	for _, lag := range []time.Duration{0, 4 * time.Second} {
		w := newWorld(t, 100, tens(8)...)
		feed := w.starve(2)
		w.order(0, 40, 0)
		w.run(step.ValidFor+5*time.Second, w.report)
		w.run(w.ledger.Newest().Opened.Add(step.ValidFor-time.Second).Sub(w.now), w.report)
		feed()
		w.gateways[0].lie = nil
		for _, b := range w.breakers[:perGateway] {
			b.lag = lag
			w.trip(b)
		}
		w.run(time.Minute, w.report)
		w.wantOff("f0 f1 f2 f3")
	}
}

func crewOpensAFeederOfTheOrder(t *testing.T, whileItsTripWaits bool) {
	w := newWorld(t, 100, tens(4)...)
	feed := w.starve(1)
	if !whileItsTripWaits {
		w.byHand(0, report.Open)
	}
	w.order(0, 10, 0)
	w.run(5*time.Second, w.report)
	w.byHand(0, report.Open)
	feed()
	w.run(2*time.Minute, w.report)
	w.wantOff("f0 f1")
	w.run(time.Hour)
	w.start(1, desk.Memory{})
	w.run(time.Minute)
	for i, d := range w.desks {
		if w.wantView(i, 10, 10); len(d.Ongoing())+len(d.Ended) != 1 {
			t.Errorf("the outages are %v and %v", d.Ongoing(), d.Ended)
		}
	}
}

func TestFeederThatACrewOpensBeforeAnOrderIsNoPartOfIt(t *testing.T) {
	tooltest.Slow(t)
	crewOpensAFeederOfTheOrder(t, false)
}

func TestFeederThatACrewOpensWhileItsTripWaitsIsNoPartOfTheOrder(t *testing.T) {
	tooltest.Slow(t)
	crewOpensAFeederOfTheOrder(t, true)
}

func TestTripThatHasWaitedGetsItsWholeTimeToShow(t *testing.T) {
	w := newWorld(t, 100, 10, 0, 10)
	feed := w.starve(1)
	w.order(0, 10, 0)
	w.run(18*time.Second, w.report)
	feed()
	w.gateways[0].lie, w.breakers[0].lag = nil, 3*time.Second // The alarm of the wait still stands.
	w.trip(w.breakers[0])
	w.run(time.Minute, w.report, w.within(0, 10))
	w.wantOff("f0")
	w.wantMoves(2, 0)
}

func TestStuckBreakerWhoseTripHasWaitedIsMadeUpFor(t *testing.T) {
	w := newWorld(t, 100, 10, 0, 10)
	w.starve(1)
	w.order(0, 10, 0)
	w.run(18*time.Second, w.report)
	w.gateways[0].lie = nil
	w.report()
	w.run(15 * time.Second)
	w.wantOff("f2")
}

func TestStandbyThatFirstTellsOfACrewsOpeningMakesItNoShed(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.body.Feeders[0].Gateways = append(w.body.Feeders[0].Gateways, w.body.Feeders[2].Gateways...)
	w.desks[0].Table = step.NewTable(&w.body, "north")
	w.gateways[1].lie = func(r *report.Report) {
		seen := w.breakers[0].Breaker
		seen.Standby, seen.Untripped = true, false
		r.Breakers = append(r.Breakers, seen)
	}
	w.starve(1)
	w.order(0, 10, 0)
	w.gateways[0].cut = true
	w.run(5 * time.Second)
	w.byHand(0, report.Open)
	w.run(time.Minute)
	w.wantOff("f0 f2")
}
