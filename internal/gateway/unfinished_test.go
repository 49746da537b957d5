package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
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
