package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestBreakerThatOthersCloseOnAnOrderPagesNobody(t *testing.T) {
	onBench(t, declared[:strings.LastIndex(declared, "close = [")], func(b *bench) {
		b.order("shed", "30")
		b.want(5*second, "trip=1", "")
		b.order("restore", "restore")
		b.set("position", 0)
		b.want(time.Minute, "", "")
	})
}

func TestAmountThatWasMissedInAnEventThatIsOverPagesNoLaterOne(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.automatic("shed", "60")
		b.want(time.Minute, "", missed)
		b.with(func() { b.answer = nil })
		b.automatic("shed", "30")
		b.want(5*second, "mw=30", "")
	})
}

func TestBreakerThatWasClosedByHandAfterADeepSagPagesNoLaterSmallerOne(t *testing.T) {
	onBench(t, strings.Replace(declared, "at_least = 30", "at_least = 60", 1), func(b *bench) {
		b.sag(48.5, "60")
		b.set("frequency", 49.7)
		b.want(time.Minute, "trip=1", "")
		b.set("position", 0)
		b.want(time.Minute, "", "")
		b.sag(49.3, "30")
		b.want(10*second, "", "")
	})
}
