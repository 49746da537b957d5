package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/launch"
	releases "github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

// startSquare starts four hosts on this build, which it also returns.
func startSquare(t *testing.T) (*fleet, build) {
	t.Parallel()
	own := build{"5", harness.Build(t, "cmd/qmesh"), 6}
	f := newFleet(t, own, square, electorate{"main", fourHosts, time.Second, hosttest.LongDeadline})
	f.startAll()
	return f, own
}

func (f *fleet) record(host string) releases.Record {
	return launch.LastRecord(config.Folder(f.Host(host).Dir))
}

func (f *fleet) stop(hosts ...string) {
	for _, host := range hosts {
		f.Host(host).Signal(syscall.SIGTERM)
		f.Host(host).Want(0)
	}
}

func TestMendedReleaseIsInstalledByHandAfterAFailedSwitchThatCannotBeUndone(t *testing.T) {
	f, old := startSquare(t)
	bad, mended := script(t, "dies", "kill -SEGV $$"), build{"mended", old.binary, 8}
	bad.reads = 8
	f.stage(bad, f.names...)
	f.stop("d")
	first, _ := f.signSwitch(old, bad, time.Now())
	harness.Qmesh(t, "manifest", "install", first, "--dir", f.office()).Want(0)
	second, _ := f.signSwitch(bad, mended, time.Now())
	stranded := -1
	hosttest.Eventually(t, "a host to take up the bad build", func() bool {
		f.operate("manifest", "publish", first).Wait() // The host may be gone before it has answered.
		stranded = slices.IndexFunc(f.names, func(name string) bool { return f.record(name).Stage.OnNew() })
		return stranded >= 0
	})
	f.Host(f.names[stranded]).Wait()
	f.Host(f.names[stranded]).Qmesh("manifest", "install", first, second).Want(0, "holds manifests 1 to 3")
	f.Host("d").Qmesh("manifest", "install", first, second).Want(0, "holds manifests 1 to 1", "--mesh-is-down")
	for at, name := range f.names {
		if at != stranded && name != "d" {
			f.Host(name).Kill()
		}
		f.Host(name).Qmesh("manifest", "install", first, second, "--mesh-is-down").Want(0, "holds manifests 1 to 3")
	}
	f.startAll()
}

func TestNoHostFallsBackFromAWayBackAndTheNextTryIsJudgedLikeTheFirst(t *testing.T) {
	f, old := startSquare(t)
	next, later := script(t, "next", "exit 1"), time.Now().Add(time.Hour)
	f.stage(next, f.names...)
	file, _ := f.signSwitch(old, next, later)
	f.publish(file)
	file, review := f.signSwitch(next, old, time.Now())
	f.publish(file)
	hosttest.Eventually(t, "b to note the way back", func() bool { return f.record("b").Number == 3 })
	if back := f.record("b").Switch; back.CanGoBack() || !strings.Contains(review, "no host returns by itself") {
		t.Errorf("an outage would return the hosts to the release that they leave:\n%s", review)
	}
	f.stop("c", "d")
	file, review = f.signSwitch(old, next, later)
	if !strings.Contains(review, "can go back") {
		t.Errorf("the review says:\n%s", review)
	}
	f.operate("manifest", "publish", file).Want(2, "connected quorum")
}

func TestSlipInTheSettingsIsNotHeldAgainstABuildThatHasSettled(t *testing.T) {
	f, own := startSquare(t)
	file, _ := f.signSwitch(own, own, time.Now())
	f.publish(file)
	f.stop("a")
	must(t, os.WriteFile(filepath.Join(f.Host("a").Dir, "config.toml"), []byte(`log_levl = "debug"`), 0o600))
	f.start("a")
	f.Host("a").Want(78, "config.toml")
	if starts := f.record("a").Starts; starts != 0 {
		t.Errorf("%d deaths count against the build", starts)
	}
}

// That is what systemd does by default once the kernel has killed a process for want of memory.
func TestDeathCountsAgainstABuildAlthoughTheServiceIsStoppedRightAfterIt(t *testing.T) {
	f, old := startSquare(t)
	bad := script(t, "greedy", "trap '' TERM; kill $PPID; sleep 0.2; kill -KILL $$")
	f.stop("a")
	f.stage(bad, "a")
	file, _ := f.signSwitch(bad, old, time.Now().Add(time.Hour))
	f.Host("a").Qmesh("manifest", "install", file, "--mesh-is-down").Want(0)
	for deaths := 1; deaths <= 3; deaths++ {
		f.start("a")
		if f.Host("a").Wait(); f.record("a").Starts != deaths {
			t.Fatalf("%d of %d deaths count", f.record("a").Starts, deaths)
		}
	}
}
