package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// hint gives the gateway an event of a point, between two polls.
func (s *site) hint(at string, event field.Sample) {
	event.Err, event.Moved = field.ErrNoNews, true
	s.with(func() { s.reports[at](event) })
}

func TestCloseOfABreakerThatIsClosedDoesNotAnswerItsNextTrip(t *testing.T) {
	onBench(t, seldomRead, func(b *bench) {
		b.with(func() { b.mute = "position" })
		b.closeByHand("feeder")
		b.set("position", 1)
		b.silence("position", second)
		b.want(5*second, "", heldBack)
		b.closeByHand("feeder")
		b.want(second, "shut=1", "")
	})
}

func TestAmountThatALevelHasAlreadyDoesNotUndoTheSitesNext(t *testing.T) {
	onBench(t, seldomReadLevel, func(b *bench) {
		b.set("mw", 30)
		b.with(func() { b.mute = "mw" })
		b.order("shed", "30")
		b.set("mw", 80)
		b.silence("mw", second)
		b.want(5*second, "", heldBack)
	})
}

func TestCloseThatWaitsIsBarredByAnySignThatItsBreakerHasMoved(t *testing.T) {
	for name, sign := range map[string]func(*bench){
		"event": func(b *bench) { b.hint("position", field.Sample{}) },
		"count": func(b *bench) { b.set("count", 3) },
		"none":  func(*bench) {},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, counted, func(b *bench) {
				b.set("position", 1)
				b.set("frequency", 0)
				b.closeByHand("feeder")
				time.Sleep(second)
				sign(b)
				if b.set("frequency", 50); name == "none" {
					b.want(5*second, "shut=1", "")
				} else {
					b.want(5*second, "", heldBack)
				}
			})
		})
	}
}

func TestNoKindOfCloseGoesByAnOldPosition(t *testing.T) {
	onBench(t, seldomRead, func(b *bench) {
		b.set("position", 1)
		b.with(func() { b.mute = "position" })
		time.Sleep(5 * second)
		b.closeByHand("feeder")
		b.want(5*second, "", heldBack)
		b.silence("position", 0)
		b.want(second, "shut=1", "")
	})
	onBench(t, seldomReadLevel, func(b *bench) {
		b.shed("mw=30")
		b.with(func() { b.mute, b.values["mw"] = "mw", 80 })
		time.Sleep(5 * second)
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestContactAndLockoutThatReportOutOfStepAllowARestore(t *testing.T) {
	tables := `point.seldom = { device = "rtu", at = "lockout", max_age = "1h" }` + "\n" + strings.Replace(seldomRead, `lockout = "lockout"`, `lockout = "seldom"`, 1)
	onBench(t, tables, func(b *bench) {
		b.shed("trip=1")
		var position, lockout func(field.Sample)
		b.with(func() {
			position, lockout = b.reports["position"], b.reports["lockout"]
			b.mute, b.reports["lockout"] = "position", func(field.Sample) {}
		})
		time.Sleep(4 * second)
		b.automatic("restore", "restore")
		time.Sleep(2 * second)
		position(field.Sample{Value: 1, Taken: time.Now()})
		b.want(3*second, "", heldBack)
		lockout(field.Sample{Taken: time.Now()})
		b.silence("position", second)
		if sent := b.sent(); len(sent) != 1 || sent[0] != "shut=1" {
			t.Fatalf("it has sent %q", sent)
		}
	})
}

func TestReserveThatWaitsIsBarredByAnEventAndNotByItsDevicesRestart(t *testing.T) {
	for was, want := range map[*float64][2]string{new(0.0): {"", heldBack}, nil: {"shut=1", ""}} {
		onBench(t, reserve, func(b *bench) {
			b.set("position", 1)
			b.with(func() { b.dark = "lockout" })
			b.set("frequency", 49.3)
			b.automatic("shed", "30")
			time.Sleep(second)
			b.hint("position", field.Sample{Was: was})
			b.darken("lockout", second)
			b.want(5*second, want[0], want[1])
		})
	}
}
