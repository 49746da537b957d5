package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestWaitingReserveIsBarredByAnotherCountAndByNoMereHint(t *testing.T) {
	for count, closes := range map[float64]int{1: 1, 3: 0} {
		onBench(t, strings.Replace(reserve, `operations = "none"`, counterKey, 1), func(b *bench) {
			b.set("position", 1)
			b.with(func() { b.dark = "all" })
			time.Sleep(second)
			b.automatic("shed", "30")
			b.set("count", count)
			b.hint("count", field.Sample{})
			b.darken("all", 3*second)
			if time.Sleep(5 * second); len(b.sent()) != closes {
				t.Errorf("with a count of %v it has sent %q", count, b.sent())
			}
		})
	}
}

func TestBounceOfAContactIsInNoReportOrAlarm(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.rotate(ours)
		for _, position := range []float64{0, 1} {
			time.Sleep(110 * time.Millisecond)
			b.g.locked(b.g.look)
			b.with(func() { b.values["position"] = position })
		}
		b.want(time.Minute, "trip=1", "")
		undone := func(r *report.Report) bool { return r.Breakers[0].Order != nil && r.Breakers[0].Order.Undone }
		if strings.Contains(b.logged(), mismatched) {
			t.Error("it has paged")
		}
		b.with(func() {
			if len(b.mail["chief"]) == 0 || slices.ContainsFunc(b.mail["chief"], undone) {
				t.Error("the trip is reported as undone, or not at all")
			}
		})
	})
}

func TestRestartForgetsNoLockoutThatBarsARotation(t *testing.T) {
	for lockout, closes := range map[float64]int{0: 1, 1: 0} {
		onBench(t, withTabledCounter(tabled), func(b *bench) {
			b.sign(func(f *manifest.Feeder) {
				f.Points = append(f.Points, manifest.Point{Key: "operations", Value: "count"})
			})
			first := b.stepOf(1, []int{ours}, nil)
			b.give(first)
			b.want(time.Minute, "trip=1", "")
			b.set("lockout", lockout)
			b.set("lockout", 0)
			time.Sleep(20 * second)
			b.restart(second)
			time.Sleep(5 * second)
			b.give(b.stepAfter(first, []int{theirs}, nil))
			if time.Sleep(5 * second); len(b.sent()) != closes {
				t.Errorf("after a lockout of %v it has sent %q", lockout, b.sent())
			}
		})
	}
}

func TestFileDiffersIfItsStageIsNotTheTables(t *testing.T) {
	for _, c := range []struct {
		tables, kw string
		differs    float64
	}{{dualUse, "30000", 0}, {dualUse, "25000", 0}, {dualUse, "60000", 1}, {dualUse, "10000", 1}, {tabled, "30000", 1}, {tabled + shedHead, "30000", 1}} {
		onBench(t, c.tables, func(b *bench) {
			b.sign(func(f *manifest.Feeder) { f.Points = append(f.Points, manifest.Point{Key: "stage_kw", Value: c.kw}) })
			if time.Sleep(second); b.g.countAlarms()["differs"] != c.differs {
				t.Errorf("with a stage of %s kW, its differences are %q", c.kw, b.g.differs)
			}
		})
	}
}

func TestOldRowOfAReservesQuestionIsNotTakenForATrip(t *testing.T) {
	for _, more := range []string{"", `, lockout = "lockout"`} {
		onBench(t, shedHead+"reserve = true\n"+`write = [{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "position"`+more+` }]`, func(b *bench) {
			if err := b.g.Check(); err == nil || !strings.Contains(err.Error(), "closes = true") {
				t.Errorf("check says %v", err)
			}
			b.with(func() { b.stuck = true })
			b.automatic("shed", "30")
			b.want(20*second, "trip=1", missed)
		})
	}
}

func TestBounceThatOnePollCatchesEndsNoPermitIfTheNextComesInTime(t *testing.T) {
	tooltest.Slow(t)
	for nextPoll, closes := range map[time.Duration]int{200 * time.Millisecond: 1, second: 1, 2500 * time.Millisecond: 0} {
		onBench(t, declared, func(b *bench) {
			b.automatic("shed", "30")
			time.Sleep(110 * time.Millisecond)
			b.g.locked(b.g.look)
			b.with(func() { b.values["position"] = 0 })
			time.Sleep(110 * time.Millisecond)
			b.g.locked(b.g.look)
			b.with(func() { b.values["position"], b.commands = 1, nil })
			b.silence("position", nextPoll)
			time.Sleep(time.Minute)
			b.order("restore", "restore")
			if time.Sleep(5 * second); len(b.sent()) != closes {
				t.Errorf("with the next poll after %v it has sent %q", nextPoll, b.sent())
			}
		})
	}
}
