package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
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

func TestProposalThatAnOperatorsShedBarsIsNotPutAgain(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, "propose = { below = 49.5 }", "propose = { above = 49.9 }", 1), func(b *bench) {
		b.order("breaker", "open")
		b.wantAsked(second, "breaker")
		b.automatic("breaker", "close")
		b.wantAsked(time.Minute, "")
		b.want(0, "a=1", heldBack)
	})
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

func TestOperatorsPartialRestoreOfAnAmountLeavesTheRestToAnOperator(t *testing.T) {
	onBench(t, `
		question.shed = { amounts = [0, 100, 10], write = [{ device = "rtu", at = "register" }] }
		question.restore = { restores = "shed", amounts = [0, 100, 10], otherwise = 100, write = [{ device = "rtu", at = "register", lockout = "lockout" }] }
	`, func(b *bench) {
		propose := func(question, winner, purpose string) {
			o := b.after(question, winner, false)
			o.ID, o.Agents, o.Votes = o.ID+purpose, 1, []int{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}
			b.give(o)
		}
		order := func(agent, question, winner string) {
			o := b.after(question, winner, true)
			o.Proposer, o.Agents, o.Votes = agent, 1, []int{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}
			b.give(o)
		}
		order("dispatcher", "shed", "60")
		order("dispatcher", "restore", "30")
		b.want(second, "register=30 register=60", "")
		propose("restore", "0", "-")
		b.want(5*second, "", heldBack)
		order("gateway-1", "restore", "0")
		b.want(5*second, "", heldBack)
		order("dispatcher", "restore", "0")
		propose("shed", "30", "+")
		propose("restore", "0", "-")
		b.want(second, "register=0 register=0 register=30", "")
	})
}

func TestOperatorsRestoreOfOneUnlinkedCoilFreesNoOther(t *testing.T) {
	onBench(t, `
		question.shed = { options = ["shed", "hold"], otherwise = "hold", write = [{ device = "rtu", at = "a", when = "shed", value = 1 }, { device = "rtu", at = "b", when = "shed", value = 1 }] }
		[question.restore]
		restores = "shed"
		options = ["first", "second", "hold"]
		otherwise = "hold"
		write = [{ device = "rtu", at = "c", when = "first", value = 1, lockout = "lockout" }, { device = "rtu", at = "d", when = "second", value = 1, lockout = "lockout" }]
	`, func(b *bench) {
		event := func() {
			for _, o := range [][3]string{{"shed", "shed", "0"}, {"restore", "second", "1"}} {
				proposal := b.after(o[0], o[1], false)
				proposal.ID += o[2]
				b.give(proposal)
			}
			time.Sleep(5 * second)
		}
		closed := func() (times int) {
			b.with(func() { times = strings.Count(strings.Join(b.commands, " "), "d=1") })
			return times
		}
		b.orderAs("dispatcher", "shed", "shed")
		b.orderAs("dispatcher", "restore", "first")
		if event(); closed() != 0 {
			t.Error("a proposal has restored the other")
		}
		b.orderAs("dispatcher", "restore", "second")
		if event(); closed() != 2 {
			t.Errorf("once both were restored, the next event left it with %d closes", closed())
		}
	})
}

func TestRowThatClosesOtherEquipmentHoldsNoShedBack(t *testing.T) {
	tables := strings.Replace(shedTables, `{ device = "rtu", at = "topic" }`, `{ device = "rtu", at = "diesel", at_least = 60, value = 1, closes = true }`, 1)
	onBench(t, tables, func(b *bench) {
		b.orderAs("dispatcher", "shed", "30")
		b.want(second, "a=1", "")
		b.automatic("shed", "60")
		b.want(second, "b=1 diesel=1", "")
	})
}

// closingTables has gateways propose to close, and reserveTables says that they do so for a reserve feeder.
var (
	closingTables = strings.Replace(breakerTables, "propose = { below = 49.5 }", "propose = { above = 49.9 }", 1)
	reserveTables = closingTables + "reserve = true\n"
)

func TestGatewaysCloseAReserveFeederAgainThatAnOperatorHasOpened(t *testing.T) {
	onBench(t, reserveTables, func(b *bench) {
		b.set("a", 1)
		for range 2 {
			b.automatic("breaker", "close")
			b.want(second, "a=0", "")
			b.orderAs("dispatcher", "breaker", "open")
			b.want(time.Minute, "a=1", "")
		}
	})
	// The opening is the first order that is known, is given twice, and goes to a coil that nothing links to the close coil.
	apart := strings.NewReplacer(`"a", when = "open", value = 1`, `"trip", when = "open", value = 1, confirm = "none"`,
		`"a", when = "close", value = 0`, `"shut", when = "close", value = 1, confirm = "none"`)
	onBench(t, apart.Replace(reserveTables), func(b *bench) {
		for range 2 {
			b.orderAs("dispatcher", "breaker", "open")
			b.want(second, "trip=1", unconfirmed)
		}
		b.give(b.after("breaker", "close", false))
		b.want(second, "shut=1", unconfirmed)
	})
}

func TestEarlierCloseByGatewaysFreesNoShedByHand(t *testing.T) {
	for _, open := range []float64{0, 1} {
		onBench(t, closingTables, func(b *bench) {
			b.set("a", open)
			b.automatic("breaker", "close")
			b.want(second, "a=0", "")
			b.orderAs("dispatcher", "breaker", "open")
			b.want(time.Minute, "a=1", "")
			b.automatic("breaker", "close")
			b.want(second, "", heldBack)
		})
	}
}

func TestFirstStageThatOnlyClosesUndoesNoShedByHand(t *testing.T) {
	const stages = `
		[question.shed]
		point = "frequency"
		options = ["30", "60", "hold"]
		vote = [{ below = 49.0, choose = "60" }, { below = 49.5, choose = "30" }]
		otherwise = "hold"
		propose = { below = 49.5 }
		write = [{ device = "rtu", at = "diesel", when = "30", value = 1, closes = true },
			{ device = "rtu", at = "diesel", when = "60", value = 1, closes = true }, { device = "rtu", at = "b", when = "60", value = 1 }]
	`
	amounts := strings.NewReplacer(`at = "a", at_least = 30, value = 1`, `at = "diesel", at_least = 30, value = 1, closes = true`, `, { device = "rtu", at = "topic" }`, "")
	for _, tables := range []string{stages, amounts.Replace(shedTables)} {
		onBench(t, tables, func(b *bench) {
			b.orderAs("dispatcher", "shed", "60")
			b.want(time.Minute, "b=1 diesel=1", "")
			b.set("diesel", 0)
			b.automatic("shed", "30")
			b.want(second, "diesel=1", "")
		})
	}
}

// transferTables opens feeder "a" and closes another, whose coils are "trip" and "shut".
const transferTables = `
	[question.supply]
	point = "frequency"
	options = ["transfer", "trip", "hold"]
	vote = [{ below = 49.5, choose = "transfer" }, { above = 50.5, choose = "trip" }]
	otherwise = "hold"
	propose = { below = 49.5 }
	write = [{ device = "rtu", at = "trip", when = "trip", value = 1, confirm = "none" },
		{ device = "rtu", at = "shut", when = "transfer", value = 1, confirm = "none", closes = true },
		{ device = "rtu", at = "a", when = "transfer", value = 1, closes = false }]
`

func TestRowThatShedsFreesNoCloseOfItsOrder(t *testing.T) {
	onBench(t, transferTables, func(b *bench) {
		b.orderAs("dispatcher", "supply", "trip")
		b.want(second, "trip=1", unconfirmed)
		b.automatic("supply", "transfer")
		b.want(second, "a=1", heldBack+" "+unconfirmed)
	})
}

// Other gateways may shed on it.
func TestOptionThatIsHeldBackHereIsProposedOnceInEachEvent(t *testing.T) {
	onBench(t, strings.Replace(transferTables, `when = "transfer", value = 1, closes = false`, `when = "trip", value = 1`, 1), func(b *bench) {
		b.orderAs("dispatcher", "supply", "trip")
		for range 2 {
			b.set("frequency", 49)
			b.wantAsked(second, "supply")
			b.automatic("supply", "transfer")
			b.wantAsked(time.Minute, "")
			b.set("frequency", 50)
			b.wantAsked(time.Minute, "")
		}
	})
}

func TestAgentThatIsNoOperatorRestoresNotEvenItsOwnShed(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.orderAs("gateway-1", "shed", "30")
		b.want(second, "a=1", "")
		o := b.after("restore", "restore", true)
		o.Opener, o.Proposer = "s2", "gateway-1"
		b.give(o)
		b.want(second, "", heldBack)
	})
}

func TestProposalRestoresOnlyWhatWasClosedSinceThePrunedRounds(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.set("a", 1) // An operator has shed it, in a round that is gone.
		b.pruned.Store(new(time.Now()))
		time.Sleep(5 * second)
		b.restart()
		b.give(b.after("shed", "60", false))
		b.want(second, "a=1 b=1", "")
		b.automatic("restore", "restore")
		b.want(time.Minute, "b=0", heldBack)
		b.order("restore", "restore")
		b.want(time.Minute, "a=0 b=0", "")
		b.automatic("shed", "30")
		b.want(second, "a=1", "")
		b.automatic("restore", "restore")
		b.want(second, "a=0", "")
	})
}

func TestAgentThatVotesRestoresNoShedWhoseProposerWasNotKept(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.order("shed", "30")
		b.want(second, "a=1", "")
		b.orderAs("gateway-1", "restore", "restore")
		b.want(second, "", heldBack)
	})
}

// The file is version 3's, but says that the operator's 60 had been restored before the gateway's 30.
func TestUpgradeRevivesNoShedByHandThatWasRestored(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.stop()
		stored := strings.NewReplacer(`"manual":true`, `"manual":false`, `"byHand":true`, `"byHand":false`).Replace(string(tooltest.Must(os.ReadFile("testdata/events-3.json"))))
		tooltest.Must(0, os.WriteFile(b.g.ledger.file.Path, []byte(stored), 0o600))
		b.set("a", 1)
		time.Sleep(2 * watchFor)
		b.start()
		b.automatic("restore", "restore")
		b.want(5*second, "a=0", "")
	})
}

func TestRestoreThatWaitedForItsLockoutIsNotProposedAgain(t *testing.T) {
	onBench(t, strings.Replace(bothTables, `, for = "5s"`, "", 1), func(b *bench) {
		b.automatic("shed", "30")
		b.want(second/4, "a=1", "")
		b.with(func() { b.dark = "lockout" })
		time.Sleep(10 * second)
		b.automatic("restore", "restore")
		b.want(2*validFor, "", heldBack)
		b.with(func() { b.dark, b.asked = "", nil })
		b.wantAsked(time.Minute, "")
	})
}

func TestCloseThatExpiresWhileItWaitsIsLoggedAsUnfinished(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.cutOff, b.values["a"] = true, 1 })
		b.order("breaker", "close")
		b.want(2*validFor, "", heldBack)
		b.with(func() {
			if strings.Count(b.log.String(), "order expired unfinished") != 1 {
				t.Errorf("the log is:\n%s", b.log.String())
			}
		})
	})
}

// Of the history, a new state takes only the orders by hand.
func TestRestoreOfAShedThatANewStateLacksPages(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		old := b.outcome("restore", "restore", true)
		old.Opened, old.Expires = old.Opened.Add(-48*time.Hour), old.Expires.Add(-48*time.Hour)
		b.set("a", 1)
		b.g.recordEarlier([]*verify.Outcome{old})
		b.want(5*second, "", "")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.set("a", 0)
		b.want(5*second, "", "")
	})
}

func TestOnlyItsOwnCloseCoilShowsThatAnotherIsForOtherEquipment(t *testing.T) {
	const tables = `
		[question.shed]
		point = "frequency"
		options = ["close", "trip", "disconnect", "reconnect", "hold"]
		vote = [{ below = 49.5, choose = "trip" }, { above = 49.9, choose = "close" }]
		otherwise = "hold"
		propose = { above = 49.9 }
		write = [{ device = "rtu", at = "trip", when = "trip", value = 1, confirm = "none" }, { device = "rtu", at = "shut", when = "close", value = 1, confirm = "none" }
	`
	row := func(when, value string) string {
		return `, { device = "rtu", at = "trip", when = "` + when + `", value = ` + value + `, confirm = "none" }]`
	}
	restorer := "]\n" + `[question.restore]
		restores = "shed"
		options = ["restore", "hold"]
		otherwise = "hold"`
	for _, more := range []string{row("disconnect", "1"), row("hold", "0"), row("close", "0"), restorer} {
		onBench(t, strings.TrimSpace(tables)+more, func(b *bench) {
			closes := func(order func(), want int) {
				order()
				time.Sleep(time.Minute)
				b.with(func() {
					if got := strings.Join(b.commands, " "); strings.Count(got, "shut") != want {
						b.t.Errorf("with %s the commands are %s", more, got)
					}
				})
			}
			b.orderAs("dispatcher", "shed", "trip")
			closes(func() { b.give(b.after("shed", "close", false)) }, 0)
			closes(func() { b.orderAs("dispatcher", "shed", "close") }, 1)
			b.set("frequency", 49.7) // The event ends.
			time.Sleep(time.Minute)
			closes(func() { b.automatic("shed", "close") }, 2)
		})
	}
	own := strings.NewReplacer(`"trip", value = 1, confirm = "none"`, `"trip", value = 1, confirm = "position"`, `at = "shut"`, `at = "b"`).Replace(tables)
	onBench(t, strings.TrimSpace(own)+`, { device = "rtu", at = "shut", when = "reconnect", value = 1, confirm = "position", confirm_value = 0 }]`, func(b *bench) {
		b.orderAs("dispatcher", "shed", "trip")
		b.want(second, "trip=1", "")
		b.automatic("shed", "close")
		b.want(second, "b=1", unconfirmed)
	})
}

func TestNoCloseButAnOperatorsUndoesAShedThatMayBePruned(t *testing.T) {
	for _, c := range []struct {
		tables string
		close  func(*bench)
	}{
		{closingTables, func(b *bench) { b.automatic("breaker", "close") }},
		{strings.Replace(restoreTables, `, { device = "rtu", at = "topic" }`, "", 1), func(b *bench) {
			b.with(func() { b.values["a"] = 1 })
			b.give(b.after("shed", "30", false))
			time.Sleep(second)
			b.with(func() { b.commands = nil })
			b.automatic("restore", "restore")
		}},
	} {
		for was, want := range map[float64][2]string{0: {"a=0", ""}, 1: {"", heldBack}} {
			onBench(t, c.tables, func(b *bench) {
				b.set("a", was)
				b.pruned.Store(new(time.Now()))
				time.Sleep(5 * second)
				b.set("a", 1)
				c.close(b)
				b.want(5*second, want[0], want[1])
			})
		}
	}
}

func TestReserveThatHasReadAsRestoredSinceThePrunedRoundsIsRestored(t *testing.T) {
	for was, want := range map[float64][2]string{0: {"a=0", ""}, 1: {"", heldBack}} {
		onBench(t, `
			[question.shed]
			point = "frequency"
			options = ["close", "hold"]
			vote = [{ below = 49.5, choose = "close" }]
			otherwise = "hold"
			propose = { below = 49.5 }
			write = [{ device = "rtu", at = "a", when = "close", value = 1 }]
		`+strings.TrimPrefix(restoreTables, shedTables), func(b *bench) {
			b.set("a", was)
			b.pruned.Store(new(time.Now()))
			time.Sleep(5 * second)
			b.give(b.after("shed", "close", false))
			b.want(second, "a=1", "")
			b.automatic("restore", "restore")
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestProposedCloseWaitsForNoRoundBeforeItsOwn(t *testing.T) {
	onBench(t, closingTables, func(b *bench) {
		b.set("a", 1)
		b.with(func() { b.unknownAt = time.Now().Add(-time.Minute) })
		b.automatic("breaker", "close")
		b.want(5*second, "a=0", "")
	})
}

func TestOperatorsCloseOfATieEndsNoShedOfAFeederWhoseCloseReleasesItsTripCoil(t *testing.T) {
	rows := `write = [{ device = "rtu", at = "trip", when = "open", value = 1, confirm = "none" }, { device = "rtu", at = "trip", when = "close", value = 0, confirm = "none" },
		{ device = "rtu", at = "shut", when = "close", value = 1, confirm = "none" }, { device = "rtu", at = "b", when = "close-tie", value = 1 }] #`
	onBench(t, strings.NewReplacer(`"close", "hold"]`, `"close", "close-tie", "hold"]`, "write =", rows).Replace(closingTables), func(b *bench) {
		b.orderAs("dispatcher", "breaker", "open")
		b.orderAs("dispatcher", "breaker", "close-tie")
		b.want(time.Minute, "b=1 trip=1", unconfirmed)
		b.automatic("breaker", "close")
		b.want(5*second, "", heldBack)
	})
}

func TestProposalRestoresNoShedOfAnAbsenceThatIsPruned(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		b.pruned.Store(new(time.Now()))
		b.order("restore", "restore")
		b.want(time.Minute, "a=0 b=0", "")
		b.stop()
		b.set("a", 1) // Its standby carries an operator's shed out.
		time.Sleep(2 * watchFor)
		b.pruned.Store(new(time.Now().Add(-time.Minute)))
		b.start()
		time.Sleep(5 * second)
		b.automatic("shed", "60")
		b.want(second, "a=1 b=1", "")
		b.automatic("restore", "restore")
		b.want(5*second, "b=0", heldBack)
	})
}

func TestAmountOnTheOtherSideClosesNoShedByHand(t *testing.T) {
	const tables = `
		[question.balance]
		point = "frequency"
		amounts = [-30, 30, 30]
		otherwise = 0
		vote = [{ below = 49.5, choose = 30 }, { above = 50.5, choose = -30 }]
		propose = { above = 50.5 }
		write = [{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "none" },
			{ device = "rtu", at = "shut", when = -30, value = 1, closes = true, confirm = "none" }]
	`
	onBench(t, tables, func(b *bench) {
		b.orderAs("dispatcher", "balance", "30")
		b.want(second, "trip=1", unconfirmed)
		o := b.after("balance", "-30", false)
		o.Agents, o.Votes = 4, []int{4, 0, 0}
		b.give(o)
		b.want(second, "", heldBack+" "+unconfirmed)
	})
}

func TestRepeatFromBeforeTheStartPassesNoBar(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.orderAs("dispatcher", "shed", "60")
		b.want(time.Minute, "a=1 b=1 topic=60", unconfirmed)
		w := &wanted{progress: &progress{Value: 1, Stage: due}}
		b.restart()
		time.Sleep(time.Millisecond)
		b.g.locked(func() {
			c := *b.g.outputs[0].wanted.claim
			c.order = &order{orderRef: orderRef{Winner: "60", Opened: time.Now().Add(-second), Expires: time.Now().Add(validFor)}, end: time.Now().Add(validFor)}
			c.bar, w.claim = byStranger, &c
			if b.g.judge(w, field.Sample{Value: 1, Taken: time.Now()}, true) {
				b.t.Error("a barred order is to be written")
			}
		})
	})
}
