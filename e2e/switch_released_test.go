package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	own "github.com/quarantine-mesh/qmesh/internal/release"
)

// buildVersion5 builds the commit that was released.
func buildVersion5(t *testing.T) build {
	const commit = "e7738002"
	if exec.Command("git", "-C", harness.Root(), "cat-file", "-e", commit).Run() != nil {
		t.Skip("this copy of the source lacks the history with commit", commit)
	}
	dir := t.TempDir()
	const steps = `git -C "$0" archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -o old ./cmd/qmesh`
	if output, err := exec.Command("sh", "-c", steps, harness.Root(), commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return build{"5", filepath.Join(dir, "old"), 5}
}

func TestFleetOfVersion5SwitchesToThisBuildAndBackUnderItsOwnLauncherAndLosesNothing(t *testing.T) {
	t.Parallel()
	old, next := buildVersion5(t), build{own.Version(), harness.Build(t, "cmd/qmesh"), own.NewestFormat}
	main := electorate{"main", append([]string{"e"}, fourHosts...), time.Second, hosttest.LongDeadline}
	f := newFleet(t, old, square+" e-a e-c", main)
	f.startAll()
	f.tool = next
	f.stage(next, f.names...)
	load := f.load()
	load.keepProposing(main)
	load.keepSending("b", "d")
	load.awaitProgress()
	for _, step := range [][2]build{{old, next}, {next, old}, {old, next}} {
		file, _ := f.signSwitch(step[0], step[1], soon())
		f.publish(file)
		f.awaitRelease(step[1], f.names...)
		load.awaitProgress()
	}
	load.wantNothingLost()
}
