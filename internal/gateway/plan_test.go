package gateway

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

var (
	coilsTables = strings.NewReplacer(
		`at = "a", when = "open", value = 1`, `at = "trip", when = "open", value = 1, confirm = "position"`,
		`at = "a", when = "close", value = 0`, `at = "shut", when = "close", value = 1, confirm = "position", confirm_value = 0`,
	).Replace(breakerTables)
	// bothTables restores both breakers, and has no amount.
	bothTables = strings.NewReplacer(`, { device = "rtu", at = "topic" }`, "",
		`lockout = "lockout" }`, `lockout = "lockout" }, { device = "rtu", at = "b", when = "restore", value = 0, lockout = "lockout" }`).Replace(restoreTables)
	// partTables can also restore the second breaker alone.
	partTables = bothTables + `
		[question.second]
		restores = "shed"
		options = ["restore", "hold"]
		otherwise = "hold"
		write = [{ device = "rtu", at = "b", when = "restore", value = 0, lockout = "lockout" }]
	`
	amountTables = strings.Replace(shedTables, `"topic"`, `"amount"`, 1)
)

const stageTables = `
	[question.shed]
	options = ["stage-2", "stage-1", "none"]
	otherwise = "none"
	write = [{ device = "rtu", at = "a", when = "stage-1", value = 1 }, { device = "rtu", at = "a", when = "stage-2", value = 2 }]
`

// after returns an order that is saved a second from now, which the gateway has not been given.
func (b *bench) after(question, winner string, byHand bool) *verify.Outcome {
	time.Sleep(second)
	return b.outcome(question, winner, byHand)
}

func TestOperatorsShedCountsThoughItComesAfterANewerOrder(t *testing.T) {
	for _, authority := range []string{"main", "south"} {
		for late, want := range map[time.Duration][2]string{0: {"b=1", ""}, validFor: {"", missed}} {
			onBench(t, bothTables, func(b *bench) {
				shed := b.outcome("shed", "60", true)
				shed.Authority = authority
				time.Sleep(late + second)
				b.automatic("shed", "30")
				b.want(second, "a=1", "")
				b.give(shed)
				b.restart()
				b.want(5*second, want[0], want[1])
				b.automatic("restore", "restore")
				b.want(5*second, "", strings.TrimSpace(heldBack+" "+want[1]))
			})
		}
	}
}

func TestAmountThatHasExpiredUnwrittenIsMissedThoughASmallerOneIsWritten(t *testing.T) {
	onBench(t, strings.Replace(amountTables, `at_least = 60`, `at_least = 100`, 1), func(b *bench) {
		shed := b.outcome("shed", "60", true)
		time.Sleep(time.Minute)
		b.g.enter([]*verify.Outcome{b.outcome("shed", "30", false), shed})
		b.want(5*second, "a=1 amount=30", missed)
		b.set("amount", 60)
		b.want(5*second, "", "")
	})
}

func TestNewerOrderSupersedesOnEveryCoilOfABreaker(t *testing.T) {
	onBench(t, coilsTables, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("breaker", "close")
		b.give(b.after("breaker", "open", false))
		b.with(func() { b.answer = nil })
		b.want(time.Minute, "trip=1", "")
		b.order("breaker", "close")
		b.want(10*second, "shut=1", "") // The trip coil is not mismatched.
	})
}

func TestConflictIsReportedAcrossCoilsAndForLongEnoughToBeScraped(t *testing.T) {
	onBench(t, coilsTables, func(b *bench) {
		for _, order := range [][2]string{{"main", "open"}, {"south", "close"}} {
			o := b.after("breaker", order[1], true)
			o.Authority, o.Expires = order[0], o.Opened.Add(2*second)
			b.give(o)
		}
		b.want(25*second, "shut=1 trip=1", conflicting)
		b.want(10*second, "", "")
	})
}

func TestProposalRestoresNothingThatNoOrderHasShed(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.set("b", 1) // By hand.
		b.automatic("shed", "30")
		b.give(b.after("restore", "restore", false))
		b.want(time.Minute, "a=0 a=1", "")
		b.set("a", 1)
		b.want(2*watchFor, "", "")
		b.automatic("restore", "restore") // Its proposer was cut off.
		b.want(time.Minute, "", "")
	})
}

func TestOperatorsPartialRestoreFreesNoOtherBreaker(t *testing.T) {
	onBench(t, partTables, func(b *bench) {
		b.order("shed", "60")
		b.give(b.after("second", "restore", true))
		b.give(b.after("shed", "60", false))
		b.want(second, "a=1 a=1 b=0 b=1 b=1", "")
		b.automatic("restore", "restore")
		b.want(5*second, "b=0", heldBack)
		b.set("a", 0) // The RTU reboots.
		b.want(5*second, "", mismatched)
	})
}

func TestPartialRestoreEndsTheWatchOfNoOtherBreaker(t *testing.T) {
	elsewhere := partTables[:strings.LastIndex(partTables, "write =")] // Another gateway has the second breaker.
	for tables, commands := range map[string]string{partTables: "b=0", elsewhere: ""} {
		onBench(t, tables, func(b *bench) {
			b.order("shed", "60")
			b.want(5*second, "a=1 b=1", "")
			b.order("second", "restore")
			b.want(5*second, commands, "")
			b.set("a", 0)
			b.want(5*second, "", mismatched)
		})
	}
}

func TestOrderThatIsOvertakenByOneForAnotherBreakerIsMissedAndNotSent(t *testing.T) {
	onBench(t, partTables, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "30")
		b.give(b.after("second", "restore", true))
		b.with(func() { b.answer = nil })
		b.want(5*second, "b=0", missed)
	})
}

func TestBreakerThatOthersCloseOnAnOrderPagesNobody(t *testing.T) {
	for tables, orders := range map[string][4]string{
		strings.Replace(breakerTables, `, { device = "rtu", at = "a", when = "close"`, "] #", 1): {"breaker", "open", "breaker", "close"},
		bothTables[:strings.LastIndex(bothTables, "write =")]:                                    {"shed", "30", "restore", "restore"},
	} {
		onBench(t, tables, func(b *bench) {
			b.order(orders[0], orders[1])
			b.want(5*second, "a=1", "")
			b.order(orders[2], orders[3])
			b.set("a", 0)
			b.want(time.Minute, "", "")
		})
	}
}

func TestSmallerShedClearsNoAlarmOfAMissedRestore(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.automatic("shed", "60")
		b.want(5*second, "a=1 b=1", "")
		b.with(func() { b.answer = field.ErrNotSent })
		b.automatic("restore", "restore")
		b.want(time.Minute, "", missed)
		b.with(func() { b.answer = nil })
		b.automatic("shed", "30")
		b.give(b.after("restore", "restore", false))
		b.restart()
		b.want(time.Minute, "a=0 a=1", missed)
		b.set("b", 0)
		b.want(5*second, "", "")
	})
}

func TestAmountThatWasMissedInAnEventThatIsOverPagesNoLaterOne(t *testing.T) {
	onBench(t, strings.Replace(amountTables, `at_least = 60`, `at_least = 100`, 1), func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.automatic("shed", "60")
		b.want(time.Minute, "", missed)
		b.with(func() { b.answer = nil })
		b.automatic("shed", "30")
		b.want(5*second, "a=1 amount=30", "")
	})
}

func TestProposalLowersNoStage(t *testing.T) {
	onBench(t, strings.Replace(shedTables, `write = [`, `write = [{ device = "rtu", at = "stage", when = 30, value = 1 }, { device = "rtu", at = "stage", when = 60, value = 2 }] #`, 1), func(b *bench) {
		b.order("shed", "60")
		b.want(time.Minute, "stage=2", "")
		b.automatic("shed", "30")
		b.want(time.Minute, "", "")
	})
	var id string
	for _, tables := range []string{stageTables + `
		point = "frequency"
		vote = [{ below = 49.0, choose = "stage-2" }, { below = 49.5, choose = "stage-1" }]
		propose = { below = 49.5 }
	`, stageTables} {
		onBench(t, tables, func(b *bench) {
			if q := b.g.questions["shed"]; q.propose != nil {
				id = q.newID()
			}
			for _, winner := range []string{"stage-1", "stage-2", "stage-1"} {
				o := b.after("shed", winner, false)
				o.ID = id
				b.give(o)
			}
			b.want(5*second, "a=1 a=2", "")
		})
	}
}

func TestConditionWithBothEndsKeepsItsStagesInOrder(t *testing.T) {
	onBench(t, stageTables+`
		point = "frequency"
		vote = [{ above = 51.0, choose = "stage-2" }, { above = 50.5, choose = "stage-1" }]
		propose = { above = 50.2, below = 54 }
	`, func(b *bench) {
		b.set("frequency", 50.3) // The condition holds, and the reading asks for nothing.
		b.wantAsked(time.Minute, "")
		for stage, hertz := range []float64{50.7, 51.5} {
			b.set("frequency", hertz)
			b.wantAsked(second, "shed")
			b.automatic("shed", []string{"stage-1", "stage-2"}[stage])
		}
		b.want(second, "a=1 a=2", "")
	})
}

func TestSmallerOrderIsWrittenOnceTheLargerIsGone(t *testing.T) {
	for reads, want := range map[float64]string{0: "amount=30", 0xffff: "amount=30", 40: ""} {
		onBench(t, amountTables, func(b *bench) {
			b.set("frequency", 48.5)
			b.automatic("shed", "60")
			b.want(5*second, "a=1 amount=60 b=1", "")
			b.set("amount", reads)
			b.automatic("shed", "30")
			b.want(5*second, want, "")
		})
	}
}

func TestFallingAmountNeedsMostAgentsBehindIt(t *testing.T) {
	onBench(t, `
		[question.limit]
		amounts = [0, 100, 50]
		otherwise = 100
		write = [{ device = "rtu", at = "a" }]
	`, func(b *bench) {
		for votes, want := range map[[3]int]string{{1, 0, 2}: "", {2, 0, 2}: "", {2, 1, 1}: "a=50", {3, 0, 1}: "a=0"} {
			o := b.after("limit", "0", true)
			o.Votes, o.Agents = votes[:], 4
			b.give(o)
			b.want(second, want, "")
		}
	})
}

func TestGatewayThatActsOnNoLowerBoundStillProposesToRestoreIt(t *testing.T) {
	onBench(t, strings.Replace(restoreTables, "[question.restore]", "lower_bound = false\n[question.restore]", 1), func(b *bench) {
		o := b.outcome("shed", "", false)
		o.Verdict, o.Amount = verify.Inconclusive, &verify.Amount{AtLeast: "30", AtMost: "60"}
		b.give(o)
		b.wantAsked(6*second, "restore")
		b.automatic("restore", "restore")
		b.want(time.Minute, "", "")
		b.wantAsked(0, "")
	})
}

func TestSavedOrderThatCannotBeVerifiedIsMissedUntilALaterOneComes(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.unjudged = []*client.Result{{Winner: "open", Motion: &client.Motion{Id: "storm", Body: []byte("breaker"), Opened: timestamppb.Now()}}}
		_ = b.g.noteTrouble()
		b.want(time.Minute, "", missed)
		b.order("breaker", "open")
		_ = b.g.noteTrouble()
		b.want(second, "a=1", "")
	})
}

func TestLedgerStaysSmallAndKeepsAnOperatorsShed(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.order("shed", "60")
		for i := range 300 {
			b.g.enter([]*verify.Outcome{b.after([]string{"shed", "restore"}[i%2], []string{"30", "restore"}[i%2], false)})
		}
		b.restart()
		b.set("frequency", 49.7)
		time.Sleep(5 * second)
		if n := len(b.g.ledger.Orders); n > 3*keptOrders || strings.Contains(strings.Join(b.commands, " "), "=0") {
			t.Errorf("it keeps %d orders, and has sent %v", n, b.commands)
		}
	})
}
