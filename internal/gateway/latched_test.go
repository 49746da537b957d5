package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// onHeldCoil starts with a latched coil that still holds an earlier shed, though a crew has closed the breaker.
func onHeldCoil(t *testing.T, story func(*bench)) {
	t.Helper()
	onBench(t, latched, func(b *bench) {
		b.order("shed", "30")
		b.want(time.Minute, "a=1", "")
		b.set("position", 0)
		story(b)
	})
}

func TestRepeatedShedIsNotConfirmedUntilItsOwnCommandIsAnswered(t *testing.T) {
	tooltest.Slow(t)
	for answer, commands := range map[error]string{field.ErrRefused: "a=1", errSilent: "a=1 a=1"} {
		onHeldCoil(t, func(b *bench) {
			b.with(func() { b.answer = answer })
			b.order("shed", "30")
			time.Sleep(second)
			b.with(func() { b.answer = nil })
			b.want(10*second, commands, "")
		})
	}
}

func TestAgentsOwnShedIsWrittenThoughItsLastIsStillInForce(t *testing.T) {
	onBench(t, latched, func(b *bench) {
		for range 2 {
			b.give(b.outcome("gateway", "shed", "30"))
			b.want(3*second, "a=1", "")
			b.set("position", 0)
		}
	})
}

func TestStandbyTakesNoEarlierShedForThatOfANewOrder(t *testing.T) {
	tooltest.Slow(t)
	for _, answer := range []error{field.ErrNotSent, errSilent} {
		onHeldCoil(t, func(b *bench) {
			standby := b.addSite(stationTables + latched)
			standby.g.enter(b.saved)
			time.Sleep(10 * second)
			b.with(func() { b.answer, b.lost = answer, true })
			b.order("shed", "30")
			time.Sleep(second)
			b.stop()
			standby.want(10*second, "a=1", "")
		})
	}
}

func TestRepeatedShedIsSentThoughTheFolderIsLost(t *testing.T) {
	onHeldCoil(t, func(b *bench) {
		b.stop()
		b.save(b.outcome("dispatcher", "shed", "30"))
		b.replace()
		b.want(5*second, "a=1", "")
	})
}

func TestGatewayThatWasDownThroughTheCalmWritesACoilThatStillHoldsTheLastShed(t *testing.T) {
	tooltest.Slow(t)
	for _, amounts := range [][]string{{"30"}, {"30", "60"}} {
		onBench(t, latched, func(b *bench) {
			b.sag(49.3, "30")
			b.want(5*second, "a=1", "")
			b.stop()
			time.Sleep(time.Minute)
			for _, amount := range amounts {
				o := b.outcome("", "shed", amount)
				o.ID = b.g.questions["shed"].newID(o.Slot, b.saved[0].Opened)
				b.save(o)
			}
			b.restart(second)
			b.want(5*second, "a=1", "")
			b.automatic("shed", "60")
			b.want(5*second, "", "")
		})
	}
}

func TestCloseByHandIsSentThoughTheCoilIsClearAlready(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, latched, func(b *bench) {
		standby := b.addRemote(latched)
		b.order("shed", "30")
		b.want(time.Minute, "a=1", "")
		b.closeByHand("feeder")
		b.want(time.Minute, "a=0", "")
		b.set("position", 1)
		b.closeByHand("feeder")
		b.want(time.Minute, "a=0", unconfirmed)
		standby.want(0, "", "")
		b.restart(0)
		b.want(time.Minute, "", unconfirmed)
	})
}

func TestOtherAgentsShedIsNotCalledDoneByAnEarlierCommandOfAPlainCoil(t *testing.T) {
	onBench(t, oldCoil, func(b *bench) {
		b.automatic("shed", "30")
		b.want(3*second, "a=1", "")
		b.set("position", 0)
		b.give(b.outcome("gateway", "shed", "30"))
		b.want(5*second, "", heldBack)
	})
}
