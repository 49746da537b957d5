package hostproc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
)

// A host that reads no command for this long is stuck, and must not hang the lab.
const commandTimeout = 2 * time.Second

// timerSlack is that of packaging/qmesh.service.
const timerSlack = 500 * time.Microsecond

// Process is the lab's handle on one host process. It is safe for concurrent use.
type Process struct {
	cmd      *exec.Cmd
	commands *os.File
	exited   chan struct{}

	mu    sync.Mutex
	usage Usage // the latest reading, and the final one after the exit
	err   error
}

// Start runs this program again as a host, with its log appended to logPath.
// reported is called, in order, with what the host reports.
// The process dies with the lab, even if the lab is killed.
func Start(config Config, meter *Meter, logPath string, reported func(Report)) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // The child has its own copy.
	input, commands, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Close() }()

	cmd := exec.Command(self, Subcommand, config.Dir) // The folder is there for ps to show.
	cmd.Stdin, cmd.Stderr, cmd.ExtraFiles = input, log, []*os.File{meter.file}
	// Its own group keeps Ctrl-C from the host, whose death the lab would take for a crash.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	reports, err := cmd.StdoutPipe()
	if err == nil {
		err = startWithSlack(cmd)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the host in %s: %w", config.Dir, err), commands.Close())
	}
	p := &Process{cmd: cmd, commands: commands, exited: make(chan struct{})}
	go p.watch(reports, reported)
	_ = p.send(config) // A host that cannot read this has exited, which Exited shows.
	return p, nil
}

// startWithSlack starts a process that inherits timerSlack, which belongs to a thread.
func startWithSlack(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(dilation.True(timerSlack)), 0, 0, 0); err != nil {
		return os.NewSyscallError("set the timer slack", err)
	}
	err := cmd.Start()
	return errors.Join(err, unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)) // 0 is the thread's default.
}

func (p *Process) watch(reports io.Reader, reported func(Report)) {
	for decoder := json.NewDecoder(reports); ; {
		var report Report
		if decoder.Decode(&report) != nil {
			break
		}
		reported(report)
	}
	err := p.cmd.Wait()
	_ = p.commands.Close()
	p.mu.Lock()
	p.err, p.usage = err, finalUsage(p.usage, p.cmd.ProcessState)
	p.mu.Unlock()
	close(p.exited)
}

// Send gives the host a command. It must not be paused.
func (p *Process) Send(command Command) error { return p.send(command) }

func (p *Process) send(message any) error {
	if err := p.commands.SetWriteDeadline(time.Now().Add(commandTimeout)); err != nil {
		return err
	}
	return json.NewEncoder(p.commands).Encode(message)
}

// Signal does nothing to a process that has exited.
func (p *Process) Signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

// Exited is closed once the process is gone.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Err tells how the process ended.
func (p *Process) Err() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.err
}

// Usage returns what the process has used since it started.
func (p *Process) Usage() Usage {
	now, err := readUsage(p.cmd.Process.Pid)
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.exited: // Its number may belong to another process by now.
	default:
		if err == nil {
			p.usage = now
		}
	}
	return p.usage
}
