package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// build is a release with one binary. It can keep to the format before the newest that it reads.
type build struct {
	name, binary string
	reads        int
}

// buildRelease links a qmesh with another name and protocol. flags go to `go build`.
func buildRelease(t testing.TB, name, protocol string, flags ...string) build {
	t.Helper()
	const internal = "github.com/quarantine-mesh/qmesh/internal"
	b := build{name, filepath.Join(t.TempDir(), "qmesh"), 6}
	link := fmt.Sprintf("-ldflags=-s -w -X %s/daemon/release.version=%s -X %[1]s/daemon/link.protocol=%[3]s", internal, name, protocol)
	args := append(append([]string{"build", "-C", harness.Root(), link, "-o", b.binary}, flags...), "./cmd/qmesh")
	if output, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return b
}

// withClockError is the flag for a build whose clock is wrong by $CLOCK_ERROR. Linux gives no process a wall clock of its own.
func withClockError(t testing.TB) string {
	t.Helper()
	path, dir := filepath.Join(harness.Root(), "internal/daemon/host/host.go"), t.TempDir()
	before, after, found := strings.Cut(string(tooltest.Must(os.ReadFile(path))), "o.Wall = time.Now")
	if !found {
		t.Fatalf("%s no longer sets the clock", path)
	}
	const wrong = `wrong, _ := time.ParseDuration(os.Getenv("CLOCK_ERROR")); o.Wall = func() time.Time { return time.Now().Add(wrong) }`
	overlay := tooltest.Must(json.Marshal(map[string]any{"Replace": map[string]string{path: dir + "/host.go"}}))
	tooltest.Must(0, os.WriteFile(dir+"/host.go", []byte(before+wrong+after), 0o600))
	tooltest.Must(0, os.WriteFile(dir+"/overlay.json", overlay, 0o600))
	return "-overlay=" + dir + "/overlay.json"
}

// script is a release that is no host at all.
func script(t testing.TB, name, commands string) build {
	b := build{name, filepath.Join(t.TempDir(), "qmesh"), 6}
	harness.Start(t, nil, "sh", "-c", `printf '#!/bin/sh\n%s\n' "$1" >"$0" && chmod +x "$0"`, b.binary, commands).Want(0)
	return b
}

// file is what packaging/release writes.
func (b build) file(t testing.TB) string {
	path := filepath.Join(t.TempDir(), b.name+".release")
	text := fmt.Appendf(nil, "name = %q\noldest_format = %d\nnewest_format = %d\n[sha256]\n%s = \"%x\"\n", b.name, max(5, b.reads-1), b.reads, runtime.GOARCH, sha256.Sum256(tooltest.Must(os.ReadFile(b.binary))))
	tooltest.Must(0, os.WriteFile(path, text, 0o600))
	return path
}

// fleet is a mesh whose machines each have a folder of staged releases. The first host is the one that the operator uses.
type fleet struct {
	*harness.Mesh
	t        testing.TB
	names    []string
	launcher build
	// convicted is a quarantined host, which is not among the names.
	convicted string
	// tool enrols and drafts.
	tool build
	// runFlags go to `qmesh run`.
	runFlags []string
}

// electorate is an authority whose first host proposes.
type electorate struct {
	name             string
	hosts            []string
	period, deadline time.Duration
}

// newFleet enrols hosts as the manual does, and starts none. links is like "a-b b-c".
func newFleet(t testing.TB, launcher build, links string, authorities ...electorate) *fleet {
	t.Helper()
	f := enrolFleet(t, launcher, links, authorities...)
	f.signFirst()
	return f
}

func enrolFleet(t testing.TB, launcher build, links string, authorities ...electorate) *fleet {
	t.Helper()
	f := &fleet{Mesh: harness.Empty(t), t: t, launcher: launcher, tool: launcher}
	tooltest.Must(0, os.MkdirAll(f.office()+"/enrolments", 0o700))
	inventory := "agent,host,authority,role,period,deadline\n"
	for _, a := range authorities {
		role := "both"
		for _, name := range a.hosts {
			inventory, role = inventory+fmt.Sprintf("%s.1,%[1]s,%s,%s,%v,%v\n", name, a.name, role, a.period, a.deadline), "voter"
			if !slices.Contains(f.names, name) {
				f.names = append(f.names, name)
			}
		}
	}
	for i, name := range f.names {
		f.run("enrol", name, "--dir", f.Host(name).Dir, "--seats", "1", "--address", fmt.Sprint(f.IP, ":", 7400+i), "--out", f.office()+"/enrolments/"+name+".enrolment").Want(0)
	}
	tooltest.Must(0, os.WriteFile(f.office()+"/inventory.csv", []byte(inventory), 0o600))
	tooltest.Must(0, os.WriteFile(f.office()+"/topology.csv", []byte("a,b\n"+strings.NewReplacer("-", ",", " ", "\n").Replace(links)), 0o600))
	return f
}

func (f *fleet) signFirst() {
	f.t.Helper()
	operator := harness.Qmesh(f.t, "keygen", f.office()+"/operator.key").Want(0)
	first, _ := f.sign("--trial", "--operator", strings.TrimSpace(operator))
	harness.Qmesh(f.t, "manifest", "install", first, "--dir", f.office()).Want(0)
	for _, name := range f.names {
		f.Host(name).Qmesh("manifest", "install", first).Want(0)
	}
}

func (f *fleet) run(args ...string) *harness.Process {
	return harness.Start(f.t, nil, f.tool.binary, args...)
}

func (f *fleet) releases(host string) string { return filepath.Join(f.Dir, "releases", host) }

func (f *fleet) start(host string, env ...string) {
	h := f.Host(host)
	h.Process = harness.Start(f.t, env, f.launcher.binary, append([]string{"run", "--dir", h.Dir, "--releases", f.releases(host)}, f.runFlags...)...)
}

func (f *fleet) startAll() {
	for _, name := range f.names {
		f.start(name)
	}
	for _, name := range f.names {
		f.Host(name).AwaitReady()
	}
}

func (f *fleet) stage(b build, hosts ...string) {
	for _, host := range hosts {
		path := filepath.Join(f.releases(host), b.name, "qmesh")
		tooltest.Must(0, os.RemoveAll(filepath.Dir(path)))
		tooltest.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		tooltest.Must(0, os.Symlink(b.binary, path))
	}
}

// sign drafts and signs the next manifest, and returns its file and the review.
func (f *fleet) sign(flags ...string) (file, review string) {
	f.t.Helper()
	file = filepath.Join(f.t.TempDir(), "next.manifest")
	review = f.run(append([]string{"manifest", "draft", file, "--dir", f.office()}, flags...)...).Want(0)
	harness.Qmesh(f.t, "manifest", "sign", file, "--dir", f.office(), "--key", filepath.Join(f.office(), "operator.key")).Want(0)
	return file, review
}

func (f *fleet) office() string { return filepath.Join(f.Dir, "office") }

func (f *fleet) signSwitch(from, to build, at time.Time) (file, review string) {
	f.t.Helper()
	return f.sign("--switch-from", from.file(f.t), "--switch-to", to.file(f.t), "--switch-at", at.Format(time.RFC3339))
}

func (f *fleet) operate(args ...string) *harness.Process { return f.Host(f.names[0]).Qmesh(args...) }

// publish tries again while hosts that have just started still count as down.
func (f *fleet) publish(file string) {
	f.t.Helper()
	f.awaitOutput(f.names[0], "is spreading", "manifest", "publish", file)
	harness.Qmesh(f.t, "manifest", "install", file, "--dir", f.office()).Want(0)
}

func (f *fleet) awaitOutput(host, text string, command ...string) {
	f.t.Helper()
	var output string
	defer func() {
		if !strings.Contains(output, text) {
			f.t.Logf("the last output was:\n%s", output)
		}
	}()
	hosttest.Eventually(f.t, fmt.Sprintf("%v at %s to say %q", command, host, text), func() bool {
		time.Sleep(200 * time.Millisecond)
		p := f.Host(host).Qmesh(command...)
		p.Wait()
		output = strings.Join(strings.Fields(p.Output()), " ")
		return strings.Contains(output, text)
	})
}

// runs asks the kernel, and not the host.
func (f *fleet) runs(host string, b build) bool {
	pid := fmt.Sprint(f.Host(host).PID())
	for _, list := range tooltest.Must(filepath.Glob("/proc/[0-9]*/stat")) {
		stat, _ := os.ReadFile(list) // The process may have ended.
		if fields := strings.Fields(string(stat)); len(fields) > 3 && fields[3] == pid {
			pid = fields[0]
			break
		}
	}
	program, _ := os.Readlink("/proc/" + pid + "/exe") // The same.
	return program == b.binary
}

func (f *fleet) awaitRelease(b build, hosts ...string) {
	f.t.Helper()
	for _, host := range hosts {
		hosttest.Eventually(f.t, host+" to run "+b.name, func() bool {
			if f.runs(host, b) {
				return true
			}
			time.Sleep(200 * time.Millisecond)
			return false
		})
	}
}
