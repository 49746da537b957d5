package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

var harmless = strings.Replace(declared, contactKey, `position = "none"`, 1)

func times(n int, command string) string { return strings.TrimSpace(strings.Repeat(command+" ", n)) }

func TestTripIsRepeatedUntilTheBreakerReadsOpenAndThenNeverAgain(t *testing.T) {
	for _, tables := range []string{declared, oldContact, strings.Replace(declared, `at = "trip"`, `at = "topic"`, 1)} {
		onBench(t, tables, func(b *bench) {
			b.with(func() { b.stuck = true })
			b.automatic("shed", "30")
			time.Sleep(11 * second)
			b.want(0, times(6, b.sent()[0]), missed)
			b.set("position", 1)
			b.want(second, "", "")
			b.set("position", 0)
			b.want(5*second, "", mismatched)
			b.restart(0)
			b.want(5*second, "", mismatched)
		})
	}
}

func TestTripEndsWithItsOrder(t *testing.T) {
	tooltest.Slow(t)
	for name, end := range map[string]func(*bench){
		"expiry":           func(*bench) { time.Sleep(validFor) },
		"a later manifest": func(b *bench) { b.loweredCap.Store(int64(second)) },
		"clocks set back": func(b *bench) {
			b.ownOff.Store(int64(-4 * second))
			b.hostOff.Store(int64(-4 * second))
			time.Sleep(validFor - 4*second)
		},
		"the host's clock": func(b *bench) { b.hostOff.Store(int64(time.Minute)) },
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, declared, func(b *bench) {
				b.with(func() { b.answer = field.ErrRefused })
				b.automatic("shed", "30")
				b.want(5*second, "", missed)
				end(b)
				b.with(func() { b.answer = nil })
				b.want(time.Minute, "", missed)
			})
		})
	}
}

func TestNewerOrderStandsFromWhicheverAuthorityAndTheConflictIsReported(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		shed, restore := b.outcome("dispatcher", "shed", "30"), b.outcome("dispatcher", "restore", "restore")
		restore.Authority = "south"
		b.save(restore)
		b.give(shed)
		b.want(5*second, "", conflicting)
		b.want(time.Minute, "", "")
	})
}

func TestOperatorsSmallerAmountEndsATripThatHasNotLeft(t *testing.T) {
	for proposer, want := range map[string]string{"dispatcher": "", "": "trip=1"} {
		onBench(t, declared, func(b *bench) {
			b.with(func() { b.answer = field.ErrRefused })
			b.automatic("shed", "30")
			b.give(b.outcome(proposer, "shed", "10"))
			b.with(func() { b.answer = nil })
			b.want(5*second, want, "")
		})
	}
}

func TestGatewaysRestoreLeavesAnOperatorsShedToFinish(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.answer = field.ErrRefused })
		b.order("shed", "30")
		b.automatic("restore", "restore")
		b.with(func() { b.answer = nil })
		time.Sleep(5 * second)
		b.want(0, "trip=1", "")
	})
}

func TestShedWaitsForNoDiskAndNoAuthority(t *testing.T) {
	for _, fault := range []func(*bench){
		func(b *bench) { b.diskError = errFull },
		func(b *bench) { b.diskDelay = time.Minute },
		func(b *bench) { b.diskError, b.cutOff = errFull, true },
	} {
		for _, tables := range []string{declared, oldContact} {
			onBench(t, tables, func(b *bench) {
				if b.g.disk.trouble() != nil {
					t.Fatal(b.g.disk.trouble())
				}
				b.with(func() { fault(b) })
				if time.Sleep(7 * second); b.g.disk.trouble() == nil {
					t.Error("the disk's trouble does not show before the order")
				}
				b.automatic("shed", "30")
				b.want(shedWait+time.Millisecond, "trip=1", "")
			})
		}
	}
}

func TestDeadLinkShowsBeforeAnyOrder(t *testing.T) {
	onBench(t, harmless, func(b *bench) {
		b.with(func() { b.answer = field.NotSent(errSilent) })
		if counts := b.g.countAlarms(); counts["bad_links"] != 1 || counts["bad_outputs"] != 1 || !strings.Contains(b.logged(), "cannot be reached") {
			t.Errorf("%v", counts)
		}
	})
}

func TestShedInForceIsTrippedAfterAnyLossOfStateUnlessTheBreakerReadsOpen(t *testing.T) {
	for open, want := range map[float64]string{0: "trip=1", 1: ""} {
		onBench(t, declared, func(b *bench) {
			b.stop()
			b.save(b.outcome("", "shed", "30"))
			b.set("position", open)
			b.replace()
			b.want(3*second, want, "")
		})
	}
}

func TestOrderThatExpiredWhileTheGatewayWasDownIsMissed(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, declared, func(b *bench) {
		b.stop()
		b.save(b.outcome("", "shed", "30"))
		b.restart(time.Minute)
		b.want(second, "", missed)
		b.want(time.Hour, "", "")
	})
}

func TestUnknownPositionStopsAtTheFirstAnsweredTrip(t *testing.T) {
	for tables, alarm := range map[string]string{declared: missed, harmless: unconfirmed} {
		onBench(t, tables, func(b *bench) {
			b.with(func() { b.dark, b.answer = "position", errSilent })
			time.Sleep(second)
			b.automatic("shed", "30")
			b.want(3*second, times(2, "trip=1"), missed)
			b.with(func() { b.answer = nil })
			b.want(time.Minute, "trip=1", alarm)
		})
	}
}

func TestBrokersAnswerCountsForNoTripAndPages(t *testing.T) {
	for tables, n := range map[string]int{harmless: 15, oldPulse: 1} {
		onBench(t, strings.Replace(tables, `at = "trip"`, `at = "topic"`, 1), func(b *bench) {
			b.automatic("shed", "30")
			if b.want(time.Minute, times(n, "topic=1"), unconfirmed); b.g.countAlarms()["bad_outputs"] != 1 {
				t.Error("it does not page")
			}
		})
	}
}

func TestLatchedCoilIsWrittenInEachEventAndWheneverItLosesItsValue(t *testing.T) {
	onBench(t, latched, func(b *bench) {
		b.set("frequency", 49.3)
		b.automatic("shed", "30")
		b.with(func() { b.values["a"] = 0 })
		b.want(time.Minute, "a=1", mismatched)
		b.automatic("shed", "30")
		b.want(5*second, "a=1", "")
		b.automatic("shed", "60")
		b.want(5*second, "", "")
		b.set("frequency", 49.7)
		b.set("position", 0) // A crew closes it, and the coil stays.
		time.Sleep(time.Minute)
		b.automatic("shed", "30")
		b.want(5*second, "a=1", "")
	})
}

func TestUndeclaredPulseIsSentAtMostOnceInAnEvent(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*bench)
		alarm         string
	}{
		"answered":    {alarm: unconfirmed},
		"answer lost": {before: func(b *bench) { b.answer = errSilent }, alarm: missed},
		"restart":     {after: func(b *bench) { b.restart(0) }, alarm: unconfirmed},
		"new disk":    {after: func(b *bench) { b.replace() }, alarm: heldBack},
		"full disk":   {before: func(b *bench) { b.diskError = errFull }, after: func(b *bench) { b.restart(0) }, alarm: heldBack},
		"takeover":    {after: func(b *bench) { b.stop(); b.site = b.sites[1] }, alarm: heldBack},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, oldPulse, func(b *bench) {
				if name == "takeover" {
					b.addSite(stationTables + oldPulse)
				}
				if b.set("frequency", 49.3); c.before != nil {
					b.with(func() { c.before(b) })
				}
				b.automatic("shed", "30")
				if time.Sleep(5 * second); c.after != nil {
					c.after(b)
				}
				time.Sleep(5 * second)
				b.automatic("shed", "60")
				b.want(5*second, "trip=1", c.alarm)
			})
		})
	}
}

func TestLongPulseIsNotTakenForACoilThatHasLostItsValue(t *testing.T) {
	onBench(t, oldCoil, func(b *bench) {
		b.set("frequency", 49.3)
		b.automatic("shed", "30")
		time.Sleep(5 * second)
		b.set("a", 0)
		time.Sleep(5 * second)
		b.automatic("shed", "30")
		time.Sleep(5 * second)
		b.want(0, "a=1", unconfirmed)
	})
}

func TestFrozenMeterNeitherRepeatsAPulseInASagNorSwallowsTheNext(t *testing.T) {
	tooltest.Slow(t)
	for _, frozen := range []float64{50, 49.3} {
		onBench(t, oldPulse, func(b *bench) {
			b.set("frequency", frozen)
			propose := func(amount string, calm time.Time) {
				o := b.outcome("", "shed", amount)
				o.ID = b.g.questions["shed"].newID(o.Slot, calm)
				b.give(o)
			}
			began := time.Now()
			propose("30", began)
			b.want(time.Minute, "trip=1", unconfirmed)
			propose("60", began)
			b.want(time.Minute, "", unconfirmed)
			propose("30", time.Now())
			b.want(5*second, "trip=1", unconfirmed)
		})
	}
}

func TestClockThatIsAheadForAMomentLosesNoOrder(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.ownOff.Store(int64(time.Hour / 2))
		b.automatic("shed", "30")
		b.want(5*second, "", missed)
		b.ownOff.Store(0)
		b.want(second, "trip=1", "")
	})
}

func TestOrderFromClocksThatRanAheadOutranksNoTrueOne(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.set("position", 1)
		far := b.outcome("dispatcher", "restore", "restore")
		far.Opened, far.Expires = far.Opened.Add(time.Hour), far.Expires.Add(time.Hour)
		b.give(far)
		b.want(5*second, "", heldBack)
		b.set("position", 0)
		b.automatic("shed", "30")
		b.want(second, "trip=1", "")
	})
}

func TestLowerBoundShedsThatMuch(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		o := b.outcome("", "shed", "")
		o.Amount = &verify.Amount{AtLeast: "30"}
		b.give(o)
		b.want(second, "trip=1", "")
	})
}

func TestSavedOrderThatCannotBeUsedIsMissedUntilALaterOneComes(t *testing.T) {
	for _, otherSteps := range []bool{false, true} {
		onBench(t, declared, func(b *bench) {
			if o := b.outcome("", "shed", "30"); otherSteps {
				o.Options = o.Options[:10]
				b.g.noteStray(o)
			} else {
				b.unjudged = []*client.Result{{Winner: "30", Motion: &client.Motion{Id: o.ID, Body: o.Body, Opened: timestamppb.New(o.Opened)}}}
				_ = b.g.noteTrouble() // The bench refuses no manifest.
			}
			b.want(time.Minute, "", missed)
			b.automatic("shed", "30")
			b.want(second, "trip=1", "")
		})
	}
}

func TestStandbyTripsOnlyWhatTheCloserHasNot(t *testing.T) {
	tooltest.Slow(t)
	for tables, command := range map[string]string{declared: "trip=1", latched: "a=1"} {
		for _, closerFails := range []bool{false, true} {
			onBench(t, tables, func(b *bench) {
				standby := b.addRemote(tables)
				time.Sleep(3 * second)
				b.with(func() { b.lost = closerFails })
				b.automatic("shed", "30")
				standby.want(time.Minute, command, "")
			})
		}
	}
}

func TestOnlyAStandbyOnTheSameMachineTakesOverTheClosing(t *testing.T) {
	tooltest.Slow(t)
	for remote, want := range map[bool][2]string{false: {"shut=1", ""}, true: {"", heldBack}} {
		onBench(t, declared, func(b *bench) {
			add := map[bool]func(string) *site{true: b.addRemote, false: func(tables string) *site { return b.addSite(stationTables + tables) }}
			standby := add[remote](declared)
			time.Sleep(3 * second)
			b.shed("trip=1")
			b.stop()
			time.Sleep(second)
			b.automatic("restore", "restore")
			standby.want(time.Minute, want[0], want[1])
		})
	}
}

func TestTwoGatewaysCloseOnceAndNeitherPages(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		twin := b.addSite(stationTables + declared)
		time.Sleep(3 * second)
		b.shed("trip=1")
		b.order("restore", "restore")
		twin.want(5*second, "shut=1", "")
		b.stop()
		twin.want(time.Minute, "", "")
	})
}

func TestGatewayWhoseWriterHangsIsReportedToSystemd(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		if time.Sleep(2 * hungAfter); b.g.hung() {
			t.Error("an idle gateway hangs")
		}
		b.stop()
		if time.Sleep(2 * hungAfter); !b.g.hung() {
			t.Error("one whose writer has stopped does not")
		}
	})
}

func TestShedFromBeforeABootWaitsForItsAgeAndIsAskedForAgain(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.set("frequency", 49.3)
		b.stop()
		b.save(b.outcome("", "shed", "30"))
		time.Sleep(second)
		b.ageless.Store(true)
		b.replace()
		b.wantAsked(4*second, "shed")
		b.want(0, "", missed)
		b.ageless.Store(false)
		b.want(second, "trip=1", "")
	})
}

func TestBreakersOfOneOrderShareOneQuestion(t *testing.T) {
	tables, rows := "", ""
	for i := range 10 {
		tables += fmt.Sprintf("breaker.b%d = { device = 'rtu', trip = { at = 'c%[1]d', value = 1 }, position = 'none' }\n", i)
		rows += fmt.Sprintf("{ breaker = 'b%d', at_least = 30 },", i)
	}
	onBench(t, tables+shedHead+"open = ["+rows+"]", func(b *bench) {
		b.with(func() { b.cutOff = true })
		b.automatic("shed", "30")
		b.with(func() { b.cutOff = false })
		if time.Sleep(shedWait / 2); len(b.sent()) != 10 || b.questions.Load() != int64(len(b.g.sources)) {
			t.Errorf("%d questions for the commands %q", b.questions.Load(), b.sent())
		}
	})
}

func TestTripsOnOneLineWaitInVainForTheVotersOnlyOnce(t *testing.T) {
	const breakers, each = 32, 100 * time.Millisecond
	tables, rows := "", ""
	for i := range breakers {
		tables += fmt.Sprintf("breaker.b%d = { device = 'rtu', trip = { at = 'c%[1]d', value = 1 }, position = 'none' }\n", i)
		rows += fmt.Sprintf("{ breaker = 'b%d', at_least = 30 },", i)
	}
	onBench(t, tables+shedHead+"open = ["+rows+"]", func(b *bench) {
		b.takes.Store(int64(each))
		b.automatic("shed", "30")
		b.with(func() { b.cutOff = true })
		if time.Sleep(breakers*each + shedWait + time.Millisecond); len(b.sent()) != breakers {
			t.Errorf("only %d have been tripped", len(b.sent()))
		}
	})
}
