// Package field tests the gateway and the actuator from outside, as processes beside real hosts and field programs.
package field

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// asActuator makes the test's program an actuator.
const asActuator = "QMESH_TEST_ACTUATOR"

// actionTime is the longest that a test's equipment takes. It is long, so that many kills land in mid-action.
const actionTime = 300 * time.Millisecond

func TestMain(m *testing.M) {
	if os.Getenv(asActuator) != "" {
		log.Fatal(actuate(os.Args[1], os.Args[2], os.Args[3], os.Args[4]))
	}
	if slices.Contains(os.Args[1:], hostproc.Subcommand) {
		log.Fatal(hostproc.Serve(context.Background()))
	}
	harness.Main(m)
}

func actuate(api, credential, network, state string) error {
	a, err := actuator.Open(actuator.Config{Missed: func(actuator.Order) {}, Host: tooltest.Must(client.Dial(api)).Agent(credential), Network: network, Authority: "main", State: state})
	if err != nil {
		return err
	}
	return a.Run(context.Background(), func(_ context.Context, order actuator.Order) error {
		time.Sleep(rand.N(actionTime / 2))
		fmt.Printf("moved slot=%d\n", order.Slot)
		time.Sleep(rand.N(actionTime / 2))
		return nil
	})
}

// configure writes a gateway's files for a host's first agent, and returns the function that starts it.
func configure(t *testing.T, mesh *harness.Mesh, host, tables string) (start func() *harness.Process) {
	program, path := harness.Build(t, "cmd/qmesh-gateway"), writeSettings(t, mesh, host, tables)
	if strings.Contains(tables, "write = ") {
		harness.Start(t, nil, program, "convert", "--in-place", path).Want(0)
	}
	return func() *harness.Process { return harness.Start(t, nil, program, "run", path) }
}

func writeSettings(t *testing.T, mesh *harness.Mesh, host, tables string) (path string) {
	dir, h := t.TempDir(), mesh.Host(host)
	head := fmt.Sprintf("[mesh]\napi = %q\nnetwork = %q\nauthority = 'main'\noperators = ['a.1']\nstate = 'state'\ncredential_file = 'agent'\nviewer_credential_file = 'viewer'\n", h.API(), mesh.Network)
	head += fmt.Sprintf("closer = '%s.1'\nrelies_on_voters = true\n", host)
	for name, text := range map[string]string{"agent": h.Credential(host + ".1"), "viewer": h.Credential("--viewer"), "gateway.toml": tables + "\n" + head} {
		tooltest.Must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return filepath.Join(dir, "gateway.toml")
}

// station is an RTU with a frequency in mHz, which counts the commands to its coils. The inputs after that are the contacts of their breakers.
type station struct {
	address    string
	millihertz atomic.Uint32

	mu       sync.Mutex
	commands map[uint16]int
}

func newStation(t *testing.T, mesh *harness.Mesh, millihertz uint32, slow time.Duration) *station {
	s := &station{address: tooltest.Must(rtu.FreeAddress(mesh.IP)), commands: map[uint16]int{}}
	s.millihertz.Store(millihertz)
	stop := tooltest.Must(rtu.RTU{
		Input: func(at uint16) uint16 {
			if at > 0 {
				return uint16(min(s.commandsTo(at-1), 1))
			}
			return uint16(s.millihertz.Load())
		},
		Coil: func(coil uint16) bool { return s.commandsTo(coil) > 0 },
		SetCoil: func(coil uint16, _ bool) {
			s.mu.Lock()
			s.commands[coil]++
			s.mu.Unlock()
			time.Sleep(rand.N(slow + 1))
		},
	}.Serve(s.address))
	t.Cleanup(func() { _ = stop() })
	return s
}

func (s *station) commandsTo(coil uint16) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.commands[coil]
}

// tables describes the station as the device rtu, with the point frequency.
func (s *station) tables() string {
	return fmt.Sprintf(`
		device.rtu = { protocol = "modbus", address = %q, poll = "50ms", timeout = "20s" }
		point.frequency = { device = "rtu", at = "input 0", type = "uint16", scale = 0.001 }
	`, s.address)
}

// breaker declares the one that a coil trips, under the coil's number.
func breaker(coil int) string {
	return fmt.Sprintf(`
		point.contact%d = { device = "rtu", at = "input %d", type = "uint16", max_age = "1m" }
		breaker.%[1]d = { device = "rtu", trip = { at = "coil %[1]d", value = 1 }, position = { point = "contact%[1]d", open = 1 }, confirm_within = "1m" }
	`, coil, coil+1)
}

// since returns a function that waits until a process prints a text after this moment.
func since(t *testing.T, p *harness.Process) func(text string) {
	from := len(p.Output())
	return func(text string) {
		t.Helper()
		hosttest.Eventually(t, text, func() bool { return strings.Contains(p.Output()[from:], text) })
	}
}
