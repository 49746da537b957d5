// Package launch is `qmesh run`. While no manifest names a release, the process is the host. Once one does, it runs the
// named binary as its child, and outlives it, so that a build which dies or hangs is replaced. upgrade.Record decides.
// A machine keeps its first launcher for years: spec/releases.md freezes what passes between the two processes.
package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/logqueue"
	"github.com/quarantine-mesh/qmesh/internal/daemon/release"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

const (
	// DefaultReleases is where the package stages.
	DefaultReleases = "/usr/lib/qmesh/releases"
	// DefaultStartLimit allows for a small machine with a full store.
	DefaultStartLimit = time.Minute
	// retryPause paces a host that cannot start, since version 5's launcher starts the next at once.
	retryPause = time.Second

	// briefVariable holds a child's brief, and reportsFile is the descriptor to which it writes each record as a line.
	briefVariable = "QMESH_LAUNCH"
	reportsFile   = 3
)

// ExitStatus is the error of a host that has said why it ends.
type ExitStatus int

// Halted is the status of a host that must stay down. With leaves, it asks for the release that its last record wants.
// With hindered, a fault of the machine has kept it from starting.
const (
	Halted   ExitStatus = 3
	leaves   ExitStatus = 75
	hindered ExitStatus = 78
)

func (s ExitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// Options come from the command line, and not from config.toml, in which an old launcher would meet keys that it refuses.
type Options struct {
	Folder config.Folder
	// Releases has a folder for each staged release.
	Releases string
	// StartLimit is how long a new release may take to start, before the host goes back.
	StartLimit time.Duration
}

// brief is what a launcher tells its child.
type brief struct {
	Releases string
	Launcher place
	Record   upgrade.Record
}

// machine implements upgrade.Machine.
type machine struct {
	*depot
	keep  func(upgrade.Record)
	leave context.CancelCauseFunc
}

func (m machine) Keep(record upgrade.Record) { m.keep(record) }
func (m machine) Leave()                     { m.leave(leaves) }

// Run runs a host, on whichever release is in force, until ctx ends or the host has to stop.
func Run(ctx context.Context, options Options) error {
	if text := os.Getenv(briefVariable); text != "" {
		return runBriefed(ctx, options.Folder, text)
	}
	lines := logqueue.New(os.Stderr)
	defer lines.End()
	l := &launcher{Options: options, log: slog.New(slog.NewJSONHandler(lines, nil))}
	l.depot = &depot{dir: options.Releases, launcher: place{release.Version(), fmt.Sprintf("/proc/%d/exe", os.Getpid())}}
	l.logbook = openLogbook(options.Folder, l.log)
	for {
		again, err := l.runOnce(ctx)
		if errors.Is(err, leaves) {
			l.change(func(r *upgrade.Record) { r.Starts = 0 })
			again = true
		} else if ctx.Err() != nil && !died(err) {
			l.change((*upgrade.Record).Excuse)
		}
		if ctx.Err() != nil {
			again, err = false, nil
		}
		if !again {
			l.awaitSaved()
			return err
		}
	}
}

type launcher struct {
	Options
	*logbook
	log   *slog.Logger
	depot *depot
}

// runOnce reports whether the launcher is to start the next process by itself, although this one has failed.
func (l *launcher) runOnce(ctx context.Context) (again bool, err error) {
	var chosen *manifest.Release
	files := map[*manifest.Release]*os.File{}
	record := l.change(func(r *upgrade.Record) {
		chosen = r.Launch(time.Now(), func(wanted *manifest.Release) bool {
			if _, tried := files[wanted]; !tried {
				files[wanted] = l.depot.open(wanted)
			}
			return files[wanted] != nil
		})
	})
	defer func() {
		for _, file := range files {
			_ = file.Close() // It was only read, or is nil.
		}
	}()
	l.awaitSaved()
	if chosen == nil {
		err := serve(ctx, host.Options{Folder: l.Folder, Record: record}, l.depot, l.keep)
		go debug.FreeOSMemory()
		return false, err
	}
	if record.Stage == upgrade.WentBack {
		l.log.Error("went back to the old release", "from", record.Switch.To.Name, "cause", record.Why)
	}
	l.log.Info("starting a release", "release", chosen.Name)
	return l.supervise(ctx, files[chosen], record)
}

// runBriefed is the child's side.
func runBriefed(ctx context.Context, folder config.Folder, text string) error {
	var b brief
	if err := json.Unmarshal([]byte(text), &b); err != nil {
		return fmt.Errorf("$%s: %w", briefVariable, err)
	}
	_ = os.WriteFile("/proc/self/comm", []byte("qmesh"), 0) // Or ps would show a descriptor's number.
	pipe := os.NewFile(reportsFile, "reports")
	defer func() { _ = pipe.Close() }() // A hung disk may keep the process from ending.
	reports := json.NewEncoder(pipe)
	starting, started := context.WithCancel(ctx)
	defer started()
	go feedWatchdog(starting) // Version 5's launcher does so only for a minute.
	keep := func(record upgrade.Record) {
		started()
		_ = reports.Encode(record) // The kernel ends a child whose launcher has gone.
	}
	err := serve(ctx, host.Options{Folder: folder, Record: b.Record, Succeeds: true}, &depot{dir: b.Releases, launcher: b.Launcher}, keep)
	// A build that has worked here, and now says why it cannot start, has met a fault of the machine.
	if err == nil || errors.Is(err, Halted) || starting.Err() != nil || b.Record.Stage != upgrade.Settled {
		return err
	}
	fmt.Fprintln(os.Stderr, "qmesh:", err)
	b.Record.Excuse()
	keep(b.Record)
	time.Sleep(retryPause)
	return hindered
}

// serve runs the host in this process.
func serve(ctx context.Context, options host.Options, d *depot, keep func(upgrade.Record)) error {
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	options.Launcher = machine{d, keep, leave}
	switch err := host.Run(ctx, options); {
	case errors.Is(context.Cause(ctx), leaves):
		return leaves
	case errors.Is(err, host.ErrHalted):
		fmt.Fprintln(os.Stderr, "qmesh:", err)
		return Halted
	default:
		return err
	}
}
