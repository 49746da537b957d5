package gateway

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

const second = time.Second

var errSilent = errors.New("no answer")

func TestCommandThatHasTakenIsNotRepeatedHoweverItWasAnswered(t *testing.T) {
	for _, answer := range []error{nil, errSilent} {
		onBench(t, breakerTables, func(b *bench) {
			b.with(func() { b.answer, b.unreadable = answer, errSilent })
			b.order("breaker", "open")
			b.want(20*second, "a=1", missed)
			b.restart()
			b.want(3*second, "", missed)
			b.with(func() { b.unreadable = nil })
			b.want(time.Minute, "", "")
		})
	}
}

func TestCommandIsRepeatedOnlyIfTheReadShowsThatItDidNotTake(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.answer, b.deaf = errSilent, true })
		b.order("breaker", "open")
		b.want(second, "a=1", missed)
		b.with(func() { b.answer, b.deaf = nil, false })
		b.want(second/2, "", missed)
		b.want(time.Minute, "a=1", "")

		b.with(func() { b.answer, b.deaf = errSilent, true })
		b.order("breaker", "close")
		b.want(time.Minute, "a=0 a=0 a=0", missed)
	})
	onBench(t, strings.Replace(breakerTables, "value = 1 }", `value = 1, confirm = "position" }`, 1), func(b *bench) {
		b.order("breaker", "open")
		b.want(time.Minute, "a=1 a=1 a=1", missed)
	})
}

func TestBreakerThatTripsAtOnceIsNotClosedAgain(t *testing.T) {
	for _, answer := range []error{nil, errSilent} {
		onBench(t, coilsTables, func(b *bench) {
			b.with(func() { b.answer, b.deaf, b.values["position"] = answer, true, 1 })
			b.order("breaker", "close")
			b.want(time.Minute, "shut=1", missed)
		})
	}
}

func TestCommandThatTheDeviceFailsIsTriedForAsLongAsTheReadAgrees(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.answer, b.deaf = field.ErrFailed, true })
		b.order("breaker", "open")
		b.want(9*second, "a=1 a=1 a=1 a=1 a=1", missed)
		b.with(func() { b.answer, b.deaf = nil, false })
		b.want(time.Minute, "a=1", "")
	})
}

func TestPulseThatTheDeviceHasAnsweredIsNotRepeated(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.answer, b.deaf = field.ErrOddAnswer, true })
		b.order("breaker", "open")
		b.want(time.Minute, "a=1", missed)

		b.with(func() { b.answer = nil })
		b.order("breaker", "open")
		b.want(10*second, "a=1", missed)
		b.restart()
		b.want(time.Minute, "", missed)

		b.set("a", 1)
		b.want(2*second, "", "")
		if !strings.Contains(b.log.String(), "may have been carried out after its expiry") {
			t.Errorf("nothing says that it came late:\n%s", &b.log)
		}
	})
}

func TestOlderCopyOfTheStateFolderRepeatsNoCommand(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		state := b.g.mesh.State
		tooltest.Must(exec.Command("cp", "-a", state, state+".old").CombinedOutput())
		o := b.outcome("shed", "60", true)
		b.give(o)
		b.want(second, "a=1 b=1 topic=60", unconfirmed)
		b.set("b", 0)
		b.stop()
		tooltest.Must(exec.Command("sh", "-c", `sleep 0.02 && rm -r "$0" && cp -a "$0.old" "$0"`, state).CombinedOutput())
		b.start()
		b.restart()
		b.give(o)
		b.want(time.Minute, "", heldBack)
		b.automatic("shed", "30")
		b.want(second, "a=1", heldBack) // It must not lower the topic's 60.
		b.order("shed", "60")
		b.want(second, "a=1 b=1 topic=60", unconfirmed)
	})
}

// Nothing tells a snapshot of the whole disk from a gateway that was down.
func TestOrderFromBeforeTheStartIsReadFirstAndClosesNothing(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		catchUp := func(winner string) {
			b.stop()
			o := b.outcome("breaker", winner, true)
			time.Sleep(second)
			b.start()
			b.give(o)
		}
		b.set("a", 1)
		catchUp("open")
		b.want(second, "", "")
		catchUp("close")
		b.want(time.Minute, "", heldBack)
		b.order("breaker", "close")
		b.want(second, "a=0", "")
		catchUp("close") // The reading can be of the close before.
		b.want(time.Minute, "", heldBack)
		catchUp("open")
		b.want(second, "a=1", "")
		catchUp("open") // And this one of the shed before.
		b.want(second, "a=1", "")
	})
}

func TestRefusedCommandIsTriedUntilItsOrderExpiresAndNoLonger(t *testing.T) {
	for _, answer := range []error{field.ErrNotSent, field.ErrRefused} {
		onBench(t, breakerTables, func(b *bench) {
			b.with(func() { b.answer = answer })
			b.order("breaker", "open")
			b.want(validFor-second, "", missed)
			b.with(func() { b.answer = nil })
			b.want(second, "a=1", "")

			b.with(func() { b.answer = answer })
			b.order("breaker", "close")
			b.want(validFor+second, "", missed)
			b.with(func() { b.answer = nil })
			b.restart()
			b.want(watchFor-time.Minute, "", missed)
			b.want(2*time.Minute, "", "")
		})
	}
}

func TestPositionConfirmsAPulseAndNothingConfirmsAnOutputWithoutReadBack(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, "value = 1 }", `value = 1, confirm = "position", confirm_value = 2, confirm_within = "5s" }`, 1), func(b *bench) {
		b.with(func() { b.deaf = true })
		b.order("breaker", "open")
		b.want(4*second, "a=1", "")
		b.set("position", 2)
		b.want(10*second, "", "")
		b.set("position", 1)
		b.want(2*second, "", mismatched)
	})
	onBench(t, strings.Replace(breakerTables, "value = 1 }", `value = 1, confirm = "none" }`, 1), func(b *bench) {
		b.with(func() { b.deaf, b.unreadable = true, field.ErrWriteOnly })
		b.order("breaker", "open")
		b.want(10*second, "a=1", unconfirmed)
		b.order("breaker", "close")
		b.want(10*second, "a=0", unconfirmed)
		b.with(func() { b.answer = errSilent })
		b.order("breaker", "open")
		b.want(time.Minute, "a=1", missed)
	})
}

func TestRestartWritesOnlyTheOutputsThatAreNotDone(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.order("shed", "30")
		b.want(second, "a=1 topic=30", unconfirmed)
		b.with(func() { b.answer = field.ErrNotSent })
		o := b.outcome("shed", "60", false)
		b.give(o)
		b.want(second, "", missed)
		b.stop()
		b.with(func() { b.answer = nil })
		b.start()
		b.give(o)
		b.want(second, "b=1 topic=60", unconfirmed)
		b.restart()
		b.give(o)
		b.want(10*second, "", unconfirmed)
	})
}

func TestOrderInForceReachesAnOutputWhoseAddressIsMended(t *testing.T) {
	for down, want := range map[time.Duration][2]string{second: {"b=1", ""}, validFor: {"", missed}} {
		onBench(t, breakerTables, func(b *bench) {
			b.with(func() { b.answer = field.ErrNotSent })
			b.order("breaker", "open")
			b.want(second, "", missed)
			b.stop()
			time.Sleep(down)
			b.answer = nil
			tooltest.Must(0, os.WriteFile(b.path, []byte(benchTables+strings.ReplaceAll(breakerTables, `"a"`, `"b"`)), 0o600))
			b.start()
			b.want(second, want[0], want[1])
		})
	}
}

func TestNothingIsClosedUntilEveryAuthorityIsReadOrWhileItCannotBeRecorded(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.cutOff = true })
		b.order("breaker", "close")
		b.want(second, "", "")
		tooltest.Must(0, os.Mkdir(b.g.ledger.file.Path+".new", 0o700))
		b.with(func() { b.cutOff = false })
		b.want(3*second, "", missed)
		tooltest.Must(0, os.Remove(b.g.ledger.file.Path+".new"))
		b.want(second, "a=0", "")
	})
}

func TestNewerOrderStandsFromWhicheverAuthorityAndTheConflictIsReported(t *testing.T) {
	for _, olderComesLate := range []bool{false, true} {
		onBench(t, breakerTables, func(b *bench) {
			b.with(func() { b.answer = field.ErrRefused })
			first := b.outcome("breaker", "close", true)
			first.Slot += 1000
			time.Sleep(second)
			later := b.outcome("breaker", "open", true)
			later.Authority = "south"
			if olderComesLate {
				first, later = later, first
			} else {
				b.with(func() { b.unreadable = field.ErrRefused })
			}
			b.give(first)
			b.give(later)
			b.want(5*second, "", conflicting+" "+missed)
			b.restart()
			b.with(func() { b.answer, b.unreadable = nil, nil })
			b.want(5*second, "a=1", conflicting)
			b.want(validFor, "", "")
		})
	}
}

func TestOrderThatIsSupersededOrWithdrawnIsNotWritten(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		superseded := b.outcome("shed", "60", true)
		other := b.outcome("shed", "30", true)
		other.Options = []string{"30", "100"}
		b.give(other)
		b.automatic("shed", "0")
		b.want(second, "", "")
		b.order("shed", "10")
		b.give(superseded)
		b.want(second, "topic=10", unconfirmed)

		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "60")
		b.order("shed", "0")
		b.with(func() { b.answer = nil })
		b.want(second, "topic=0", unconfirmed)
	})
}

func TestGatewayThatCatchesUpShedsAsMuchAsOneThatWasUp(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.g.enter([]*verify.Outcome{b.outcome("shed", "60", false), b.outcome("shed", "30", false)})
		b.want(second, "a=1 b=1 topic=60", unconfirmed)
	})
}

func TestLowerBoundShedsThatMuchAndNeverLowersAnAmount(t *testing.T) {
	atLeast := func(b *bench, step string) {
		o := b.outcome("shed", "", true)
		o.Verdict, o.Amount = verify.Inconclusive, &verify.Amount{AtLeast: step, AtMost: "100"}
		b.give(o)
	}
	onBench(t, shedTables, func(b *bench) {
		atLeast(b, "")
		atLeast(b, "0")
		b.want(second, "", "")
		atLeast(b, "60")
		b.want(second, "a=1 b=1 topic=60", unconfirmed)
		atLeast(b, "20")
		b.want(second, "", unconfirmed)
	})
	onBench(t, shedTables+"lower_bound = false", func(b *bench) {
		atLeast(b, "60")
		b.want(second, "", "")
	})
}

func TestOrderThatExpiredWhileTheGatewayWasDownRaisesAnAlarmAndIsAskedForAgain(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.stop()
		b.set("frequency", 49)
		o := b.outcome("breaker", "open", false)
		time.Sleep(40 * second)
		b.start()
		b.give(o)
		b.want(second, "", missed)
		b.wantAsked(0, "breaker")
		b.automatic("breaker", "open")
		b.want(time.Minute, "a=1", "")
		b.wantAsked(0, "")
	})
}

func TestLostCoilRaisesAnAlarmAndIsWrittenAgainOnlyByANewOrder(t *testing.T) {
	for _, after := range []time.Duration{5 * second, 10 * time.Minute} {
		onBench(t, shedTables, func(b *bench) {
			b.set("frequency", 48.5)
			b.automatic("shed", "60")
			b.want(after, "a=1 b=1 topic=60", unconfirmed)
			b.set("a", 0)
			b.want(2*second, "", mismatched+" "+unconfirmed)
			b.wantAsked(0, "shed")
			b.automatic("shed", "60")
			b.want(second, map[bool]string{true: "a=1", false: "a=1 topic=60"}[after < validFor], unconfirmed)

			// Once the event is over, the breaker may be closed by hand.
			b.set("frequency", 50)
			b.want(time.Minute, "", unconfirmed)
			b.set("a", 0)
			b.want(5*second, "", unconfirmed)
			b.wantAsked(0, "")
		})
	}
}

func TestLockoutBarsARestoreForGood(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.set("a", 1)
		b.set("lockout", 1)
		time.Sleep(second)
		b.order("restore", "restore")
		b.want(second, "", heldBack)
		b.set("lockout", 0)
		b.restart()
		b.want(5*second, "", heldBack)

		b.set("lockout", 7)
		time.Sleep(second)
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
		b.with(func() { b.deaf, b.values["lockout"] = true, 0 })
		b.want(time.Minute, "a=0", missed) // It may have tripped again, so it is not closed twice.
	})
}
