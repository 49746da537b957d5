package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestConflictIsReportedForLongEnoughToBeScraped(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		for _, order := range [][3]string{{"main", "shed", "30"}, {"south", "restore", "restore"}} {
			time.Sleep(second)
			o := b.outcome("dispatcher", order[1], order[2])
			o.Authority, o.Expires = order[0], o.Opened.Add(2*second)
			b.give(o)
		}
		b.want(25*second, "trip=1 shut=1", conflicting)
		b.want(10*second, "", "")
	})
}

func TestCloseThatExpiresWhileItWaitsIsLoggedAsUnfinished(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.set("position", 1)
		b.with(func() { b.cutOff = true })
		b.closeByHand("feeder")
		if b.want(2*validFor, "", heldBack); strings.Count(b.logged(), "order expired unfinished") != 1 {
			t.Errorf("the log is:\n%s", b.logged())
		}
	})
}

func TestTripThatGetsAnOddAnswerCountsAsAnswered(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.answer, b.stuck, b.dark = field.ErrOddAnswer, true, "position" })
		time.Sleep(3 * second)
		b.order("shed", "30")
		b.want(time.Minute, "trip=1", missed)
		b.restart(0)
		b.want(time.Minute, "", missed)
		b.with(func() { b.values["position"], b.dark = 1, "" })
		if b.want(2*second, "", ""); !strings.Contains(b.logged(), "may have been carried out after its expiry") {
			t.Errorf("nothing says that it came late:\n%s", b.logged())
		}
	})
}

func TestContactThatTheDeviceRefusesToReadPages(t *testing.T) {
	for _, tables := range []string{declared, oldContact} {
		onBench(t, tables, func(b *bench) {
			b.with(func() {
				report := b.reports["position"]
				b.reports["position"] = func(field.Sample) { report(field.Sample{Err: field.ErrWriteOnly}) }
			})
			time.Sleep(second)
			b.order("shed", "30")
			b.want(10*second, "trip=1", missed)
		})
	}
}
