package gateway

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func eachCoil(t *testing.T, story func(b *bench, breaker string)) {
	for breaker, tables := range map[string]string{"feeder": latched, "rtu-a": oldCoil} {
		t.Run(breaker, func(t *testing.T) { onBench(t, tables, func(b *bench) { story(b, breaker) }) })
	}
}

func TestRepeatedShedThatExpiredWhileTheGatewayWasDownPages(t *testing.T) {
	eachCoil(t, func(b *bench, _ string) {
		b.order("shed", "30")
		b.want(time.Minute, "a=1", "")
		b.stop()
		b.save(b.outcome("dispatcher", "shed", "30"))
		b.restart(2 * validFor)
		b.want(5*second, "", missed)
	})
}

func TestRepeatedShedThatCannotLeavePages(t *testing.T) {
	eachCoil(t, func(b *bench, _ string) {
		b.order("shed", "30")
		b.want(time.Minute, "a=1", "")
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "30")
		b.want(2*validFor, "", missed)
	})
}

func TestRepeatedCloseFromBeforeTheStartPages(t *testing.T) {
	eachCoil(t, func(b *bench, breaker string) {
		b.set("position", 1) // The coil does not show it.
		b.stop()
		b.save(b.outcome("dispatcher", "close site/"+breaker, "close"))
		b.restart(second)
		b.want(5*second, "", heldBack)
	})
}

func TestRepeatedCloseWhoseAnswerIsLostPagesAndIsNotSentAgain(t *testing.T) {
	eachCoil(t, func(b *bench, breaker string) {
		b.set("position", 1) // The coil does not show it.
		b.with(func() { b.answer = errSilent })
		b.closeByHand(breaker)
		time.Sleep(second)
		b.with(func() { b.answer = nil })
		b.want(10*second, "a=0", missed)
	})
}

func TestRepeatedShedThatIsOvertakenUnsentPages(t *testing.T) {
	onBench(t, `question.shed = { options = ["first", "second", "hold"], otherwise = "hold", write = [
		{ device = "rtu", at = "a", when = "first", value = 1, closes = false }, { device = "rtu", at = "b", when = "second", value = 1, closes = false }] }`, func(b *bench) {
		b.order("shed", "first")
		b.want(time.Minute, "a=1", "")
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "first")
		b.order("shed", "second")
		b.with(func() { b.answer = nil })
		b.want(time.Minute, "b=1", missed)
	})
}

func TestNoNameLetsACloseGoAgainWhenAnOlderStateReturns(t *testing.T) {
	tooltest.Slow(t)
	for _, names := range [][2]string{{"shed", "end-shed"}, {"trip", "trip-reset"}, {"open", "shed off"}, {"open-cb", "open-cancel"}, {"off", "on"}} {
		for _, proposes := range []bool{false, true} {
			t.Run(fmt.Sprint(names, proposes), func(t *testing.T) {
				onBench(t, namedRows(names[0], names[1], proposes)+fmt.Sprint("\nby_hand = ", !proposes), func(b *bench) {
					b.order("feeder", names[0])
					b.want(5*second, "trip=1", "")
					older := tooltest.Must(os.ReadFile(b.stateFile()))
					b.order("feeder", names[1])
					b.want(5*second, "shut=1", "")
					b.stop()
					b.set("position", 1)
					tooltest.Must(0, os.WriteFile(b.stateFile(), older, 0o600))
					b.restart(0)
					b.want(10*second, "", heldBack)
				})
			})
		}
	}
}

func TestProposalLowersNoUnreadableAmountThatHasStoodForHours(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, oldAmount, func(b *bench) {
		b.automatic("shed", "60")
		b.want(2*time.Hour, "topic=60", "")
		b.restart(0)
		for range 2 {
			b.automatic("shed", "30")
			b.want(time.Minute, "", heldBack)
		}
		b.automatic("shed", "60")
		b.want(time.Minute, "topic=60", unconfirmed)
	})
}

func TestFirstStageThatOnlyClosesUndoesNoShedByHand(t *testing.T) {
	tooltest.Slow(t)
	for _, tables := range withGenerator("reserve = true\n") {
		onBench(t, tables, func(b *bench) {
			b.order("shed", "60")
			b.wantSorted(time.Minute, "mw=1 trip=1")
			b.set("mw", 0)
			b.set("frequency", 49.3)
			b.automatic("shed", "30")
			b.want(5*second, "mw=1", "")
		})
	}
}

func TestRestoreThatWasProposedAgainClosesOnceAcrossARestart(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.cutOff = true })
		b.automatic("restore", "restore")
		b.want(2*validFor, "", heldBack)
		b.with(func() { b.cutOff = false })
		b.automatic("restore", "restore")
		b.want(2*second, "shut=1", "")
		b.set("position", 1)
		b.restart(0)
		b.with(func() { b.asked = nil })
		b.automatic("restore", "restore")
		if b.wantAsked(time.Minute, ""); !slices.Contains([]string{heldBack, mismatched}, b.alarms()) || len(b.sent()) > 0 {
			t.Errorf("commands %q and alarms %q", b.sent(), b.alarms())
		}
	})
}

func TestProposalLowersNoStageOfAnAmount(t *testing.T) {
	onBench(t, shedHead+`write = [{ device = "rtu", at = "mw", when = 30, value = 1, confirm = "mw" }, { device = "rtu", at = "mw", when = 60, value = 2, confirm = "mw" }]`, func(b *bench) {
		b.order("shed", "60")
		b.want(time.Minute, "mw=2", "")
		b.automatic("shed", "30")
		b.want(time.Minute, "", "")
	})
}

func TestBreakerThatOthersCloseOnAnOrderOfTheSameQuestionPagesNobody(t *testing.T) {
	onBench(t, strings.Replace(oldFeeder, `, { device = "rtu", at = "a", when = "close"`, "] #", 1), func(b *bench) {
		b.order("feeder", "open")
		b.want(5*second, "a=1", "")
		b.order("feeder", "close")
		b.set("a", 0)
		b.want(time.Minute, "", "")
	})
}

func TestUnsentShedIsProposedAgainThoughAnotherBreakerWasRestored(t *testing.T) {
	onBenchWithTie(t, withTie, func(b *bench) {
		b.with(func() { b.answer = field.ErrRefused })
		b.sag(49.3, "30")
		b.order("second", "restore")
		time.Sleep(time.Minute)
		b.with(func() {
			if !slices.Contains(b.asked, "shed") {
				t.Error("the sag goes on, and nothing is shed or proposed")
			}
		})
	})
}

func TestOneCloseSpendsAllOrdersThatWaitedWithIt(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.answer, b.stuck = field.ErrNotSent, true })
		b.closeByHand("feeder")
		time.Sleep(second / 2)
		b.with(func() { b.answer = nil })
		b.automatic("restore", "restore")
		b.want(time.Minute, "shut=1", missed)
	})
}

func TestStandbyKeepsNoPermitOverACloseByHandUnderAnotherName(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		twin := b.addAgent("twin", strings.Replace(stationTables, closerKey, `closer = "twin",`, 1)+declared)
		time.Sleep(3 * second)
		b.shed("trip=1")
		b.with(func() { b.stuck = true })
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", missed)
		b.stop()
		time.Sleep(second)
		b.automatic("restore", "restore")
		twin.want(5*second, "", heldBack)
	})
}
