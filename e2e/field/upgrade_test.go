package field

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func buildVersion6(t *testing.T) (host, gateway string) {
	const commit = "d3151040"
	if exec.Command("git", "-C", harness.Root(), "cat-file", "-e", commit).Run() != nil {
		t.Skip("this copy of the source lacks the history with commit", commit)
	}
	dir := t.TempDir()
	const steps = `git -C "$0" archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -o . ./cmd/qmesh ./cmd/qmesh-gateway`
	if output, err := exec.Command("sh", "-c", steps, harness.Root(), commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return filepath.Join(dir, "qmesh"), filepath.Join(dir, "qmesh-gateway")
}

// networkOf has another release make a network, as it would have before an upgrade. This build runs its hosts.
func networkOf(t *testing.T, qmesh string) *harness.Mesh {
	mesh, topology := harness.Empty(t), filepath.Join(t.TempDir(), "mesh.csv")
	tooltest.Must(0, os.WriteFile(topology, []byte("from,to\na,b\nb,c\nc,d\nd,a\na,c\n"), 0o600))
	printed := harness.Start(t, nil, qmesh, "init", topology, "--out", mesh.Dir, "--ip", mesh.IP, "--period", "500ms", harness.Unhurried).Want(0, "network ")
	mesh.Network = strings.Fields(printed)[1]
	return mesh
}

// restartAs runs a program in place of the gateway that is running, until it has read its points.
func (a *alone) restartAs(program, path, metrics string) {
	if a.Process != nil {
		a.Signal(syscall.SIGTERM)
		a.Want(0)
	}
	a.Process = harness.Start(a.t, nil, program, "run", path)
	a.Await("ready")
	awaitMetric(a.t, metrics, `qmesh_gateway_health{point="bad_points"} 0`)
}

// orderUntil has a question won by the option of its name, and waits for one more line with a text in the gateway's log.
func (a *alone) orderUntil(question, text string) {
	before := strings.Count(a.Output(), text)
	hosttest.Eventually(a.t, "an order to "+question, func() bool {
		a.asked++
		return tooltest.Must(a.proposer.Decide(hosttest.Context(a.t), &client.Proposal{
			Authority: "main", Id: fmt.Sprint("test-", a.asked), Body: []byte(question), Options: []string{question, "hold"}, ValidForMs: 120_000,
		})).GetWinner() == question
	})
	hosttest.Eventually(a.t, question+" to bring "+text, func() bool { return strings.Count(a.Output(), text) > before })
}

// editFile changes a gateway's file as its operator would.
func editFile(path string, change func(file map[string]map[string]any)) {
	var file map[string]map[string]any
	tooltest.Must(0, toml.Unmarshal(tooltest.Must(os.ReadFile(path)), &file))
	change(file)
	tooltest.Must(0, os.WriteFile(path, tooltest.Must(toml.Marshal(file)), 0o600))
}

func addGuards(file map[string]map[string]any) {
	file["mesh"]["closer"], file["mesh"]["relies_on_voters"] = "a.1", true
	for _, breaker := range file["breaker"] {
		breaker.(map[string]any)["operations"] = "count"
	}
}

func TestBreakerThatVersion6ShedIsRestoredAfterTheUpgradeAndThereIsAWayBack(t *testing.T) {
	t.Parallel()
	oldHost, old := buildVersion6(t)
	next := harness.Build(t, "cmd/qmesh-gateway")
	const tables = `
		metrics.address = %q
		device.rtu = { protocol = "dnp3", address = %q, outstation = 10, poll = "50ms", timeout = "1m" }
		point.state = { device = "rtu", at = "binary 0", max_age = "1m" }
		point.lockout = { device = "rtu", at = "binary 1", max_age = "1m" }
		point.count = { device = "rtu", at = "counter 0", max_age = "1m" }
		question.shed = { options = ["shed", "hold"], otherwise = "hold", valid_for = "2m", %s when = "shed" }] }
		question.restore = { restores = "shed", options = ["restore", "hold"], otherwise = "hold", valid_for = "2m", %s when = "restore" }] }
		%s`
	const breaker = `breaker.feeder = { device = "rtu", trip = { at = "trip 0", value = 1 }, close = { at = "close 0", value = 1 },` +
		` position = { point = "state", open = 0, closed = 1 }, lockout = "lockout", confirm_within = "1m"`
	const opens, closes = `open = [{ breaker = "feeder",`, `close = [{ breaker = "feeder",`
	const writes = `write = [{ device = "rtu", value = 1, confirm = "state", confirm_within = "1m", `
	for name, parts := range map[string][3]string{
		"counted":   {opens, closes, breaker + `, operations = "count" }`},
		"uncounted": {opens, closes, breaker + " }"},
		"rows":      {writes + `at = "trip 0", confirm_value = 0,`, writes + `at = "close 0", lockout = "lockout",`},
	} {
		t.Run(name, func(t *testing.T) {
			r, g, metrics := rtu.NewDNP3(1), aloneOn(t, networkOf(t, oldHost)), tooltest.Must(rtu.FreeAddress(ownLoopback()))
			path := writeSettings(t, g.mesh, "a", "")
			meshTable, _, _ := strings.Cut(string(tooltest.Must(os.ReadFile(path))), "closer =")
			text := fmt.Sprintf(tables, metrics, serveDNP3(t, r.Outstation), parts[0], parts[1], parts[2]) + meshTable
			tooltest.Must(0, os.WriteFile(path, []byte(text), 0o600))
			g.restartAs(old, path, metrics)
			g.orderUntil("shed", "permit=true")

			harness.Start(t, nil, next, "convert", "--in-place", path).Want(0, "mesh.closer", "mesh.relies_on_voters")
			harness.Start(t, nil, old, "check", path).Want(0)
			g.restartAs(next, path, metrics)
			g.orderUntil("restore", "alarm=held_back")
			awaitMetric(t, metrics, `qmesh_gateway_health{point="held_back"} 1`)
			editFile(path, addGuards)
			harness.Start(t, nil, next, "check", path).Want(0)
			g.restartAs(next, path, metrics)
			if g.orderUntil("restore", "output written"); !r.Closed(0) || len(r.Controls()) != 2 {
				t.Fatalf("the controls are %+v", r.Controls())
			}

			hosttest.Eventually(t, "the close to show", func() bool { return regexp.MustCompile(`output confirmed.*at="close 0`).MatchString(g.Output()) })
			g.orderUntil("shed", "permit=true")
			tooltest.Must(0, os.Rename(path+".original", path))
			g.restartAs(old, path, metrics)
			question := "restore"
			if name != "counted" { // With no counter, version 6 keeps no permit over any restart.
				question = "shed"
				r.Move(0, true)
			}
			if g.orderUntil(question, "output written"); r.Closed(0) != (question == "restore") || len(r.Controls()) != 4 {
				t.Fatalf("the controls are %+v", r.Controls())
			}
		})
	}
}
