package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/verify"
)

// proposerTables is of a gateway that has no output.
var proposerTables = strings.Replace(breakerTables, "write =", "#", 1)

func TestMeterThatDropsAPollNowAndThenStillShowsTheCalm(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.automatic("breaker", "open")
		for range 6 {
			time.Sleep(8 * second)
			b.set("frequency", 0)
			time.Sleep(second / 4)
			b.set("frequency", 50)
		}
		b.set("frequency", 49)
		b.wantAsked(second, "breaker")
	})
}

func TestProposerThatCouldNotSeeTheCalmAsksInTheNextSag(t *testing.T) {
	onBench(t, proposerTables, func(b *bench) {
		b.set("frequency", 49)
		b.automatic("breaker", "open")
		b.wantAsked(time.Minute, "")
		b.restart() // A short gap hides no calm.
		b.wantAsked(time.Minute, "")
		b.set("frequency", 0)
		time.Sleep(time.Minute)
		b.set("frequency", 49)
		b.wantAsked(second, "breaker")
		b.automatic("breaker", "open")
		b.wantAsked(time.Minute, "")
	})
}

func TestGatewayWithAFrozenMeterLearnsOfTheCalmFromTheNextProposal(t *testing.T) {
	var ids []string
	story := func(b *bench, calm float64, id func(int) string) {
		for i, frequency := range []float64{49, calm, 49} {
			b.set("frequency", frequency)
			time.Sleep(time.Minute)
			o := b.outcome("breaker", "open", false)
			o.ID = id(i)
			b.set("frequency", 49)
			b.give(o)
		}
	}
	onBench(t, proposerTables, func(b *bench) {
		story(b, 50, func(int) string {
			ids = append(ids, b.g.idFor(b.g.questions["breaker"]))
			return ids[len(ids)-1]
		})
	})
	onBench(t, strings.Replace(breakerTables, `"a"`, `"trip"`, 1), func(b *bench) {
		story(b, 49, func(i int) string { return ids[i] })
		b.want(time.Minute, "trip=1 trip=1", missed)
	})
}

func TestEachQuestionThatRestoresIsProposedOnce(t *testing.T) {
	onBench(t, restoreTables+`
		[question.second]
		restores = "shed"
		point = "frequency"
		options = ["restore", "hold"]
		vote = [{ above = 49.9, choose = "restore" }]
		otherwise = "hold"
		propose = { above = 49.9, for = "8s" }
		write = [{ device = "rtu", at = "b", when = "restore", value = 0, lockout = "lockout" }]
	`, func(b *bench) {
		b.automatic("shed", "60")
		b.wantAsked(6*second, "restore")
		b.automatic("restore", "restore")
		b.wantAsked(3*second, "second")
		b.automatic("second", "restore")
		b.wantAsked(time.Minute, "")
		b.want(0, "a=0 a=1 b=0 b=1 topic=60", unconfirmed)
	})
}

// Each burst of orders comes at the very moment of a look that finds the last event over.
func TestOrderThatComesDuringALookIsNotTakenForOver(t *testing.T) {
	onBench(t, strings.Replace(proposerTables, "propose = { below = 49.5 }", `propose = { below = 49.5, clear_for = "50ms" }`, 1), func(b *bench) {
		for range 100 {
			time.Sleep(4 * lookEvery)
			for range 20 {
				o := b.outcome("breaker", "open", false)
				b.g.enter([]*verify.Outcome{o})
			}
			synctest.Wait()
			b.g.locked(func() {
				for _, o := range b.g.ledger.Orders {
					if o.Cleared && o.Opened.Equal(time.Now()) {
						b.t.Fatalf("the event of slot %d is over as soon as it has begun", o.Slot)
					}
				}
			})
		}
	})
}
