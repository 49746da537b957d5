package gateway

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// withTie has a second breaker, which 60 MW opens too. The question "second" restores it alone.
var withTie = `
	point.tie = { device = "rtu", at = "tie" }
	[breaker.tie]
	operations = "none"
	device = "rtu"
	trip = { at = "tie-trip", value = 1 }
	close = { at = "tie-shut", value = 1 }
	lockout = "lockout"
	position = { point = "tie", open = 1, closed = 0 }
` + strings.Replace(declared, "at_least = 30 }", `at_least = 30 }, { breaker = "tie", at_least = 60 }`, 1) +
	strings.NewReplacer("question.restore", "question.second", `"2s"`, `"8s"`).Replace(restoreHead) + `close = [{ breaker = "tie", when = "restore" }]`

func tablesBefore(tables, text string) string {
	before, _, _ := strings.Cut(tables, text)
	return before
}

func onBenchWithTie(t *testing.T, tables string, story func(*bench)) {
	t.Helper()
	onBench(t, tables, func(b *bench) {
		b.with(func() {
			b.witness = func(s *site, at string, _ field.Command) {
				if strings.HasPrefix(at, "tie-") && !s.lost {
					b.values["tie"] = flag(at == "tie-trip")
				}
			}
		})
		story(b)
	})
}

// wantSorted is want for several outputs, whose commands leave in any sequence. No alarm may stand.
func (b *bench) wantSorted(after time.Duration, commands string) {
	b.t.Helper()
	time.Sleep(after)
	synctest.Wait()
	b.with(func() { slices.Sort(b.commands) })
	b.want(0, commands, "")
}

func TestOperatorsPartialRestoreFreesNoOtherBreaker(t *testing.T) {
	onBenchWithTie(t, withTie, func(b *bench) {
		b.order("shed", "60")
		b.wantSorted(second, "tie-trip=1 trip=1")
		b.order("second", "restore")
		b.want(5*second, "tie-shut=1", "")
		b.automatic("shed", "60")
		b.want(time.Minute, "tie-trip=1", "")
		b.automatic("second", "restore")
		b.automatic("restore", "restore")
		b.want(5*second, "tie-shut=1", heldBack)
	})
}

func TestOperatorsRestoreOfATieEndsNoShedOfAFeeder(t *testing.T) {
	tooltest.Slow(t)
	tables := tablesBefore(withTie, "[question.restore]") + `
		[question.restore]
		restores = "shed"
		options = ["feeder", "tie", "hold"]
		otherwise = "hold"
		close = [{ breaker = "feeder", when = "feeder" }, { breaker = "tie", when = "tie" }]`
	onBenchWithTie(t, tables, func(b *bench) {
		restoreFeeder := func() {
			o := b.outcome("", "restore", "feeder")
			o.ID += "0"
			b.give(o)
		}
		b.order("shed", "60")
		b.wantSorted(second, "tie-trip=1 trip=1")
		b.order("restore", "tie")
		b.want(time.Minute, "tie-shut=1", "")
		restoreFeeder()
		b.want(time.Minute, "", heldBack)
		b.order("restore", "feeder")
		b.want(5*second, "shut=1", "")
		b.shed("trip=1")
		restoreFeeder()
		b.want(5*second, "shut=1", "")
	})
}

func TestPartialRestoreEndsTheWatchOfNoOtherBreaker(t *testing.T) {
	elsewhere := tablesBefore(withTie, `close = [{ breaker = "tie"`) // Another gateway closes the tie.
	for tables, commands := range map[string]string{withTie: "tie-shut=1", elsewhere: ""} {
		onBenchWithTie(t, tables, func(b *bench) {
			b.order("shed", "60")
			b.wantSorted(5*second, "tie-trip=1 trip=1")
			b.order("second", "restore")
			b.want(5*second, commands, "")
			b.set("position", 0)
			b.want(5*second, "", mismatched)
		})
	}
}

func TestOrderThatIsOvertakenByOneForAnotherBreakerIsMissedAndNotSent(t *testing.T) {
	onBenchWithTie(t, withTie, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "30")
		b.order("second", "restore")
		b.with(func() { b.answer = nil })
		b.want(5*second, "", missed)
	})
}

func TestSmallerShedClearsNoAlarmOfAMissedRestore(t *testing.T) {
	tooltest.Slow(t)
	both := strings.Replace(withTie, `when = "restore" }`, `when = "restore" }, { breaker = "tie", when = "restore" }`, 1)
	onBenchWithTie(t, tablesBefore(both, "[question.second]"), func(b *bench) {
		b.automatic("shed", "60")
		b.wantSorted(time.Minute, "tie-trip=1 trip=1")
		b.with(func() { b.answer = field.ErrNotSent })
		b.automatic("restore", "restore")
		b.want(time.Minute, "", missed)
		b.with(func() { b.answer = nil })
		b.set("position", 0)
		b.automatic("shed", "30")
		b.want(time.Minute, "trip=1", missed)
		b.restart(0)
		b.want(5*second, "", missed)
		b.set("tie", 0)
		b.want(5*second, "", "")
	})
}

func TestEachQuestionThatRestoresIsProposedOnce(t *testing.T) {
	onBenchWithTie(t, withTie, func(b *bench) {
		b.automatic("shed", "60")
		b.wantAsked(6*second, "restore")
		b.automatic("restore", "restore")
		b.wantAsked(5*second, "second")
		b.automatic("second", "restore")
		b.wantAsked(time.Minute, "")
		b.wantSorted(0, "shut=1 tie-shut=1 tie-trip=1 trip=1")
	})
}
