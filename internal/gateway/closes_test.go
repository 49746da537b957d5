package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// eachRestore plays a story with a declared and a converted file, and with gateways' restore and an operator's.
func eachRestore(t *testing.T, story func(b *bench, restore func())) {
	eachRestoreOf(t, map[string]string{"declared": declared, "converted": oldContact}, story)
}

var withCounter = map[string]string{"counted": counted}

func eachRestoreOf(t *testing.T, files map[string]string, story func(b *bench, restore func())) {
	for file, tables := range files {
		for who, proposer := range map[string]string{"gateways": "", "operator": "dispatcher"} {
			t.Run(file+" "+who, func(t *testing.T) {
				onBench(t, tables, func(b *bench) { story(b, func() { b.give(b.outcome(proposer, "restore", "restore")) }) })
			})
		}
	}
}

func TestRestoreClosesWhatAShedOpenedOnce(t *testing.T) {
	tooltest.Slow(t)
	eachRestore(t, func(b *bench, restore func()) {
		b.shed("trip=1")
		restore()
		restore()
		b.want(second, "shut=1", "")
		b.set("position", 1) // Protection trips it.
		b.want(5*second, "", mismatched)
		restore()
		time.Sleep(time.Minute)
		if b.alarms() == "" || len(b.sent()) > 0 {
			t.Errorf("commands %q and alarms %q", b.sent(), b.alarms())
		}
	})
}

func TestRestoreLeavesABreakerThatWasOpenBeforeTheShed(t *testing.T) {
	tooltest.Slow(t)
	eachRestore(t, func(b *bench, restore func()) {
		b.set("position", 1)
		b.shed("")
		restore()
		b.want(time.Minute, "", heldBack)
	})
}

func TestRestoreLeavesABreakerThatNoOrderHasShed(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.set("position", 1)
		b.automatic("restore", "restore")
		b.want(time.Minute, "", "")
		b.order("restore", "restore")
		b.want(time.Minute, "", heldBack)
		b.order("close elsewhere/feeder", "close")
		b.want(5*second, "", heldBack)
		b.closeByHand("feeder")
		b.want(second, "shut=1", "")
	})
}

func TestPermitEndsWithAnySignOfAnotherHand(t *testing.T) {
	tooltest.Slow(t)
	for name, meanwhile := range map[string]func(*bench){
		"closed and opened": func(b *bench) { b.set("position", 0); b.set("position", 1) },
		"in transit":        func(b *bench) { b.set("position", 3); b.set("position", 1) },
		"unread for 11 s": func(b *bench) {
			b.with(func() { b.dark = "position" })
			time.Sleep(11 * second)
			b.with(func() { b.dark = "" })
		},
		"down for 11 s": func(b *bench) { b.restart(11 * second) },
		"booted":        func(b *bench) { b.stop(); b.booted = b.booted.Add(time.Millisecond); b.restart(0) },
		"state lost":    func(b *bench) { b.replace() },
		"state damaged": func(b *bench) {
			b.stop()
			tooltest.Must(0, os.WriteFile(b.stateFile(), []byte("{"), 0o600))
			b.restart(0)
		},
		"closed and opened, and the state put back": func(b *bench) {
			old := tooltest.Must(os.ReadFile(b.stateFile()))
			b.set("position", 0)
			b.set("position", 1)
			b.stop()
			tooltest.Must(0, os.WriteFile(b.stateFile(), old, 0o600))
			b.restart(0)
		},
		"closed and opened on a full disk, and killed": func(b *bench) {
			b.with(func() { b.diskError = errFull })
			b.set("position", 0)
			b.set("position", 1)
			b.stop()
			b.with(func() { b.diskError = nil })
			b.restart(0)
		},
		"closed on an order, tripped, and the state put back": func(b *bench) {
			old := tooltest.Must(os.ReadFile(b.stateFile()))
			b.order("restore", "restore")
			b.want(second, "shut=1", "")
			b.stop()
			b.set("position", 1)
			tooltest.Must(0, os.WriteFile(b.stateFile(), old, 0o600))
			b.restart(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			files := map[string]string{"declared": declared, "converted": oldContact}
			if name != "unread for 11 s" { // Any restart ends a permit that has no count, so only one that stands still shows what else does.
				files["counted"] = strings.Replace(counted, "'count'", "'mw'", 1)
			}
			eachRestoreOf(t, files, func(b *bench, restore func()) {
				b.shed("trip=1")
				meanwhile(b)
				time.Sleep(second)
				restore()
				b.want(time.Minute, "", heldBack)
			})
		})
	}
}

func TestOnlyACountOfOperationsCarriesAPermitOverABriefGapOrRestart(t *testing.T) {
	tooltest.Slow(t)
	for name, gap := range map[string]func(*bench){
		"one failed poll": func(b *bench) { b.darken("position", 150*time.Millisecond) },
		"dead line":       func(b *bench) { b.darken("all", 5*second) },
		"silence":         func(b *bench) { b.silence("position", 5*second) },
		"restart":         func(b *bench) { b.restart(3 * second) },
	} {
		t.Run(name, func(t *testing.T) {
			story := func(commands, alarms string) func(*bench, func()) {
				return func(b *bench, restore func()) {
					b.shed("trip=1")
					gap(b)
					time.Sleep(5 * second)
					gap(b)
					restore()
					b.want(2*second, commands, alarms)
				}
			}
			eachRestoreOf(t, withCounter, story("shut=1", ""))
			eachRestore(t, story("", heldBack))
		})
	}
}

func TestCountOfOperationsCarriesAPermitOverALongGap(t *testing.T) {
	tooltest.Slow(t)
	wantPermitAfterALongGap(t, "all", (*bench).order)
	wantPermitAfterALongGap(t, "position", (*bench).automatic) // An unread lockout leaves the close to a person.
}

func wantPermitAfterALongGap(t *testing.T, dark string, give func(b *bench, question, winner string)) {
	for moved, want := range map[bool][2]string{false: {"shut=1", ""}, true: {"", heldBack}} {
		onBench(t, counted, func(b *bench) {
			b.shed("trip=1")
			b.with(func() { b.dark = dark })
			if time.Sleep(time.Minute); moved {
				b.set("position", 0)
				b.set("position", 1)
			}
			b.with(func() { b.dark = "" })
			give(b, "restore", "restore")
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestBreakerThatACrewOpensWhileNoTripCanLeaveEarnsNoPermit(t *testing.T) {
	tooltest.Slow(t)
	eachRestore(t, func(b *bench, restore func()) {
		b.with(func() { b.answer = field.ErrRefused })
		b.automatic("shed", "30")
		b.want(5*second, "", missed)
		b.set("position", 1)
		b.with(func() { b.answer = nil })
		restore()
		b.want(time.Minute, "", heldBack)
	})
}

func TestOpeningThatIsFirstSeenLongAfterTheTripEarnsNoPermit(t *testing.T) {
	tooltest.Slow(t)
	for _, answer := range []error{nil, errSilent} {
		eachRestore(t, func(b *bench, restore func()) {
			b.with(func() {
				b.stuck, b.answer = true, answer
				b.witness = func(*site, string, field.Command) { b.dark = "position" }
			})
			b.automatic("shed", "30")
			time.Sleep(5 * second)
			b.set("position", 1)
			b.with(func() { b.dark, b.witness, b.answer, b.stuck, b.commands = "", nil, nil, false, nil })
			b.want(validFor, "", "")
			restore()
			b.want(5*second, "", heldBack)
		})
	}
}

func TestPermitEndsTenSecondsAfterTheLastReadingAndNotAfterThatGrewStale(t *testing.T) {
	for phase := range 4 {
		onBench(t, declared, func(b *bench) {
			b.shed("trip=1")
			time.Sleep(time.Duration(phase) * second / 2)
			b.with(func() { b.mute = "position" })
			time.Sleep(10200 * time.Millisecond)
			b.with(func() { b.mute = "" })
			b.order("restore", "restore")
			b.want(5*second, "", heldBack)
		})
	}
}

func TestCountOfOperationsShowsACrewsSwitchingJustAfterTheTrip(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.order("shed", "30")
		b.want(second, "trip=1", "")
		b.with(func() { b.dark = "all" })
		b.set("position", 0)
		b.set("position", 1)
		b.with(func() { b.dark = "" })
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestCountOfOperationsShowsACrewsSwitchingDuringARestart(t *testing.T) {
	for moved, want := range map[bool][2]string{false: {"shut=1", ""}, true: {"", heldBack}} {
		for _, sinceTrip := range []time.Duration{second, 20 * second} {
			onBench(t, counted, func(b *bench) {
				b.order("shed", "30")
				b.want(sinceTrip, "trip=1", "")
				time.AfterFunc(second, func() {
					if moved {
						b.set("position", 0)
						b.set("position", 1)
					}
				})
				b.restart(3 * second)
				time.Sleep(second)
				b.order("restore", "restore")
				b.want(5*second, want[0], want[1])
			})
		}
	}
}

func TestCloseAfterARestartWaitsForTheCountOfOperations(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.dark = "count" })
		b.restart(3 * second)
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestOldReadingOfAClosedBreakerEarnsNoPermit(t *testing.T) {
	slow := `point.slow = { device = "rtu", at = "position", max_age = "1h" }` + strings.Replace(declared, `point = "position"`, `point = "slow"`, 1)
	onBench(t, slow, func(b *bench) {
		b.with(func() { b.mute = "position" })
		b.set("position", 1)
		time.Sleep(3 * second)
		b.automatic("shed", "30")
		b.with(func() { b.mute = "" })
		b.want(time.Minute, "trip=1", "")
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestNoCoilEarnsAPermit(t *testing.T) {
	tooltest.Slow(t)
	ownCoilAsContact := strings.Replace(latched, `position = "coil"`, `position = { point = "a", open = 1, closed = 0 }`, 1)
	for tables, name := range map[string]string{latched: "feeder", ownCoilAsContact: "feeder", oldCoil: "rtu-a"} {
		onBench(t, tables, func(b *bench) {
			b.set("position", 1) // The coil does not show it.
			b.shed("a=1")
			b.automatic("restore", "restore")
			b.want(time.Minute, "", heldBack)
			b.order("restore", "restore")
			b.want(time.Minute, "", heldBack)
			b.closeByHand(name)
			b.want(5*second, "a=0", map[bool]string{true: unconfirmed}[tables == oldCoil])
		})
	}
}

func TestGatewaysCloseWaitsUntilTheShedHasExpiredAndAnOperatorsDoesNot(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.automatic("shed", "30")
		b.want(5*second, "trip=1", "")
		b.automatic("restore", "restore")
		b.want(24*second, "", "")
		b.want(2*second, "shut=1", "")
		b.automatic("shed", "30")
		b.want(5*second, "trip=1", "")
		b.order("restore", "restore")
		b.want(second, "shut=1", "")
	})
}

func TestOnlyAnOperatorRestoresAnOperatorsShedHoweverLateThatIsLearned(t *testing.T) {
	tooltest.Slow(t)
	for _, late := range []bool{false, true} {
		onBench(t, declared, func(b *bench) {
			b.shed("trip=1")
			if o := b.outcome("dispatcher", "shed", "30"); late {
				b.save(o)
			} else {
				b.give(o)
			}
			time.Sleep(time.Minute)
			b.automatic("restore", "restore")
			b.want(time.Minute, "", heldBack)
			b.restart(0)
			for range 2 * keptOrders {
				b.automatic("shed", "30")
				b.automatic("restore", "restore")
				time.Sleep(time.Minute)
			}
			if b.want(0, "", heldBack); b.g.countAlarms()["holds"] != 1 || len(b.g.state.Orders) > 2*keptOrders+4 {
				t.Errorf("%v, with %d orders", b.g.countAlarms(), len(b.g.state.Orders))
			}
			b.closeByHand("feeder")
			b.want(5*second, "shut=1", "")
			b.shed("trip=1")
			b.automatic("restore", "restore")
			b.want(second, "shut=1", "")
		})
	}
}

func TestOnlyAnOperatorClosesByHand(t *testing.T) {
	tooltest.Slow(t)
	for question, winner := range map[string]string{"restore": "restore", "close site/feeder": "close"} {
		for _, proposer := range []string{"gateway", ""} { // A motion of an earlier release may name only a host that has both.
			onBench(t, declared, func(b *bench) {
				b.order("shed", "30")
				b.want(validFor, "trip=1", "")
				o := b.outcome("dispatcher", question, winner)
				o.Proposer = proposer
				b.give(o)
				b.want(time.Minute, "", heldBack)
				b.automatic("restore", "restore")
				b.want(time.Minute, "", heldBack)
				b.order("restore", "restore")
				b.want(second, "shut=1", "")
			})
		}
	}
}

func TestAnotherAgentsShedSetsNoHold(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.give(b.outcome("gateway", "shed", "30"))
		b.want(validFor, "trip=1", "")
		b.automatic("restore", "restore")
		b.want(second, "shut=1", "")
	})
}

func TestLockoutBarsARestoreForGoodAndOneThatCannotBeReadDelaysIt(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		o := b.outcome("", "restore", "restore")
		b.set("lockout", 1)
		b.set("lockout", 0)
		b.give(o)
		b.want(time.Minute, "", heldBack)
		b.automatic("restore", "restore")
		b.want(time.Minute, "", heldBack)
		b.with(func() { b.dark = "lockout" })
		time.Sleep(second)
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
		b.with(func() { b.dark = "" })
		b.want(second, "shut=1", "")
	})
}

func TestCloseThatMayHaveArrivedIsNeverRepeated(t *testing.T) {
	tooltest.Slow(t)
	for _, answer := range []error{nil, errSilent, field.ErrFailed, field.ErrOddAnswer} {
		eachRestore(t, func(b *bench, restore func()) {
			b.shed("trip=1")
			b.with(func() { b.answer, b.stuck = answer, true })
			restore()
			b.want(5*second, "shut=1", missed)
			b.restart(0)
			restore()
			if time.Sleep(time.Minute); b.alarms() == "" || len(b.sent()) > 0 {
				t.Errorf("commands %q and alarms %q", b.sent(), b.alarms())
			}
		})
	}
}

func TestCloseWaitsForItsDeviceItsDiskItsPositionAndTheAuthorities(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		fault func(b *bench, on bool)
		alarm string
	}{
		"device":      {func(b *bench, on bool) { b.answer = map[bool]error{true: field.ErrRefused}[on] }, missed},
		"disk":        {func(b *bench, on bool) { b.diskError = map[bool]error{true: errFull}[on] }, missed},
		"position":    {func(b *bench, on bool) { b.dark = map[bool]string{true: "position"}[on] }, heldBack},
		"authorities": {func(b *bench, on bool) { b.cutOff = on }, heldBack},
	} {
		t.Run(name, func(t *testing.T) {
			files := map[string]string{"declared": declared, "converted": oldContact}
			if name == "position" {
				files = withCounter
			}
			eachRestoreOf(t, files, func(b *bench, restore func()) {
				b.shed("trip=1")
				b.with(func() { c.fault(b, true) })
				time.Sleep(second)
				restore()
				b.want(4*second, "", c.alarm)
				b.with(func() { c.fault(b, false) })
				b.want(2*second, "shut=1", "")
			})
		})
	}
}

func TestCloseGivesWayToAShedOrALockoutThatComesWhileItIsRecorded(t *testing.T) {
	tooltest.Slow(t)
	for alarm, meanwhile := range map[string]func(*bench){
		"":       func(b *bench) { b.save(b.outcome("dispatcher", "shed", "30")) },
		heldBack: func(b *bench) { b.set("lockout", 1); b.set("lockout", 0) },
	} {
		eachRestore(t, func(b *bench, restore func()) {
			b.shed("trip=1")
			b.with(func() { b.diskDelay = 3 * second })
			restore()
			time.Sleep(second)
			meanwhile(b)
			b.want(time.Minute, "", alarm)
		})
	}
}

func TestCloseFromBeforeTheStartIsHeldBack(t *testing.T) {
	for question, winner := range map[string]string{"restore": "restore", "close site/feeder": "close"} {
		onBench(t, declared, func(b *bench) {
			b.shed("trip=1")
			b.stop()
			b.save(b.outcome("dispatcher", question, winner))
			b.restart(second)
			b.want(time.Minute, "", heldBack)
		})
	}
}

func TestGatewaysRestoreNeedsTheRoundsSinceItsShedAndNoOlderOnes(t *testing.T) {
	for since, want := range map[bool][2]string{false: {"shut=1", ""}, true: {"", heldBack}} {
		onBench(t, declared, func(b *bench) {
			b.with(func() { b.pruned = time.Now() })
			if b.shed("trip=1"); since {
				b.with(func() { b.pruned = time.Now() })
			}
			b.automatic("restore", "restore")
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestOperatorsOrderForOneBreakerEndsNoHoldOfAnother(t *testing.T) {
	tie := `breaker.tie = { device = "rtu", trip = { at = "b", value = 1 }, close = { at = "b", value = 0 }, position = "coil", lockout = "lockout" }`
	onBench(t, tie+strings.Replace(declared, "open = [", `open = [{ breaker = "tie", at_least = 60 }, `, 1), func(b *bench) {
		b.order("shed", "30")
		b.want(validFor, "trip=1", "")
		b.set("b", 1)
		b.closeByHand("tie")
		b.want(second, "b=0", "")
		b.automatic("restore", "restore")
		b.want(time.Minute, "", heldBack)
	})
}

func TestReserveFeederIsClosedOnceInAnEventWithNoPermit(t *testing.T) {
	tables := strings.NewReplacer("open = [{", "reserve = true\nclose = [{", `close = [{ breaker = "feeder", when`, `open = [{ breaker = "feeder", when`).Replace(declared)
	onBench(t, tables, func(b *bench) {
		b.set("position", 1)
		b.set("frequency", 49.3)
		b.automatic("shed", "30")
		b.want(second, "shut=1", "")
		b.set("position", 1)
		b.automatic("shed", "60")
		if time.Sleep(time.Minute); b.alarms() == "" || len(b.sent()) > 0 {
			t.Errorf("commands %q and alarms %q", b.sent(), b.alarms())
		}
		b.order("restore", "restore")
		time.Sleep(time.Minute)
		b.automatic("shed", "30")
		b.want(second, "shut=1", "")
	})
}

func TestQuestionByHandClosesItsBreakerForAnOperatorAlone(t *testing.T) {
	onBench(t, strings.Replace(oldFeeder, "propose =", "by_hand = true #", 1), func(b *bench) {
		b.set("a", 1)
		b.give(b.outcome("gateway", "feeder", "close"))
		b.automatic("feeder", "close")
		b.want(time.Minute, "", heldBack)
		b.order("feeder", "close")
		b.want(5*second, "a=0", unconfirmed)
	})
	// Gateways shed by the first, so its close is a restore. The second may be the file of a site that only obeys them.
	for _, tables := range []string{oldFeeder, strings.Replace(oldFeeder, "propose =", "#", 1)} {
		onBench(t, tables, func(b *bench) {
			b.set("a", 1)
			b.order("feeder", "close")
			b.want(time.Minute, "", heldBack)
		})
	}
}
