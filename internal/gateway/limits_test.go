package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func openStuckBreakerByHand(t *testing.T, afterTheTrip time.Duration) {
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.stuck = true })
		o := b.outcome("dispatcher", "shed", "30")
		o.Expires = o.Opened.Add(second)
		b.give(o)
		time.Sleep(afterTheTrip)
		b.set("position", 1)
		b.want(5*second, "trip=1", "")
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestRestoreLeavesAStuckBreakerThatACrewOpenedSecondsAfterTheTrip(t *testing.T) {
	openStuckBreakerByHand(t, 3*second)
}

func TestRestoreLeavesAStuckBreakerThatACrewOpenedJustAfterTheTrip(t *testing.T) {
	tooltest.ExpectFailure(t, "K1", `commands "shut=1"`)
	openStuckBreakerByHand(t, second)
}

func TestStandbyOnAnotherMachineSendsNoSecondClose(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.addRemote(declared)
		b.set("position", 1)
		b.with(func() { b.stuck = true })
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", missed)
	})
}

func shedBesideACrewsReserve(t *testing.T, lockout float64) {
	onBench(t, reserve, func(b *bench) {
		b.set("position", 1)
		b.set("lockout", lockout)
		b.automatic("shed", "30")
		b.want(5*second, "", heldBack)
	})
}

func TestReserveThatACrewHasLockedOutStaysOpen(t *testing.T) { shedBesideACrewsReserve(t, 1) }

func TestReserveThatACrewWorksOnWithNoLockoutStaysOpen(t *testing.T) {
	tooltest.ExpectFailure(t, "K8", `commands "shut=1"`)
	shedBesideACrewsReserve(t, 0)
}

func switchBetweenTwoPolls(t *testing.T, tables string) {
	onBench(t, tables, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.move("position", 0); b.move("position", 1) })
		time.Sleep(second)
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestCounterShowsACloseAndAnOpeningBetweenTwoPolls(t *testing.T) {
	switchBetweenTwoPolls(t, counted)
}

func TestNoRestoreFollowsACloseAndAnOpeningBetweenTwoPollsIfTheFileNamesNoCounter(t *testing.T) {
	switchBetweenTwoPolls(t, without(counted, counterKey))
}

// lockOutDuringAFreeze has a close stand still for 4 s, in one of its two packets.
func lockOutDuringAFreeze(t *testing.T, freeze func(*bench) *atomic.Int64) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		freeze(b).Store(int64(4 * second))
		b.order("restore", "restore")
		time.Sleep(second)
		b.set("lockout", 1)
		b.want(5*second, "", heldBack)
	})
}

func TestLockoutStopsACloseThatFrozeBeforeItsLastCheck(t *testing.T) {
	lockOutDuringAFreeze(t, func(b *bench) *atomic.Int64 { return &b.selects })
}

func TestLockoutStopsACloseThatFrozeAfterItsLastCheck(t *testing.T) {
	tooltest.ExpectFailure(t, "GW7", `commands "shut=1"`)
	lockOutDuringAFreeze(t, func(b *bench) *atomic.Int64 { return &b.takes })
}

func restoreBehindASlowContact(t *testing.T, lag time.Duration) {
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.stuck = true })
		b.rotate(ours)
		withdrawal := b.stepOf(2, nil, nil)
		withdrawal.ID = step.Notes{Withdraws: true}.MotionID("2")
		b.give(withdrawal)
		time.Sleep(lag)
		b.with(func() { b.stuck = false })
		b.set("position", 1)
		time.Sleep(second)
		b.releaseAnew(2)
		b.want(time.Minute, "trip=1 shut=1", "")
	})
}

func TestFeederIsRestoredBehindAContactThatLagsASecond(t *testing.T) {
	restoreBehindASlowContact(t, second)
}

func TestFeederIsRestoredBehindAContactThatLagsFourSeconds(t *testing.T) {
	tooltest.ExpectFailure(t, "BO6", `commands "trip=1" and alarms "held_back"`)
	restoreBehindASlowContact(t, 4*second)
}
