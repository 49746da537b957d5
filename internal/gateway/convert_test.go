package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Converted returns the text that the converter makes of a file.
var Converted func(File) ([]byte, error)

// convertWith returns a file as staging leaves it.
func convertWith(path string, known map[string]func(field.Settings) (field.Device, error)) (f File, err error) {
	if f = tooltest.Must(Read(path)); known != nil {
		f.protocols = func() map[string]func(field.Settings) (field.Device, error) { return known }
	}
	f.Text, err = Converted(f)
	return f, err
}

// guardBreakers says of each breaker that it has no counter, and gives it the bench's lockout if it can be closed and has none.
func guardBreakers(text []byte) []byte {
	var file map[string]table
	tooltest.Must(0, toml.Unmarshal(text, &file))
	for _, given := range file["breaker"] {
		if breaker := given.(table); breaker["close"] != nil && file["point"]["lockout"] != nil {
			breaker["operations"], breaker["lockout"] = "none", cmp.Or(breaker["lockout"], "lockout")
		}
	}
	return tooltest.Must(toml.Marshal(file))
}

// loadWith takes a file with write rows through its upgrade: it is converted, and its operator adds the keys.
func loadWith(path string, log *slog.Logger, known map[string]func(field.Settings) (field.Device, error)) (*Gateway, error) {
	f := tooltest.Must(Read(path))
	if bytes.Contains(f.Text, []byte("write = ")) {
		converted, err := convertWith(path, known)
		if err != nil {
			return nil, err
		}
		f.Text = guardBreakers(converted.Text)
	}
	if known != nil {
		f.protocols = func() map[string]func(field.Settings) (field.Device, error) { return known }
	}
	return f.Load(log)
}

func loadConverted(t *testing.T, text string) (*Gateway, string) {
	f := tooltest.Must(convertWith(folderWith(t, text), (&site{bench: new(bench)}).protocols()))
	return tooltest.Must(f.Load(slog.New(slog.DiscardHandler))), string(f.Text)
}

// upgrade restarts the gateway on the state of an earlier release.
func (b *bench) upgrade(file string) {
	b.stop()
	tooltest.Must(0, os.RemoveAll(b.stateFile()))
	tooltest.Must(0, os.WriteFile(filepath.Join(b.g.mesh.State, oldStateFile), tooltest.Must(os.ReadFile(filepath.Join("testdata", file))), 0o600))
	time.Sleep(2 * time.Minute)
	b.start()
}

func TestOldFileIsPrintedAsOneThatSwitchesAlike(t *testing.T) {
	for tables, want := range map[string][]string{
		oldContact: {"[breaker.position.position]\nclosed = 0.0\nopen = 1.0\npoint = 'position'"},
		oldCoil:    {"position = 'unproved coil'", "# TO ADD: breaker.rtu-a.position"},
		oldAmount:  {"read_back = 'unknown'", "sheds = 'up'", "# TO ADD: level.rtu-topic.read_back"},
		strings.Replace(oldPulse, "value = 1", `value = 1, confirm = "none", confirm_within = "5s"`, 1):    {"position = 'unknown'", "confirm_within = '5s'"},
		strings.Replace(oldFeeder, "propose =", "#", 1):                                                    {"undecided = ", "[[question.feeder.close]]"},
		strings.NewReplacer("propose =", "#", `"open"`, `"start"`, `"close"`, `"stop"`).Replace(oldFeeder): {"sheds = 'unknown'"},
	} {
		old, text := loadConverted(t, stationTables+tables)
		for _, part := range want {
			if !strings.Contains(text, part) || strings.Contains(text, "'none'") {
				t.Errorf("it lacks %q, or calls a second trip harmless:\n%s", part, text)
			}
		}
		again, second := loadConverted(t, text)
		if second != text || again.outputs[0].Equipment != old.outputs[0].Equipment {
			t.Errorf("it is read back as %+v:\n%s\nand not as %+v:\n%s", again.outputs[0].Equipment, second, old.outputs[0].Equipment, text)
		}
	}
}

func TestExampleOfVersion4LoadsOnceItIsConverted(t *testing.T) {
	path := folderWith(t, string(tooltest.Must(os.ReadFile("testdata/example-4.toml"))))
	g := tooltest.Must(tooltest.Must(convertWith(path, nil)).Load(slog.New(slog.DiscardHandler)))
	needs := strings.Replace(strings.Join(g.Needs(), "\n"), "breaker.feeder_open.operations", "", 1)
	if g.Summary() != "devices: 3, points: 4, questions: 3, outputs: 3, health points: 16" || strings.Contains(needs, "breaker.") {
		t.Errorf("it has %s, and needs:\n%s", g.Summary(), needs)
	}
}

func TestMistakeInAnOldRowIsNamedByItsOwnKey(t *testing.T) {
	text := string(tooltest.Must(os.ReadFile("testdata/example-4.toml")))
	for _, c := range [][3]string{
		{`"coil 0"`, `"discrete 0"`, "question.shed.write[1].at: only a coil or a holding register"},
		{"value = 1    ", "value = 2", "question.shed.write[1].value: coil 0 holds 0 to 1"},
		{"at_least = 30", "at_least = 300", "question.shed.write[1].at_least: no amount reaches it"},
		{`when = "stop"`, `when = "start"`, "question.cooling.write[2].at: an earlier row writes there too"},
		{`confirm = "feeder_open"`, `confirm = "open"`, `question.shed.write[1].confirm: "open" is not one of`},
	} {
		if _, err := convertWith(folderWith(t, strings.Replace(text, c[0], c[1], 1)), nil); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q for %q: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}

func TestOldRowsShedWhateverTheirOptionIsCalled(t *testing.T) {
	for _, option := range []string{"open", "trip", "drop", "start"} {
		onBench(t, strings.ReplaceAll(oldFeeder, `"open"`, `"`+option+`"`), func(b *bench) {
			b.automatic("feeder", option)
			if b.want(5*second, "a=1", ""); b.g.countAlarms()["needs_settings"] != 1 {
				t.Error("it does not ask for its settings")
			}
		})
	}
}

func TestOldRowsOfGuessedDirectionAreSentOnlyForAnOperatorAndNeverAfterAStart(t *testing.T) {
	onBench(t, strings.NewReplacer("propose =", "#", `"open"`, `"start"`, `"close"`, `"stop"`).Replace(oldFeeder), func(b *bench) {
		b.automatic("feeder", "start")
		b.want(time.Minute, "", heldBack)
		b.order("feeder", "start")
		b.want(time.Minute, "a=1", "")
		b.stop()
		b.save(b.outcome("dispatcher", "feeder", "stop"))
		b.restart(0)
		b.want(time.Minute, "", heldBack)
	})
}

func TestOldFileThatOnlyObeysStillShedsItsStagesAndPagesForWhatItCannotTell(t *testing.T) {
	const question = `question.shed = { options = ["one", "two", "none"], otherwise = "none", write = [{ device = "rtu", at = "mw", when = "one", value = 1 }, %s] }`
	for row, want := range map[string][2]string{
		`{ device = "rtu", at = "mw", when = "two", value = 2 }`:                                                        {"mw=2", unconfirmed},
		`{ device = "rtu", at = "b", when = "two", value = 1 }`:                                                         {"", heldBack},
		`{ device = "rtu", at = "b", when = "two", value = 1 }, { device = "rtu", at = "mw", when = "two", value = 1 }`: {"", ""},
	} {
		onBench(t, fmt.Sprintf(question, row), func(b *bench) {
			b.automatic("shed", "two")
			if time.Sleep(5 * second); want[1] == "" && len(b.sent()) == 2 { // They go side by side.
				b.with(func() { b.commands = nil })
			} else if want[1] == "" {
				t.Errorf("the commands are %q", b.sent())
			}
			b.want(0, want[0], want[1])
		})
	}
}

// Version 4 wrote the file. An operator had shed 30, and its coil had been seen to hold.
func TestStateOfTheLastReleaseKeepsItsHoldItsAmountAndItsCoil(t *testing.T) {
	tables := strings.Replace(oldCoil, "write = [", `write = [{ device = "rtu", at = "topic" }, `, 1)
	onBench(t, tables, func(b *bench) {
		b.set("a", 1)
		b.upgrade("events-4.json")
		b.want(5*second, "", unconfirmed)
		b.restart(0)
		if counts := b.g.countAlarms(); counts["holds"] != 2 || counts["needs_settings"] != 1 || b.g.outputNamed("rtu-a").Once {
			t.Errorf("%v", counts)
		}
		b.automatic("shed", "10")
		b.want(5*second, "", heldBack)
	})
}

func TestStateOfVersion3KeepsAnOperatorsShed(t *testing.T) {
	tables := strings.Replace(oldCoil, "write = [", `write = [{ device = "rtu", at = "b", at_least = 60, value = 1 }, `, 1)
	for file, holds := range map[string]float64{"events-3.json": 2, "two-events-3.json": 0} {
		onBench(t, tables, func(b *bench) {
			b.set("a", 1)
			b.set("b", 1)
			b.upgrade(file)
			if b.want(5*second, "", ""); b.g.countAlarms()["holds"] != holds {
				t.Errorf("%s gives %v", file, b.g.countAlarms())
			}
		})
	}
}

func TestEditedNameKeepsAHoldAndEditedWiringEndsAPermit(t *testing.T) {
	for _, c := range []struct{ old, edit, commands, alarms string }{
		{"feeder", "line7", "shut=1", ""},
		{`point = "position"`, `point = "mw"`, "", heldBack},
	} {
		onBench(t, counted, func(b *bench) {
			b.set("mw", 1)
			b.order("shed", "30")
			b.want(5*second, "trip=1", "")
			tooltest.Must(0, os.WriteFile(b.path, []byte(stationTables+strings.ReplaceAll(counted, c.old, c.edit)), 0o600))
			if b.restart(0); b.g.countAlarms()["holds"] != 1 {
				t.Error("the hold is lost")
			}
			b.order("restore", "restore")
			b.want(5*second, c.commands, c.alarms)
		})
	}
}

func TestConverterLeavesToTheOperatorWhatCouldCloseABreakerOrDropAShed(t *testing.T) {
	const rows = `write = [{ device = "rtu", at = "trip", when = "open", value = 1, confirm = "position" },
		{ device = "rtu", at = "shut", when = "close", value = 1, confirm = "position", confirm_value = 0, lockout = "lockout" }]`
	const feeder = "[question.feeder]\noptions = ['close', 'open', 'hold']\notherwise = 'hold'\n" + rows
	const limit = "[question.limit]\namounts = [0, 100, 10]\nwrite = [{ device = 'rtu', at = 'mw' }]\notherwise = "
	for tables, want := range map[string]string{
		feeder: "by_hand = true",
		feeder + "\npoint = 'mw'\nvote = [{ below = 1, choose = 'close' }]\npropose = { below = 1 }": "reserve = true",
		limit + "50":  `sheds: say "up" or "down"`,
		limit + "100": "<nil>",
	} {
		text := stationTables + tables
		for range 2 { // The printed file asks too.
			g, printed := loadConverted(t, text)
			shedsUp := want == "<nil>" && g.outputs[0].sign > 0
			if err := g.Unshed(); !strings.Contains(fmt.Sprint(err), want) || g.config.Questions["feeder"].ByHand || shedsUp {
				t.Errorf("the check gives %v, want %q, for:\n%s", err, want, text)
			}
			text = printed
		}
	}
}
