package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// In these nights a gateway, a feeder or the time returns, and what was known before no longer holds.

func (n *night) crewSwitches(b *nightBreaker) {
	(&nightEvent{night: n, breaker: b}).switchFromSCADA()
}

func TestRestoreLeavesAReserveThatACrewHasClosedWhileItsGatewayWasDown(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tie := n.breakers[nightTie]
		n.setHertz(59.1)
		time.Sleep(10 * second)
		n.crewSwitches(tie)
		time.Sleep(5 * second)
		tie.yard.restart(true, second, func() { n.crewSwitches(tie) })
		time.Sleep(5 * second)
		n.setHertz(calmHertz)
		time.Sleep(time.Minute)
	})
}

func TestReserveIsClosedOnceInASagThoughAllClocksGoBackToTheLastRestore(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tie := n.breakers[nightTie]
		n.setHertz(59.1)
		time.Sleep(40 * second)
		n.setHertz(calmHertz)
		for n.holds(func() bool { return !tie.open }) {
			time.Sleep(nightPoll)
		}
		time.Sleep(11 * second)
		n.setHertz(59.1)
		time.Sleep(4 * second)
		n.happens(func() { n.ahead = -19 * second }, "all clocks go back")
		time.Sleep(2 * second)
		n.crewSwitches(tie)
		time.Sleep(time.Minute)
	})
}

func TestOrderPassesOverAReserveThatASagMayHaveClosed(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tie := n.breakers[nightTie]
		n.setHertz(59.1)
		time.Sleep(10 * second)
		(&nightEvent{night: n, breaker: tie, lasts: 2 * second}).loseAState()
		time.Sleep(10 * second)
		for _, b := range []*nightBreaker{n.breakers[1], n.breakers[3], n.breakers[5], n.breakers[6]} {
			n.crewSwitches(b)
		}
		time.Sleep(5 * second)
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(2 * nightFeederMW)}))
		time.Sleep(10 * second)
		n.with(func() {
			if tie.open {
				n.wrong("an order sheds the reserve", tie)
			}
		})
	})
}

func TestHoldThatHasEndedInAnotherAuthorityDoesNotComeBackWithItsFeeder(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "ZG2", "the reserve misses its sag")
	onNight(t, 1, kindsNamed(t, "south"), func(n *night) {
		tie := &nightEvent{night: n, breaker: n.breakers[nightTie], lasts: second}
		move := func() {
			tie.changeAuthority()
			time.Sleep(20 * second)
		}
		n.direct(n.centres[0], "main", qmeshv1.DirectRequest_ACTION_OPEN, "f8")
		move()
		if !n.direct(n.centres[0], "south", qmeshv1.DirectRequest_ACTION_CLOSE, "f8") {
			t.Error("the close fails")
		}
		time.Sleep(20 * second)
		tie.switchFromSCADA()
		time.Sleep(5 * second)
		move()
		n.setHertz(59.1)
		time.Sleep(10 * second)
		n.with(func() {
			if tie.breaker.open {
				n.wrong("the reserve misses its sag", tie.breaker)
			}
		})
	})
}

func TestRotationOpensNothingForAFeederThatHasComeBackFromAnotherAuthorityAndCannotClose(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 3301010, kindsNamed(t, "-old-reports"), (*night).playEvents)
}

func TestScreenHasNoOldWordOfAFeederThatHasComeBackFromAnotherAuthority(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 3301249, kindsNamed(t, "-old-reports"), (*night).playEvents)
}

func TestOrderLeavesARenamedFeederThatACrewHasClosedWhileItsGatewayWasDown(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 3301952, kindsNamed(t, "-old-reports"), (*night).playEvents)
}

func TestScreenNamesAShedFeederThatIsClosedOntoAFaultJustAfterItsTrip(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW)}))
		time.Sleep(1300 * time.Millisecond)
		(&nightEvent{night: n, breaker: n.breakers[0], pick: 2}).switchFromSCADA()
		time.Sleep(15 * second)
	})
}

func TestRestoreLeavesAReserveThatACrewHasClosedAfterTheSagsCloseHadFailed(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tie := n.breakers[nightTie]
		n.with(func() { tie.stuck = true })
		n.setHertz(59.1)
		time.Sleep(7 * second)
		n.with(func() { tie.stuck = false })
		n.crewSwitches(tie)
		n.setHertz(calmHertz)
		time.Sleep(time.Minute)
	})
}

func TestOrderLeavesAFeederThatACrewHasClosedAfterItsOwnCloseMetAFault(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		b := n.breakers[0]
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(3 * nightFeederMW), RotateS: 30}))
		time.Sleep(20 * second)
		(&nightEvent{night: n, breaker: b, lasts: 30 * second}).faultALine()
		n.crewSwitches(b)
		time.Sleep(2 * time.Minute)
	})
}

func TestFeederThatASagLeavesOffPagesThoughFastClocksHaveCostItsPermitAndItsRestore(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 4401460, kindsNamed(t, "-old-reports"), func(n *night) {
		n.playEvents()
		n.dawn()
	})
}

func TestFeederThatIsOpenedByNameJustBeforeAStepIsNoPartOfTheOrder(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 4403305, kindsNamed(t, "-old-reports"), (*night).playEvents)
}

func TestSagsRestoreLeavesAnOrdersFeederThatHasBeenInAnotherAuthority(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, kindsNamed(t, "south"), func(n *night) {
		move := &nightEvent{night: n, breaker: n.breakers[0], pick: 1}
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW)}))
		time.Sleep(5 * second)
		n.setHertz(59.1)
		move.changeAuthority()
		time.Sleep(50 * second)
		n.setHertz(calmHertz)
		move.pick = 1
		move.changeAuthority()
		time.Sleep(15 * second)
		move.pick = 1
		move.changeAuthority()
		time.Sleep(time.Minute)
	})
}

func TestTwoNightsThatWereNeverTracedBreakNoInvariant(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "ZN15", "(an order goes on after SCADA has taken over|a calm screen has the wrong load off)")
	for try := 0; try < 8 && !t.Failed(); try++ { // A seed does not repeat exactly.
		for _, seed := range []uint64{6606354, 6608723} {
			onNight(t, seed, kindsNamed(t, "-old-reports"), (*night).playEvents)
		}
	}
}
