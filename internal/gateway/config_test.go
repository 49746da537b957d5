package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func load(t *testing.T, text string) (*Gateway, error) {
	return loadWith(folderWith(t, text), slog.New(slog.DiscardHandler), nil)
}

// folderWith returns the path of a configuration, beside which lie the files that the example names.
func folderWith(t *testing.T, text string) string {
	dir := t.TempDir()
	for name, text := range map[string]string{"g.toml": text, "agent.credential": "one\r\n", "viewer.credential": "two", "mqtt.password": "secret"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "g.toml")
}

func example(t *testing.T) *Gateway {
	g, err := load(t, string(Example))
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestExampleLoadsHoweverItWasSaved(t *testing.T) {
	text := string(Example)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for how, text := range map[string]string{
		"on Windows":         "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"as UTF-16":          utf16,
		"with capitals":      strings.NewReplacer(`"modbus"`, `"Modbus"`, `"input 0"`, `"Input  0"`, `"uint16"`, `"UINT16"`, "scale =", "Scale =", `"30s"`, `"30 S"`).Replace(text),
		"with every default": regexp.MustCompile(`(?m)^# (\w+ = [^\n]*)$`).ReplaceAllString(strings.NewReplacer("# ca_file", "## ca_file", "# cert_file", "## cert_file", "# key_file", "## key_file").Replace(text), "$1"),
	} {
		g, err := load(t, text)
		if err != nil || g.Summary() != example(t).Summary() {
			t.Errorf("%s: %v", how, err)
		}
	}
}

func TestEachMistakeIsRefusedWithItsLineOrKey(t *testing.T) {
	for _, c := range []struct{ old, mistake, want string }{
		{"scale = 0.001", "scael = 0.001", "LINE: unknown key point.frequency.scael"},
		{"scale = 0.001", "scale = 0,001", "LINE: "},
		{"scale = 0.001", `scale = "small"`, "LINE: "},
		{`max_age = "30s"`, `max_age = "30"`, `LINE: toml: "30" is not a positive time`},
		{`max_age = "30s"`, `max_age = 30`, "LINE: "},
		{"{ below = 49.0,", "{ under = 49.0,", "LINE: unknown key"},
		{`authority = "main"`, "", "mesh.authority: it is missing"},
		{`network = "0`, `network = "`, "mesh.network: the identity is 64 hex digits"},
		{`"agent.credential"`, `"lost"`, "mesh.credential_file: open"},
		{`"agent.credential"`, `"g.toml"`, "must hold one credential"},
		{`viewer_credential_file = "viewer.credential"`, "", "health.ready.at: this point needs mesh.viewer_credential_file"},
		{`protocol = "modbus"`, `protocol = "iec104"`, `device.rtu.protocol: "iec104" is not one of ["dnp3" "modbus" "modbus-server" "mqtt"]`},
		{`"127.0.0.1:502"`, `"127.0.0.1"`, "device.rtu.address: "},
		{"# unit = 1", "unit = 300", "LINE: "},
		{"# unit = 1", `username = "me"`, "device.rtu.username: this protocol has no such setting"},
		{"mqtt://127", "http://127", "device.broker.address: "},
		{"# ca_file = \"broker-ca.pem\"", `ca_file = "g.toml"`, "device.broker.ca_file: it holds no certificate"},
		{`at = "input 0"   `, `at = "30001"`, "point.frequency.at: "},
		{`type = "uint16"  `, "", "point.frequency.type: "},
		{"scale = 0.001", "scale = 0", "point.frequency.scale: "},
		{"[45, 55]", "[55, 45]", "point.frequency.valid: "},
		{"t1/oil", "+/oil", "point.oil.at: "},
		{`point = "oil"`, `point = "Oil"`, `question.cooling.point: "Oil" is not one of ["feeder_lockout" "feeder_operations" "feeder_state" "frequency" "oil" "shed_mw"]`},
		{"[0, 100, 5]", "[0, 100, 7]", "question.shed.amounts: steps of 7"},
		{`["start", "stop", "hold"]`, `["start"]`, "question.cooling.options: "},
		{"choose = 60", "choose = 62", `question.shed.vote[1].choose: "62" is not one of`},
		{"below = 49.0", "below = 49.7", "question.shed.vote[2].choose: an earlier row holds"},
		{"below = 49.0", "below = nan", "question.shed.vote[1].below: "},
		{"below = 49.5\n", "\n", "question.shed.propose.below: give below, above or both"},
		{`otherwise = "hold"`, "", "question.restore.otherwise: it is missing"},
		{`"coil 0"`, `"discrete 0"`, "breaker.feeder.trip.at: only a coil or a holding register"},
		{`"coil 0", value = 1`, `"coil 0", value = 2`, "breaker.feeder.trip.value: coil 0 holds 0 to 1"},
		{`"coil 1", value = 1`, `"coil 1"`, "breaker.feeder.close.value: give the number"},
		{"at_least = 30", "at_least = 300", "question.shed.open[1].at_least: no amount reaches it"},
		{", at_least = 30", "", "question.shed.open[1].at_least: say from which amount"},
		{`"coil 8"`, `"Coil  00"`, `"Coil  00" overlaps what breaker.feeder writes`},
		{`when = "stop"`, `when = "start"`, "question.cooling.set[2].level: an earlier row switches it too"},
		{"device = \"rtu\"\ntrip", "device = \"scada\"\ntrip", "cannot carry orders"},
		{"position = {", "# position = {", "breaker.feeder.position: give its status contact"},
		{"closed = 0 }", "closed = 1 }", "breaker.feeder.position: open and closed must give the two values"},
		{", closed = 0 }", " }", "breaker.feeder.position: open and closed must give the two values"},
		{"closed = 0 }", "shut = 0 }", "breaker.feeder.position: shut: the keys are"},
		{`read_back = "shed_mw"`, `read_back = "output"`, "level.shed-mw.read_back: this protocol cannot read"},
		{`read_back = "shed_mw"`, "", "level.shed-mw.read_back: name a point"},
		{`sheds = "up"`, "", "level.shed-mw.sheds: say"},
		{`breaker = "feeder", at`, `breaker = "fans", at`, `question.shed.open[1].breaker: "fans" is not the name of a breaker`},
		{`level = "fans", when = "start"`, `level = "shed-mw", when = "start"`, "switches it too. Only a question and those that restore it"},
		{"# by_hand = false", "by_hand = true", "question.shed.by_hand: it is for a question that closes one breaker"},
		{`"input 8", type = "uint16"`, `"input 8", type = "float32"`, "overlaps what health.quarantined writes, in input 9"},
		{`point = "feeder_state"`, `point = "open"`, `breaker.feeder.position: point: "open" is not one of`},
		{`# cert_file`, `cert_file`, "device.broker.cert_file: give both"},
		{`payload = "json"`, `payload = "xml"`, "level.shed-mw.payload: "},
		{`"127.0.0.1:7390"`, `"7390"`, "metrics.address: "},
		{"# other_authorities = []", `other_authorities = ["main"]`, "mesh.other_authorities: name each once"},
		{"suspect =", "suspects =", "health.suspects.at: the health points are"},
	} {
		before, after, found := strings.Cut(string(Example), c.old)
		want := strings.Replace(c.want, "LINE", "g.toml:"+strconv.Itoa(1+strings.Count(before, "\n")), 1)
		if _, err := load(t, before+c.mistake+after); !found || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q for %q: got %v, want %q", c.mistake, c.old, err, want)
		}
	}
}

func TestOutputsThatOverlapAreRefused(t *testing.T) {
	const devices = meshTable + `
		device.rtu = { protocol = "modbus", address = "127.0.0.1:502" }
		device.alias = { protocol = "modbus", address = "tcp://LocalHost:0502", unit = 255 }
		device.relay = { protocol = "modbus", address = "127.0.0.1:502", unit = 2 }
		device.broker = { protocol = "mqtt", address = "127.0.0.1:1883" }
		device.same = { protocol = "mqtt", address = "mqtt://localhost:1883" }
	`
	const coil, word, wide = `device = "rtu", at = "coil 5"`, `device = "rtu", at = "holding 5", type = "uint16"`, `device = "rtu", at = "holding 4", type = "uint32"`
	for _, c := range []struct {
		a, b    string
		overlap bool
	}{
		{word, wide, true},
		{wide, `device = "rtu", at = "holding 4", type = "float32"`, true},
		{coil, `device = "alias", at = "coil 5"`, true},
		{`device = "broker", at = "x"`, `device = "same", at = "x"`, true},
		{coil, `device = "relay", at = "coil 5"`, false},
		{coil, word, false},
	} {
		const question = "question.%s = { options = ['open', 'close', 'hold'], otherwise = 'hold', write = [%s] }\n"
		open, shut := "{ "+c.a+", when = 'open', value = 1 }", "{ "+c.b+", when = 'close', value = 0 }"
		for _, tables := range []string{
			fmt.Sprintf(question, "q", open) + "health.heartbeat = { " + c.b + " }",
			fmt.Sprintf(question, "q", open) + fmt.Sprintf(question, "r", shut),
			fmt.Sprintf(question, "q", open+", "+shut),
		} {
			if _, err := load(t, devices+tables); (err != nil) != c.overlap || (err != nil && !strings.Contains(err.Error(), "overlaps")) {
				t.Errorf("%s: got %v", tables, err)
			}
		}
	}
}

func TestUnsafeQuestionsAreRefusedWithWhatToChange(t *testing.T) {
	for _, c := range []struct{ tables, old, mistake, want string }{
		{oldFeeder, "propose = { below = 49.5 }", "propose = { below = 51 }", "which undo each other"},
		{oldFeeder, "propose = { below = 49.5 }", "propose = { above = 49.6, below = 49.8 }", "the vote asks for nothing"},
		{oldCoil, `, lockout = "lockout" }`, " }", "a row that restores needs a point that bars it"},
		{oldCoil, `restores = "shed"`, `restores = "shod"`, `restores: "shod" is not one of`},
		{oldCoil, `restores = "shed"`, "", "overlaps"},
	} {
		if _, err := loadWith(folderWith(t, stationTables+strings.Replace(c.tables, c.old, c.mistake, 1)), nil, (&site{bench: new(bench)}).protocols()); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.mistake, err, c.want)
		}
	}
}

func TestSecondGatewayOnOneStateFolderIsRefused(t *testing.T) {
	g := example(t)
	if err := os.MkdirAll(g.mesh.State, 0o700); err != nil {
		t.Fatal(err)
	}
	first, err := actuator.Open(actuator.Config{Missed: func(actuator.Order) {}, Host: g.agent, Network: g.mesh.Network, Authority: "main", State: filepath.Join(g.mesh.State, "orders.state")})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(g.Run(t.Context()), first.Close()); !errors.Is(err, actuator.ErrInUse) {
		t.Errorf("got %v", err)
	}
}

func TestHostLinksNoFieldProtocol(t *testing.T) {
	tooltest.Slow(t)
	for program, want := range map[string]bool{"cmd/qmesh": false, "cmd/qmesh-gateway": true} {
		linked, err := exec.Command("go", "list", "-deps", tooltest.InRepository(t, program)).Output()
		if err != nil || regexp.MustCompile("modbus|mqtt|internal/gateway").Match(linked) != want {
			t.Errorf("%s: %v, and it links:\n%s", program, err, linked)
		}
	}
}

func TestCheckRefusesWhatCannotWorkAndTheGatewayStillLoads(t *testing.T) {
	tooltest.Must(0, example(t).Check())
	for _, c := range [][3]string{
		{"# unit = 1", "unit = 0\n[device.other]\nprotocol = 'modbus'\naddress = '127.0.0.1:502'\nunit = 2", "breaker.feeder.device: it cannot work as meant: unit 0"},
		{`"substation/t1/oil"`, `"$share/a/oil"`, "point.oil.at: it cannot work as meant"},
		{`"substation/shed-mw" `, `"shed\t"`, "level.shed-mw.at: it cannot work as meant"},
		{"position = {", "position = 'unknown' # {", "breaker.feeder.position: name its status contact"},
		{`lockout = "feeder_lockout" `, "", "breaker.feeder.lockout: a breaker that can be closed needs"},
		{"open = [{", "# open = [{", "breaker.feeder.trip: no shed of this gateway opens it"},
		{`sheds = "up"`, `sheds = "unknown"`, "level.shed-mw.sheds: say"},
	} {
		g := tooltest.Must(load(t, strings.Replace(string(Example), c[0], c[1], 1)))
		if err := g.Check(); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q for %q: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}
