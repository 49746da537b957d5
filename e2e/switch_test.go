package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func soon() time.Time { return time.Now().Add(4 * time.Second) }

// The host "down" is, "bare" has a false binary under the new release's name, and the clock of "slow" is an hour behind.
func TestFleetSwitchesProtocolsBackAndForwardAgainAndLosesNothing(t *testing.T) {
	t.Parallel()
	sound := strings.Fields("a b c d e f g")
	clock := withClockError(t)
	old, next := buildRelease(t, "5.0", "qmesh/old", clock), buildRelease(t, "6.0", "qmesh/new", clock)
	next.reads = 7
	const links = "a-b b-c c-d d-e e-f f-g g-a a-d a-e a-c slow-b slow-f bare-c bare-g down-d down-b"
	main := electorate{"main", append(slices.Clone(sound), "slow", "bare", "down"), time.Second, hosttest.LongDeadline}
	f := newFleet(t, old, links, main)
	for _, name := range f.names {
		f.start(name, "CLOCK_ERROR="+map[string]string{"slow": "-1h"}[name])
	}
	load := f.load()
	load.keepProposing(main)
	load.keepSending("b", "f")
	load.awaitProgress()

	file, review := f.signSwitch(old, next, soon())
	if !strings.Contains(review, `ALL HOSTS switch from release "5.0" to "6.0"`) || !strings.Contains(review, "can go back") {
		t.Errorf("the review says:\n%s", review)
	}
	ran := filepath.Join(t.TempDir(), "ran")
	f.stage(script(t, next.name, "touch "+ran), "bare")
	f.stage(next, "a", "b", "c", "slow", "down")
	f.operate("manifest", "publish", file).Want(2, "connected quorum", `"bare"`)
	f.stage(next, sound...)
	f.Host("down").Kill()
	f.publish(file)
	f.awaitRelease(next, append([]string{"slow"}, sound...)...)
	load.awaitProgress()

	f.awaitOutput("bare", `lacks the binary of release "6.0"`, "status")
	f.awaitOutput("a", `its neighbour bare lacks release "6.0"`, "hosts")
	f.awaitOutput("a", "lacks the manifest's release", "status")
	f.awaitOutput("a", "run 6.0 [", "hosts", "b")
	f.operate("hosts", "b").Want(0, "run 6.0 [", "with 5.0 [")
	_, metrics := f.Host("a").HTTP(http.MethodGet, "/metrics", f.Host("a").Credential("--viewer"), "")
	for _, want := range []string{`qmesh_release_running{release="6.0"`, `qmesh_release_staged{release="5.0"`} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
	f.start("down")
	f.awaitRelease(next, "down")
	f.Host("bare").Kill()
	f.start("bare")
	f.awaitOutput("bare", `lacks the binary of release "6.0"`, "status")
	if _, err := os.Stat(ran); err == nil {
		t.Error("a binary with another hash has been run")
	}
	f.stage(next, "bare")
	f.awaitRelease(next, "bare")

	for _, step := range [][2]build{{next, old}, {old, next}} {
		file, _ = f.signSwitch(step[0], step[1], soon())
		f.publish(file)
		f.awaitRelease(step[1], f.names...)
		load.awaitProgress()
	}

	file, review = f.sign("--final")
	if !strings.Contains(review, `RELEASE "6.0" BECOMES FINAL`) {
		t.Errorf("the review says:\n%s", review)
	}
	f.publish(file)
	harness.Qmesh(t, "manifest", "draft", file+".back", "--dir", f.office(), "--switch-from", next.file(t), "--switch-to", old.file(t), "--switch-at", "now").Want(2, "no way back")

	f.Host("c").Signal(syscall.SIGTERM)
	f.Host("c").Want(0)
	if err := os.WriteFile(filepath.Join(f.Host("c").Dir, "release.json"), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	f.start("c")
	f.awaitRelease(next, "c")
	f.Host("c").AwaitReady()
	load.wantNothingLost()
}

func TestMeshVotesAgainOnTheOldReleaseAfterABuildThatDiesOrHangs(t *testing.T) {
	t.Parallel()
	old := build{"5", harness.Build(t, "cmd/qmesh"), 6}
	main := electorate{"main", fourHosts, time.Second, hosttest.LongDeadline}
	f := newFleet(t, old, square, main)
	f.runFlags = []string{"--start-limit", "3s"}
	f.startAll()
	load := f.load()
	load.keepProposing(main)
	load.keepSending("b", "d")
	for _, bad := range []build{script(t, "dies", "kill -SEGV $$"), script(t, "halts", "exit 3"), script(t, "hangs", "exec sleep 1000")} {
		load.awaitProgress()
		f.stage(bad, f.names...)
		file, _ := f.signSwitch(old, bad, time.Now())
		f.publish(file)
		for _, name := range f.names {
			f.awaitOutput(name, `it has gone back from release "`+bad.name+`"`, "status")
		}
	}
	load.awaitProgress()
	load.wantNothingLost()
}

// Such a host knows only the manifest, which has it begin on the bad build.
func TestRestoredHostGetsPastTheBadBuildThatAManifestGoesBackFrom(t *testing.T) {
	t.Parallel()
	old := build{"5", harness.Build(t, "cmd/qmesh"), 6}
	f := newFleet(t, old, square, electorate{"main", fourHosts, time.Second, hosttest.LongDeadline})
	f.runFlags = []string{"--start-limit", "10s"}
	f.startAll()
	for _, bad := range []build{script(t, "dies", "kill -SEGV $$"), script(t, "halts", "exit 3"), script(t, "hangs", "exec sleep 1000")} {
		f.stage(bad, f.names...)
		file, _ := f.signSwitch(old, bad, time.Now().Add(time.Hour))
		f.publish(file)
		file, _ = f.signSwitch(bad, old, time.Now())
		f.publish(file)
		d := f.Host("d")
		d.Signal(syscall.SIGTERM)
		d.Want(0)
		d.Qmesh(append([]string{"manifest", "install"}, tooltest.Must(filepath.Glob(f.office()+"/manifests/*"))...)...).Want(0)
		must(t, os.RemoveAll(filepath.Join(d.Dir, "release.json")))
		f.start("d")
		d.AwaitReady()
	}
}
