package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// breakerTable is declared without its questions.
var breakerTable, _, _ = strings.Cut(declared, shedHead)

// meterless is declared at a gateway that only obeys.
var meterless = `
	question.shed = { amounts = [0, 100, 10], open = [{ breaker = "feeder", at_least = 30 }] }
	question.restore = { restores = "shed", options = ["restore", "hold"], otherwise = "hold", close = [{ breaker = "feeder", when = "restore" }] }` + breakerTable

// grantSheds lets time pass, saves a shed for each proposal of one, and counts those.
func (b *bench) grantSheds(lasts time.Duration) (orders int) {
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var asked []string
		if b.with(func() { asked, b.asked = b.asked, nil }); len(asked) > 0 && asked[0] == "shed" {
			b.automatic("shed", "30")
			orders++
		}
	}
	return orders
}

func TestShedIsInForceForAsLongAsItsSagLastsAndMovesNothingTwice(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct{ tables, commands, alarms string }{
		"no output": {shedHead, "", ""}, "a breaker": {declared, "trip=1", ""}, "a latched coil": {latched, "a=1", ""},
		"a level": {level, "mw=30", ""}, "a reserve": {reserve, "shut=1", ""}, "a pulse": {oldPulse, "trip=1", unconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, c.tables, func(b *bench) {
				b.set("position", flag(c.tables == reserve))
				b.set("frequency", 49.3)
				if orders := b.grantSheds(12 * time.Minute); orders < 23 || orders > 24 {
					t.Errorf("%d orders of 30 s in 12 minutes", orders)
				}
				b.want(0, c.commands, c.alarms)
				b.set("frequency", 49.7)
				b.wantAsked(time.Minute, "")
			})
		})
	}
}

func TestRepeatsOfAShedNeitherSwellTheStateNorCloseATrippedReserveAgain(t *testing.T) {
	tooltest.Slow(t)
	onTrippedReserve(t, func(b *bench, twin *site) {
		twin.stop()
		b.grantSheds(20 * time.Minute)
		var kept int
		if b.g.locked(func() { kept = len(b.g.state.Orders) }); kept > keptOrders+3 || len(b.sent()) > 0 || b.alarms() == "" {
			t.Errorf("%d orders are kept, with commands %q and alarms %q", kept, b.sent(), b.alarms())
		}
	})
}

func TestSagThatReturnsAfterAnAmountOfNothingIsProposedAtOnce(t *testing.T) {
	onBench(t, shedHead, func(b *bench) {
		b.sag(49.3, "30")
		b.set("frequency", 49.7)
		b.g.noteStray(b.outcome("dispatcher", "shed", "0"))
		b.set("frequency", 49.3)
		b.wantAsked(second, "shed")
	})
}

func TestGatewayPagesWhileItsMeterAsksForABreakerThatStaysClosed(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.set("position", 0)
		b.set("frequency", 49.3)
		b.want(5*second, "", "")
		b.want(10*second, "", missed)
		b.set("frequency", 49.7)
		b.want(second, "", "")
	})
}

func TestWithNoMeterASagLastsUntilARestore(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		b.automatic("shed", "30")
		b.want(5*second, "trip=1", "")
		b.set("position", 0)
		b.want(2*validFor, "", mismatched)
		b.automatic("restore", "restore")
		b.want(5*second, "", "")
	})
}

func TestBriefShedByHandForAsMuchEndsNoTrip(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.automatic("shed", "30")
		brief := b.outcome("dispatcher", "shed", "30")
		brief.Expires = brief.Opened.Add(4 * second)
		b.give(brief)
		time.Sleep(10 * second)
		b.with(func() { b.answer = nil })
		b.want(5*second, "trip=1", "")
	})
}

func TestRepeatsOfAShedByHandCallForNoRestore(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, declared, func(b *bench) {
		b.set("frequency", 49.3)
		b.order("shed", "30")
		if b.grantSheds(2*time.Minute) == 0 {
			t.Error("the shed has lapsed in its sag")
		}
		b.set("frequency", 50)
		b.wantAsked(time.Minute, "")
		b.want(0, "trip=1", "")
	})
}

func TestRestoreWaitsForTheCalmAfterASagThatEndedBeforeIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		onBench(t, counted, func(b *bench) {
			b.set("frequency", 49.3)
			b.shed("trip=1")
			if b.set("frequency", 50); restart {
				b.restart(second)
			}
			time.Sleep(second)
			b.automatic("restore", "restore")
			b.want(8*second, "", "")
			b.want(4*second, "shut=1", "")
		})
	}
}

func TestRestoreThatHasWaitedForItsTurnLogsNoError(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.automatic("shed", "30")
		b.want(10*second, "trip=1", "")
		b.takes.Store(int64(500 * time.Millisecond))
		b.automatic("restore", "restore")
		if b.want(validFor, "shut=1", ""); strings.Contains(b.logged(), "ERROR") {
			t.Error(b.logged())
		}
	})
}

func TestFeederThatStaysOffPagesAfterTheRestoreOfAMilderSag(t *testing.T) {
	onBench(t, strings.Replace(declared, "at_least = 30", "at_least = 60", 1), func(b *bench) {
		b.automatic("shed", "60")
		b.want(validFor, "trip=1", "")
		b.restart(12 * second)
		b.set("lockout", 1)
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.automatic("shed", "30")
		time.Sleep(validFor)
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestRestoreOfALocalCauseWaitsThroughASagOfTheGrid(t *testing.T) {
	const oil = `
		level.mw = { device = "rtu", at = "mw", read_back = "mw", sheds = "up", lockout = "lockout" }
		question.hot = { local = true, amounts = [0, 100, 10], set = [{ level = "mw" }] }
		question.cool = { restores = "hot", options = ["restore", "hold"], otherwise = "hold", set = [{ level = "mw", when = "restore", value = 0 }] }
	`
	for name, shed := range map[string]string{"a meter": shedHead, "none": "question.shed = { amounts = [0, 100, 10] }"} {
		t.Run(name, func(t *testing.T) {
			onBench(t, oil+shed, func(b *bench) {
				b.automatic("hot", "20")
				b.want(10*second, "mw=20", "")
				b.automatic("cool", "restore")
				time.Sleep(5 * second)
				if b.set("frequency", 48.8); shed != shedHead {
					b.automatic("shed", "60")
				}
				b.want(validFor-2*second, "", heldBack)
			})
		})
	}
}

func TestLoweringThatWaitsForAHungDiskHoldsUpNoShed(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.order("shed", "30")
		b.want(validFor+second, "mw=30", "")
		b.with(func() { b.diskDelay = time.Hour })
		b.order("shed", "10")
		time.Sleep(5 * second)
		b.automatic("shed", "60")
		if time.Sleep(second); !slices.Equal(b.sent(), []string{"mw=60"}) {
			t.Errorf("it has sent %q", b.sent())
		}
	})
}

func TestShedLowersNoLevelThatWasLastSeenAboveItsTop(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.set("mw", 120)
		b.with(func() { b.dark = "mw" })
		time.Sleep(5 * second)
		b.automatic("shed", "30")
		b.want(10*second, "", heldBack)
	})
}

func TestGatewayPagesWhileItsMeterAsksInVainForABreakerWithNoContact(t *testing.T) {
	for _, position := range []string{"coil", "none"} {
		onBench(t, strings.Replace(latched, `"coil"`, `"`+position+`"`, 1), func(b *bench) {
			b.set("frequency", 49.3)
			b.want(15*second, "", missed)
			b.automatic("shed", "30")
			if time.Sleep(second); strings.Contains(b.alarms(), missed) {
				t.Errorf("with position %q it still pages once it has tripped", position)
			}
		})
	}
}
