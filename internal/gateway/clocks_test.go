package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func (s *site) offsetClocks(own, host time.Duration) {
	s.ownOff.Store(int64(own))
	s.hostOff.Store(int64(host))
}

func TestClocksThatAreSetBackReviveNoOrder(t *testing.T) {
	for _, restart := range []bool{false, true} {
		onBench(t, declared, func(b *bench) {
			b.with(func() { b.answer = field.ErrNotSent })
			b.order("shed", "30")
			b.want(validFor+10*second, "", missed)
			if b.offsetClocks(-validFor, -validFor); restart {
				b.restart(0)
			}
			b.with(func() { b.answer = nil })
			b.want(10*second, "", missed)
		})
	}
	onBench(t, declared, func(b *bench) { // It expired while the gateway was down.
		b.stop()
		b.save(b.outcome("dispatcher", "shed", "30"))
		b.offsetClocks(-validFor, 0)
		b.restart(validFor + 10*second)
		b.want(10*second, "", missed)
	})
}

func TestClockThatIsAheadForAMomentEndsNoWatch(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.order("shed", "30")
		b.want(time.Minute, "trip=1", "")
		b.set("position", 0)
		b.offsetClocks(2*time.Hour, 0)
		time.Sleep(5 * second)
		b.offsetClocks(0, 0)
		b.want(5*second, "", mismatched)
	})
}

func TestSlowClockObeysNoOrderThatOneDatedAheadHasOvertaken(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.set("position", 1)
		b.offsetClocks(-15*second, -15*second)
		b.restart(0)
		b.closeByHand("feeder")
		time.Sleep(6 * second)
		newer := b.outcome("dispatcher", "shed", "30")
		newer.Authority = "south"
		b.give(newer)
		b.want(12*second, "", conflicting)
	})
}

func TestShedComesOnceBothClocksThatBeganAheadAreRight(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.offsetClocks(time.Hour, time.Hour)
		b.restart(0)
		b.order("shed", "30")
		time.Sleep(5 * second)
		b.offsetClocks(0, 0)
		b.want(5*second, "trip=1", "")
	})
}

// untold is a host that has had no word of the time from the voters.
type untold struct{ *site }

func (untold) HostAhead() time.Duration { return 0 }

func TestShedComesThoughTheVotersFindBothClocksAheadOnlyAfterIt(t *testing.T) {
	for after, want := range map[time.Duration][2]string{5 * second: {"trip=1", ""}, validFor: {"", missed}} {
		onBench(t, declared, func(b *bench) {
			b.offsetClocks(time.Hour, time.Hour)
			b.restart(0)
			b.g.locked(func() { b.g.sources[0] = untold{b.site} })
			b.order("shed", "30")
			time.Sleep(after)
			b.g.locked(func() { b.g.sources[0] = b.site })
			time.Sleep(second)
			b.offsetClocks(5*second-after, 5*second-after)
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestStepFromClocksThatRanAheadHoldsNoOrderAfterARestart(t *testing.T) {
	for name, restart := range map[string]func(*bench){"with its state": func(b *bench) { b.restart(second) }, "with none": (*bench).replace} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tabled, func(b *bench) {
				far := b.stepOf(1, []int{theirs}, nil)
				far.Slot, far.Opened, far.Deadline, far.Expires = 3600, far.Opened.Add(time.Hour), far.Deadline.Add(time.Hour), far.Expires.Add(time.Hour)
				b.give(far)
				time.Sleep(10 * second)
				knowing := b.stepOf(2, nil, []int{theirs})
				knowing.Body = (&step.Step{Order: step.Order{Given: 2, KW: 4000}, After: far.Slot, Keep: []int{theirs}}).Body()
				b.give(knowing)
				restart(b)
				time.Sleep(10 * second)
				b.g.enter(b.saved)
				next := b.stepOf(3, []int{ours}, []int{theirs})
				if vote := b.voteOn(next); vote != step.Switch {
					t.Fatalf("it votes %q:\n%s", vote, b.logged())
				}
				b.give(next)
				b.want(5*second, "trip=1", "")
			})
		})
	}
}

func TestBreakerThatWasOpenedByNameUnderClocksThatRanAheadCanBeClosed(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		far := b.directiveOf(step.Directive{Do: step.Open, Feeders: []int{ours}})
		far.Slot, far.Previous, far.Opened, far.Deadline, far.Expires = 3600, 3599, far.Opened.Add(time.Hour), far.Deadline.Add(time.Hour), far.Expires.Add(time.Hour)
		b.set("position", 1)
		b.give(far)
		time.Sleep(10 * second)
		b.give(b.directiveOf(step.Directive{Do: step.Close, After: far.Slot, Feeders: []int{ours}}))
		b.want(5*second, "shut=1", "")
	})
}

func TestShedAndRestoreUnderClocksThatRanAheadOutrankNoTrueShed(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		for i, c := range [][2]string{{"shed", "30"}, {"restore", "restore"}} {
			far := b.outcome("", c[0], c[1])
			far.Slot, far.Previous, far.Opened, far.Expires = uint64(3600+i), uint64(3600*i), far.Opened.Add(time.Hour), far.Expires.Add(time.Hour)
			b.give(far)
		}
		time.Sleep(10 * second)
		b.automatic("shed", "30")
		b.want(5*second, "trip=1", "")
	})
}

// claim saves a step of a new order that says that it knew the step of some slot.
func (b *bench) claim(after uint64) {
	o := b.stepOf(0, nil, nil)
	o.Body = (&step.Step{Order: step.Order{Given: int64(o.Slot), KW: 4000}, After: after}).Body()
	b.give(o)
}

func TestDispatchersWordOnClocksThatRanAheadVoidsNoTrueOrderUnderASlowClock(t *testing.T) {
	tooltest.Slow(t)
	for name, claim := range map[string]func(*bench){
		"a false step":               func(b *bench) { b.claim(math.MaxUint64) },
		"a step that names the next": func(b *bench) { b.claim(2) },
		"a false directive":          func(b *bench) { b.give(b.directiveOf(step.Directive{Do: step.Recap, After: math.MaxUint64})) },
		"a true step": func(b *bench) {
			far := b.stepOf(1, nil, nil)
			far.Slot, far.Opened, far.Deadline, far.Expires = 3600, far.Opened.Add(time.Hour), far.Deadline.Add(time.Hour), far.Expires.Add(time.Hour)
			b.give(far)
			time.Sleep(10 * second)
			b.claim(far.Slot)
		},
	} {
		t.Run(name+", and a sag", func(t *testing.T) {
			onTable(t, dualUse, func(b *bench) {
				claim(b)
				time.Sleep(time.Minute)
				b.offsetClocks(-8*second, -8*second)
				b.automatic("shed", "30")
				b.want(10*second, "trip=1", "")
			})
		})
		for held, hold := range map[string]func(*bench){"an operator": func(b *bench) { b.order("shed", "30") }, "a step": func(b *bench) { b.give(b.stepOf(9, []int{ours}, nil)) }} {
			t.Run(name+", and the hold of "+held, func(t *testing.T) {
				onTable(t, dualUse, func(b *bench) {
					claim(b)
					time.Sleep(2 * time.Minute)
					b.shed("trip=1")
					hold(b)
					time.Sleep(time.Minute)
					b.offsetClocks(-10*time.Minute, -10*time.Minute)
					b.g.enter(nil)
					b.offsetClocks(0, 0)
					b.automatic("restore", "restore")
					if time.Sleep(5 * second); len(b.sent()) > 0 {
						t.Errorf("it has sent %q", b.sent())
					}
				})
			})
		}
	}
}

func TestStepThatKnewTheFalseWordIsNotVoidedByIt(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.claim(2)
		time.Sleep(2 * time.Minute)
		b.offsetClocks(-90*second, -90*second)
		b.give(b.stepOf(9, []int{ours}, nil))
		b.offsetClocks(0, 0)
		b.want(5*second, "trip=1", "")
	})
}

func TestLateTallyUnderASlowClockVoidsNoShedThatFollowedOneWhichDidNotKnowIt(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.offsetClocks(-15*second, -15*second)
		b.restart(0)
		time.Sleep(20 * second)
		late := b.outcome("", "restore", "restore")
		b.with(func() { b.saved = append(b.saved, &verify.Outcome{Authority: "main"}) })
		time.Sleep(10 * second)
		b.automatic("restore", "restore")
		shed := b.outcome("", "shed", "30")
		shed.Previous = shed.Slot - 1
		b.give(shed)
		time.Sleep(2 * second)
		b.g.enter([]*verify.Outcome{late})
		b.want(15*second, "trip=1", "")
	})
}

func TestAllStepsFromClocksThatRanAheadAreSetAsideThoughTheirFirstRoundWasNoOrder(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		for i, after := range []uint64{0, 3600} {
			far := b.stepOf(1, nil, nil)
			far.Slot, far.Previous, far.Body = uint64(3600+i), uint64(3599+i), (&step.Step{Order: step.Order{Given: 1, KW: 4000}, After: after}).Body()
			far.Opened, far.Deadline, far.Expires = far.Opened.Add(time.Hour), far.Deadline.Add(time.Hour), far.Expires.Add(time.Hour)
			b.give(far)
		}
		time.Sleep(10 * second)
		b.claim(3601)
		next := b.stepOf(9, []int{ours}, nil)
		if vote := b.voteOn(next); vote != step.Switch {
			t.Fatalf("it votes %q:\n%s", vote, b.logged())
		}
		b.give(next)
		b.want(5*second, "trip=1", "")
	})
}
