package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

var topicTables = strings.Replace(shedTables, "write =", `write = [{ device = "rtu", at = "topic" }] #`, 1)

// writerIsAccepted stands for the writer of the topic on the same machine, as its command leaves and is accepted.
func (b *bench) writerIsAccepted(o *verify.Outcome) {
	b.writerSends("topic", o)
	b.remember(b.g.markOf("topic")+acceptedMark, o.Opened)
}

// standByAt60 leaves a standby whose writer has sent 60, by an order that has expired.
func (b *bench) standByAt60() {
	b.with(func() { b.twin = true })
	b.restart()
	shed := b.after("shed", "60", true)
	b.give(shed)
	b.writerIsAccepted(shed)
	time.Sleep(2 * validFor)
}

// wantNextSag ends the writer, and compares what comes of a proposal of 30.
func (b *bench) wantNextSag(commands, alarms string) {
	b.t.Helper()
	time.Sleep(2 * validFor)
	b.with(func() { b.twin = false })
	time.Sleep(10 * second)
	b.automatic("shed", "30")
	b.want(10*second, commands, alarms)
}

func TestRestartedStandbyKnowsThatItsWriterHasLoweredAnAmount(t *testing.T) {
	for _, boot := range []bool{false, true} {
		onBench(t, topicTables, func(b *bench) {
			b.standByAt60()
			less := b.after("shed", "10", true)
			b.give(less)
			time.Sleep(second)
			b.writerIsAccepted(less)
			if time.Sleep(6 * second); boot {
				b.marks.Clear()
			}
			b.restart()
			b.wantNextSag("topic=30", unconfirmed)
		})
	}
}

func TestGatewayThatWasDownGoesByALowerAmountOnlyIfThatWasAcceptedLast(t *testing.T) {
	for name, c := range map[string]struct {
		writer           func(*bench, *verify.Outcome)
		commands, alarms string
	}{
		"accepted":     {(*bench).writerIsAccepted, "topic=30", unconfirmed},
		"never sent":   {func(*bench, *verify.Outcome) {}, "", heldBack},
		"not answered": {func(b *bench, less *verify.Outcome) { b.writerSends("topic", less) }, "", heldBack},
		"followed by an unknown order": {func(b *bench, less *verify.Outcome) {
			b.writerIsAccepted(less)
			b.writerSends("topic", b.after("shed", "60", true))
		}, "", heldBack},
	} {
		for _, down := range []time.Duration{second, 2 * validFor, 2 * watchFor} {
			for _, writerStays := range []bool{true, false} {
				t.Run(name, func(t *testing.T) {
					onBench(t, topicTables, func(b *bench) {
						b.standByAt60()
						b.stop()
						less := b.after("shed", "10", true)
						c.writer(b, less)
						time.Sleep(down)
						b.with(func() { b.twin, b.told["topic"] = writerStays, false })
						b.start()
						b.give(less)
						b.wantNextSag(c.commands, c.alarms)
					})
				})
			}
		}
	}
}

func TestStandbyTakesNoLowerAmountToStandThatTheDeviceHasNotAccepted(t *testing.T) {
	onBench(t, topicTables, func(b *bench) {
		b.standByAt60()
		less := b.after("shed", "10", true)
		b.give(less)
		b.writerSends("topic", less)
		b.wantNextSag("", heldBack)
	})
}

func TestWriterMarksOnlyACommandThatIsAccepted(t *testing.T) {
	for answer, want := range map[error]bool{nil: true, field.ErrRefused: false, field.ErrFailed: false, errSilent: false} {
		onBench(t, topicTables, func(b *bench) {
			b.with(func() { b.answer = answer })
			shed := b.after("shed", "60", true)
			b.give(shed)
			if got := b.g.markedAs(acceptedMark, b.g.outputs[0]); got.Equal(shed.Opened) != want || !got.After(time.Unix(0, 0)) {
				t.Errorf("with the answer %v, the mark is %v", answer, got)
			}
		})
	}
}

func TestAcceptedAmountCountsNoLongerOnceAnOlderOrderForMoreHasFollowedIt(t *testing.T) {
	onBench(t, topicTables, func(b *bench) {
		more := b.after("shed", "60", false)
		b.give(b.after("shed", "30", false))
		b.want(second, "topic=30", unconfirmed)
		b.give(more)
		b.want(2*validFor, "topic=60", unconfirmed)
		b.stop()
		// Another gateway's ledger may lack the older order.
		b.g.ledger.Orders = b.g.ledger.Orders[1:]
		tooltest.Must(0, b.g.ledger.save())
		b.start()
		time.Sleep(10 * second)
		b.automatic("shed", "40")
		b.want(10*second, "", heldBack)
	})
}

func TestAcceptedAmountCountsNoLongerOnceAWriterThatMarksNothingMayHaveSentMore(t *testing.T) {
	onBench(t, topicTables, func(b *bench) {
		b.order("shed", "10")
		b.want(2*validFor, "topic=10", unconfirmed)
		b.with(func() { b.twin, b.twinIsOld = true, true })
		b.restart()
		b.give(b.after("shed", "60", true))
		time.Sleep(second)
		b.restart()
		b.wantNextSag("", heldBack)
	})
}

func TestStandbyDoesNotPageAfterATakeoverForACommandThatWasAccepted(t *testing.T) {
	for _, restart := range []bool{false, true} {
		onBench(t, topicTables, func(b *bench) {
			b.standByAt60()
			shed := b.after("shed", "70", true)
			if b.give(shed); restart {
				b.restart()
			}
			b.writerIsAccepted(shed)
			b.want(4*second, "", unconfirmed)
			b.with(func() { b.twin = false })
			b.want(10*second, "", unconfirmed)
		})
	}
}
