package gateway

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (b *bench) wantMover(want switchgear.Hand) {
	b.t.Helper()
	var got switchgear.Hand
	if b.g.locked(func() { got = b.g.outputs[0].Mover.By }); got != want {
		b.t.Fatalf("it was moved by %q, want %q", got, want)
	}
}

// closeReserve has a sag close the reserve, and then ends that sag.
func (b *bench) closeReserve() {
	b.t.Helper()
	b.set("position", 1)
	b.set("frequency", 49.3)
	b.automatic("shed", "30")
	b.want(5*second, "shut=1", "")
	b.set("frequency", 50)
	time.Sleep(validFor)
}

func TestRestoreOpensOnlyAReserveThatAShedHasClosed(t *testing.T) {
	tooltest.Slow(t)
	countedReserve := strings.Replace(reserve, `operations = "none"`, "operations = 'count'", 1)
	for name, c := range map[string]struct {
		tables           string
		meanwhile        func(*bench)
		commands, alarms string
	}{
		"nothing":                    {reserve, func(*bench) {}, "trip=1", ""},
		"a brief restart":            {reserve, func(b *bench) { b.restart(2 * second) }, "trip=1", ""},
		"a dead line, and a counter": {countedReserve, func(b *bench) { b.darken("all", time.Minute) }, "trip=1", ""},
		"a dead line":                {reserve, func(b *bench) { b.darken("all", time.Minute) }, "", heldBack},
		"a lost state":               {reserve, (*bench).replace, "", heldBack},
		"a close by name":            {reserve, func(b *bench) { b.closeByHand("feeder") }, "", ""},
		"SCADA": {reserve, func(b *bench) {
			b.set("position", 1)
			b.set("position", 0)
		}, "", ""},
		"two moves between polls": {countedReserve, func(b *bench) { b.with(func() { b.values["count"] += 2 }) }, "", heldBack},
	} {
		for _, proposer := range []string{"", "dispatcher"} {
			t.Run(name+"/"+proposer, func(t *testing.T) {
				onBench(t, c.tables, func(b *bench) {
					b.closeReserve()
					c.meanwhile(b)
					time.Sleep(3 * second)
					b.give(b.outcome(proposer, "restore", "restore"))
					b.want(5*second, c.commands, c.alarms)
				})
			})
		}
	}
}

func TestTieThatAPersonHasClosedOutlastsASagAndItsRestore(t *testing.T) {
	onBench(t, reserve, func(b *bench) {
		b.set("position", 1)
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", "")
		b.automatic("shed", "30")
		b.want(validFor+second, "", "")
		b.automatic("restore", "restore")
		b.want(5*second, "", "")
		b.wantMover(switchgear.ByName)
	})
}

func TestResumeOpensNoReserve(t *testing.T) {
	onTable(t, strings.Replace(reserve, breakerTable, tabled, 1), func(b *bench) {
		b.closeReserve()
		b.standDown()
		time.Sleep(second)
		b.resume()
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.order("restore", "restore")
		b.want(5*second, "trip=1", "")
		b.wantMover(switchgear.ByRestore)
		if b.g.countAlarms()["holds"] > 0 {
			t.Error("a reserve at rest counts as held")
		}
	})
}

func TestCloseByNameThatNeverLeftFreesNothing(t *testing.T) {
	for name, hold := range map[string]func(*bench){"a step": (*bench).turnOff, "an operator": func(b *bench) {
		b.order("shed", "30")
		b.want(time.Minute, "trip=1", "")
	}} {
		t.Run(name, func(t *testing.T) {
			onTable(t, dualUse, func(b *bench) {
				hold(b)
				b.set("frequency", 49.3)
				b.closeByHand("feeder")
				time.Sleep(validFor + second)
				b.automatic("shed", "30")
				b.set("frequency", 50)
				time.Sleep(validFor + second)
				b.automatic("restore", "restore")
				if time.Sleep(5 * second); len(b.sent()) > 0 {
					t.Errorf("it has sent %q", b.sent())
				}
			})
		})
	}
}

func TestOrderTripsNoBreakerThatAPersonHasClosedSinceItBegan(t *testing.T) {
	for name, closeIt := range map[string]func(*bench){
		"watched": func(b *bench) { b.set("position", 0) },
		"while the gateway is down": func(b *bench) {
			b.stop()
			b.set("position", 0)
			b.restart(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tabled, func(b *bench) {
				first := b.stepOf(1, []int{ours}, nil)
				b.give(first)
				b.want(15*second, "trip=1", "")
				b.wantMover(switchgear.ByStep)
				closeIt(b)
				time.Sleep(5 * second)
				b.wantMover(switchgear.ByOther)
				b.give(b.stepAfter(first, []int{ours}, nil))
				b.want(5*second, "", heldBack)
				b.give(b.stepOf(2, []int{ours}, nil))
				b.want(5*second, "trip=1", "")
			})
		})
	}
}

func TestSecondCountJustAfterATripEndsThePermit(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.automatic("shed", "30")
		time.Sleep(second)
		b.with(func() { b.values["count"]++ })
		b.want(validFor, "trip=1", "")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestCloseOntoAFaultIsNotCalledNoMove(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.set("position", 1)
		b.with(func() { b.stuck, b.witness = true, func(*site, string, field.Command) { b.values["count"] += 2 } })
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", missed)
		b.g.locked(func() {
			if why := b.g.outputs[0].logged.alarm.Why; !strings.Contains(why, "and is open again") {
				t.Error(why)
			}
		})
	})
}

func TestBreakerWhoseRowHasOtherPointsHasNoPositionAndIsOnlyShed(t *testing.T) {
	rewire := func(b *bench, key string) {
		b.sign(func(f *manifest.Feeder) {
			f.Points[slices.IndexFunc(f.Points, func(p manifest.Point) bool { return p.Key == key })].Value = "a"
		})
	}
	onTable(t, dualUse, func(b *bench) {
		b.shed("trip=1")
		rewire(b, "lockout")
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
	})
	onTable(t, dualUse, func(b *bench) {
		rewire(b, "position")
		b.give(b.directiveOf(step.Directive{Do: step.Close, Feeders: []int{ours}}))
		b.want(5*second, "", heldBack)
		b.automatic("shed", "30")
		b.want(5*second, "trip=1", missed)
	})
}

func TestBreakerThatTheTableHasRenamedIsOnlyShed(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.sign(func(f *manifest.Feeder) { f.Name = "renamed" })
		b.shed("trip=1")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestRestoreLeavesAFeederThatAStepKeepsAgainAfterAFailedRelease(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.turnOff()
		b.with(func() { b.cutOff = true })
		b.renew()
		time.Sleep(time.Minute)
		b.with(func() { b.cutOff = false })
		b.renew(ours)
		b.order("restore", "restore")
		if time.Sleep(5 * second); len(b.sent()) > 0 {
			t.Fatalf("it has sent %q", b.sent())
		}
		b.renew()
		b.want(5*second, "shut=1", "")
	})
}

func TestRestoreThatADeadLineHasKeptFromAReserveIsProposedAgain(t *testing.T) {
	onBench(t, reserve, func(b *bench) {
		b.closeReserve()
		b.with(func() { b.answer = field.ErrNotSent })
		b.automatic("restore", "restore")
		time.Sleep(validFor - second)
		b.with(func() { b.asked = nil })
		b.wantAsked(5*second, "restore")
	})
}

func TestCountThatMovesAheadOfItsContactIsNoCloseOntoAFault(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.set("position", 1)
		b.with(func() { b.stuck, b.witness = true, func(*site, string, field.Command) { b.values["count"]++ } })
		b.closeByHand("feeder")
		time.Sleep(3 * second)
		b.with(func() { b.values["position"] = 0 })
		if b.want(5*second, "shut=1", ""); strings.Contains(b.logged(), "is open again") {
			t.Error(b.logged())
		}
	})
}

func TestPersonsCloseOutlastsAnEditOfTheBreakersPoints(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.set("position", 1)
		first := b.stepOf(1, []int{theirs}, nil)
		b.give(first)
		b.set("position", 0)
		b.shutDown()
		edited := strings.Replace(stationTables+tabled, `at = "lockout" }`, `at = "a" }`, 1)
		tooltest.Must(0, os.WriteFile(b.path, []byte(edited), 0o600))
		b.sign(func(f *manifest.Feeder) {
			f.Points[slices.IndexFunc(f.Points, func(p manifest.Point) bool { return p.Key == "lockout" })].Value = "a"
		})
		b.restart(second)
		b.give(b.stepAfter(first, []int{ours}, nil))
		b.want(5*second, "", heldBack)
	})
}

func TestTripThatLeftJustBeforeACrashIsStillTheOrders(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.rotate(ours)
		b.restart(second)
		time.Sleep(second)
		b.wantMover(switchgear.ByStep)
	})
}

func TestCrewsOpeningAfterACrashDoesNotPassForATripThatNeverLeft(t *testing.T) {
	for name, before := range map[string]func(*bench){
		"a refusal":   func(b *bench) { b.with(func() { b.answer = field.ErrRefused }) },
		"a dead line": func(b *bench) { b.with(func() { b.answer = field.ErrNotSent }) },
	} {
		for after := 300 * time.Millisecond; after < second; after += 130 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", after), func(t *testing.T) {
				onTable(t, tabled, func(b *bench) {
					before(b)
					b.rotate(ours)
					time.Sleep(after)
					b.stop()
					b.set("position", 1)
					b.restart(second)
					time.Sleep(second)
					b.wantMover(switchgear.UnknownHand)
				})
			})
		}
	}
}

func TestOnlyAStepsTripWaitsForAHungDiskAndOnlyUntilThatPages(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.diskDelay = time.Hour })
		b.rotate(ours)
		if b.want(slowSave+second/2, "trip=1", ""); b.g.disk.trouble() == nil {
			t.Error("the disk does not page")
		}
	})
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.diskDelay = time.Hour })
		b.automatic("shed", "30")
		b.want(0, "trip=1", "")
	})
}

func TestStepsTripWaitsForNoMoreThanTwoWritesOfASlowDisk(t *testing.T) {
	tooltest.ExpectFailure(t, "ZL1", `want "trip=1"`)
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.diskDelay = second })
		time.Sleep(5 * second)
		b.rotate(ours)
		b.want(2*second+second/2, "trip=1", "")
	})
}

func TestSagsTripDoesNotWaitBehindAStepsThatWaitsForTheDisk(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.with(func() { b.diskDelay = time.Hour })
		b.rotate(ours)
		b.automatic("shed", "30")
		b.want(0, "trip=1", "")
	})
}

// crashAtATrip lets no write end once the device has carried out a step's trip, and then restarts the gateway.
// The device gives firstAnswer for a second.
func crashAtATrip(t *testing.T, firstAnswer error, diskDelay time.Duration) {
	onTable(t, tabled, func(b *bench) {
		tripped := make(chan struct{})
		b.with(func() {
			b.answer, b.diskDelay = firstAnswer, diskDelay
			b.witness = func(s *site, _ string, _ field.Command) { s.diskDelay = time.Hour; close(tripped) }
		})
		if b.rotate(ours); firstAnswer != nil {
			time.Sleep(second)
		}
		b.with(func() { b.answer = nil })
		<-tripped
		b.stop()
		b.with(func() { b.diskDelay, b.witness = 0, nil })
		b.restart(second)
		time.Sleep(second)
		b.wantMover(switchgear.ByStep)
	})
}

func TestFirstTryIsOnRecordBeforeItLeaves(t *testing.T) { crashAtATrip(t, nil, 0) }

func TestSecondTryIsOnRecordBeforeItLeaves(t *testing.T) { crashAtATrip(t, field.ErrRefused, 0) }

func TestTryOnALineThatIsBackIsOnRecordBeforeItLeaves(t *testing.T) {
	crashAtATrip(t, field.ErrNotSent, 0)
}

func TestTripIsOnRecordBeforeItLeavesThoughTheDiskIsSlow(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, second, slowSave - 100*time.Millisecond} {
		crashAtATrip(t, nil, delay)
	}
}

func TestTripIsTheOrdersAfterACrashThoughTheDiskHasFailed(t *testing.T) {
	tooltest.ExpectFailure(t, "LW3", "it was moved by")
	crashAtATrip(t, nil, time.Hour)
}
