package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// reserve has a feeder that a shed closes, and a restore opens.
var reserve = strings.NewReplacer("open = [{", "reserve = true\nclose = [{", `close = [{ breaker = "feeder", when`, `open = [{ breaker = "feeder", when`).Replace(declared)

// shedAsNewSag gives a shed whose proposer takes all earlier orders for those of other sags.
func (b *bench) shedAsNewSag(amount string) {
	o := b.outcome("", "shed", amount)
	o.ID = b.g.questions["shed"].newID(o.Slot, time.Now())
	b.give(o)
}

// onTrippedReserve begins a story in a sag, in which gateways have closed the reserve and protection has tripped it.
func onTrippedReserve(t *testing.T, story func(b *bench, twin *site)) {
	onBench(t, reserve, func(b *bench) {
		twin := b.addSite(stationTables + reserve)
		b.set("position", 1)
		b.set("frequency", 49.3)
		b.automatic("shed", "30")
		b.want(5*second, "shut=1", "")
		b.set("position", 1)
		story(b, twin)
	})
}

func TestReserveThatHasTrippedIsNotClosedAgainInItsSagWhateverAProposerSays(t *testing.T) {
	tooltest.Slow(t)
	for name, meanwhile := range map[string]func(*bench, *site){
		"nothing":        func(*bench, *site) {},
		"own meter dead": func(b *bench, _ *site) { b.darken("frequency", time.Minute) },
		"brief calm": func(b *bench, _ *site) {
			b.set("frequency", 49.7)
			time.Sleep(8 * second)
			b.set("frequency", 49.3)
		},
		"shed by hand": func(b *bench, _ *site) {
			b.set("position", 0)
			b.order("shed", "30")
			time.Sleep(second)
			b.set("position", 1)
		},
		"takeover":               func(b *bench, twin *site) { b.stop(); b.site = twin },
		"restart":                func(b *bench, twin *site) { twin.stop(); b.restart(time.Minute) },
		"lost state":             func(b *bench, twin *site) { twin.stop(); b.replace() },
		"lost state, long after": func(b *bench, twin *site) { twin.stop(); b.afterADay() },
		"lost state, and no history": func(b *bench, twin *site) {
			twin.stop()
			b.with(func() { b.pastUnread = true })
			b.afterADay()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTrippedReserve(t, func(b *bench, twin *site) {
				meanwhile(b, twin)
				for range 2 * keptOrders {
					time.Sleep(2 * second)
					b.shedAsNewSag("60")
				}
				if time.Sleep(5 * second); len(b.sent()) > 0 || b.alarms() == "" {
					t.Errorf("commands %q and alarms %q", b.sent(), b.alarms())
				}
			})
		})
	}
}

func TestReserveIsClosedInTheNextSagThatItsOwnMeterShows(t *testing.T) {
	onTrippedReserve(t, func(b *bench, _ *site) {
		b.set("frequency", 49.7)
		time.Sleep(11 * second)
		b.set("frequency", 49.3)
		b.automatic("shed", "30")
		b.want(5*second, "shut=1", "")
	})
}

func TestReserveIsClosedAtOnceInASagThatFollowsItsRestore(t *testing.T) {
	onBench(t, reserve, func(b *bench) {
		b.set("position", 1)
		b.automatic("shed", "30")
		b.want(5*second, "shut=1", "")
		b.automatic("restore", "restore")
		b.want(3*second, "trip=1", "")
		b.automatic("shed", "60")
		b.want(second, "shut=1", "")
	})
}

func TestReserveThatALockoutHeldBackWaitsForAnOrderByHand(t *testing.T) {
	onBench(t, reserve, func(b *bench) {
		b.set("position", 1)
		b.set("lockout", 1)
		b.automatic("shed", "30")
		b.want(2*second, "", heldBack)
		b.set("lockout", 0)
		b.automatic("shed", "60")
		b.want(5*second, "", heldBack)
		b.automatic("restore", "restore")
		b.restart(second)
		b.automatic("shed", "30")
		b.want(5*second, "", heldBack)
		b.order("restore", "restore")
		b.automatic("shed", "30")
		b.want(5*second, "shut=1", "")
	})
}

func TestNoIDLetsASubstationCloseAReserveThatNoGatewayProposesFor(t *testing.T) {
	const tie = `
		[question.tie]
		point = "frequency"
		options = ["close", "hold"]
		vote = [{ above = 49.9, choose = "close" }]
		otherwise = "hold"
		reserve = true
	`
	onBench(t, tie, func(b *bench) {
		wantVote(t, b.g, b.motion("auto/tie-1/for:0", "gateway", "tie"), "hold")
		wantVote(t, b.g, b.motion("tie-1", "dispatcher", "tie"), "close")
	})
	onBench(t, tablesBefore(declared, "[question")+tie+`close = [{ breaker = "feeder", when = "close" }]`, func(b *bench) {
		b.set("position", 1)
		b.automatic("tie", "close")
		b.want(5*second, "", heldBack)
		b.order("tie", "close")
		b.want(5*second, "shut=1", "")
	})
}

func TestGapInTheMeterTakesNothingFromAWholeCalmBeforeIt(t *testing.T) {
	onTrippedReserve(t, func(b *bench, _ *site) {
		b.set("frequency", 49.7)
		time.Sleep(time.Minute)
		b.darken("frequency", 4*second)
		time.Sleep(4 * second)
		b.set("frequency", 49.3)
		b.shedAsNewSag("30")
		b.want(5*second, "shut=1", "")
	})
}

func TestReserveThatWasClosedByHandBetweenTwoSagsIsClosedInTheSecond(t *testing.T) {
	tooltest.Slow(t)
	for calm, commands := range map[time.Duration]string{time.Minute: "shut=1", 5 * second: ""} {
		onTrippedReserve(t, func(b *bench, _ *site) {
			b.set("frequency", 49.7)
			time.Sleep(time.Minute)
			b.closeByHand("feeder")
			b.want(calm, "shut=1", "")
			b.set("position", 1)
			b.set("frequency", 49.3)
			b.automatic("shed", "30")
			if time.Sleep(5 * second); strings.Join(b.sent(), "") != commands {
				t.Errorf("after a calm of %v it has sent %q", calm, b.sent())
			}
		})
	}
}
