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
