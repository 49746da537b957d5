package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (b *bench) byName(verb step.Verb) {
	b.give(b.directiveOf(step.Directive{Do: verb, Feeders: []int{ours}}))
}

// closedWords returns those of the gateway's last report.
func (s *site) closedWords() (words []*step.Word) {
	s.with(func() {
		if reports := s.mail["chief"]; len(reports) > 0 {
			words = reports[len(reports)-1].Boards["main"].Closed
		}
	})
	return words
}

func TestBreakerThatIsOpenedByNameIsClosedByNothingElseEvenAfterLostState(t *testing.T) {
	tooltest.Slow(t)
	reserve := tabled + strings.Replace(shedHead, "local = false", "local = true\nreserve = true", 1) + `close = [{ breaker = "feeder", at_least = 30 }]`
	for name, c := range map[string]struct {
		tables  string
		closeIt func(*bench)
	}{
		"gateways' restore": {dualUse, func(b *bench) { b.automatic("restore", "restore") }},
		"a restore by hand": {dualUse, func(b *bench) { b.order("restore", "restore") }},
		"a step":            {dualUse, func(b *bench) { b.releaseAnew(1) }},
		"the old question":  {dualUse, func(b *bench) { b.closeByHand("feeder") }},
		"a reserve":         {reserve, func(b *bench) { b.automatic("shed", "30") }},
	} {
		for _, lost := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				onTable(t, c.tables, func(b *bench) {
					if b.byName(step.Open); c.tables == reserve { // It is open already.
						b.set("position", 1)
					}
					if time.Sleep(2 * validFor); lost {
						b.forget()
						b.replace()
						time.Sleep(20 * second)
					}
					b.with(func() { b.commands = nil })
					c.closeIt(b)
					if time.Sleep(validFor + second); len(b.sent()) > 0 || len(b.closedWords()) > 0 {
						t.Fatalf("it has sent %q, or says that the breaker is closed", b.sent())
					}
					b.byName(step.Close)
					b.want(5*second, "shut=1", "")
				})
			})
		}
	}
}

func TestCloseByNameThatIsBarredLeavesTheBreakerHeldAndCounted(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.byName(step.Open)
		b.want(second, "trip=1", "")
		b.set("lockout", 1)
		b.byName(step.Close)
		b.set("lockout", 0)
		time.Sleep(time.Minute)
		b.order("restore", "restore")
		if b.want(time.Minute, "", heldBack); len(b.closedWords()) > 0 || len(b.board().Opened) != 1 {
			t.Errorf("it reports %+v", b.board())
		}
	})
}

func TestWordThatTheBreakerIsClosedComesOnlyOnceNoTripCanFollowAndEndsTheHold(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.with(func() { b.stuck = true })
		b.byName(step.Open)
		if time.Sleep(validFor + 5*second); len(b.closedWords()) > 0 {
			t.Fatal("it gives its word while a trip may yet show")
		}
		time.Sleep(10 * second)
		b.with(func() { b.stuck, b.commands = false, nil })
		b.give(b.directiveOf(step.Directive{Do: step.Closed, Words: b.closedWords()}))
		b.restart(second)
		b.want(5*second, "", "")
		b.shed("trip=1")
		b.automatic("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestGatewayOpensByNameNoFeederThatOrdersMayNotShed(t *testing.T) {
	for name, bar := range map[string]func(*bench){
		"exempt":          func(b *bench) { b.sign(func(f *manifest.Feeder) { f.Ordered, f.UnderFrequency = false, false }) },
		"under-frequency": func(b *bench) { b.sign(func(f *manifest.Feeder) { f.Ordered = false }) },
		"over the limit":  func(b *bench) { b.sign(func(f *manifest.Feeder) { f.UsualKW = 30_001 }) },
		"spared":          func(b *bench) { b.byName(step.Spare) },
	} {
		onTable(t, tabled, func(b *bench) {
			bar(b)
			open := b.directiveOf(step.Directive{Do: step.Open, Feeders: []int{ours}})
			b.give(open)
			if time.Sleep(5 * second); len(b.sent()) > 0 || b.voteOn(open) != step.Hold {
				t.Errorf("%s: it has sent %q, and votes %q", name, b.sent(), b.voteOn(open))
			}
		})
	}
}

func TestStandDownLetsABreakerBeOpenedByNameAndASagOrStandDownLetsNoneBeClosed(t *testing.T) {
	tooltest.Slow(t)
	for _, bar := range []func(*bench){(*bench).standDown, func(b *bench) { b.set("frequency", 49.3) }} {
		onTable(t, dualUse, func(b *bench) {
			bar(b)
			b.byName(step.Open)
			b.want(5*second, "trip=1", "")
			b.byName(step.Close)
			if b.want(time.Minute, "", heldBack); b.voteOn(b.saved[len(b.saved)-1]) != step.Hold {
				t.Error("it votes for the close")
			}
		})
	}
}

func TestSwitchingByNameIsNotDoneWhileACommandOfAnotherProcessMayYetShow(t *testing.T) {
	tooltest.Slow(t)
	for name, reporter := range map[string]func(b *bench, twin *site) *site{
		"a standby":  func(_ *bench, twin *site) *site { return twin },
		"a takeover": func(b *bench, twin *site) *site { b.stop(); time.Sleep(second); return twin },
		"a restart":  func(b *bench, twin *site) *site { twin.stop(); b.restart(second); return b.site },
	} {
		for earlier, verb := range map[step.Verb]step.Verb{step.Open: step.Close, step.Close: step.Open} {
			t.Run(fmt.Sprint(name, " and ", verb), func(t *testing.T) {
				onTable(t, dualUse, func(b *bench) {
					twin := b.addSite(stationTables + dualUse)
					b.set("position", flag(verb == step.Open))
					time.Sleep(time.Minute)
					b.with(func() { b.stuck = true })
					b.byName(earlier)
					time.Sleep(second)
					s := reporter(b, twin)
					b.byName(verb)
					done := func() (is bool) {
						s.g.locked(func() { is = s.g.report().Breakers[0].Order.Stage == report.Done })
						return is
					}
					if time.Sleep(7 * second); done() {
						t.Fatal("it is done, and the breaker may be about to move")
					}
					if time.Sleep(20 * second); done() {
						t.Fatal("it is done, though the earlier command has never shown")
					}
					b.with(func() { b.stuck = false })
					for _, fresh := range []step.Verb{earlier, verb} {
						b.byName(fresh)
						time.Sleep(15 * second)
					}
					if !done() {
						t.Error("a fresh command has shown, and the doubt goes on")
					}
				})
			})
		}
	}
}

func TestSwitchingByNameIsNotDoneWhileAnOppositeCommandMayYetShow(t *testing.T) {
	for name, c := range map[string]struct {
		earlier func(*bench)
		verb    step.Verb
	}{
		"a trip by name":  {func(b *bench) { b.byName(step.Open) }, step.Close},
		"a step's trip":   {func(b *bench) { b.rotate(ours) }, step.Close},
		"a close by name": {func(b *bench) { b.set("position", 1); b.byName(step.Close) }, step.Open},
	} {
		for _, shows := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " shows: ", shows), func(t *testing.T) {
				onTable(t, dualUse, func(b *bench) {
					done := func() (is bool) {
						b.g.locked(func() { is = b.g.report().Breakers[0].Order.Stage == report.Done })
						return is
					}
					b.with(func() { b.stuck = true })
					c.earlier(b)
					time.Sleep(second)
					b.byName(c.verb)
					if time.Sleep(7 * second); done() {
						t.Fatal("it is done, and the breaker may be about to move")
					}
					if shows {
						b.set("position", flag(c.verb == step.Close))
					}
					if time.Sleep(20 * second); done() {
						t.Fatal("it is done, though the earlier command has never shown, or has undone it")
					}
					b.with(func() { b.stuck = false })
					b.byName(map[step.Verb]step.Verb{step.Open: step.Close, step.Close: step.Open}[c.verb])
					time.Sleep(15 * second)
					b.byName(c.verb)
					if time.Sleep(15 * second); !done() {
						t.Error("a fresh command has shown, and the doubt goes on")
					}
				})
			})
		}
	}
}

func TestGatewayTellsOfASwitchingByNameThoughAStepHasFollowed(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		b.byName(step.Close)
		slot := uint64(len(b.saved))
		b.renew()
		b.want(5*second, "shut=1", "")
		b.g.locked(func() {
			if part := b.g.report().Breakers[0].PartIn("main", slot); part == nil || part.Stage != report.Done {
				t.Errorf("it reports %+v", part)
			}
		})
	})
}

func TestCloseByNameIsNotDoneWhileASecondTripMayYetShowThoughACrewHasClosed(t *testing.T) {
	tooltest.Slow(t)
	repeated := func(b *bench) { b.byName(step.Open); time.Sleep(7 * second) }
	closer := func(b *bench, _ *site) *site { return b.site }
	for name, c := range map[string]struct {
		trips    func(*bench)
		reporter func(b *bench, twin *site) *site
	}{
		"a repeat":   {repeated, closer},
		"two orders": {func(b *bench) { b.rotate(ours); time.Sleep(second / 2); b.byName(step.Open); time.Sleep(second / 2) }, closer},
		"a standby":  {repeated, func(_ *bench, twin *site) *site { return twin }},
		"a takeover": {repeated, func(b *bench, twin *site) *site { b.stop(); time.Sleep(second); return twin }},
		"a restart":  {repeated, func(b *bench, twin *site) *site { twin.stop(); b.restart(second); return b.site }},
	} {
		for _, shows := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " shows: ", shows), func(t *testing.T) {
				onTable(t, dualUse, func(b *bench) {
					twin := b.addSite(stationTables + dualUse)
					time.Sleep(time.Minute)
					b.with(func() { b.stuck = true })
					if c.trips(b); len(b.sent()) < 2 {
						t.Fatalf("it has sent %q", b.sent())
					}
					b.set("position", 1)
					time.Sleep(second)
					b.set("position", 0)
					s := c.reporter(b, twin)
					b.byName(step.Close)
					done := func() (is bool) {
						s.g.locked(func() { is = s.g.report().Breakers[0].Order.Stage == report.Done })
						return is
					}
					if time.Sleep(4 * second); done() {
						t.Fatal("it is done, and the breaker may be about to open")
					}
					if shows {
						b.set("position", 1)
					}
					if time.Sleep(20 * second); done() {
						t.Fatal("it is done, though the repeat may still be queued, or has undone it")
					}
					b.with(func() { b.stuck = false })
					for _, fresh := range []step.Verb{step.Open, step.Close} {
						b.byName(fresh)
						time.Sleep(15 * second)
					}
					if !done() {
						t.Error("a fresh close has taken, and the doubt goes on")
					}
				})
			})
		}
	}
}

func TestCloseByNameAfterOneTripThatHasShownIsDoneAtOnce(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		twin := b.addSite(stationTables + dualUse)
		time.Sleep(time.Minute)
		b.byName(step.Open)
		b.want(second, "trip=1", "")
		b.byName(step.Close)
		b.want(second, "shut=1", "")
		for _, s := range []*site{b.site, twin} {
			s.g.locked(func() {
				if part := s.g.report().Breakers[0].Order; part.Stage != report.Done {
					t.Errorf("%s reports %+v", s.name, part)
				}
			})
		}
	})
}
