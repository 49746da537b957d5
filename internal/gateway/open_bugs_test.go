package gateway

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestPulseWithNoConfirmIsNotRepeatedAfterALostFolderAndABoot(t *testing.T) {
	tooltest.ExpectFailure(t, "KW2", "the commands are")
	onBench(t, pulseTables, func(b *bench) {
		o := b.outcome("shed", "30", true)
		b.give(o)
		time.Sleep(5 * second)
		b.stop()
		tooltest.Must(0, os.RemoveAll(b.g.mesh.State))
		b.marks.Clear()
		b.start()
		b.give(o)
		time.Sleep(5 * second)
		b.with(func() {
			if got := strings.Join(b.commands, " "); strings.Count(got, "trip") != 1 {
				b.t.Errorf("the commands are %s", got)
			}
		})
	})
}

func TestFirstPulseWithNoConfirmIsNotRepeatedAfterALostAnswer(t *testing.T) {
	tooltest.ExpectFailure(t, "KW2", "the commands are")
	onBench(t, pulseTables, func(b *bench) { b.wantOnePulse(errSilent) })
}

func TestPulseThatOutlastsConfirmWithinIsSentOnceInAnEvent(t *testing.T) {
	tooltest.ExpectFailure(t, "RG6", "the commands are")
	onBench(t, breakerTables, func(b *bench) {
		b.set("frequency", 49)
		b.automatic("breaker", "open")
		time.Sleep(5 * second)
		b.set("a", 0)
		time.Sleep(5 * second)
		b.automatic("breaker", "open")
		b.wantCommands("a=1")
	})
}

func TestShedThatNothingTellsFromACloseIsSentAfterABoot(t *testing.T) {
	tooltest.ExpectFailure(t, "KW2", "the commands are")
	onBench(t, namedTables("start", "stop", false), func(b *bench) {
		b.orderAcrossABoot("start")
		b.wantCommands("trip=1")
	})
}

func TestCoilThatLosesItsVeryFirstValueAtOnceIsShedAgain(t *testing.T) {
	tooltest.ExpectFailure(t, "NG1", "the commands are")
	onBench(t, breakerTables, func(b *bench) {
		b.set("frequency", 49)
		b.automatic("breaker", "open")
		b.set("a", 0)
		time.Sleep(time.Minute)
		b.automatic("breaker", "open")
		b.wantCommands("a=1 a=1")
	})
}

func TestFirstCommandThatIsLostWithItsWriterIsShedAgain(t *testing.T) {
	tooltest.ExpectFailure(t, "NG6", "the commands are")
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.twin, b.values["frequency"] = true, 49 })
		b.restart()
		b.give(b.after("breaker", "open", false))
		b.with(func() { b.told["a"], b.twin = true, false })
		b.wantCommands("a=1")
	})
}

// wantCommands is want for any alarms, and fails in this file.
func (b *bench) wantCommands(commands string) {
	time.Sleep(10 * second)
	b.with(func() {
		if got := strings.Join(b.commands, " "); got != commands {
			b.t.Errorf("the commands are %q, want %q", got, commands)
		}
	})
}

func TestNewGatewaySendsItsFirstAmountThoughAnOperatorOnceOrderedMore(t *testing.T) {
	tooltest.ExpectFailure(t, "QH5", "the commands are")
	onBench(t, shedTables, func(b *bench) {
		b.stop()
		old := b.outcome("shed", "60", true)
		time.Sleep(24 * time.Hour)
		tooltest.Must(0, os.Remove(b.g.ledger.file.Path))
		b.start()
		b.g.recordEarlier([]*verify.Outcome{old})
		b.automatic("shed", "30")
		time.Sleep(5 * second)
		b.with(func() {
			if !slices.Contains(b.commands, "topic=30") {
				t.Errorf("the commands are %q", b.commands)
			}
		})
	})
}

// A gateway of version 3 ran until the upgrade, and so has seen that no operator shed in the rounds that are now pruned.
func TestUpgradeAfterPruningHoldsBackNoRestoreThatCannotBeReadBack(t *testing.T) {
	tooltest.ExpectFailure(t, "SD5", `the commands are "trip=1",`)
	onBench(t, apartTables(`confirm = "none"`), func(b *bench) {
		b.pruned.Store(new(time.Now()))
		time.Sleep(5 * second)
		b.give(b.after("shed", "30", false))
		time.Sleep(5 * second)
		b.automatic("restore", "restore")
		b.wantCommands("trip=1 shut=1")
	})
}

func TestWriterWhoseMeterIsFrozenAtAHealthyValueRepeatsNoPulseOfASagThatDeepens(t *testing.T) {
	tooltest.ExpectFailure(t, "UB8", `commands "trip=1"`)
	onBench(t, strings.Replace(shedTables, "write =", `write = [{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "none" }] #`, 1), func(b *bench) {
		b.automatic("shed", "30")
		b.want(13*second, "trip=1", unconfirmed)
		b.automatic("shed", "60")
		b.want(5*second, "", unconfirmed)
	})
}

func TestStandbyThatWasDownThroughALowerAmountAndABootSendsTheNextShed(t *testing.T) {
	tooltest.ExpectFailure(t, "VB2", `the commands are "", want "topic=30"`)
	onBench(t, topicTables, func(b *bench) {
		b.standByAt60()
		b.stop()
		less := b.after("shed", "10", true)
		b.writerIsAccepted(less)
		time.Sleep(2 * validFor)
		b.marks.Clear()
		b.with(func() { b.twin = false })
		b.start()
		b.give(less)
		time.Sleep(10 * second)
		b.automatic("shed", "30")
		b.wantCommands("topic=30")
	})
}

func TestStandbyThatSharesNoMemoryWithItsWriterLowersNoAmountAfterARefusal(t *testing.T) {
	tooltest.ExpectFailure(t, "VG1", `the commands are "topic=30", want ""`)
	onBench(t, topicTables, func(b *bench) {
		b.with(func() { b.twin = true })
		b.restart()
		for _, amount := range []string{"60", "10"} { // The device refuses the second.
			b.give(b.after("shed", amount, true))
			b.with(func() { b.told["topic"] = true })
			time.Sleep(2 * validFor)
		}
		b.with(func() { b.twin = false })
		time.Sleep(10 * second)
		b.automatic("shed", "30")
		b.wantCommands("")
	})
}
