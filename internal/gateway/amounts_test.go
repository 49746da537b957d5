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

func TestAmountIsLoweredOnceThoughItsFeedersTripAgain(t *testing.T) {
	onBench(t, strings.Replace(level, `read_back = "mw"`, `read_back = "position"`, 1), func(b *bench) {
		b.set("position", 60)
		b.order("shed", "30")
		b.want(time.Minute, "mw=30", missed)
	})
}

func TestProposalLowersNoAmountWhoseReadBackHasFailed(t *testing.T) {
	tooltest.Slow(t)
	for shows, commands := range map[float64]string{60: "", 0: "mw=20"} {
		eachLevel(t, func(b *bench) {
			b.automatic("shed", "60")
			b.want(time.Minute, "mw=60", "")
			b.with(func() { b.dark, b.values["mw"] = "mw", shows })
			time.Sleep(3 * second)
			b.automatic("shed", "20")
			b.want(5*second, "", heldBack)
			b.with(func() { b.dark = "" })
			b.want(5*second, commands, "")
		})
	}
}

func TestStandbyThatTakesOverLowersNoAmountThatTheDeviceMayStillHold(t *testing.T) {
	tooltest.Slow(t)
	for _, answer := range []error{field.ErrRefused, field.ErrNotSent, errSilent} {
		onBench(t, oldAmount, func(b *bench) {
			standby := b.addSite(stationTables + oldAmount)
			b.order("shed", "60")
			b.want(time.Minute, "topic=60", unconfirmed)
			b.with(func() { b.answer, b.lost = answer, true })
			b.order("shed", "10")
			b.want(time.Minute, "", missed)
			b.stop()
			time.Sleep(10 * second)
			b.automatic("shed", "30")
			standby.want(5*second, "", heldBack)
			b.automatic("shed", "70")
			standby.want(5*second, "topic=70", unconfirmed)
		})
	}
}

func TestStandbyLowersNoAmountThatItsWriterLeftUnsent(t *testing.T) {
	onBench(t, oldAmount, func(b *bench) {
		standby := b.addSite(stationTables + oldAmount)
		b.order("shed", "60")
		b.want(10*second, "topic=60", unconfirmed)
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "30")
		time.Sleep(second)
		b.stop()
		standby.want(10*second, "", heldBack)
	})
}

func TestProposalLowersNoAmountThatAnotherGatewayWroteWhileThisOneWasDown(t *testing.T) {
	tooltest.Slow(t)
	for _, stillUp := range []bool{false, true} {
		onBench(t, oldAmount, func(b *bench) {
			b.order("shed", "10")
			b.want(time.Minute, "topic=10", unconfirmed)
			b.stop()
			other := b.addSite(stationTables + oldAmount)
			time.Sleep(second)
			o := b.outcome("dispatcher", "shed", "60")
			b.save(o)
			other.g.enter(b.saved)
			if other.want(time.Minute, "topic=60", unconfirmed); !stillUp {
				other.stop()
			}
			b.restart(0)
			other.stop()
			time.Sleep(10 * second)
			b.automatic("shed", "30")
			b.want(5*second, "", missed) // Nothing shows it that the 60 has taken, which is the worse alarm.
		})
	}
}

func TestProposalLowersNoAmountThatALostOrOlderStateLacks(t *testing.T) {
	tooltest.Slow(t)
	for _, lost := range []bool{false, true} {
		onBench(t, oldAmount, func(b *bench) {
			b.order("shed", "10")
			b.want(time.Minute, "topic=10", unconfirmed)
			older := tooltest.Must(os.ReadFile(b.stateFile()))
			b.order("shed", "60")
			b.want(time.Minute, "topic=60", unconfirmed)
			if b.stop(); lost {
				b.replace()
			} else {
				tooltest.Must(0, os.WriteFile(b.stateFile(), older, 0o600))
				b.restart(0)
			}
			b.automatic("shed", "30")
			b.want(5*second, "", missed) // Nothing shows it that the 60 has taken, which is the worse alarm.
			b.order("shed", "60")
			b.want(5*second, "topic=60", unconfirmed)
		})
	}
}

func TestGatewayThatCatchesUpShedsAsMuchAsOneThatWasUp(t *testing.T) {
	for tables, want := range map[string][2]string{level: {"mw=60", ""}, oldAmount: {"topic=60", unconfirmed}} {
		onBench(t, tables, func(b *bench) {
			b.g.enter([]*verify.Outcome{b.outcome("", "shed", "60"), b.outcome("", "shed", "30")})
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestAmountThatHasExpiredUnwrittenIsMissedThoughASmallerOneIsWritten(t *testing.T) {
	eachLevel(t, func(b *bench) {
		shed := b.outcome("dispatcher", "shed", "60")
		time.Sleep(time.Minute)
		b.g.enter([]*verify.Outcome{b.outcome("", "shed", "30"), shed})
		b.want(5*second, "mw=30", missed)
		b.set("mw", 60)
		b.want(5*second, "", "")
	})
}

// afterADay lets the saved orders pass out of what a start reads, and starts the gateway on a new disk.
func (b *bench) afterADay() {
	b.stop()
	time.Sleep(24 * time.Hour)
	b.with(func() { b.past, b.saved = b.saved, nil })
	b.replace()
}

func TestProposalLowersNoUnreadableAmountWhenTheStateIsLost(t *testing.T) {
	tooltest.Slow(t)
	for name, history := range map[string]func(*bench){
		"read":   func(*bench) {},
		"unread": func(b *bench) { b.with(func() { b.pastUnread = true }) },
		"pruned": func(b *bench) { b.with(func() { b.saved, b.pruned = nil, time.Now() }) },
		"with an order of 0 that was never written": func(b *bench) { b.save(b.outcome("dispatcher", "shed", "0")) },
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, oldAmount, func(b *bench) {
				b.order("shed", "60")
				b.want(second, "topic=60", unconfirmed)
				history(b)
				b.afterADay()
				b.automatic("shed", "30")
				b.want(time.Minute, "", heldBack)
				b.restart(0)
				b.automatic("shed", "30")
				b.want(time.Minute, "", heldBack)
				b.order("shed", "0")
				b.want(time.Minute, "topic=0", unconfirmed)
				b.automatic("shed", "30")
				b.want(time.Minute, "topic=30", unconfirmed)
				b.with(func() { b.pastUnread = false })
				b.restart(0)
				b.automatic("shed", "40")
				b.want(5*second, "topic=40", unconfirmed)
			})
		})
	}
}

func TestUnreadableAmountIsWrittenOnceTheEarlierOrdersShowNoLargerOne(t *testing.T) {
	onBench(t, oldAmount, func(b *bench) {
		b.automatic("shed", "20")
		b.want(second, "topic=20", unconfirmed)
		b.with(func() { b.pastUnread = true })
		b.afterADay()
		b.automatic("shed", "30")
		b.want(5*second, "", heldBack)
		b.with(func() { b.pastUnread = false })
		b.want(5*second, "topic=30", unconfirmed)
	})
}

func TestProposalLowersNoAmountThatADayOldStateLacks(t *testing.T) {
	onBench(t, oldAmount, func(b *bench) {
		b.order("shed", "10")
		b.want(time.Minute, "topic=10", unconfirmed)
		older := tooltest.Must(os.ReadFile(b.stateFile()))
		b.order("shed", "60")
		b.want(time.Minute, "topic=60", unconfirmed)
		b.stop()
		tooltest.Must(0, os.WriteFile(b.stateFile(), older, 0o600))
		b.restart(24 * time.Hour)
		b.automatic("shed", "30")
		b.want(5*second, "", heldBack)
	})
}

func TestNewStateWaitsForALevelsReadBackAndThenForgetsEarlierOrders(t *testing.T) {
	eachLevel(t, func(b *bench) {
		b.order("shed", "60")
		b.want(second, "mw=60", "")
		b.with(func() { b.dark = "mw" })
		b.afterADay()
		b.automatic("shed", "30")
		b.want(5*second, "", heldBack)
		b.with(func() { b.dark, b.values["mw"] = "", 0 })
		b.want(5*second, "mw=30", "")
	})
}
