package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// orderAs gives an order under an operator's kind of id. All the agents are on one host.
func (b *bench) orderAs(agent, question, winner string) {
	o := b.after(question, winner, true)
	o.Opener, o.Proposer = "s1", agent
	b.give(o)
}

func TestGatewaysAgentCannotPassForAnOperator(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.orderAs("dispatcher", "shed", "30")
		b.want(second, "a=1 topic=30", unconfirmed)
		for range 2 * keptOrders { // Neither a shed of its own nor a full ledger gives it the right.
			b.orderAs("gateway-1", "shed", "30")
			b.want(second, "a=1 topic=30", unconfirmed)
			b.orderAs("gateway-1", "restore", "restore")
			b.want(second, "", heldBack+" "+unconfirmed)
		}
		b.restart()
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack+" "+unconfirmed)
		b.orderAs("second-centre", "restore", "restore")
		b.want(second, "a=0", unconfirmed)
	})
}

func TestNoOtherKindOfOrderUndoesAnOperatorsShed(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.orderAs("dispatcher", "shed", "60")
		b.want(second, "a=1 b=1 topic=60", unconfirmed)
		b.orderAs("gateway-1", "shed", "0")
		b.want(second, "", heldBack)
		b.orderAs("gateway-1", "shed", "10")
		b.want(second, "", heldBack)
		b.orderAs("gateway-1", "shed", "70")
		b.want(second, "a=1 b=1 topic=70", unconfirmed)
	})
	onBench(t, strings.Replace(shedTables, `"topic"`, `"register"`, 1), func(b *bench) {
		b.orderAs("dispatcher", "shed", "20")
		b.want(time.Minute, "register=20", "")
		b.orderAs("gateway-1", "shed", "10")
		b.want(second, "", heldBack)
		b.set("register", 0) // The load is put back by hand.
		b.orderAs("gateway-1", "shed", "10")
		b.want(second, "register=10", "")
	})
	for _, tables := range []string{breakerTables, coilsTables} {
		onBench(t, strings.Replace(tables, "propose =", "#", 1), func(b *bench) {
			b.orderAs("dispatcher", "breaker", "open")
			b.with(func() { b.commands = nil })
			b.orderAs("gateway-1", "breaker", "close")
			b.want(5*second, "", heldBack)
			proposal := b.after("breaker", "close", false)
			proposal.ID += "1"
			b.give(proposal)
			b.want(5*second, "", heldBack)
		})
	}
}

func TestAgentThatVotesUndoesItsOwnShedAndAGatewaysProposal(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.orderAs("gateway-1", "breaker", "open")
		b.orderAs("gateway-2", "breaker", "close")
		b.want(second, "a=1", heldBack)
		b.orderAs("gateway-1", "breaker", "close")
		b.want(second, "a=0", "")
		b.give(b.after("breaker", "open", false))
		b.orderAs("gateway-2", "breaker", "close")
		b.want(second, "a=0 a=1", "")
	})
}

func TestOperatorsThatTheFileNamesAreTheOnlyOnes(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		named := strings.Replace(benchTables, "state =", `operators = ["gateway-2"], state =`, 1)
		tooltest.Must(0, os.WriteFile(b.path, []byte(named+breakerTables), 0o600))
		b.restart()
		b.orderAs("dispatcher", "breaker", "open")
		b.orderAs("script", "breaker", "close")
		b.want(second, "a=1", heldBack)
		b.orderAs("gateway-2", "breaker", "close")
		b.want(second, "a=0", "")
	})
}
