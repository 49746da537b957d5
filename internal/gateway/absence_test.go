package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// missOrder has an order by hand saved while the gateway is down. After its start it is slow to read that round.
func (b *bench) missOrder(question, winner string) {
	b.stop()
	o := b.after(question, winner, true)
	b.with(func() { b.past, b.values["a"] = append(b.past, o), 1 })
	b.readsPast.Store(true)
	time.Sleep(2 * watchFor)
	b.start()
	time.Sleep(second)
}

func TestNoCloseButAnOperatorsGoesWhileTheRoundsOfAnAbsenceAreUnread(t *testing.T) {
	for _, c := range []struct {
		tables, question, shed string
		close                  func(*bench)
	}{
		{closingTables, "breaker", "open", func(b *bench) { b.automatic("breaker", "close") }},
		{breakerTables, "breaker", "open", func(b *bench) { b.orderAs("gateway-1", "breaker", "close") }},
		{bothTables, "shed", "30", func(b *bench) {
			b.automatic("shed", "30")
			b.want(second, "a=1", "")
			b.give(b.after("restore", "restore", false))
		}},
	} {
		onBench(t, c.tables, func(b *bench) {
			b.missOrder(c.question, c.shed)
			b.past[0].Proposer = "dispatcher"
			c.close(b)
			b.want(5*second, "", heldBack)
			b.readsPast.Store(false)
			b.want(5*second, "", heldBack)
		})
	}
}

func TestCloseGoesOnceTheRoundsOfAnAbsenceShowNoShed(t *testing.T) {
	onBench(t, closingTables, func(b *bench) {
		b.missOrder("breaker", "hold")
		b.automatic("breaker", "close")
		b.want(5*second, "", heldBack)
		b.readsPast.Store(false)
		b.want(second, "a=0", "")
	})
}

func TestRestoreThatWaitedForAnAbsenceIsProposedAgainOnlyOnceThatIsRead(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.missOrder("restore", "hold")
		b.automatic("shed", "30")
		b.want(second, "a=1", "")
		b.automatic("restore", "restore")
		b.wantAsked(2*validFor, "")
		b.readsPast.Store(false)
		time.Sleep(defaultRetry)
		b.with(func() {
			if len(b.asked) == 0 {
				b.t.Error("it is not proposed again")
			}
		})
	})
}

func TestUnreadRoundsHoldBackNoCloseThatAShedInThemWouldNotBar(t *testing.T) {
	onBench(t, reserveTables, func(b *bench) {
		b.missOrder("breaker", "open")
		b.automatic("breaker", "close")
		b.want(second, "a=0", "")
	})
	onBench(t, breakerTables, func(b *bench) {
		b.missOrder("breaker", "open")
		b.orderAs("dispatcher", "breaker", "close")
		b.want(second, "a=0", "")
		b.give(b.after("breaker", "open", false))
		b.orderAs("gateway-1", "breaker", "close")
		b.want(second, "a=0 a=1", "")
	})
}

// Under a cap on validity of minutes, both orders lie before the slots that a start reads.
func TestNewStateRaisesNoAlarmForAnOrderThatAProposalHasUndone(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.stop()
		closed := b.outcome("breaker", "close", true)
		time.Sleep(10 * time.Minute)
		shed := b.outcome("breaker", "open", false)
		b.set("a", 1)
		time.Sleep(10 * time.Minute)
		tooltest.Must(0, os.Remove(b.g.ledger.file.Path))
		b.start()
		b.g.recordEarlier([]*verify.Outcome{closed, shed})
		b.want(5*second, "", "")
	})
}

func TestProposalLowersNoAmountThatHasStoodForADayWhenTheStateIsLost(t *testing.T) {
	onBench(t, strings.Replace(shedTables, `{ device = "rtu", at = "a", at_least = 30, value = 1 }, { device = "rtu", at = "b", at_least = 60, value = 1 }, `, "", 1), func(b *bench) {
		old := b.outcome("shed", "60", true)
		b.give(old)
		b.want(second, "topic=60", unconfirmed)
		b.stop()
		time.Sleep(24 * time.Hour)
		tooltest.Must(0, os.Remove(b.g.ledger.file.Path))
		b.marks.Clear()
		b.start()
		b.g.recordEarlier([]*verify.Outcome{old})
		b.automatic("shed", "30")
		b.want(5*second, "", heldBack)
	})
}
