package field

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// debianPython is the one that sees Debian's python3-pymodbus.
const debianPython = "/usr/bin/python3"

var polledValue = regexp.MustCompile(`(?m)^\[\d+\]:\s+(\S+)`)

func need(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			tooltest.Missing(t, program)
		}
	}
}

func awaitPort(t *testing.T, address string) {
	hosttest.Eventually(t, "a server at "+address, func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

// mbpoll reads once, or writes the values, and returns what it read.
func mbpoll(address, flags string, values ...string) (string, error) {
	ip, port, _ := net.SplitHostPort(address)
	output, err := exec.Command("mbpoll", append(strings.Fields(flags+" -0 -1 -o 10 -p "+port+" "+ip+" --"), values...)...).CombinedOutput()
	var read []string
	for _, match := range polledValue.FindAllStringSubmatch(string(output), -1) {
		read = append(read, match[1])
	}
	return strings.Join(read, " "), err
}

func awaitPolled(t *testing.T, address, flags, want string) {
	t.Helper()
	hosttest.Eventually(t, "mbpoll "+flags+" to read "+want, func() bool {
		read, _ := mbpoll(address, flags)
		return read == want
	})
}

// alone is a gateway on host a, whose vote decides nothing: the other hosts' agents vote for the first option.
type alone struct {
	*harness.Process
	t        *testing.T
	mesh     *harness.Mesh
	proposer *client.Agent
	asked    int
	// before runs before each question.
	before func()
}

func newAlone(t *testing.T) *alone { return newAloneWith(t, harness.Unhurried) }

func newAloneWith(t *testing.T, deadline string) *alone {
	return aloneOn(t, harness.New(t, "a-b b-c c-d d-a a-c", "--period", "500ms", deadline))
}

func aloneOn(t *testing.T, mesh *harness.Mesh) *alone {
	mesh.Start("a", "b", "c", "d")
	hosttest.KeepVoting(t, mesh.Host("b").Agent(1), mesh.Host("c").Agent(1), mesh.Host("d").Agent(1))
	return &alone{t: t, mesh: mesh, proposer: mesh.Host("a").Agent(1), before: func() {}}
}

func (a *alone) start(tables string) {
	a.Process = configure(a.t, a.mesh, "a", tables)()
	a.Await("ready")
}

// answers puts a question until a round orders something, and the gateway's log has an answer to it with the given text.
func (a *alone) answers(question, want string, options ...string) {
	a.t.Helper()
	hosttest.Eventually(a.t, "the answer "+want, func() bool {
		a.before()
		a.asked++
		id := fmt.Sprint("test-", a.asked)
		result := tooltest.Must(a.proposer.Decide(hosttest.Context(a.t), &client.Proposal{
			Authority: "main", Id: id, Body: []byte(question), Options: options, Ordered: options[0] == "10", ValidForMs: 30_000,
		}))
		return result.GetWinner() != "" && regexp.MustCompile(`(voted|abstaining).* id=`+id+` .*`+regexp.QuoteMeta(want)).MatchString(a.Output())
	})
}

// awaitLastOrder waits until the gateway has seen the order of the last question take.
func (a *alone) awaitLastOrder() {
	a.t.Helper()
	confirmed := regexp.MustCompile(fmt.Sprintf(`output confirmed.* id=test-%d `, a.asked))
	hosttest.Eventually(a.t, confirmed.String(), func() bool { return confirmed.MatchString(a.Output()) })
}

func TestModbusWithPymodbusAndMbpoll(t *testing.T) {
	t.Parallel()
	need(t, "mbpoll")
	if exec.Command(debianPython, "-c", "import pymodbus.server").Run() != nil {
		tooltest.Missing(t, "python3-pymodbus")
	}
	g := newAlone(t)
	device, scada := tooltest.Must(rtu.FreeAddress(g.mesh.IP)), tooltest.Must(rtu.FreeAddress(g.mesh.IP))
	serve := func() *harness.Process {
		defer awaitPort(t, device)
		return harness.Start(t, nil, debianPython, append([]string{"testdata/rtu.py"}, strings.Split(device, ":")...)...)
	}
	server := serve()
	g.start(fmt.Sprintf(`
		device.rtu = { protocol = "modbus", address = %q, poll = "50ms" }
		device.scada = { protocol = "modbus-server", address = %q }
		point.frequency = { device = "rtu", at = "holding 0", type = "float32", valid = [45, 55] }
		point.flow = { device = "rtu", at = "holding 2", type = "int16", scale = -0.1 }
		point.absent = { device = "rtu", at = "input 900", type = "uint16" }
		[question.shed]
		point = "frequency"
		options = ["shed", "hold"]
		vote = [{ below = 49.5, choose = "shed" }]
		otherwise = "hold"
		write = [{ device = "rtu", at = "coil 3", when = "shed", value = 1 }]
		[question.absent]
		point = "absent"
		amounts = [10, 30, 10]
		[question.flow]
		point = "flow"
		amounts = [10, 30, 10]
		write = [{ device = "rtu", at = "holding 8", type = "int32", scale = -0.0001 }]
		[health]
		host_up = { device = "scada", at = "input 0", type = "uint16" }
		ready = { device = "scada", at = "input 1", type = "uint16" }
		quorum = { device = "scada", at = "input 2", type = "uint16" }
		bad_points = { device = "scada", at = "input 3", type = "uint16" }
		bad_outputs = { device = "scada", at = "holding 0", type = "uint16" }
		missed = { device = "scada", at = "holding 1", type = "uint16" }
		mismatched = { device = "scada", at = "holding 2", type = "uint16" }
		links_up = { device = "scada", at = "input 10", type = "float32" }
	`, device, scada))
	shed, steps := []string{"shed", "hold"}, []string{"10", "20", "30"}

	g.answers("shed", "reads 0, which is not valid", shed...)
	awaitPolled(t, device, "-t 0 -r 2 -c 3", "0 1 0") // The others have outvoted it, and it obeys.
	for hertz, want := range map[string]string{"49.25": "option=shed", "49.5": "option=hold"} {
		tooltest.Must(mbpoll(device, "-t 4:float -B -r 0", hertz))
		g.answers("shed", want, shed...)
	}
	tooltest.Must(mbpoll(device, "-t 4:hex -r 0", "0x7fc0", "0"))
	g.answers("shed", "reads NaN", shed...)
	g.answers("absent", "illegal data address", steps...)
	tooltest.Must(mbpoll(device, "-t 4 -r 2", fmt.Sprint(1<<16-212)))
	g.answers("flow", "option=20", steps...)
	awaitPolled(t, device, "-t 4:int -B -r 8", "-100000")
	g.awaitLastOrder() // An earlier try may have written the same.

	awaitPolled(t, scada, "-t 3 -r 0 -c 4", "1 1 1 2")
	awaitPolled(t, scada, "-t 3:float -B -r 10", "3")
	if _, err := mbpoll(scada, "-t 4 -r 0", "7"); err == nil {
		t.Error("the gateway's server took a write")
	}

	server.Kill()
	g.answers("shed", "frequency is unreadable", shed...)
	awaitPolled(t, scada, "-t 4 -r 0 -c 2", "2 1") // Neither output can be reached, and one has missed its order.
	serve()
	awaitPolled(t, device, "-t 0 -r 3", "1") // The order is still in force, and reaches the new server.
	// The new server has also lost the flow's register, which had taken its order.
	awaitPolled(t, scada, "-t 4 -r 0 -c 3", "1 0 1")
	tooltest.Must(mbpoll(device, "-t 4 -r 2", fmt.Sprint(1<<16-212)))
	g.answers("flow", "option=20", steps...)
	awaitPolled(t, scada, "-t 4 -r 0", "0")
	g.answers("flow", "options are not the question's", "10", "1000")
	awaitPolled(t, scada, "-t 4 -r 0 -c 3", "1 1 0") // The others have saved it, so this file differs from theirs.

	g.mesh.Host("a").Kill()
	awaitPolled(t, scada, "-t 3 -r 0 -c 3", "0 0 0")
}

func TestMQTTWithMosquitto(t *testing.T) {
	t.Parallel()
	need(t, "/usr/sbin/mosquitto", "mosquitto_pub", "mosquitto_sub")
	g := newAlone(t)
	address := tooltest.Must(rtu.FreeAddress(g.mesh.IP))
	ip, port, _ := net.SplitHostPort(address)
	settings := filepath.Join(t.TempDir(), "mosquitto.conf")
	tooltest.Must(0, os.WriteFile(settings, fmt.Appendf(nil, "listener %s %s\nallow_anonymous true\n", port, ip), 0o600))
	serve := func() *harness.Process {
		defer awaitPort(t, address)
		return harness.Start(t, nil, "/usr/sbin/mosquitto", "-c", settings)
	}
	publish := func(topic, payload string, flags ...string) {
		harness.Start(t, nil, "mosquitto_pub", append(flags, "-h", ip, "-p", port, "-q", "1", "-t", topic, "-m", payload)...).Want(0)
	}
	// A meter goes on publishing. A gateway that has lost its connection, as in a stall, trusts nothing from before.
	measure := func(topic, payload string) { g.before = func() { publish(topic, payload) } }
	dated := func(age time.Duration) string {
		return fmt.Sprintf(`{"hz": 49.1, "t": %d}`, time.Now().Add(-age).UnixMilli())
	}
	broker := serve()
	publish("plain", "49.0", "-r")
	publish("dated", dated(time.Hour), "-r")
	listener := harness.Start(t, nil, "mosquitto_sub", "-h", ip, "-p", port, "-v", "-t", "out/#")
	tables := fmt.Sprintf(`
		device.broker = { protocol = "mqtt", address = %q }
		point.plain = { device = "broker", at = "plain", max_age = "10m" }
		point.dated = { device = "broker", at = "dated", key = "hz", time_key = "t", max_age = "10m" }
		point.brief = { device = "broker", at = "plain", max_age = "100ms" }
		health.ready = { device = "broker", at = "out/ready" }
	`, address)
	for _, name := range []string{"plain", "dated", "brief"} {
		tables += fmt.Sprintf(`question.%s = { point = %[1]q, options = ["shed", "hold"], vote = [{ below = 49.5, choose = "shed" }], otherwise = "hold",`+
			` write = [{ device = "broker", at = "out/%[1]s", when = "shed", value = 1 }] }`+"\n", name)
	}
	g.start(tables)
	listener.Await("out/ready 1")
	shed := []string{"shed", "hold"}

	g.answers("plain", "only a retained value", shed...)
	listener.Await("out/plain 1")
	g.answers("dated", "dated is stale", shed...)
	measure("dated", dated(-time.Hour))
	g.answers("dated", "ahead", shed...)
	measure("dated", dated(time.Second))
	g.answers("dated", "option=shed", shed...)
	for payload, want := range map[string]string{"50.01\n": "option=hold", "NaN": "reads NaN", "49,2": "is no number", "49.2": "option=shed"} {
		measure("plain", payload)
		g.answers("plain", want, shed...)
	}
	measure("plain", "49.2")
	g.answers("brief", "brief is stale", shed...)
	// This subscriber ends at the first message that is not retained.
	if retained := harness.Start(t, nil, "mosquitto_sub", "-h", ip, "-p", port, "--retained-only", "-t", "out/#").Want(0); retained != "" {
		t.Errorf("a late subscriber got %q", retained)
	}

	listener.Kill() // It would connect again, and might take the command before the next subscriber is there.
	g.before = func() {}
	broker.Kill()
	g.answers("plain", "no connection to the broker", shed...)
	printed := since(t, g.Process)
	serve()
	harness.Start(t, nil, "mosquitto_sub", "-h", ip, "-p", port, "-v", "-t", "out/#").Await("out/plain 1")
	printed("output written")
	measure("plain", "50")
	g.answers("plain", "option=hold", shed...)
}
