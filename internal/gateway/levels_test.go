package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var ownLevel = strings.Replace(level, `read_back = "mw"`, `read_back = "output"`, 1)

func eachLevel(t *testing.T, story func(*bench)) {
	for name, tables := range map[string]string{"point": level, "output": ownLevel} {
		t.Run(name, func(t *testing.T) { onBench(t, tables, story) })
	}
}

func TestProposalOnlyRaisesALevelAboveItsReadBack(t *testing.T) {
	tooltest.Slow(t)
	eachLevel(t, func(b *bench) {
		b.automatic("shed", "60")
		b.want(time.Minute, "mw=60", "")
		b.automatic("shed", "30")
		b.want(time.Minute, "", "")
		b.replace()
		b.automatic("shed", "30")
		b.want(time.Minute, "", "")
		b.set("mw", 10)
		b.automatic("shed", "30")
		b.want(5*second, "mw=30", "")
	})
}

func TestOperatorSetsALevelBothWaysAndLowersItOnce(t *testing.T) {
	tooltest.Slow(t)
	eachLevel(t, func(b *bench) {
		b.order("shed", "60")
		b.want(second, "mw=60", "")
		b.order("shed", "10")
		b.want(second, "mw=10", "")
		b.set("mw", 60)
		b.want(5*second, "", mismatched)
		b.set("lockout", 1)
		b.order("shed", "10")
		b.want(time.Minute, "", heldBack)
	})
}

func TestGatewaysRestoreOnlyALevelThatTheyRaisedFromRest(t *testing.T) {
	tooltest.Slow(t)
	for before, want := range map[float64][2]string{0: {"mw=0", ""}, 10: {"", heldBack}} {
		eachLevel(t, func(b *bench) {
			b.set("mw", before)
			b.shed("mw=30")
			b.automatic("shed", "60")
			b.want(time.Minute, "mw=60", "")
			b.automatic("restore", "restore")
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestLevelThatShedsDownwards(t *testing.T) {
	tables := strings.NewReplacer(`"up"`, `"down"`, `[{ level = "mw" }]`, `[{ level = "mw", at_least = 30, value = 70 }]`, "value = 0", "value = 100").Replace(level)
	onBench(t, tables, func(b *bench) {
		b.set("mw", 100)
		b.shed("mw=70")
		b.automatic("restore", "restore")
		b.want(5*second, "mw=100", "")
	})
}

func TestRegisterThatReadsBeyondEveryStepSwallowsNoProposal(t *testing.T) {
	for reads, want := range map[float64][2]string{0xffff: {"mw=30", ""}, 9999: {"", heldBack}} {
		onBench(t, ownLevel, func(b *bench) {
			b.set("mw", reads)
			b.automatic("shed", "30")
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered(t *testing.T) {
	tooltest.Slow(t)
	for refused, want := range map[bool]string{true: "", false: "mw=30"} {
		onBench(t, level, func(b *bench) {
			standby := b.addSite(stationTables + level)
			b.order("shed", "60")
			b.want(time.Minute, "mw=60", "")
			standby.stop()
			b.with(func() { b.answer = map[bool]error{true: field.ErrRefused}[refused] })
			b.order("shed", "10")
			time.Sleep(time.Minute)
			b.stop()
			b.with(func() { b.commands = nil })
			standby.replace()
			b.automatic("shed", "30")
			time.Sleep(5 * second)
			standby.want(0, want, "")
		})
	}
}

func TestUnreadableAmountOfAnOldFileIsLoweredByNoProposalAndWrittenByNoStandby(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, oldAmount, func(b *bench) {
		standby := b.addSite(stationTables + oldAmount)
		b.automatic("shed", "60")
		b.want(time.Minute, "topic=60", unconfirmed)
		b.restart(0)
		standby.stop()
		b.automatic("shed", "30")
		b.want(time.Minute, "", heldBack)
		b.order("shed", "0")
		b.want(time.Minute, "topic=0", unconfirmed)
		b.automatic("shed", "30")
		b.want(time.Minute, "topic=30", unconfirmed)
	})
}

func TestMildestStageOfALevelThatNoRowPutsBackIsWritten(t *testing.T) {
	const head = `level.mw = { device = "rtu", at = "mw", read_back = "mw", sheds = "down" }`
	options := strings.Replace(shedHead, "amounts = [0, 100, 10]", `options = ["30", "60", "hold"]`+"\notherwise = \"hold\"", 1)
	obeys := strings.NewReplacer("point =", "#", "vote =", "#", "propose =", "#").Replace(options)
	one, two := `set = [{ level = "mw", when = 30, value = 95 }]`, `set = [{ level = "mw", when = 30, value = 95 }, { level = "mw", when = 60, value = 90 }]`
	for _, question := range []string{shedHead, options, strings.Replace(options, "propose =", "#", 1), obeys} {
		for _, rows := range []string{one, two} {
			onBench(t, head+question+rows, func(b *bench) {
				b.set("mw", 100)
				o := b.outcome("", "shed", "30")
				if !slices.Contains([]string{shedHead, options}, question) {
					o.ID += purposeMark + "01"
				}
				b.give(o)
				b.want(second, "mw=95", "")
			})
		}
	}
}

func TestLevelThatRestsAboveZeroIsRestored(t *testing.T) {
	onBench(t, strings.NewReplacer(`[{ level = "mw" }]`, `[{ level = "mw", at_least = 30, value = 26 }]`, "value = 0", "value = 22").Replace(level), func(b *bench) {
		b.set("mw", 22)
		b.shed("mw=26")
		b.automatic("restore", "restore")
		b.want(5*second, "mw=22", "")
	})
}

func TestOlderOrderLowersNoLevelThatANewerOneHasRaised(t *testing.T) {
	eachLevel(t, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "30")
		b.automatic("shed", "60")
		b.with(func() { b.answer = nil })
		b.want(10*second, "mw=60", "")
	})
}

func TestSlowWriteOfASmallerShedGivesWayToANewerOne(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.selects.Store(int64(800 * time.Millisecond))
		b.automatic("shed", "30")
		time.Sleep(400 * time.Millisecond)
		b.automatic("shed", "60")
		b.want(5*second, "mw=60", "")
	})
}

func TestShedOfALevelThatCannotBeReadMayWaitForItsDevice(t *testing.T) {
	for dark, want := range map[string]bool{"": true, "mw": false} {
		onBench(t, level, func(b *bench) {
			b.with(func() {
				b.dark, b.witness = dark, func(_ *site, _ string, c field.Command) {
					if c.Repeats != want {
						t.Errorf("with %q unread, the command says that it is repeated: %t", dark, c.Repeats)
					}
				}
			})
			time.Sleep(second)
			b.automatic("shed", "30")
			if time.Sleep(10 * second); len(b.sent()) != 1 {
				t.Errorf("it has sent %q", b.sent())
			}
		})
	}
}
