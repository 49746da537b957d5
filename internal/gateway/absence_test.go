package gateway

import (
	"testing"
	"time"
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
