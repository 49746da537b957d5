package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestStandbyTripsForNoStepSinceNoneCouldCloseAgain(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		standby := b.addRemote(dualUse)
		b.stop()
		give := func(o *verify.Outcome) {
			b.save(o)
			standby.g.enter([]*verify.Outcome{o})
		}
		give(b.stepOf(1, []int{ours}, nil))
		time.Sleep(5 * second)
		standby.g.locked(func() {
			if standby.g.report().Breakers[0].Order.Waits {
				t.Error("it tells the dispatcher's host to wait for its trip")
			}
		})
		standby.want(time.Minute, "", missed)
		standby.g.locked(func() {
			if why := standby.g.report().Breakers[0].Why; why != "it was left to the first gateway, and has not been seen to take" {
				t.Errorf("its reason is that %s", why)
			}
		})
		give(b.outcome("", "shed", "30"))
		standby.want(5*second, "trip=1", "")
	})
}

func TestLoadThatGoesEarnsAStuckBreakerNoPermit(t *testing.T) {
	tooltest.Slow(t)
	for name, meanwhile := range map[string]func(*bench){
		"the load goes with the trip": func(b *bench) { b.set("mw", 0) },
		"it goes when a crew opens":   func(*bench) {},
		"it only dips":                func(b *bench) { b.set("mw", 0); b.set("mw", 4) },
		"the contact is not read":     func(b *bench) { b.set("mw", 0); b.darken("position", second/2) },
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tabled, func(b *bench) {
				b.set("mw", 4)
				b.with(func() { b.stuck = true })
				b.rotate(ours)
				restore := b.stepOf(2, nil, nil)
				restore.ID = step.Notes{Withdraws: true}.MotionID("2")
				b.give(restore)
				meanwhile(b)
				time.Sleep(4 * second)
				b.with(func() { b.stuck, b.commands, b.values["mw"] = false, nil, 0; b.move("position", 1) })
				time.Sleep(second)
				b.releaseAnew(2)
				b.want(time.Minute, "", heldBack)
			})
		})
	}
}

// releaseAgainst has a step let the feeder go, though some of five voters hold it.
func (b *bench) releaseAgainst(holds int) {
	b.renew(ours)
	release := b.stepOf(1, nil, nil)
	release.Agents, release.Votes = 5, []int{5 - holds, holds}
	b.give(release)
}

func TestGatewayWithNoMeterHeedsMoreHoldsThanLiarsCouldCast(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		b.releaseAgainst(2)
		b.want(time.Minute, "", heldBack)
		b.releaseAgainst(1)
		b.want(time.Minute, "shut=1", "")
	})
	onTable(t, dualUse, func(b *bench) {
		b.turnOff()
		b.releaseAgainst(2)
		b.want(time.Minute, "shut=1", "")
	})
}

func TestGatewayThatSwitchesTripsForNoDrill(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		drill := b.stepOf(1, []int{ours}, nil)
		drill.ID += "/drill"
		b.give(drill)
		b.want(time.Minute, "", "")
		b.turnOff()
	})
}

func TestRotationTripsThoughAnEarlierSlotStaysUnknown(t *testing.T) {
	tooltest.ExpectFailure(t, "DP1a", `commands "" and`)
	rotateOnceKnown(t, time.Minute)
}

func TestRotationTripsAsSoonAsTheEarlierSlotsAreKnown(t *testing.T) { rotateOnceKnown(t, 15*second) }

func rotateOnceKnown(t *testing.T, unknownFor time.Duration) {
	onTable(t, tabled, func(b *bench) {
		b.rotate(theirs)
		b.with(func() { b.cutOff = true })
		b.give(b.stepAfter(b.saved[0], []int{ours}, []int{theirs}))
		time.Sleep(unknownFor)
		b.with(func() { b.cutOff = false })
		b.want(2*second, "trip=1", "")
	})
}

func TestStepHoldsUpNoAutomaticTripOfAStandby(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		standby := b.addRemote(dualUse)
		b.stop()
		b.save(b.outcome("", "shed", "30"))
		b.save(b.stepOf(1, []int{ours}, nil))
		standby.g.enter(b.saved)
		standby.want(5*second, "trip=1", "")
	})
}

func TestGatewayWithNoMeterHeedsOneHoldIfTheVotesNotCountedCouldMakeAThird(t *testing.T) {
	tooltest.Slow(t)
	for holds, closes := range map[int]int{0: 1, 1: 0} {
		for _, byName := range []bool{false, true} {
			onTable(t, tabled, func(b *bench) {
				b.turnOff()
				o := b.stepOf(1, nil, nil)
				if byName {
					o = b.outcome("dispatcher", "close site/feeder", "close")
				}
				o.Agents, o.Votes = 5, []int{4 - holds, holds}
				b.give(o)
				if time.Sleep(time.Minute); len(b.sent()) != closes {
					t.Errorf("for %s, with the votes %v of 5, it has sent %q", o.ID, o.Votes, b.sent())
				}
			})
		}
	}
}

func TestGatewayThatHasMissedAWithdrawalTakesTheNextStepForNoRelease(t *testing.T) {
	tooltest.Slow(t)
	for _, missedFor := range []time.Duration{second, 25 * second, time.Minute} {
		onTable(t, tabled, func(b *bench) {
			b.turnOff()
			withdrawal := b.stepOf(1, nil, nil)
			withdrawal.ID = step.Notes{Withdraws: true}.MotionID("2")
			b.save(withdrawal)
			time.Sleep(missedFor)
			b.renew()
			b.want(time.Minute, "", heldBack)
			b.releaseAnew(1)
			b.want(time.Minute, "shut=1", "")
		})
	}
}

// crossRelease has the gateway hear only of a step that lets the feeder go, while a new order in the slot before trips it.
func (b *bench) crossRelease() (newer *verify.Outcome) {
	first := b.saved[0]
	newer = b.stepOf(2, []int{ours}, nil)
	b.save(newer)
	b.with(func() { b.cutOff = true })
	b.give(b.stepAfter(first, nil, nil))
	time.Sleep(second)
	b.with(func() { b.cutOff = false })
	return newer
}

func TestCrossedReleaseThatFoundTheBreakerClosedStopsNoTrip(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		b.set("position", 0)
		b.g.enter([]*verify.Outcome{b.crossRelease()})
		b.want(5*second, "trip=1", "")
	})
}

func TestCrossedReleaseThatFoundTheBreakerClosedEndsNoHold(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.turnOff()
		b.set("position", 0)
		newer := b.crossRelease()
		b.automatic("shed", "30")
		time.Sleep(second)
		b.g.enter([]*verify.Outcome{newer})
		b.order("restore", "restore")
		if time.Sleep(time.Minute); len(b.sent()) != 1 {
			t.Errorf("it has sent %q, though the order that stands keeps the feeder off", b.sent())
		}
	})
}

func TestStepReleasesNothingThatAStepUnknownToItKeepsThoughThatIsReadLater(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		b.save(b.stepAfter(b.saved[0], nil, []int{ours}))
		time.Sleep(10 * time.Minute)
		unaware := b.stepOf(2, nil, nil)
		unaware.Body = (&step.Step{Order: step.Order{Given: 2, KW: 4000}, After: 1}).Body()
		b.give(unaware)
		b.want(time.Minute, "", "")
	})
}
