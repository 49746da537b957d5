package gateway

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func (b *bench) withdraw() {
	o := b.stepOf(1, nil, nil)
	o.ID = step.Notes{Withdraws: true}.MotionID("w")
	b.give(o)
}

func TestNoBreakerClosesMerelyBecauseAStepLeavesItOut(t *testing.T) {
	tooltest.Slow(t)
	for name, leaveOut := range map[string]func(*bench) (alarms string){
		"the step only withdraws": func(b *bench) string { b.withdraw(); return heldBack },
		"its proposer knew nothing": func(b *bench) string {
			o := b.stepOf(2, nil, nil)
			o.Body = (&step.Step{Order: step.Order{Given: 2}}).Body()
			b.give(o)
			return ""
		},
		"it has left the table": func(b *bench) string {
			b.sign(func(f *manifest.Feeder) { f.Retired = true })
			b.renew()
			time.Sleep(time.Minute)
			return ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tabled, func(b *bench) {
				b.turnOff()
				alarms := leaveOut(b)
				b.renew()
				b.want(time.Minute, "", alarms)
				b.sign(func(*manifest.Feeder) {})
				b.releaseAnew(1)
				b.want(5*second, "shut=1", "")
			})
		})
	}
}

func TestReleaseThatWasMissedIsNotCarriedOutByALaterStep(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		b.save(b.stepOf(1, nil, nil))
		time.Sleep(time.Minute)
		renewal := b.stepOf(1, nil, nil)
		b.save(renewal)
		b.g.enter([]*verify.Outcome{renewal})
		b.want(time.Minute, "", missed)
	})
}

func TestStepThatOnlyWithdrawsEndsATrip(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.rotate(ours)
		time.Sleep(3 * second)
		b.withdraw()
		b.with(func() { b.answer = nil })
		b.want(time.Minute, "", "")
	})
}

func TestReportKeepsTheLoadFromBeforeTheTripOverARestartAndSaysWhoMovedTheBreaker(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.set("mw", 4.2)
		time.Sleep(second)
		tripped := time.Now()
		b.turnOff()
		b.set("mw", 0)
		b.restart(second)
		time.Sleep(5 * second)
		if o := b.lastReport("chief").Breakers[0].Order; o.Before != report.Closed || *o.MWBefore != 4.2 || o.Undone || o.Took.Sub(tripped).Abs() > second {
			t.Errorf("it reports %+v", o)
		}
		for _, position := range []float64{0, 1} {
			b.set("position", position)
			time.Sleep(second)
		}
		if o := b.lastReport("chief").Breakers[0].Order; !o.Undone {
			t.Errorf("after a crew's close and opening it reports %+v", o)
		}
	})
}

func TestGatewayAnswersARollCallAtOnce(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		time.Sleep(10 * second)
		call := b.stepOf(1, nil, nil)
		call.Body = []byte(step.RollCall)
		vote := b.voteOn(call)
		if time.Sleep(second); vote != step.Hold || b.lastReport("chief").Sent.Before(call.Opened) {
			t.Errorf("it votes %q, and its last report is of %v", vote, b.lastReport("chief").Sent)
		}
	})
}

func TestGatewaysRestoreLeavesOpenWhatAWithdrawnTripHasOpened(t *testing.T) {
	tooltest.Slow(t)
	for stuck, want := range map[bool][2]string{false: {"", "shut=1"}, true: {"shut=1", ""}} {
		onTable(t, dualUse, func(b *bench) {
			b.with(func() { b.stuck = stuck })
			b.rotate(ours)
			b.want(second, "trip=1", "")
			b.withdraw()
			b.renew(ours)
			time.Sleep(time.Minute)
			b.with(func() { b.stuck = false })
			b.shed(map[bool]string{true: "trip=1"}[stuck])
			b.automatic("restore", "restore")
			b.want(time.Minute, want[0], map[bool]string{false: heldBack}[stuck])
			b.releaseAnew(1)
			b.want(5*second, want[1], "")
		})
	}
}
