package gateway

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// loneRow is an old file that only obeys, with one row for an option.
func loneRow(option, more string) string {
	return fmt.Sprintf(`question.breaker = { options = [%q, "hold"], otherwise = "hold",`+
		` write = [{ device = "rtu", at = "trip", when = %[1]q, value = 1, confirm = "position"%s }] }`, option, more)
}

// oldStages only obeys too, and lists the deeper stage first.
const oldStages = `
	[question.shed]
	options = ["stage-2", "stage-1", "none"]
	otherwise = "none"
	write = [{ device = "rtu", at = "mw", when = "stage-1", value = 1, confirm = "mw" }, { device = "rtu", at = "mw", when = "stage-2", value = 2, confirm = "mw" }]
`

func (b *bench) wantNeed(part string) {
	b.t.Helper()
	if needs := strings.Join(b.g.Needs(), "\n"); !strings.Contains(needs, part) || b.g.countAlarms()["needs_settings"] == 0 {
		b.t.Errorf("it does not ask for %q, but for:\n%s", part, needs)
	}
}

// stage is the proposal of a gateway that knows the order of the stages, which are given by their places in the list.
func (b *bench) stage(winner, purposes string) {
	o := b.outcome("", "shed", winner)
	o.ID += purposeMark + purposes
	b.give(o)
}

func TestCommandThatMayCloseIsHeldBackOnceItsRecordIsLost(t *testing.T) {
	for _, option := range []string{"end-shed", "on"} {
		onBench(t, loneRow(option, ""), func(b *bench) {
			b.stop()
			b.save(b.outcome("dispatcher", "breaker", option))
			b.replace()
			b.want(10*second, "", heldBack)
		})
	}
}

func TestCommandOfUnknownDirectionGoesOnceAndForAnOperatorAlone(t *testing.T) {
	onBench(t, loneRow("on", ""), func(b *bench) { // It may close the breakers of the whole fleet.
		b.order("breaker", "on")
		b.want(time.Minute, "", heldBack)
	})
	byHand := strings.Replace(loneRow("on", ""), "otherwise", "by_hand = true, otherwise", 1)
	onBench(t, byHand, func(b *bench) {
		b.addRemote(byHand)
		b.with(func() { b.stuck = true })
		b.automatic("breaker", "on")
		b.want(time.Minute, "", heldBack)
		b.order("breaker", "on")
		b.want(10*second, "trip=1", missed)
		b.wantNeed("closes = false")
	})
}

func TestLoneRowThatIsSaidNotToCloseSheds(t *testing.T) {
	onBench(t, loneRow("stage-a", ", closes = false"), func(b *bench) {
		b.automatic("breaker", "stage-a")
		b.want(10*second, "trip=1", "")
	})
}

func TestRowsThatOnlyLookLikeStagesAreSentOnce(t *testing.T) {
	const tables = `question.shed = { options = ["one", "two", "none"], otherwise = "none", write = [` +
		`{ device = "rtu", at = "trip", when = "one", value = 1, confirm = "position" }, { device = "rtu", at = "trip", when = "two", value = 1, confirm = "position" }] }`
	onBench(t, tables, func(b *bench) {
		b.with(func() { b.stuck = true })
		b.automatic("shed", "two")
		b.want(10*second, "trip=1", missed)
		b.wantNeed("position")
	})
}

func TestConverterRefusesAnOldFileOnlyIfItsShedsWouldBeHeldBack(t *testing.T) {
	unordered := strings.NewReplacer("stage-1", "light", "stage-2", "heavy").Replace(oldStages)
	for tables, want := range map[string]string{
		loneRow("stage-a", ""): "closes = false", unordered: `say "up" or "down"`,
		loneRow("stage-a", ", closes = false"): "", loneRow("trip-2", ""): "", oldStages: "",
		strings.Replace(declared, `"shut"`, `"trip"`, 1): "its trip is the same command",
	} {
		onBench(t, tables, func(b *bench) {
			if err := b.g.Unshed(); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %q, for %s", err, want, tables)
			}
		})
	}
}

func TestLoneRowShedsIfItsNamesSayThatItIsAStageOfAShed(t *testing.T) {
	for names, sheds := range map[[2]string]bool{
		{"shed", "stage-a"}: true, {"breaker", "trip-2"}: true, {"pickup", "stage-1"}: false, {"shed", "stage-0"}: false, {"shed", "shed-off"}: false,
	} {
		onBench(t, strings.Replace(loneRow(names[1], ""), "breaker", names[0], 1), func(b *bench) {
			if b.automatic(names[0], names[1]); sheds {
				b.want(10*second, "trip=1", "")
			} else {
				b.want(10*second, "", heldBack)
			}
			b.wantNeed("closes = false")
		})
	}
}

func TestPlainCoilIsTrippedForAnOrderFromBeforeTheStartOnlyIfNothingCanHaveLeft(t *testing.T) {
	pulse := func(b *bench) {
		b.restart(0)
		b.want(3*second, "trip=1", unconfirmed)
	}
	for name, c := range map[string]struct {
		stop, then       func(*bench)
		commands, alarms string
	}{
		"a stop":          {(*bench).shutDown, func(*bench) {}, "trip=1", unconfirmed},
		"two stops":       {(*bench).shutDown, func(b *bench) { b.start(); b.shutDown() }, "trip=1", unconfirmed},
		"a stop after it": {(*bench).shutDown, func(b *bench) { pulse(b); b.shutDown() }, "", unconfirmed},
		"a kill":          {func(b *bench) { b.stop() }, func(*bench) {}, "", heldBack},
		"a kill with no record": {(*bench).shutDown, func(b *bench) {
			b.with(func() { b.diskError = errFull })
			pulse(b)
		}, "", heldBack},
		"a copy of the stop's state": {(*bench).shutDown, func(b *bench) {
			backup := tooltest.Must(os.ReadFile(b.stateFile()))
			pulse(b)
			b.shutDown()
			tooltest.Must(0, os.WriteFile(b.stateFile(), backup, 0o600))
		}, "", heldBack},
		"a standby that took over": {func(b *bench) {
			b.addSite(stationTables + oldPulse)
			b.shutDown()
			time.Sleep(second)
		}, func(b *bench) {
			b.sites[1].g.enter(b.saved)
			b.sites[1].want(3*second, "trip=1", unconfirmed)
			b.sites[1].stop()
		}, "", heldBack},
		"the upgrade": {func(b *bench) {
			b.stop()
			tooltest.Must(0, errors.Join(os.RemoveAll(b.g.mesh.State), os.Mkdir(b.g.mesh.State, 0o700)))
			tooltest.Must(0, os.WriteFile(filepath.Join(b.g.mesh.State, oldStateFile), []byte(`{"format":4,"whole":"2000-01-01T00:00:00Z"}`), 0o600))
		}, func(*bench) {}, "trip=1", unconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, oldPulse, func(b *bench) {
				c.stop(b)
				b.save(b.outcome("", "shed", "30"))
				c.then(b)
				b.restart(second)
				b.want(5*second, c.commands, c.alarms)
			})
		})
	}
}

// withGenerator returns old files whose first stage only closes a generator, and whose second also sheds.
func withGenerator(keys string) []string {
	const (
		generator = `{ device = "rtu", at = "mw", value = 1, confirm = "mw", closes = true, `
		feeder    = `{ device = "rtu", at = "trip", value = 1, confirm = "position", `
		rows      = "write = [" + generator + `when = "30" }, ` + generator + `when = "60" }, ` + feeder + `when = "60", closes = false }]`
	)
	options := strings.Replace(shedHead, "amounts = [0, 100, 10]", `options = ["30", "60", "hold"]`+"\notherwise = \"hold\"", 1)
	return []string{
		shedHead + keys + "write = [" + generator + "at_least = 30 }, " + feeder + "at_least = 60 }]",
		options + keys + rows,
		strings.Replace(options, "propose =", "#", 1) + keys + rows,
	}
}

func TestRowThatClosesOtherEquipmentHoldsNoShedBack(t *testing.T) {
	for _, tables := range withGenerator("") {
		onBench(t, tables, func(b *bench) {
			b.automatic("shed", "60")
			b.want(5*second, "trip=1", heldBack)
			b.wantNeed("reserve = true")
		})
	}
	for _, tables := range withGenerator("reserve = true\n") {
		onBench(t, tables, func(b *bench) {
			b.automatic("shed", "60")
			time.Sleep(5 * second)
			b.with(func() { slices.Sort(b.commands) }) // They go side by side.
			if b.want(0, "mw=1 trip=1", ""); strings.Contains(strings.Join(b.g.Needs(), ""), "reserve") {
				t.Errorf("it needs %q", b.g.Needs())
			}
		})
	}
}

func TestFirstStageThatOnlyClosesCancelsNoTrip(t *testing.T) {
	for _, tables := range slices.Concat(withGenerator(""), withGenerator("reserve = true\n")) {
		onBench(t, tables, func(b *bench) {
			b.set("mw", 1)
			b.with(func() { b.answer = field.ErrNotSent })
			b.automatic("shed", "60")
			b.automatic("shed", "30")
			b.with(func() { b.answer = nil })
			b.want(5*second, "trip=1", "")
		})
	}
}

func TestProposalLowersNoStage(t *testing.T) {
	onBench(t, oldStages, func(b *bench) {
		for _, step := range [][2]string{{"stage-1", "mw=1"}, {"stage-2", "mw=2"}, {"stage-1", ""}} {
			b.stage(step[0], "10")
			b.want(5*second, step[1], "")
		}
	})
	onBench(t, oldStages, func(b *bench) { // To its proposers, stage-1 is the deeper.
		b.stage("stage-1", "01")
		b.want(5*second, "mw=1", "")
		b.stage("stage-2", "01")
		b.want(5*second, "", heldBack)
	})
}

// The file is as version 3 wrote it: an event of 60 that was over, and then one of 30.
func TestUpgradeInASagStillAsksForMoreAsItDeepens(t *testing.T) {
	tables := strings.Replace(oldCoil, "write = [", `write = [{ device = "rtu", at = "b", at_least = 60, value = 1 }, `, 1)
	for _, validity := range []string{"00:00:30", "00:05:00"} {
		onBench(t, tables, func(b *bench) {
			b.stop()
			stored := strings.Replace(string(tooltest.Must(os.ReadFile("testdata/two-events-3.json"))), "00:00:30", validity, 1)
			tooltest.Must(0, os.RemoveAll(b.stateFile()))
			tooltest.Must(0, os.WriteFile(filepath.Join(b.g.mesh.State, oldStateFile), []byte(stored), 0o600))
			b.with(func() { b.values["a"], b.values["frequency"] = 1, 49.3 })
			time.Sleep(67 * second)
			b.start()
			b.wantAsked(5*second, "")
			b.set("frequency", 48.5)
			b.wantAsked(second, "shed")
		})
	}
}
