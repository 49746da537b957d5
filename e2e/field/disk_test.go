package field

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// A named pipe stands for a file whose read hangs.
func TestGatewayTripsThoughItsDiskHangsAtItsStart(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, "a-b b-c c-a", "--period", "500ms", "--deadline", "3s")
	hosts := []string{"a", "b", "c"}
	mesh.Start(hosts...)
	stations := map[string]*station{}
	for _, host := range hosts {
		s := newStation(t, mesh, 49_000, 0)
		path := writeSettings(t, mesh, host, s.tables()+`
			breaker.feeder = { device = "rtu", trip = { at = "coil 0", value = 1 }, position = "coil" }
			[question.shed]
			point = "frequency"
			amounts = [0, 100, 10]
			vote = [{ below = 49.5, choose = 30 }]
			propose = { below = 49.5, retry = "1s" }
			open = [{ breaker = "feeder", at_least = 30 }]
		`)
		state := filepath.Join(filepath.Dir(path), "state", "switching.state")
		tooltest.Must(0, os.Mkdir(filepath.Dir(state), 0o700))
		tooltest.Must(exec.Command("mkfifo", state).CombinedOutput())
		harness.Start(t, nil, harness.Build(t, "cmd/qmesh-gateway"), "run", path)
		stations[state] = s
	}
	for _, s := range stations {
		hosttest.Eventually(t, "a trip", func() bool { return s.commandsTo(0) > 0 })
	}
	for state := range stations {
		pipe := tooltest.Must(os.OpenFile(state, os.O_WRONLY, 0))
		tooltest.Must(0, os.Remove(state))
		tooltest.Must(0, pipe.Close())
		hosttest.Eventually(t, "the state to be saved once the disk answers", func() bool {
			saved, _ := os.ReadFile(state) // It is missing until then.
			return strings.Contains(string(saved), "feeder")
		})
	}
}
