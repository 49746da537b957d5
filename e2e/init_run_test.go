package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOneCommandRunsAMeshThatSavesThePrintedMotionAndKeepsItForTheNextStart(t *testing.T) {
	t.Parallel()
	place := harness.Empty(t)
	dir := filepath.Join(place.Dir, "it's mine")
	start := func() *harness.Process {
		return harness.Start(t, []string{"QMESH_CREDENTIAL=another's"}, harness.Build(t, "cmd/qmesh"), "init", "--run", "--out", dir, "--ip", place.IP)
	}
	var first string
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM} {
		harness.Build(t, "cmd/qmesh")
		began, mesh := time.Now(), start()
		mesh.Await("Ctrl-C")
		if t.Log("ready after ", time.Since(began)); tooltest.Idle() && time.Since(began) > 5*time.Second {
			t.Fail()
		}
		printed := func(pattern string) string { return regexp.MustCompile(pattern).FindStringSubmatch(mesh.Output())[1] }
		start().Want(2, "running already")
		var pasted *harness.Process
		hosttest.Eventually(t, "a tally", func() bool { // A busy machine may miss a deadline.
			pasted = harness.Start(t, nil, "sh", "-c", printed(`(?m)^    (.*)`))
			return pasted.Wait() == 0
		})
		if first == "" {
			first = regexp.MustCompile(`main/\d+`).FindString(pasted.Want(0, "yes"))
		}
		env := []string{"QMESH_CREDENTIAL=" + printed(`credential +(.*)`)}
		export := harness.Start(t, env, harness.Build(t, "cmd/qmesh"), "export", first, "--api", "unix:"+printed(`socket +(.*)`)).Want(0)
		harness.Qmesh(t, "verify", writeFile(t, "tally.json", export), "--network", printed(`network +(\w{64})`)).Want(0)
		if mesh.Signal(signal); mesh.Wait() != 0 && signal != syscall.SIGKILL {
			t.Errorf("it has ended with:\n%s", mesh.Output())
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, "hosts/c/config.toml"), []byte("nonsense"), 0o600))
	start().Want(2, "host c has ended", "config.toml")
	harness.Qmesh(t, "init", "--run", "--out", place.Dir).Want(2, "is not empty")
}
