package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestRestoreClosesOnceInWhateverOrderItsTalliesCome(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		for _, lockout := range []float64{0, 1} {
			onBench(t, drawnTables, func(b *bench) {
				shed := b.outcome("shed", "30", false)
				shed.ID += "+"
				b.give(shed)
				b.set("lockout", lockout)
				b.want(second, "trip=1", "")
				older, newer := b.after("restore", "restore", byHand), b.after("restore", "restore", false)
				older.ID, newer.ID, newer.Authority = older.ID+"0", newer.ID+"0", "south"
				b.with(func() { b.deaf = true }) // It trips at once.
				b.give(newer)
				b.set("lockout", 0)
				time.Sleep(second)
				b.give(older)
				if lockout == 0 {
					b.want(time.Minute, "shut=1", missed)
				} else {
					b.want(time.Minute, "", heldBack)
				}
			})
		}
	}
}

func TestLaterRestoreThatHasSentNothingGivesWayToTheFirst(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.automatic("shed", "30")
		first, later := b.after("restore", "restore", false), b.after("restore", "restore", false)
		var closedFor []string
		b.with(func() {
			b.unseen, b.witness = []*verify.Outcome{first}, func(_ string, c field.Command) { closedFor = append(closedFor, c.Order) }
		})
		b.give(later)
		b.want(5*second, "a=0 a=1", "")
		b.with(func() {
			if closedFor[0] != first.ID {
				t.Errorf("it was closed for %v", closedFor)
			}
		})
	})
}

func TestCloseThatGatewaysProposeIsNotRepeatedWithinItsEvent(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, "propose = { below = 49.5 }", "propose = { above = 49.9 }", 1), func(b *bench) {
		b.set("a", 1)
		b.automatic("breaker", "close")
		b.want(second, "a=0", "")
		b.set("a", 1)
		b.wantAsked(time.Minute, "")
		b.automatic("breaker", "close")
		b.want(10*second, "", mismatched)
	})
}

func TestCloseThatIsAnsweredWithAFailureIsNotRepeated(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, `at = "a", when = "close", value = 0`, `at = "shut", when = "close", value = 1`, 1), func(b *bench) {
		b.with(func() { b.answer = field.ErrFailed })
		b.order("breaker", "close")
		b.want(time.Minute, "shut=1", missed)
	})
}

func TestAmountIsLoweredOnceThoughItsFeedersTripAgain(t *testing.T) {
	onBench(t, `question.shed = { amounts = [0, 100, 10], write = [{ device = "rtu", at = "register", confirm = "position" }] }`, func(b *bench) {
		b.set("position", 60)
		b.order("shed", "30")
		b.want(time.Minute, "register=30", missed)
	})
}

func TestLockoutThatWasSetAfterAnOrdersOpeningBarsItHoweverLateItComes(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.with(func() { b.values["a"], b.values["lockout"] = 1, 1 })
		late := b.after("restore", "restore", true)
		time.Sleep(6 * second)
		b.set("lockout", 0)
		time.Sleep(2 * second)
		b.give(late)
		b.want(5*second, "", heldBack)
		b.order("restore", "restore")
		b.want(second, "a=0", "")
	})
}

func TestProposalRestoresNothingUntilTheOrdersFromBeforeTheStateAreKnown(t *testing.T) {
	for _, operatorHasShed := range []bool{false, true} {
		onBench(t, bothTables, func(b *bench) {
			old := b.outcome("shed", "30", operatorHasShed)
			b.readsHistory.Store(true)
			time.Sleep(time.Second)
			old.Opened, old.Expires = old.Opened.Add(-48*time.Hour), old.Expires.Add(-48*time.Hour)
			b.automatic("shed", "30")
			b.want(second, "a=1", "")
			b.automatic("restore", "restore")
			b.want(5*second, "", heldBack)
			b.g.recordEarlier([]*verify.Outcome{old})
			b.readsHistory.Store(false)
			if operatorHasShed {
				b.want(5*second, "", heldBack)
			} else {
				b.want(5*second, "a=0", "")
			}
		})
	}
}

func TestRestoreThatWasHeldBackForAllItsLifeIsProposedAgain(t *testing.T) {
	for _, lockout := range []float64{0, 1} {
		onBench(t, strings.Replace(bothTables, `, for = "5s"`, "", 1), func(b *bench) {
			b.automatic("shed", "30")
			b.want(second/4, "a=1", "")
			b.with(func() { b.cutOff = true })
			b.automatic("restore", "restore")
			b.want(2*validFor, "", heldBack)
			b.wantAsked(0, "")
			b.set("lockout", lockout)
			time.Sleep(second)
			b.with(func() { b.cutOff, b.values["lockout"] = false, 0 })
			time.Sleep(2*defaultRetry + second/2)
			b.with(func() {
				if (len(b.asked) > 0) != (lockout == 0) {
					t.Errorf("with a lockout of %v it has proposed %q", lockout, b.asked)
				}
				b.asked = nil
			})
			b.automatic("restore", "restore")
			if lockout != 0 {
				b.want(time.Minute, "", heldBack)
				return
			}
			b.want(second, "a=0", "")
			b.set("a", 1)
			b.restart()
			b.automatic("restore", "restore")
			b.want(10*second, "", mismatched)
			b.wantAsked(time.Minute, "")
		})
	}
}
