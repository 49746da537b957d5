// Package harness runs real qmesh processes on loopback, for tests. It uses only what a user has:
// the commands and the API.
package harness

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var (
	binaries string
	builds   sync.Map // From a package's folder to the function that builds it once.
)

// Main is the body of TestMain in a package that uses the harness. With -short, only the tests that are named here run.
func Main(m *testing.M, short ...string) {
	if flag.Parse(); testing.Short() && flag.Lookup("test.run").Value.String() == "" {
		tooltest.Must(0, flag.Set("test.run", "^("+strings.Join(short, "|")+")$"))
	}
	var err error
	binaries, err = os.MkdirTemp("", "qmesh")
	if err != nil {
		panic(err)
	}
	if err := os.Setenv("XDG_STATE_HOME", filepath.Join(binaries, "state")); err != nil { // Where `qmesh listen` keeps its cursors.
		panic(err)
	}
	hosttest.Main(m)
	_ = os.RemoveAll(binaries)
}

// Root returns the folder of the module.
var Root = sync.OnceValue(func() string {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		panic(err)
	}
	root := filepath.Dir(string(module))
	// `go test` caches a pass until a folder that the test read changes, and cannot see what `go build` reads.
	for _, source := range []string{"client", "cmd", "examples", "internal", "proto", "verify"} {
		_ = filepath.WalkDir(filepath.Join(root, source), func(string, fs.DirEntry, error) error { return nil })
	}
	return root
})

// Build compiles a command of this module, such as "cmd/qmesh", and returns its path.
func Build(t testing.TB, folder string) string {
	t.Helper()
	build, _ := builds.LoadOrStore(folder, sync.OnceValues(func() (string, error) {
		path := filepath.Join(binaries, filepath.Base(folder))
		if output, err := exec.Command("go", "build", "-C", Root(), "-ldflags=-s -w", "-o", path, "./"+folder).CombinedOutput(); err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", folder, err, output)
		}
		return path, nil
	}))
	path, err := build.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Process is a program that is killed when its test ends.
type Process struct {
	t       testing.TB
	command *exec.Cmd
	ended   chan struct{}

	mu     sync.Mutex
	output bytes.Buffer
}

// Start starts a program, with more environment variables as "NAME=value".
func Start(t testing.TB, env []string, program string, args ...string) *Process {
	t.Helper()
	return start(t, nil, env, program, args)
}

func start(t testing.TB, input io.Reader, env []string, program string, args []string) *Process {
	t.Helper()
	p := &Process{t: t, command: exec.Command(program, args...), ended: make(chan struct{})}
	p.command.Stdin, p.command.Env = input, append(os.Environ(), env...)
	p.command.Stdout, p.command.Stderr = p, p
	if err := p.command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = p.command.Wait() // Wait reports the status.
		close(p.ended)
	}()
	t.Cleanup(func() {
		p.Kill()
		if t.Failed() && !p.command.ProcessState.Success() {
			output := p.Output()
			tooltest.Keep(t, fmt.Sprintf("%s-%d.log", filepath.Base(program), p.PID()), p.command.String()+"\n"+output)
			t.Logf("%s %s (%v):\n%s", filepath.Base(program), strings.Join(args, " "), p.command.ProcessState, output[max(0, len(output)-3000):])
		}
	})
	return p
}

// Write takes the program's output.
func (p *Process) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.Write(data)
}

// PID returns the process's number.
func (p *Process) PID() int { return p.command.Process.Pid }

// Output returns all that the program has printed so far, errors included.
func (p *Process) Output() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.String()
}

// Await waits for the program to print text.
func (p *Process) Await(text string) {
	p.t.Helper()
	hosttest.Eventually(p.t, fmt.Sprintf("%s to print %q", filepath.Base(p.command.Path), text), func() bool { return strings.Contains(p.Output(), text) })
}

// Signal signals the program, unless it has ended.
func (p *Process) Signal(signal syscall.Signal) {
	if err := p.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		p.t.Error(err)
	}
}

// Pause stops the program, and waits until its last thread has stopped. SIGCONT resumes it.
func (p *Process) Pause() {
	p.Signal(syscall.SIGSTOP)
	if err := unix.Waitid(unix.P_PID, p.PID(), new(unix.Siginfo), unix.WSTOPPED, nil); err != nil {
		p.t.Error(err)
	}
}

// Kill ends the program as a crash would.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.ended
}

// Ended reports whether the program has ended.
func (p *Process) Ended() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// Wait waits for the program to end, and returns its exit status.
func (p *Process) Wait() int {
	p.t.Helper()
	select {
	case <-p.ended:
	case <-time.After(hosttest.Patience(p.t)):
		p.t.Fatalf("%v did not end", p.command.Args)
	}
	return p.command.ProcessState.ExitCode()
}

// Want waits for the program to end with status, having printed each of the texts, and returns its output.
func (p *Process) Want(status int, texts ...string) string {
	p.t.Helper()
	if got := p.Wait(); got != status {
		p.t.Fatalf("%v: exit status %d, want %d:\n%s", p.command.Args[1:], got, status, p.Output())
	}
	for _, text := range texts {
		if !strings.Contains(p.Output(), text) {
			p.t.Fatalf("%v did not print %q:\n%s", p.command.Args[1:], text, p.Output())
		}
	}
	return p.Output()
}

// Qmesh starts a qmesh command.
func Qmesh(t testing.TB, args ...string) *Process {
	t.Helper()
	return QmeshReading(t, nil, args...)
}

// QmeshReading is Qmesh with a standard input.
func QmeshReading(t testing.TB, input io.Reader, args ...string) *Process {
	t.Helper()
	return start(t, input, nil, Build(t, "cmd/qmesh"), args)
}
