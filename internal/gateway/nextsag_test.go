package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestGatewayThatCouldNotSeeTheCalmSendsTheNextEventsShed(t *testing.T) {
	tooltest.Slow(t)
	deadMeter := func(b *bench) {
		b.set("frequency", 0)
		time.Sleep(time.Minute)
	}
	for name, calm := range map[string]func(*bench){
		"dead meter": deadMeter,
		"meter that is back": func(b *bench) {
			deadMeter(b)
			b.set("frequency", 49.3)
			time.Sleep(second)
		},
		"down": func(b *bench) { b.restart(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			for tables, want := range map[string][2]string{
				latched: {"a=1", ""}, oldPulse: {"trip=1", unconfirmed}, strings.Replace(oldPulse, `"trip"`, `"topic"`, 1): {"topic=1", unconfirmed},
				strings.Replace(declared, contactKey, `position = "none"`, 1): {"trip=1", unconfirmed},
			} {
				onBench(t, tables, func(b *bench) {
					b.sag(49.3, "30")
					b.want(5*second, want[0], want[1])
					calm(b)
					b.automatic("shed", "30")
					b.want(5*second, want[0], want[1])
				})
			}
		})
	}
}

func TestProposerWhoseMeterWasDeadThroughTheCalmAsksInTheNextSag(t *testing.T) {
	tooltest.Slow(t)
	for _, tables := range []string{shedHead, latched} {
		onBench(t, tables, func(b *bench) {
			b.sag(49.3, "30")
			b.wantAsked(10*second, "")
			b.restart(0) // A short gap hides no calm.
			b.wantAsked(validFor-10*second, "")
			b.set("frequency", 0)
			time.Sleep(time.Minute)
			b.sag(49.3, "30")
			b.wantAsked(validFor, "")
		})
	}
}

func TestMeterThatDropsAPollNowAndThenStillShowsTheCalm(t *testing.T) {
	onBench(t, shedHead, func(b *bench) {
		b.sag(49.3, "30")
		for range 2 { // The order stays in force, so only the calm can end its event.
			b.set("frequency", 50)
			time.Sleep(8 * second)
			b.set("frequency", 0)
		}
		b.sag(49.3, "30")
	})
}

func TestOrderFromLongBeforeTheStartStandsForNoSagThatGoesOnNow(t *testing.T) {
	onBench(t, shedHead, func(b *bench) {
		b.stop()
		b.save(b.outcome("", "shed", "30"))
		b.set("frequency", 49.3)
		b.restart(2 * validFor)
		b.wantAsked(second, "shed")
	})
}

func TestGatewayThatCatchesUpOnTwoEventsStillAsksForMore(t *testing.T) {
	onBench(t, shedHead, func(b *bench) {
		b.stop()
		first := b.outcome("", "shed", "60")
		time.Sleep(time.Minute)
		b.set("frequency", 48.5)
		b.start()
		b.save(first)
		b.save(b.outcome("", "shed", "30"))
		b.g.enter(b.saved)
		b.wantAsked(second, "shed")
		b.automatic("shed", "60")
		b.wantAsked(validFor, "")
	})
}

func TestSagJustAfterARestoreIsAskedAboutAtOnce(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		for range 2 {
			b.sag(49.3, "30")
			b.set("frequency", 49.8)
			time.Sleep(second)
			b.order("restore", "restore")
		}
		b.want(second, "trip=1 shut=1 trip=1 shut=1", "")
	})
}

func TestOrderUnderClocksThatRanAheadHoldsNoProposalBack(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		o := b.outcome("", "shed", "30")
		o.Opened, o.Expires = o.Opened.Add(time.Hour), o.Expires.Add(time.Hour)
		b.give(o)
		b.set("frequency", 49.3)
		b.wantAsked(second, "shed")
	})
}

func TestRestoreIsNotProposedAgainIfItsLockoutWasSetWhileItWaited(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, declared, func(b *bench) {
		b.sag(49.3, "30")
		b.set("frequency", 49.7)
		time.Sleep(time.Minute)
		b.with(func() { b.cutOff = true })
		b.automatic("restore", "restore")
		b.set("frequency", 50)
		b.want(2*validFor, "trip=1", heldBack)
		b.set("lockout", 1)
		time.Sleep(second)
		b.with(func() { b.cutOff, b.values["lockout"] = false, 0 })
		b.wantAsked(time.Minute, "")
		b.automatic("restore", "restore")
		b.want(time.Minute, "", heldBack)
	})
}

// Each burst of orders comes at the very moment of a look that finds the last event over.
func TestOrderThatComesDuringALookIsNotTakenForOver(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, strings.Replace(shedHead, "propose = { below = 49.5 }", `propose = { below = 49.5, clear_for = "50ms" }`, 1), func(b *bench) {
		for range 100 {
			time.Sleep(4*lookEvery - 10*time.Millisecond)
			first := b.outcome("", "shed", "30")
			first.Expires = first.Opened.Add(lookEvery)
			for slot := range uint64(20) {
				o := *first
				o.Slot += slot
				b.g.enter([]*verify.Outcome{&o})
			}
			synctest.Wait()
			b.g.locked(func() {
				for _, o := range b.g.state.Orders {
					if o.Cleared && o.Opened.Equal(time.Now()) {
						t.Errorf("the event of slot %d is over as soon as it has begun", o.Slot)
					}
				}
			})
		}
	})
}

func TestSagThatReturnsAfterACloseByNameIsProposedAgain(t *testing.T) {
	tooltest.Slow(t)
	for _, breaker := range []string{"site/feeder", "other/mill"} {
		onBench(t, declared, func(b *bench) {
			b.set("frequency", 49.3)
			b.automatic("shed", "30")
			time.Sleep(5 * second)
			b.set("frequency", 49.7)
			b.order("close "+breaker, "close")
			b.wantAsked(5*second, "")
			b.set("frequency", 49.3)
			b.wantAsked(second, "shed")
			b.automatic("shed", "30")
			b.wantAsked(validFor, "")
			b.want(0, map[bool]string{true: "trip=1 shut=1 trip=1", false: "trip=1"}[breaker == "site/feeder"], "")
		})
	}
}
