package convert_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/gateway/convert"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// What the converted files switch is tested on the gateway's bench.

const (
	head = `# Mill.
		mesh = { api = "unix:api.sock", credential_file = "agent", authority = "main", state = "state", standby = true, network = "%064d" }
		device.rtu = { protocol = "modbus", address = "127.0.0.1:502" }
		point.open = { device = "rtu", at = "discrete 0" }
		point.lockout = { device = "rtu", at = "discrete 1" }
	`
	rows = `
		Question.shed = { amounts = [0, 100, 10], Write = [{ device = "rtu", at = "coil 0", at_least = 30, value = 1, confirm = "open" }] }
		[Question.restore]
		restores = "shed"
		options = ["restore", "hold"]
		otherwise = "hold"
		write = [{ device = "rtu", at = "coil 1", when = "restore", value = 1, confirm = "open", confirm_value = 0, lockout = "lockout" }]
	`
	declared = `breaker.open = { device = "rtu", trip = { at = "coil 0", value = 1 }, close = { at = "coil 1", value = 1 },` +
		` position = { point = "open", open = 1, closed = 0 }, lockout = "lockout" }`
)

type folder string

func folderWith(t *testing.T, tables string) (folder, string) {
	dir, text := folder(t.TempDir()), fmt.Sprintf(head, 0)+tables
	dir.write("agent", "secret")
	dir.write("g.toml", text)
	return dir, text
}

func (f folder) write(name, text string) {
	tooltest.Must(0, os.WriteFile(filepath.Join(string(f), name), []byte(text), 0o600))
}

func (f folder) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(string(f), name)) // A file that is missing has none.
	return string(text)
}

func (f folder) stage() (needs string, err error) {
	r, err := convert.InPlace(tooltest.Must(gateway.Read(filepath.Join(string(f), "g.toml"))))
	return strings.Join(r.Needs, "\n"), errors.Join(err, r.Unshed)
}

func TestStagingKeepsTheOriginalNamesTheMissingKeysAndWaivesNone(t *testing.T) {
	waiver := regexp.MustCompile(`(?m)^(operations|relies_on_voters|closer|local) =`)
	for _, tables := range []string{rows, declared} {
		dir, original := folderWith(t, tables)
		for range 2 {
			needs := tooltest.Must(dir.stage())
			staged := dir.read("g.toml")
			if !strings.Contains(needs, "mesh.closer:") || !strings.Contains(needs, "mesh.relies_on_voters:") || !strings.Contains(needs, "breaker.open.operations:") {
				t.Errorf("it asks for:\n%s", needs)
			}
			if dir.read("g.toml.original") != original || (staged == original) != (tables == declared) || waiver.MatchString(staged) || !strings.Contains(staged, "standby = true") {
				t.Errorf("the file has become\n%s\nand its original is\n%s", staged, dir.read("g.toml.original"))
			}
		}
	}
}

func TestStagingChangesNothingUnlessTheGatewayWouldStartAndShed(t *testing.T) {
	for want, tables := range map[string]string{
		"closes = false if it sheds":   `question.relay = { options = ["stage-a", "hold"], otherwise = "hold", write = [{ device = "rtu", at = "coil 0", when = "stage-a", value = 1 }] }`,
		"write[1].confrm: unknown key": strings.Replace(rows, "confirm =", "confrm =", 1),
		"breaker.open.lockout":         strings.Replace(declared, `"lockout"`, `"none"`, 1),
	} {
		dir, original := folderWith(t, tables)
		if _, err := dir.stage(); !strings.Contains(fmt.Sprint(err), want) || dir.read("g.toml") != original || dir.read("g.toml.original") != "" {
			t.Errorf("got %v, want %q and no change to\n%s", err, want, dir.read("g.toml"))
		}
	}
}

func TestCoilThatTripsAndClosesStopsTheStaging(t *testing.T) {
	for _, tables := range []string{rows, declared} {
		const want = "breaker.open.close: its trip is the same command"
		dir, original := folderWith(t, strings.Replace(tables, "coil 1", "coil 0", 1))
		if needs, err := dir.stage(); !strings.Contains(fmt.Sprint(err), want) || !strings.Contains(needs, want) || dir.read("g.toml") != original {
			t.Errorf("got %v, and it asks for:\n%s", err, needs)
		}
	}
}

const newHealth = `
	[health]
	blind = { device = "rtu", at = "holding 9", type = "uint16" }`

func TestStagingRenewsTheCopyThatTheUpgradeFromVersion6Left(t *testing.T) {
	dir, of6 := folderWith(t, declared)
	tooltest.Must(dir.stage())
	of7 := strings.Replace(of6, "standby = true", `closer = "mill"`, 1)
	dir.write("g.toml", of7)
	for range 2 {
		if tooltest.Must(dir.stage()); dir.read("g.toml.original") != of7 || dir.read("g.toml.original-6") != of6 {
			t.Errorf("the way back has\n%s\nand the further one\n%s", dir.read("g.toml.original"), dir.read("g.toml.original-6"))
		}
	}
}

func TestRestagingKeepsTheNewestFileThatTheOldGatewayCanRun(t *testing.T) {
	for _, tables := range []string{rows, declared} {
		dir, _ := folderWith(t, tables)
		tooltest.Must(dir.stage())
		edited := strings.Replace(dir.read("g.toml"), "127.0.0.1:502", "127.0.0.2:502", 1)
		for _, text := range []string{edited, edited + newHealth} {
			dir.write("g.toml", text)
			if tooltest.Must(dir.stage()); dir.read("g.toml.original") != edited {
				t.Errorf("after staging\n%s\nthe way back has\n%s", text, dir.read("g.toml.original"))
			}
		}
	}
}
