package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNoLaterEventRestoresALevelThatAnOperatorHasShed(t *testing.T) {
	tooltest.Slow(t)
	eachLevel(t, func(b *bench) {
		b.order("shed", "60")
		b.want(time.Minute, "mw=60", "")
		for _, event := range [][2]string{{"30", ""}, {"30", ""}, {"100", "mw=100"}} {
			b.restart(0)
			b.automatic("shed", event[0])
			time.Sleep(5 * second)
			b.automatic("restore", "restore")
			b.want(time.Minute, event[1], heldBack)
		}
		b.order("restore", "restore")
		b.want(time.Minute, "mw=0", "")
		b.shed("mw=30")
		b.automatic("restore", "restore")
		b.want(5*second, "mw=0", "")
	})
}

func TestOperatorsPartialRestoreOfAnAmountLeavesTheRestToAnOperator(t *testing.T) {
	tables := tablesBefore(level, "[question.restore]") + `
		[question.restore]
		restores = "shed"
		amounts = [0, 100, 10]
		otherwise = 100
		set = [{ level = "mw" }]`
	onBench(t, tables, func(b *bench) {
		restore := func(proposer, amount string) {
			o := b.outcome(proposer, "restore", amount)
			if o.Agents, o.Votes = 1, []int{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}; proposer == "" {
				o.ID += "-"
			}
			b.give(o)
		}
		b.order("shed", "60")
		b.want(second, "mw=60", "")
		restore("dispatcher", "30")
		b.want(time.Minute, "mw=30", "")
		for _, proposer := range []string{"", "gateway"} {
			restore(proposer, "0")
			b.want(5*second, "", heldBack)
			b.g.locked(func() {
				if b.g.outputs[0].Hold() == nil {
					t.Error("the hold has ended")
				}
			})
		}
		restore("dispatcher", "0")
		b.want(5*second, "mw=0", "")
		b.shed("mw=30")
		restore("", "0")
		b.want(5*second, "mw=0", "")
	})
}

func TestNoOtherAgentLowersALevelThatAnOperatorHasShed(t *testing.T) {
	tooltest.Slow(t)
	eachLevel(t, func(b *bench) {
		stranger := func(amount string) { b.give(b.outcome("gateway", "shed", amount)) }
		b.order("shed", "60")
		b.want(second, "mw=60", "")
		stranger("0")
		b.want(5*second, "", heldBack)
		stranger("10") // It asks for at least that much, which is in effect.
		b.want(5*second, "", "")
		stranger("70")
		b.want(time.Minute, "mw=70", "")
	})
}

func TestOperatorsThatTheFileNamesAreTheOnlyOnes(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		named := strings.Replace(stationTables, meshKeys, meshKeys+`, operators = ["gateway-2"]`, 1)
		tooltest.Must(0, os.WriteFile(b.path, []byte(named+declared), 0o600))
		b.restart(0)
		time.Sleep(3 * second)
		b.give(b.outcome("gateway-2", "shed", "30"))
		b.want(second, "trip=1", "")
		// The dispatcher does not vote, so it would be an operator by default.
		for _, order := range [][2]string{{"restore", "restore"}, {"close site/feeder", "close"}} {
			wantVote(t, b.g, b.motion("x", "dispatcher", order[0]), "only an operator")
			b.order(order[0], order[1])
			b.want(time.Minute, "", heldBack)
		}
		b.give(b.outcome("gateway-2", "restore", "restore"))
		b.want(second, "shut=1", "")
	})
}

func TestProposalThatAnOperatorsShedBarsIsNotPutAgain(t *testing.T) {
	onBench(t, strings.Replace(oldFeeder, "propose = { below = 49.5 }", "propose = { above = 49.9 }", 1), func(b *bench) {
		b.order("feeder", "open")
		b.with(func() { b.asked = nil })
		b.wantAsked(second, "feeder")
		b.automatic("feeder", "close")
		b.wantAsked(time.Minute, "")
		b.want(0, "a=1", heldBack)
	})
}

func TestDispatcherClosesNothingByHandOutsideItsGroups(t *testing.T) {
	tooltest.Slow(t)
	for question, winner := range map[string]string{"restore": "restore", "close site/feeder": "close"} {
		for group, want := range map[string][2]string{"A": {"shut=1", ""}, "B": {"", heldBack}} {
			onBench(t, dualUse, func(b *bench) {
				b.g.locked(func() {
					b.g.mesh.Operators = []string{"chief"}
					b.sign(func(f *manifest.Feeder) { f.Group = group })
					tooltest.Must(b.Feeders().Grant("chief")).Groups = []string{"A"}
				})
				b.shed("trip=1")
				b.give(b.outcome("chief", question, winner))
				b.want(5*second, want[0], want[1])
			})
		}
	}
}

func TestNoProposalClosesAnOperatorsShedByAnotherCoil(t *testing.T) {
	tooltest.Slow(t)
	const options = `options = ["open", "trip", "transfer", "hold"], otherwise = "hold"`
	const transfer = `{ device = "rtu", at = "trip", when = "open", value = 1, confirm = "none" },
		{ device = "rtu", at = "shut", when = "transfer", value = 1, confirm = "none", closes = true },
		{ device = "rtu", at = "a", when = "transfer", value = 1, closes = false },`
	for _, c := range []struct{ question, rows, shed, proposed string }{
		{options, transfer, "open", "transfer"},
		{options, transfer + `{ device = "rtu", at = "trip", when = "trip", value = 1, confirm = "none" }`, "open", "transfer"},
		{"amounts = [-30, 30, 30], otherwise = 0", `{ device = "rtu", at = "trip", when = 30, value = 1, confirm = "none" },
			{ device = "rtu", at = "shut", when = -30, value = 1, confirm = "none" }`, "30", "-30"},
	} {
		onBench(t, "question.feeder = { "+c.question+", write = ["+c.rows+"] }", func(b *bench) {
			b.order("feeder", c.shed)
			b.want(time.Minute, "trip=1", unconfirmed)
			o := b.outcome("", "feeder", c.proposed)
			o.Agents, o.Votes = 1, []int{1, 0, 0} // Only a negative amount is read from its votes.
			b.give(o)
			b.want(time.Minute, map[string]string{"transfer": "a=1"}[c.proposed], heldBack+" "+unconfirmed)
		})
	}
}
