package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The user daemon stands in for qmesh.
func TestManualsInstallDuringARecoveryCanReadRootsCopy(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	if _, err := exec.LookPath("runuser"); err != nil || os.Geteuid() != 0 {
		tooltest.Missing(t, "runuser as root")
	}
	page := tooltest.Must(os.ReadFile(filepath.Join(harness.Root(), "docs/backup.md")))
	line := regexp.MustCompile("[^`]*qmesh manifest install[^`]*").FindString(string(page))
	line = strings.NewReplacer("/tmp/manifests", "manifests", "/var/lib/qmesh", "host", "qmesh:", "daemon:", "-u qmesh -- ", "-u daemon -- ./").Replace(line)
	a := &archived{Mesh: hosttest.New(t, sim.Layout("a-b"))}
	machine := tooltest.Must(os.MkdirTemp("/tmp", "qmesh")) // That user may be unable to enter TMPDIR.
	t.Cleanup(func() { must(t, os.RemoveAll(machine)) })
	restore := `chmod 755 . && install "$0" qmesh && cp -r "$1" host && chown -R daemon: host && install -Dm 600 "$2" manifests/2.manifest && `
	shell := exec.Command("sh", "-c", restore+line, harness.Build(t, "cmd/qmesh"), string(a.Folder("a")), a.signNext(t, time.Now(), func(*manifest.Body) {}))
	shell.Dir = machine
	if said, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(said), "holds manifests 1 to 2") {
		t.Errorf("%s: %v\n%s", line, err, said)
	}
}
