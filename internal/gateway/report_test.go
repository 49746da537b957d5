package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (s *site) mailTo(reader string) (reports []*report.Report) {
	s.with(func() { reports = s.mail[reader] })
	return reports
}

func (s *site) lastReport(reader string) *report.Report {
	s.t.Helper()
	reports := s.mailTo(reader)
	if len(reports) == 0 {
		s.t.Fatalf("%s has had no report", reader)
	}
	return reports[len(reports)-1]
}

func TestReportGivesTheOrderAndTheLoadBeforeAndAfter(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		onTable(t, tabled, func(b *bench) {
			b.with(func() { b.stuck = stuck })
			b.set("mw", 4.2)
			b.rotate(ours)
			time.Sleep(3 * second)
			b.set("mw", 4.2*flag(stuck))
			r := b.lastReport("chief")
			got, want := r.Breakers[0], report.Breaker{Position: report.Open, Permit: true, Order: &report.Order{Stage: report.Done}}
			if stuck {
				want = report.Breaker{Position: report.Closed, Alarm: missed, Order: &report.Order{Stage: report.Sent}}
			}
			if got.Position != want.Position || got.Permit != want.Permit || got.Alarm != want.Alarm || !got.Hold || *got.MW != 4.2*flag(stuck) {
				t.Errorf("stuck: %v, and it reports %+v", stuck, got)
			}
			if o := got.Order; o.Stage != want.Order.Stage || o.Slot != 1 || o.Before != report.Closed || *o.MWBefore != 4.2 || r.Steps["main"] != 1 {
				t.Errorf("stuck: %v, and it reports the order as %+v", stuck, o)
			}
		})
	}
}

func TestReportComesForEveryStepAndEveryMinuteAndNotForTheDriftOfALoad(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		for i := range 300 {
			b.set("mw", float64(i%7))
		}
		if n := len(b.mailTo("chief")); n != 2 {
			t.Errorf("%d reports in 90 s", n)
		}
		b.rotate(theirs)
		if time.Sleep(reportGap); b.lastReport("chief").Steps["main"] != 1 {
			t.Error("a step for others' feeders is not answered")
		}
	})
}

func TestHoldIsAcknowledgedToItsOperatorOnlyOnceItIsOnDisk(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, "", func(b *bench) {
		s := b.addSite(strings.Replace(stationTables, meshKeys, meshKeys+`, report_to = ["centre"]`, 1) + declared)
		b.site = s
		b.with(func() { s.diskError = errFull })
		b.order("shed", "30")
		for _, stored := range []bool{false, true} {
			time.Sleep(3 * second)
			for _, reader := range []string{"dispatcher", "centre"} {
				if r := s.lastReport(reader); r.Breakers[0].Hold != stored || (r.Orders["main"] == 1) != stored || r.Breakers[0].Position != report.Open {
					t.Errorf("stored: %v, and %s is told %+v", stored, reader, r)
				}
			}
			b.with(func() { s.diskError = nil })
		}
		had := len(s.mailTo("dispatcher"))
		if time.Sleep(5 * time.Minute); len(s.mailTo("dispatcher")) != had {
			t.Error("the operator gets reports for ever")
		}
	})
}

func TestOperatorLearnsOfAStuckBreakerThoughANewerOrderHasCome(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.stuck = true })
		b.order("shed", "30")
		time.Sleep(second)
		b.automatic("shed", "60")
		time.Sleep(2 * second)
		got := b.lastReport("dispatcher").Breakers[0]
		if part := got.PartIn("main", 1); got.Order.Slot != 2 || part == nil || part.Wants != report.Open || got.Position != report.Closed {
			t.Errorf("it reports %+v, with the part %+v", got, part)
		}
	})
}

func TestOperatorLearnsOfALevelThatIsHeldBack(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.order("shed", "60")
		b.want(3*second, "mw=60", "")
		if unset := b.lastReport("dispatcher").Unset; len(unset) > 0 {
			t.Errorf("it is set, and reported as %v", unset)
		}
		b.set("lockout", 1)
		b.order("shed", "10")
		if time.Sleep(3 * second); len(b.lastReport("dispatcher").Unset) != 1 {
			t.Error("the report does not name it")
		}
	})
}

func TestGatewayThatHasAFeederOffReportsAsOftenAsItPromises(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		for range 60 {
			time.Sleep(second)
			if r := b.lastReport("chief"); !r.Sheds || time.Since(r.Sent) > report.EveryInAShed+second {
				t.Fatalf("its last report is %v old: %+v", time.Since(r.Sent), r)
			}
		}
	})
}

func TestDispatcherIsAnsweredThoughTheGatewayLacksItsQuestion(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		o := b.stepOf(1, nil, nil)
		o.ID, o.Body = "work-7", []byte("open-tie")
		b.g.locked(func() { b.g.mesh.Operators = []string{"chief"} })
		time.Sleep(second)
		b.g.noteStray(o)
		if time.Sleep(2 * second); b.lastReport("chief").Orders["main"] != o.Slot {
			t.Error("its report does not name the order")
		}
	})
}
