package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (b *bench) reported() (its report.Breaker) {
	b.g.locked(func() { its = b.g.report().Breakers[0] })
	return its
}

func TestReportSaysWhichOrdersCouldNotCloseABreakerAndWhoHasMovedIt(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		want := func(noOrder, onlyANewOne bool) {
			t.Helper()
			time.Sleep(5 * second)
			if r := b.reported(); r.CannotClose != "" != noOrder || r.NeedsNewOrder != "" != onlyANewOne || !r.OpenedBy("step") {
				t.Fatalf("it reports %+v", r)
			}
		}
		b.turnOff()
		want(false, false)
		b.set("lockout", 1)
		want(true, false)
		b.set("lockout", 0)
		want(false, true)
		b.give(b.stepOf(2, nil, []int{ours}))
		want(false, false)
		before := time.Now()
		b.set("position", 0)
		if time.Sleep(2 * second); !new(b.reported()).ClosedByAPerson(before) {
			t.Errorf("it reports %+v", b.reported().Mover)
		}
	})
}

// onMovedReserve begins a story once the bench's reserve has been opened by name in another authority, and has come to its own.
func onMovedReserve(t *testing.T, story func(*bench)) {
	reserve := tabled + strings.Replace(shedHead, "local = false", "local = true\nreserve = true", 1) + `close = [{ breaker = "feeder", at_least = 30 }]`
	onTable(t, reserve, func(b *bench) {
		row := *b.Feeders().Feeder(ours)
		south := func(feeders ...manifest.Feeder) {
			b.g.locked(func() {
				b.g.sources[1] = dispatched{southern{b.site}, step.NewTable(&manifest.Body{
					Hosts: []manifest.Host{{Name: "centre"}}, Agents: []manifest.Agent{{Name: "chief"}, {Name: "site"}, {Name: "remote"}},
					Authorities: []manifest.Authority{{Name: "south"}}, Grants: []manifest.Grant{{LimitKW: 30_000, AloneKW: 30_000}}, Feeders: feeders,
				}, "south")}
			})
		}
		b.set("position", 1)
		b.sign(func(f *manifest.Feeder) { f.Authority = 1 })
		south(row)
		opening := b.directiveOf(step.Directive{Do: step.Open, Feeders: []int{ours}})
		opening.Authority = "south"
		b.give(opening)
		time.Sleep(2 * validFor)
		south()
		b.sign(func(*manifest.Feeder) {})
		story(b)
	})
}

func TestBreakerThatIsOpenByNameStaysSoInAnotherAuthorityUntilItIsClosedThere(t *testing.T) {
	tooltest.Slow(t)
	onMovedReserve(t, func(b *bench) {
		b.automatic("shed", "30")
		if time.Sleep(validFor + second); len(b.sent()) > 0 {
			t.Fatalf("it has sent %q", b.sent())
		}
		b.byName(step.Close)
		time.Sleep(15 * second)
		words := b.closedWords()
		if !slices.Contains(b.sent(), "shut=1") || len(words) != 1 {
			t.Fatalf("it has sent %q, and gives the words %v", b.sent(), words)
		}
		b.give(b.directiveOf(step.Directive{Do: step.Closed, Words: words}))
		if time.Sleep(second); len(b.board().Opened) > 0 || b.reported().OtherShed {
			t.Errorf("it is still held: %+v", b.board())
		}
	})
}

func TestClosedBreakerIsNotCalledUnclosableForAPassingDoubt(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.pastUnread = true })
		b.replace()
		if time.Sleep(2 * second); b.reported().Position != report.Closed || b.reported().CannotClose != "" {
			t.Errorf("it reports %+v", b.reported())
		}
	})
}

func TestBreakerThatIsOpenByNameStaysSoAtAGatewayThatLosesItsStateAndItsOldAuthority(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "ID2b", "it has sent")
	onMovedReserve(t, func(b *bench) {
		b.forget()
		b.with(func() { b.past = nil })
		b.replace()
		time.Sleep(20 * second)
		b.automatic("shed", "30")
		if time.Sleep(validFor + second); len(b.sent()) > 0 {
			t.Errorf("it has sent %q", b.sent())
		}
	})
}

func TestInheritedHoldTripsNothingAndOutlastsALostState(t *testing.T) {
	tooltest.Slow(t)
	onMovedReserve(t, func(b *bench) {
		b.forget()
		b.with(func() { b.past = nil })
		b.byName(step.Inherited)
		b.replace()
		time.Sleep(20 * second)
		b.automatic("shed", "30")
		if time.Sleep(validFor + second); len(b.sent()) > 0 {
			t.Fatalf("it has sent %q", b.sent())
		}
		b.byName(step.Close)
		if time.Sleep(15 * second); !slices.Equal(b.sent(), []string{"shut=1"}) || len(b.closedWords()) != 1 {
			t.Errorf("it has sent %q, and gives the words %v", b.sent(), b.closedWords())
		}
	})
	onTable(t, tabled, func(b *bench) {
		b.byName(step.Inherited)
		b.want(validFor, "", "")
	})
}

func TestInheritedHoldEndsOnceACrewHasClosedTheBreaker(t *testing.T) {
	tooltest.Slow(t)
	onMovedReserve(t, func(b *bench) {
		b.byName(step.Inherited)
		if time.Sleep(5 * second); len(b.closedWords()) > 0 {
			t.Fatalf("of an open breaker it gives the words %v", b.closedWords())
		}
		b.set("position", 0)
		if time.Sleep(5 * second); len(b.sent()) > 0 || len(b.closedWords()) != 1 {
			t.Errorf("it has sent %q, and gives the words %v", b.sent(), b.closedWords())
		}
	})
}

func TestCloseByNameIsNotDoneAfterARestartWhileAnExpiredTripHasNeverShown(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.stuck = true })
		b.byName(step.Open)
		time.Sleep(step.ValidFor + 5*second)
		b.restart(second)
		b.byName(step.Close)
		if time.Sleep(20 * second); b.reported().Order.Stage == report.Done {
			t.Error("it is done")
		}
	})
}

func TestBreakerHasComeBackOnlyIfItOpensSoonAfterItsClose(t *testing.T) {
	for after, cameBack := range map[time.Duration]bool{3 * second: true, time.Minute: false} {
		onBench(t, counted, func(b *bench) {
			b.set("position", 1)
			b.closeByHand("feeder")
			b.want(after, "shut=1", "")
			b.set("position", 1)
			if o := b.reported().Order; o.CameBack != cameBack {
				t.Errorf("%v after its close it opens, and the report says %+v", after, o)
			}
		})
	}
}

func TestShedFeederIsCalledUnclosableWhileItsGatewaysDiskOrMeterFails(t *testing.T) {
	for name, fault := range map[string]func(*bench){
		"a full disk":  func(b *bench) { b.diskError = errFull },
		"a hung disk":  func(b *bench) { b.diskDelay = 5 * second },
		"a dead meter": func(b *bench) { b.values["frequency"] = 0 },
		"no orders":    func(b *bench) { b.g.shown.Store(&map[string]float64{"blind": 1}) },
	} {
		onTable(t, dualUse, func(b *bench) {
			b.rotate(ours)
			b.want(second, "trip=1", "")
			b.with(func() { fault(b) })
			if time.Sleep(5 * second); b.reported().CannotClose == "" {
				t.Errorf("with %s it reports %+v", name, b.reported())
			}
			b.with(func() { b.diskError, b.diskDelay, b.values["frequency"] = nil, 0, 50 })
			b.g.shown.Store(nil)
			if time.Sleep(4 * second); b.reported().CannotClose != "" {
				t.Errorf("after %s it reports %+v", name, b.reported())
			}
		})
	}
}

func TestCloseByNameIsNotReportedDoneOnAReadingFromBeforeProtectionCouldAct(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.set("position", 1)
		b.byName(step.Close)
		for tries := 0; b.reported().Position != report.Closed && tries < 100; tries++ {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(450 * time.Millisecond)
		b.with(func() { b.mute = "position" })
		time.Sleep(500 * time.Millisecond)
		if r := b.reported(); r.Position != report.Closed || r.Order.Stage != report.Sent {
			t.Errorf("it reads %s, and its close is %s", r.Position, r.Order.Stage)
		}
	})
}

func TestCloseByNameIsReportedDoneOnlyOnceItHasHeld(t *testing.T) {
	for _, opensAfter := range []time.Duration{150 * time.Millisecond, 600 * time.Millisecond, time.Hour} {
		onTable(t, tabled, func(b *bench) {
			b.set("position", 1)
			defer time.AfterFunc(opensAfter, func() { b.with(func() { b.move("position", 1) }) }).Stop()
			b.byName(step.Close)
			done := false
			for range 60 {
				time.Sleep(50 * time.Millisecond)
				r := b.reported()
				done = done || r.Position == report.Closed && r.Order.Stage == report.Done
			}
			if done != (opensAfter == time.Hour) || len(b.sent()) != 1 {
				t.Errorf("it opens again %v after %q, and was called closed for good: %v", opensAfter, b.sent(), done)
			}
		})
	}
}
