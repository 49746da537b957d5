package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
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
