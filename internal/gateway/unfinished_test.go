package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// A crew may have set the lockout, and cleared it again, while it could not be read.
func TestRestoreThatExpiredBehindAnUnreadLockoutLeavesTheBreakerToAnOperator(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.dark = "lockout" })
		time.Sleep(10 * second)
		b.automatic("restore", "restore")
		b.want(2*validFor, "", heldBack)
		b.with(func() { b.dark, b.asked = "", nil })
		b.wantAsked(time.Minute, "")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.order("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestUnsentShedPagesThoughAnotherOptionIsOrdered(t *testing.T) {
	onBench(t, `
		breaker.feeder = { device = "rtu", trip = { at = "trip", value = 1 }, `+contactKey+` }
		breaker.tie = { device = "rtu", trip = { at = "mw", value = 1 }, position = { point = "mw", open = 1, closed = 0 } }
		[question.shed]
		options = ["first", "second", "hold"]
		otherwise = "hold"
		open = [{ breaker = "feeder", when = "first" }, { breaker = "tie", when = "second" }]`, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "first")
		b.order("shed", "second")
		b.with(func() { b.answer = nil })
		b.want(time.Minute, "mw=1", missed)
	})
}

// Its shed lies before the orders that a start reads.
func TestRestorePagesAtABreakerThatHasBeenOpenSinceANewStateBegan(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.saved = nil })
		b.replace()
		b.want(5*second, "", "")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.set("position", 0)
		b.want(5*second, "", "")
	})
}

func TestHeldBreakerThatMovesAfterGatewaysShedAndRestorePages(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.order("shed", "60")
		b.automatic("shed", "60")
		b.want(time.Minute, "trip=1", "")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.set("position", 0)
		b.want(5*second, "", mismatched)
	})
}

func TestShedJustAfterALevelWasPutBackByHandIsWritten(t *testing.T) {
	tooltest.Slow(t)
	for phase := time.Duration(0); phase < second; phase += second / 4 {
		eachLevel(t, func(b *bench) {
			b.order("shed", "20")
			b.want(time.Minute+phase, "mw=20", "")
			b.set("mw", 0)
			b.give(b.outcome("gateway", "shed", "10"))
			b.want(second, "mw=10", "")
		})
	}
}

func TestLevelThatWasPutBackAfterADeepSagPagesNoLaterSmallerOne(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.sag(48.5, "60")
		b.set("frequency", 49.7)
		b.want(time.Minute, "mw=60", "")
		b.set("mw", 0)
		b.want(time.Minute, "", "")
		b.sag(49.3, "30")
		b.want(10*second, "mw=30", "")
	})
}
