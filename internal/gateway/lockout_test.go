package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestLockoutThatGoesUnreadForTenSecondsBarsTheClose(t *testing.T) {
	for before, want := range map[time.Duration][2]string{second: {"shut=1", ""}, 8 * second: {"", heldBack}} {
		eachClose(t, func(b *bench, order func()) {
			b.with(func() { b.dark = "lockout" })
			time.Sleep(before)
			order()
			b.darken("lockout", 3*second)
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestLockoutThatWasSetWhenItsLineDiedBarsTheClose(t *testing.T) {
	eachClose(t, func(b *bench, order func()) {
		b.set("lockout", 1)
		b.with(func() { b.dark = "lockout" })
		time.Sleep(second)
		order()
		b.set("lockout", 0)
		b.darken("lockout", second)
		b.want(5*second, "", heldBack)
	})
}

func TestCloseWaitsForAFreshLockoutHoweverLongTheFileLetsOneCount(t *testing.T) {
	tables := `point.slow = { device = "rtu", at = "lockout", max_age = "1h" }` + strings.Replace(declared, `lockout = "lockout"`, `lockout = "slow"`, 1)
	for set, want := range map[float64][2]string{0: {"shut=1", ""}, 1: {"", heldBack}} {
		onBench(t, tables, func(b *bench) {
			b.shed("trip=1")
			b.with(func() { b.mute, b.values["lockout"] = "lockout", set })
			time.Sleep(3 * second)
			b.closeByHand("feeder")
			b.want(3*second, "", heldBack)
			b.with(func() { b.mute = "" })
			b.want(2*second, want[0], want[1])
		})
	}
}

func TestCloseByHandThatALockoutBarredLeavesTheBreakerToAnOperator(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.order("shed", "30")
		b.set("lockout", 1)
		b.closeByHand("feeder")
		b.want(5*second, "trip=1", heldBack)
		b.set("lockout", 0)
		b.shed("")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.order("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestStepTripsNoBreakerThatItCouldNotClose(t *testing.T) {
	for name, c := range map[string]struct {
		before           func(*bench)
		commands, alarms string
	}{
		"locked out":     {func(b *bench) { b.set("lockout", 1) }, "", heldBack},
		"lockout unread": {func(b *bench) { b.with(func() { b.dark = "lockout" }) }, "trip=1", ""},
		"held": {func(b *bench) {
			b.order("shed", "30")
			b.want(time.Minute, "trip=1", "")
			b.set("position", 0)
		}, "", mismatched},
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, dualUse, func(b *bench) {
				c.before(b)
				time.Sleep(second)
				b.rotate(ours)
				b.want(5*second, c.commands, c.alarms)
			})
		})
	}
}

func TestStepsTripThatABusyDeviceRefusesIsNotMissedWhileItHasTime(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.answer = field.ErrRefused })
		b.rotate(ours)
		b.want(2*second, "", "")
		b.want(second, "", missed)
	})
}

func TestLaterStepClosesNothingThatWasLockedOutSinceItsOrderWasGiven(t *testing.T) {
	for lockout, want := range map[float64][2]string{0: {"shut=1", ""}, 1: {"", heldBack}} {
		onTable(t, tabled, func(b *bench) {
			b.turnOff()
			unheard := b.stepOf(2, nil, nil)
			b.set("lockout", lockout)
			b.set("lockout", 0)
			b.give(b.stepAfter(unheard, nil, nil))
			b.want(5*second, want[0], want[1])
		})
	}
}
