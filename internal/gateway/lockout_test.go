package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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
	tooltest.Slow(t)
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

func TestLockoutThatWasSetOrUnreadSinceTheShedLeavesTheCloseToAPerson(t *testing.T) {
	tooltest.Slow(t)
	tables := withTabledCounter(dualUse)
	for name, c := range map[string]struct {
		meanwhile func(*bench)
		bars      bool
	}{
		"a short gap":           {func(b *bench) { b.darken("all", 8*second) }, false},
		"a short restart":       {func(b *bench) { b.restart(3 * second) }, false},
		"a dead line":           {func(b *bench) { b.darken("all", 26*second) }, true},
		"a silent lockout":      {func(b *bench) { b.silence("lockout", 11*second) }, true},
		"a gap, then a restart": {func(b *bench) { b.darken("lockout", 26*second); time.Sleep(5 * second); b.restart(second) }, true},
		"a gap around a restart": {func(b *bench) {
			b.with(func() { b.dark = "lockout" })
			time.Sleep(6 * second)
			b.restart(second)
			b.darken("lockout", 6*second)
		}, true},
		"set and cleared": {func(b *bench) { b.set("lockout", 1); b.set("lockout", 0) }, true},
	} {
		story := func(b *bench, unattended, inPerson func()) {
			c.meanwhile(b)
			time.Sleep(20 * second)
			if unattended(); c.bars {
				b.want(time.Minute, "", heldBack)
				inPerson()
			}
			b.want(5*second, "shut=1", "")
		}
		t.Run(name+"/rotation", func(t *testing.T) {
			onBench(t, tables, func(b *bench) {
				b.sign(func(f *manifest.Feeder) {
					f.Points = append(f.Points, manifest.Point{Key: "operations", Value: "count"})
				})
				first := b.stepOf(1, []int{ours}, nil)
				b.give(first)
				b.want(time.Minute, "trip=1", "")
				story(b, func() { b.give(b.stepAfter(first, nil, nil)) }, func() { b.releaseAnew(2) })
			})
		})
		t.Run(name+"/gateways", func(t *testing.T) {
			onBench(t, counted, func(b *bench) {
				b.shed("trip=1")
				story(b, func() { b.automatic("restore", "restore") }, func() { b.order("restore", "restore") })
			})
		})
	}
}

func TestOrderForALevelThatALockoutBarredLeavesItToAnOperator(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.shed("mw=30")
		b.set("lockout", 1)
		b.order("shed", "0")
		b.set("lockout", 0)
		time.Sleep(time.Minute)
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestLockoutOfARestoresRowCountsSinceTheShedToo(t *testing.T) {
	tooltest.Slow(t)
	tables := strings.Replace(level, `when = "restore",`, `when = "restore", lockout = "a",`, 1)
	for name, c := range map[string]struct {
		meanwhile        func(*bench)
		commands, alarms string
	}{
		"a restart":            {func(b *bench) { b.restart(second) }, "mw=0", ""},
		"unread":               {func(b *bench) { b.darken("a", 25*second) }, "", heldBack},
		"set before a restart": {func(b *bench) { b.set("a", 1); b.set("a", 0); time.Sleep(5 * second); b.restart(second) }, "", heldBack},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, tables, func(b *bench) {
				b.shed("mw=30")
				c.meanwhile(b)
				time.Sleep(20 * second)
				b.automatic("restore", "restore")
				b.want(5*second, c.commands, c.alarms)
			})
		})
	}
}
