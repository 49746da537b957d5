package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// asProgram makes the test binary act as qmesh-lab, for the tests and for the hosts that a lab starts.
const asProgram = "QMESH_LAB_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	os.Exit(m.Run())
}

func lab(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), asProgram+"=1")
	return cmd
}

func wantStatus(t *testing.T, cmd *exec.Cmd, want int) string {
	t.Helper()
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != want {
		t.Errorf("%v: %v, want status %d:\n%s", cmd.Args[1:], err, want, output)
	}
	return string(output)
}

// wantVerdict runs a command that judges a run into dir. Only an idle machine must keep the promises that have
// time limits. TestTheDemoAndTheFaultsKeepEveryTimeLimit holds the same scenarios to those on a simulated clock.
func wantVerdict(t *testing.T, cmd *exec.Cmd, dir string) string {
	t.Helper()
	if tooltest.Idle() {
		return wantStatus(t, cmd, 0)
	}
	output, _ := cmd.CombinedOutput() // The result says what its status does.
	var result struct{ Violations []check.Violation }
	text, err := os.ReadFile(filepath.Join(dir, "result.json"))
	if errors.Join(err, json.Unmarshal(text, &result)) != nil || slices.ContainsFunc(result.Violations, func(v check.Violation) bool { return !v.Timed }) {
		t.Errorf("%v:\n%s", cmd.Args[1:], output)
	}
	return string(output)
}

// longEnough makes a run of some duration in a new folder. On a busy machine, hosts may stall or leave slots out for all of a short
// run, which then shows nothing. So a run that lacks a tally or its culprits is followed by a longer one, if it had a stall or missed a round.
// Each must pass wantVerdict.
func longEnough(t *testing.T, duration time.Duration, hosts, guilty int, run func(dir, duration string)) (dir string) {
	t.Helper()
	stalls := tooltest.WatchStalls(t)
	for longest := 16 * duration; ; duration *= 2 {
		began := time.Now()
		dir = t.TempDir()
		run(dir, duration.String())
		var result struct {
			Hosts      int
			Rounds     struct{ Saved, Verified, Due int } // The first counts only those in time.
			Quarantine struct{ Guilty int }
		}
		text := tooltest.Must(os.ReadFile(filepath.Join(dir, "result.json")))
		tooltest.Must(0, json.Unmarshal(text, &result))
		showsEnough := (result.Rounds.Saved > 0 || !tooltest.Idle()) && result.Rounds.Verified > 0 && result.Quarantine.Guilty == guilty
		hindered := stalls.Excuse(began, time.Now()) || result.Rounds.Saved < max(1, result.Rounds.Due)
		mayGoOn := hindered && !tooltest.Idle() && duration < longest
		if result.Hosts != hosts || result.Quarantine.Guilty > guilty || !showsEnough && !mayGoOn {
			t.Fatalf("got %s", text)
		}
		if showsEnough {
			return dir
		}
	}
}

func TestTheDemoAndTheFaultsKeepEveryTimeLimit(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	wantStatus(t, lab(t, "play", "../../internal/testkit/lab/demo/demo.toml", "--set", "duration=10s", "--out", t.TempDir()), 0)
	wantStatus(t, lab(t, "play", "testdata/faults.toml", "--messages", "--out", t.TempDir()), 0)
}

func TestSlowTimeSavesRoundsAndSaysWhereTheirTimeWent(t *testing.T) {
	if !dilation.Possible {
		t.Skip("slow time needs cgo")
	}
	tooltest.Alone(t)
	var began time.Time
	out := longEnough(t, 6*time.Second, 7, 0, func(dir, duration string) {
		began = time.Now()
		wantVerdict(t, lab(t, "run", "testdata/calm.toml", "--set", "duration="+duration, "--dilate", "2", "--trace", "--profile", "--out", dir), dir)
	})
	busiest, _ := filepath.Glob(filepath.Join(out, "profiles", "busiest", "*.cpu"))
	trace := string(tooltest.Must(os.ReadFile(filepath.Join(out, "trace.txt"))))
	if took := time.Since(began); took < 2*6*time.Second || len(busiest) != 1 || !strings.Contains(trace, "One of the slowest") {
		t.Errorf("the run took %v, and left %v and this trace:\n%s", took, busiest, trace)
	}
}

func TestTheDemoCatchesItsCheat(t *testing.T) {
	tooltest.Alone(t)
	var output string
	longEnough(t, 10*time.Second, 13, 1, func(dir, duration string) {
		output = wantVerdict(t, lab(t, "demo", "--duration", duration, "--out", dir), dir)
	})
	for _, want := range []string{"Live console: http://127.0.0.1:", "its tally verifies", "against ridge verifies offline", "have contained ridge"} {
		if !strings.Contains(output, want) {
			t.Errorf("the demo never said %q:\n%s", want, output)
		}
	}
}

func TestTheDemoKeepsItsConsoleInATerminal(t *testing.T) {
	tooltest.Alone(t)
	screen, terminal := openTerminal(t)
	cmd := lab(t, "demo", "--duration", "2s", "--out", t.TempDir())
	cmd.Stdout = terminal
	if err := errors.Join(cmd.Start(), terminal.Close()); err != nil {
		t.Fatal(err)
	}
	var console string
	for lines := bufio.NewScanner(screen); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
		if address, ok := strings.CutPrefix(strings.TrimSpace(lines.Text()), "Live console: "); ok {
			console = address
		}
	}
	if page, err := http.Get(console); err != nil || page.Body.Close() != nil || page.StatusCode != http.StatusOK {
		t.Errorf("after the run, the console at %q gave %v, %v", console, page, err)
	}
	home, viewer, _ := strings.Cut(console, "#")
	hosttest.Eventually(t, "a round to be won after the run, so that the console raises no alarm of the demo's own making", func() bool {
		request := tooltest.Must(http.NewRequest(http.MethodPost, home+"qmesh.v1.OperatorService/Status", strings.NewReader(`{"rounds": 1}`)))
		request.Header = http.Header{"Authorization": {"Bearer " + viewer}, "Content-Type": {"application/json"}}
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		status := string(tooltest.Must(io.ReadAll(answer.Body)))
		return answer.Body.Close() == nil && strings.Contains(status, "encore-") && strings.Contains(status, `"winner":"yes"`)
	})
	// Two seconds are too few for the cheat, so the run misses its goal.
	if err := cmd.Process.Signal(os.Interrupt); err != nil || cmd.Wait() == nil || cmd.ProcessState.ExitCode() != 3 && tooltest.Idle() {
		t.Errorf("%v; the demo ended with %v", err, cmd.ProcessState)
	}
}

func openTerminal(t *testing.T) (screen, terminal *os.File) {
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = screen.Close() })
	number, numberErr := unix.IoctlGetInt(int(screen.Fd()), unix.TIOCGPTN)
	unlockErr := unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	if err := errors.Join(numberErr, unlockErr, err); err != nil {
		t.Fatal(err)
	}
	return screen, terminal
}

func TestTwoLabsShareOneRunThroughFaults(t *testing.T) {
	tooltest.Alone(t)
	// Both labs use the same ports, each on a loopback address of its own that no other test run has.
	port, err := hostproc.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = port.Close() }()
	unique := netip.MustParseAddrPort(port.Address).Port()
	machines := fmt.Sprintf("127.%d.%d.1,127.%[1]d.%[2]d.2", unique>>8, unique&0xff)
	out := longEnough(t, 8*time.Second, 7, 0, func(first, duration string) {
		start, dirs := fmt.Sprint(time.Now().Unix()), []string{first, t.TempDir()}
		done := make(chan struct{})
		for index, dir := range dirs {
			go func() {
				defer func() { done <- struct{}{} }()
				wantStatus(t, lab(t, "run", "testdata/faults.toml", "--set", "duration="+duration, "--out", dir,
					"--machines", machines, "--index", fmt.Sprint(index), "--ports", "12000-12010", "--start", start, "--trace"), 0)
			}()
		}
		<-done
		<-done
		wantVerdict(t, lab(t, "check", dirs[0], dirs[1]), dirs[0])
	})
	// No quorum is on one machine, so a reply can be followed only with both machines' traces.
	if trace := string(tooltest.Must(os.ReadFile(filepath.Join(out, "trace.txt")))); !strings.Contains(trace, "  reply  ") {
		t.Errorf("no reply was followed:\n%s", trace)
	}
}

func TestALabThatIsStoppedLeavesNoHostRunning(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		out := t.TempDir()
		cmd := lab(t, "run", "testdata/paused.toml", "--out", out)
		cmd.Env = append(cmd.Env, "TMPDIR="+out)
		progress, err := cmd.StderrPipe()
		if err := errors.Join(err, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		for lines := bufio.NewScanner(progress); lines.Scan(); {
			if strings.Contains(lines.Text(), "pause:") {
				break
			}
		}
		if n := hostsIn(out); n != 7 {
			t.Errorf("%d hosts are running, want 7", n)
		}
		_ = errors.Join(cmd.Process.Signal(signal), cmd.Wait())
		for limit := time.Now().Add(10 * time.Second); hostsIn(out) > 0 && time.Now().Before(limit); {
			time.Sleep(10 * time.Millisecond)
		}
		if n := hostsIn(out); n > 0 {
			t.Errorf("%d hosts outlived a lab that got %v", n, signal)
		}
		if left, _ := filepath.Glob(filepath.Join(out, "hosts-*")); signal == syscall.SIGINT && (left != nil || cmd.ProcessState.ExitCode() != statusNotMade) {
			t.Errorf("after Ctrl-C: %v, and folders %v", cmd.ProcessState, left)
		}
	}
}

// hostsIn counts the host processes whose folders are under dir.
func hostsIn(dir string) (count int) {
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); strings.Contains(string(command), hostproc.Subcommand+"\x00"+dir) {
			count++
		}
	}
	return count
}

func TestBadInputIsNamed(t *testing.T) {
	tooltest.Slow(t)
	spread := "--machines 127.0.0.1,127.0.0.2 "
	for flags, want := range map[string]string{
		"--set voting.quorum=3": "quorum",
		"--dilate 0":            "--dilate",
		spread + "--index 2 --ports 9000-9100 --start 1": "--index 2",
		spread + "--index 0 --ports 9000 --start 1":      "--ports",
		spread + "--index 0 --ports 9000-9001 --start 1": "too few",
		spread + "--index 0 --ports 9000-9100 --start x": "--start",
	} {
		args := append([]string{"run", "testdata/faults.toml", "--out", t.TempDir()}, strings.Fields(flags)...)
		if output := wantStatus(t, lab(t, args...), statusNotMade); !strings.Contains(output, want) {
			t.Errorf("%s: got %q, want it to name %q", flags, output, want)
		}
	}
}
