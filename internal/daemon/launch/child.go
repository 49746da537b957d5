package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

const (
	// A new release that has started must have judged its own trial within so many start limits. This is for one that cannot even do that.
	trialLimits = 10
	// stopWait is how long a child has to close its store, and exitWait how long to be gone once it has closed its pipe.
	stopWait, exitWait = 30 * time.Second, 5 * time.Second
	// longestStart is the unit's TimeoutStartSec.
	longestStart = 30 * time.Minute
	// programFile is the child's descriptor of its own binary.
	programFile = reportsFile + 1
)

// supervise runs a binary until it ends, or has had its time.
func (l *launcher) supervise(ctx context.Context, program *os.File, record upgrade.Record) (again bool, err error) {
	text, err := json.Marshal(brief{l.Releases, l.depot.launcher, record})
	if err != nil {
		return false, err
	}
	reports, theirs, err := os.Pipe()
	if err != nil {
		return false, err
	}
	defer func() { _ = reports.Close() }() // It was only read.

	child := exec.CommandContext(ctx, fmt.Sprintf("/proc/self/fd/%d", programFile), "run", "--dir", string(l.Folder))
	child.Args[0] = "qmesh"
	// The child feeds systemd's watchdog, which it would leave to the process that is named there.
	child.Env = append(os.Environ(), "WATCHDOG_PID=", briefVariable+"="+string(text))
	child.Stdout, child.Stderr, child.ExtraFiles = os.Stdout, os.Stderr, []*os.File{theirs, program}
	child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, stopWait
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // That signal comes when the thread ends.
	defer runtime.UnlockOSThread()
	err = child.Start()
	_ = theirs.Close() // The child has its own.
	if err != nil {
		return l.judge(err, "")
	}
	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()
	overdue := l.follow(reports, record)
	if overdue != "" {
		_ = child.Process.Kill() // It may have ended just now.
	}
	select {
	case err := <-ended:
		return l.judge(err, overdue)
	case <-time.After(exitWait): // A hung disk holds it. The next process relays meanwhile.
		_ = child.Process.Kill() // The same.
		return l.judge(leaves, overdue)
	}
}

// follow keeps a child's records until it ends. It returns sooner, with the reason, if one is overdue that another could replace.
func (l *launcher) follow(reports *os.File, record upgrade.Record) (overdue string) {
	began, lines := time.Now(), json.NewDecoder(reports)
	limit, overdue := l.StartLimit, fmt.Sprintf("it had not started after %v", l.StartLimit)
	starting, started := context.WithCancel(context.Background())
	defer started()
	go feedWatchdog(starting)
	for onTrial := record.Switch.ID(); ; {
		var deadline time.Time
		switch {
		case record.Stage == upgrade.Trying && record.CanGoBack() && record.Switch.ID() == onTrial:
			deadline = began.Add(limit)
		case starting.Err() == nil && l.canGoOn(record):
			deadline, onTrial = began.Add(max(limit, time.Until(record.Switch.At))), [32]byte{}
		default:
			onTrial = [32]byte{} // Whatever this process tries from now on, it asks for another.
		}
		_ = reports.SetReadDeadline(deadline) // Every pipe has one.
		record = upgrade.Record{}
		if err := lines.Decode(&record); errors.Is(err, os.ErrDeadlineExceeded) {
			return overdue
		} else if err != nil {
			if _, err := io.Copy(io.Discard, reports); errors.Is(err, os.ErrDeadlineExceeded) { // It writes nonsense, and runs on.
				return overdue
			}
			return ""
		}
		started()
		l.keep(record)
		limit, overdue = trialLimits*l.StartLimit, fmt.Sprintf("it had not become ready after %v", trialLimits*l.StartLimit)
	}
}

// canGoOn reports whether a switch offers a way out of an old release that fails.
func (l *launcher) canGoOn(record upgrade.Record) bool {
	if !record.Awaits() {
		return false
	}
	stock := l.depot.Stock()
	return stock.Has(&record.Switch.To)
}

// feedWatchdog stands in for a child that is starting, since systemd may have heard that the service is ready.
func feedWatchdog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestStart)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		_, _ = daemon.SdNotify(false, daemon.SdNotifyWatchdog) // The host reports it if that fails.
	}
}

// judge leaves a failure to the service's supervisor, unless there is another release to go to.
func (l *launcher) judge(ended error, overdue string) (again bool, err error) {
	record := l.current()
	if overdue != "" {
		l.change(func(r *upgrade.Record) { r.Hung(overdue) })
		return true, nil
	}
	if exit, ok := errors.AsType[*exec.ExitError](ended); ok && exit.Exited() {
		ended = ExitStatus(exit.ExitCode())
	}
	// A build may halt or quit for no good reason. If it had one, the other build will too.
	mayGoOn := !errors.Is(ended, leaves) && time.Now().After(record.Switch.At) && l.canGoOn(record)
	meant := record.Stage != upgrade.Trying && (ended == nil || errors.Is(ended, Halted) || errors.Is(ended, hindered))
	if again = mayGoOn || record.CanGoBack() && !meant; again && !errors.Is(ended, leaves) {
		l.log.Error("a release has ended", "release", record.Wanted().Name, "cause", fmt.Sprint(ended))
	}
	return again, ended
}

// died reports whether a child that was told to stop had been ended otherwise. systemd may stop a service because the kernel has killed its child.
func died(ended error) bool {
	exit, ok := errors.AsType[*exec.ExitError](ended)
	return ok && exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM
}
