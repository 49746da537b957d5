package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestRepeatedShedIsNotConfirmedUntilItsOwnCommandIsAnswered(t *testing.T) {
	for answer, commands := range map[error]string{field.ErrRefused: "a=1", errSilent: "a=1 a=1"} {
		onBench(t, breakerTables, func(b *bench) {
			b.order("breaker", "open")
			b.want(time.Minute, "a=1", "")
			b.with(func() { b.answer = answer })
			b.order("breaker", "open")
			time.Sleep(second)
			b.with(func() { b.answer = nil })
			b.want(10*second, commands, "")
		})
	}
}

func TestRepeatedCloseWhoseAnswerIsLostPagesAndIsNotSentAgain(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.order("breaker", "close")
		b.want(time.Minute, "a=0", "")
		b.with(func() { b.answer = errSilent })
		b.order("breaker", "close")
		b.with(func() { b.answer = nil })
		b.want(10*second, "a=0", missed)
	})
}

func TestRepeatedShedThatIsOvertakenUnsentPages(t *testing.T) {
	onBench(t, `question.shed = { options = ["first", "second", "hold"], otherwise = "hold", write = [
		{ device = "rtu", at = "a", when = "first", value = 1, closes = false }, { device = "rtu", at = "b", when = "second", value = 1, closes = false }] }`, func(b *bench) {
		b.order("shed", "first")
		b.want(time.Minute, "a=1", "")
		b.with(func() { b.outOfReach = "a" })
		b.order("shed", "first")
		b.give(b.after("shed", "second", true))
		b.with(func() { b.outOfReach = "" })
		b.want(time.Minute, "b=1", missed)
	})
}

func TestOrderFromLongBeforeTheStartStandsForNoSagThatGoesOnNow(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, "write =", "#", 1), func(b *bench) {
		b.stop()
		old := b.outcome("breaker", "open", false)
		time.Sleep(2 * validFor)
		b.set("frequency", 49)
		b.start()
		b.g.record([]*verify.Outcome{old})
		b.wantAsked(second, "breaker")
	})
}

func TestCalmThatAnEarlierProposalTellsOfCountsForTheDeeperOne(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.set("frequency", 49.3)
		first := b.outcome("shed", "30", false)
		b.give(first)
		b.want(5*second, "a=1", "")
		b.stop()
		time.Sleep(time.Minute)
		next := b.outcome("shed", "30", false)
		next.ID = afterCalm(next.ID, first.Opened)
		deeper := b.after("shed", "60", false)
		time.Sleep(second)
		b.start()
		b.g.record([]*verify.Outcome{next, deeper})
		b.want(5*second, "a=1 b=1", "")
		b.automatic("shed", "60")
		b.want(5*second, "", "")
	})
}

func TestLockedOutRestoreIsNotConfirmedByACloseCoilThatHoldsTheLast(t *testing.T) {
	for _, byHand := range []bool{true, false} {
		onBench(t, strings.Replace(apartTables(`confirm_within = "2s"`), `"shut"`, `"b"`, 1), func(b *bench) {
			for lockout, want := range [][2]string{{"b=1 trip=1", ""}, {"trip=1", heldBack}} {
				b.set("lockout", float64(lockout))
				b.give(b.after("shed", "30", byHand))
				b.give(b.after("restore", "restore", byHand))
				b.want(10*second, want[0], want[1])
			}
		})
	}
}

func TestStandbyLowersNoAmountThatItsWriterLeftUnsent(t *testing.T) {
	onBench(t, `question.shed = { amounts = [0, 100, 10], write = [{ device = "rtu", at = "topic" }] }`, func(b *bench) {
		b.with(func() { b.twin = true })
		b.restart()
		b.give(b.after("shed", "60", true))
		b.with(func() { b.told["topic"] = true })
		time.Sleep(10 * second)
		b.give(b.after("shed", "30", true))
		time.Sleep(second)
		b.with(func() { b.twin = false })
		b.want(10*second, "", missed)
	})
}

func TestStandbySendsAShedThatCameSoonAfterItsWritersLastCommand(t *testing.T) {
	for sent, want := range map[bool]string{false: "trip=1", true: ""} {
		onBench(t, `question.breaker = { options = ["open", "close", "hold"], otherwise = "hold", write = [
			{ device = "rtu", at = "trip", when = "open", value = 1, confirm = "none" }, { device = "rtu", at = "trip", when = "close", value = 2, confirm = "none" }] }`, func(b *bench) {
			writerSends := func(o *verify.Outcome) { b.writerSends("trip", o) }
			b.with(func() { b.twin = true })
			b.restart()
			closed := b.after("breaker", "close", true)
			b.give(closed)
			writerSends(closed)
			time.Sleep(second)
			writerSends(closed)
			shed := b.after("breaker", "open", true)
			if b.give(shed); sent {
				writerSends(shed)
			}
			time.Sleep(second)
			b.with(func() { b.twin = false })
			b.want(10*second, want, map[bool]string{false: unconfirmed, true: missed}[sent])
		})
	}
}

func TestGatewaysSecondCloseOfAReserveFeederIsSentThoughTheDeviceWasBusy(t *testing.T) {
	onBench(t, strings.Replace(reserveTables, "write =", `write = [{ device = "rtu", at = "a", when = "open", value = 1 }, { device = "rtu", at = "b", when = "close", value = 1 }] #`, 1), func(b *bench) {
		b.automatic("breaker", "close")
		b.want(time.Minute, "b=1", "")
		b.order("breaker", "open")
		b.want(time.Minute, "a=1", "")
		b.with(func() { b.answer = field.ErrRefused })
		b.automatic("breaker", "close")
		time.Sleep(second)
		b.with(func() { b.answer = nil })
		b.want(10*second, "b=1", "")
	})
}

// writerSends stands for the writer of an output on the same machine, as its command leaves.
func (b *bench) writerSends(cell string, o *verify.Outcome) {
	b.remember(b.g.markOf(cell), o.Opened)
	b.with(func() { b.told[cell] = true })
}

func TestStandbyConfirmsARepeatedShedOnlyIfItsWritersCommandWasAnswered(t *testing.T) {
	for answered, want := range map[bool]string{false: "a=1", true: ""} {
		onBench(t, breakerTables, func(b *bench) {
			b.order("breaker", "open")
			b.want(time.Minute, "a=1", "")
			b.with(func() { b.twin = true })
			b.restart()
			time.Sleep(10 * second)
			shed := b.after("breaker", "open", true)
			b.give(shed)
			if b.writerSends("a", shed); answered {
				b.remember(b.g.markOf("a")+answeredMark, shed.Opened)
			}
			time.Sleep(second)
			b.with(func() { b.twin = false })
			b.want(10*second, want, "")
		})
	}
}

func TestStandbyComparesAnAmountWithTheLastThatItsWriterHasSent(t *testing.T) {
	for _, c := range []struct {
		sent, unsent []string
		want         string
	}{
		{[]string{"60"}, []string{"30", "30"}, ""}, {[]string{"60"}, []string{"0", "30"}, ""}, {[]string{"60"}, []string{"30", "70"}, "topic=70"},
		{[]string{"60", "30"}, []string{"40"}, "topic=40"}, {[]string{"30"}, []string{"60", "40"}, "topic=40"},
	} {
		onBench(t, `question.shed = { amounts = [0, 100, 10], write = [{ device = "rtu", at = "topic" }] }`, func(b *bench) {
			b.with(func() { b.twin = true })
			b.restart()
			for at, amount := range slices.Concat(c.sent, c.unsent) {
				time.Sleep(2 * second)
				o := b.after("shed", amount, true)
				if b.give(o); at < len(c.sent) {
					b.writerSends("topic", o)
				}
			}
			time.Sleep(second)
			b.with(func() { b.twin = false })
			b.want(10*second, c.want, map[bool]string{true: missed, false: unconfirmed}[c.want == ""])
		})
	}
}

func TestStandbyNeitherPagesForNorRepeatsAPulseOfASagThatDeepens(t *testing.T) {
	for _, c := range []struct {
		late  bool
		after time.Duration
	}{{false, 8 * second}, {true, 8 * second}, {false, 2 * validFor}} {
		onBench(t, strings.Replace(shedTables, "write =", `write = [{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "none" }] #`, 1), func(b *bench) {
			b.with(func() { b.twin = true })
			b.restart()
			time.Sleep(10 * second)
			b.set("frequency", 49.3)
			time.Sleep(second)
			first := b.outcome("shed", "30", false)
			if b.writerSends("trip", first); !c.late {
				b.give(first)
			}
			time.Sleep(c.after)
			b.give(b.after("shed", "60", false))
			time.Sleep(second)
			b.give(first)
			b.want(10*second, "", unconfirmed)
			b.with(func() { b.twin = false })
			b.want(10*second, "", missed)
		})
	}
}

func TestAmountThatAHungWriterNeverSentHoldsBackNoShedOfTheNextSag(t *testing.T) {
	onBench(t, strings.Replace(shedTables, "write =", `write = [{ device = "rtu", at = "topic" }] #`, 1), func(b *bench) {
		b.with(func() { b.twin = true })
		b.restart()
		time.Sleep(10 * second)
		b.automatic("shed", "60")
		time.Sleep(3 * validFor)
		b.with(func() { b.twin = false })
		time.Sleep(10 * second)
		b.automatic("shed", "30")
		b.want(10*second, "topic=30", unconfirmed)
	})
}
