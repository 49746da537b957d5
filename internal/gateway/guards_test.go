package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const (
	closerKey, counterKey, gridKey = `closer = "site",`, "operations = 'count'", "local = false"
	reliesKey                      = "relies_on_voters = true,"
)

// guarded has each guard once. unguarded is the same as version 6 took it.
var (
	guarded   = without(stationTables+counted, reliesKey)
	unguarded = without(guarded, closerKey, counterKey, gridKey)
)

func without(file string, keys ...string) string {
	for _, key := range keys {
		if !strings.Contains(file, key) {
			panic("the file lacks " + key)
		}
		file = strings.Replace(file, key, "", 1)
	}
	return file
}

// refile restarts a gateway on another file.
func (s *site) refile(file string, down time.Duration) {
	tooltest.Must(0, os.WriteFile(s.path, []byte(file), 0o600))
	s.restart(down)
	time.Sleep(3 * second)
}

func (s *site) wantRefusedFor(key string) {
	s.t.Helper()
	if err := s.g.Check(); !strings.Contains(fmt.Sprint(err), key+":") || s.g.countAlarms()["needs_settings"] == 0 {
		s.t.Errorf("the check gives %v, and the alarms %v. Both must ask for %s", err, s.g.countAlarms(), key)
	}
}

func TestFileThatLacksAGuardShedsAndPagesAndRestoresOnceItIsAdded(t *testing.T) {
	tooltest.Slow(t)
	for key, file := range map[string]string{
		"mesh.closer":               without(guarded, closerKey),
		"breaker.feeder.operations": without(guarded, counterKey),
		"breaker.feeder.lockout":    without(guarded, `lockout = "lockout"`),
		"question.shed.local":       without(guarded, gridKey),
		"mesh.relies_on_voters":     unguarded,
	} {
		for who, proposer := range map[string]string{"gateways": "", "operator": "dispatcher"} {
			t.Run(key+"/"+who, func(t *testing.T) {
				onBench(t, counted, func(b *bench) {
					b.refile(file, 0)
					b.wantRefusedFor(key)
					b.shed("trip=1")
					for range keptOrders + 2 {
						b.give(b.outcome(proposer, "restore", "restore"))
						b.want(2*second, "", heldBack)
					}
					b.refile(file, second)
					b.refile(guarded, second)
					if time.Sleep(validFor); len(b.sent()) > 0 || b.g.Check() != nil {
						t.Fatalf("with no new order it has sent %q, and the check gives %v", b.sent(), b.g.Check())
					}
					b.give(b.outcome(proposer, "restore", "restore"))
					b.want(5*second, "shut=1", "")
				})
			})
		}
	}
}

func TestPermitOutlastsTheWordThatThereIsNoCounterAndNoRestartAfterThat(t *testing.T) {
	for restarts, want := range [][2]string{{"shut=1", ""}, {"", heldBack}} {
		onBench(t, declared, func(b *bench) {
			b.refile(unguarded, 0)
			b.shed("trip=1")
			for range 1 + restarts {
				b.refile(stationTables+declared, second)
			}
			b.order("restore", "restore")
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestAddedGuardsBringBackNoPermitThatHasEnded(t *testing.T) {
	tooltest.Slow(t)
	switchUnseen := func(b *bench) { b.with(func() { b.move("position", 0); b.move("position", 1) }) }
	for name, add := range map[string]func(*bench){
		"a crew's switching before":      func(b *bench) { b.set("position", 0); b.set("position", 1); b.refile(guarded, 0) },
		"a failed poll before":           func(b *bench) { b.darken("position", second); b.refile(guarded, 0) },
		"a long stop":                    func(b *bench) { b.refile(guarded, 11*second) },
		"a boot":                         func(b *bench) { b.stop(); b.booted = time.Now(); b.refile(guarded, 0) },
		"a counter that is read late":    func(b *bench) { b.with(func() { b.dark = "count" }); b.refile(guarded, 0); b.darken("count", 8*second) },
		"a switching between polls then": func(b *bench) { b.refile(guarded, 0); switchUnseen(b) },
		"a switching in the next stop": func(b *bench) {
			b.refile(without(guarded, closerKey), 0)
			b.stop()
			switchUnseen(b)
			b.refile(guarded, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, declared, func(b *bench) {
				b.refile(unguarded, 0)
				b.shed("trip=1")
				add(b)
				time.Sleep(second)
				b.order("restore", "restore")
				b.want(5*second, "", heldBack)
			})
		})
	}
}

func TestCounterThatCannotBeReadGuardsNothing(t *testing.T) {
	for name, c := range map[string]struct{ darkAtTheTrip, returns bool }{
		"never read": {true, false}, "read only afterwards": {true, true}, "lost after the trip": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, counted, func(b *bench) {
				if c.darkAtTheTrip {
					b.with(func() { b.dark = "count" })
				}
				time.Sleep(second)
				b.shed("trip=1")
				b.with(func() { b.dark = "count"; b.move("position", 0); b.move("position", 1) })
				if c.returns {
					b.darken("count", second)
				}
				time.Sleep(second)
				b.order("restore", "restore")
				b.want(5*second, "", heldBack)
			})
		})
	}
}

func TestOperatorClosesByNameWhateverTheFileLacks(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.refile(unguarded, 0)
		b.shed("trip=1")
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", "")
	})
}

func TestCopyOfAFileOnAnotherMachineSendsNoSecondClose(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct{ first, agent, second, commands, alarms string }{
		"under another agent":  {guarded, "remote", guarded, "shut=1", missed},
		"that names no closer": {without(guarded, closerKey), "remote", without(guarded, closerKey), "", heldBack},
		"an old standby's":     {guarded, "remote", strings.Replace(unguarded, "state =", "standby = true, state =", 1), "shut=1", missed},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, counted, func(b *bench) {
				b.refile(c.first, 0)
				b.g.locked(func() { b.g.machine = &site{bench: &bench{locks: map[string]*site{}}, booted: b.booted} })
				b.release()
				b.addAgent(c.agent, c.second)
				time.Sleep(3 * second)
				b.order("shed", "30")
				time.Sleep(time.Minute)
				b.with(func() { b.stuck, b.commands = true, nil })
				b.order("restore", "restore")
				b.want(5*second, c.commands, c.alarms)
			})
		})
	}
}

func TestCloserThatStartsAfterItsStandbyOnOneMachineCloses(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.stop()
		b.addRemote(counted)
		b.refile(guarded, 0)
		b.shed("trip=1")
		b.order("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestGatewayThatDoesNotKnowItsNameTripsAndDoesNotClose(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.agent = ""
		b.replace()
		time.Sleep(3 * second)
		b.shed("trip=1")
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
		b.g.noteAgent("site")
		b.want(5*second, "shut=1", "")
	})
}

func TestGatewayWithNoMeterOfTheGridClosesForNoStepUnlessItReliesOnTheVoters(t *testing.T) {
	tooltest.Slow(t)
	const oil = `question.hot = { %s point = "a", amounts = [0, 1, 1], vote = [{ above = 90, choose = 1 }] }` + tabled
	for name, tables := range map[string]string{"none": tabled, "oil": fmt.Sprintf(oil, "local = true,"), "perhaps oil": fmt.Sprintf(oil, "")} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tables, func(b *bench) {
				b.refile(without(stationTables+tables, reliesKey), 0)
				b.wantRefusedFor("mesh.relies_on_voters")
				b.turnOff()
				b.releaseAgainst(1)
				if b.want(time.Minute, "", heldBack); b.lastReport("chief").Differs != nil {
					t.Errorf("no order would shed here, since it reports %q", b.lastReport("chief").Differs)
				}
				b.refile(stationTables+tables, second)
				b.releaseAgainst(2)
				b.want(time.Minute, "", heldBack)
				b.releaseAgainst(1)
				b.want(time.Minute, "shut=1", "")
			})
		})
	}
}

func TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed(t *testing.T) {
	tooltest.Slow(t)
	const other = `breaker.other = { trip = { device = "rtu", at = "mw", value = 1 }, position = "coil" }`
	toggling := other + strings.NewReplacer(`"shut"`, `"trip"`, "open = [", `open = [{ breaker = "other", at_least = 30 }, `).Replace(declared)
	for _, position := range []string{contactKey, `position = "unproved coil"`} {
		onBench(t, strings.Replace(toggling, contactKey, position, 1), func(b *bench) {
			b.wantRefusedFor("breaker.feeder.close")
			b.automatic("shed", "30")
			b.want(time.Minute, "mw=1", heldBack)
			b.replace()
			time.Sleep(time.Minute)
			b.automatic("shed", "30")
			b.want(time.Minute, "mw=1", heldBack)
			b.set("position", 1)
			b.closeByHand("feeder")
			b.want(5*second, "", heldBack)
		})
	}
}

func TestCloserThatIsNoAgentOfTheManifestPages(t *testing.T) {
	onTable(t, declared, func(b *bench) {
		for closer, want := range map[string]float64{"site": 0, "sight": 1} {
			standby := b.addAgent("remote", strings.Replace(stationTables, `closer = "site"`, `closer = "`+closer+`"`, 1)+declared)
			if time.Sleep(second); standby.g.countAlarms()["needs_settings"] != want {
				t.Errorf("with the closer %q, needs_settings is not %v", closer, want)
			}
		}
	})
}

func TestPermitOutlastsARestartOfUpToTenSecondsWheneverItComes(t *testing.T) {
	tooltest.Slow(t)
	for phase := time.Duration(0); phase < 2*second; phase += second / 2 {
		for down, commands := range map[time.Duration]string{9600 * time.Millisecond: "shut=1", 10100 * time.Millisecond: ""} {
			onBench(t, counted, func(b *bench) {
				b.shed("trip=1")
				time.Sleep(phase)
				b.shutDown()
				b.restart(down)
				time.Sleep(5 * second)
				b.automatic("restore", "restore")
				if time.Sleep(5 * second); strings.Join(b.sent(), " ") != commands {
					t.Errorf("down for %v from %v, it has sent %q", down, phase, b.sent())
				}
			})
		}
	}
}
