// Package run makes one machine's part of a run: it starts the hosts, drives
// them with agents while the scenario's events befall them, and saves the record.
package run

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/director"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/timeline"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/traffic"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
)

const (
	// startLimit is how long labs wait for each other, and then for their hosts.
	startLimit = 2 * time.Minute
	// attachTime passes between the hosts' being ready and the warm-up, for the agents to attach.
	attachTime = time.Second
)

// These are made in Options.Out.
const (
	LogsFolder     = "logs"
	ProfilesFolder = "profiles"
	TraceFile      = "trace.txt"
)

// Options are the choices that a scenario leaves open.
type Options struct {
	// Out is the folder for the record and the hosts' logs.
	Out string
	// Work is the folder under which the hosts keep their disks. The default is Out.
	Work string
	// LogLevel is the hosts'.
	LogLevel slog.Level
	// LogBudgetMiB, unless 0, replaces the default size of each host's ring.
	LogBudgetMiB int64
	// Profile takes CPU and heap profiles of the hosts and the lab.
	Profile bool
	// Trace has the first machine write TraceFile, which says where the rounds' time went.
	Trace  bool
	Spread Spread
	// Progress is told how the run is going.
	Progress io.Writer
	// Consoles holds the address of each host that is to serve its console.
	Consoles map[int]string
	// Linger, if not nil, takes the place of the last kill. It is called once the record is saved, and the hosts run until it returns.
	Linger func() error
	// Watch, if not nil, runs beside the agents with what they see, until its context ends.
	Watch func(context.Context, *fleet.Fleet, <-chan voting.Sighting) error
}

// run is a run in progress.
type run struct {
	Options
	plan     *plan.Plan
	time     *timeline.Timeline
	recorder *history.Recorder
	network  *setup.Network
	fleet    *fleet.Fleet
	director *director.Director
	labs     *labs
	voting   *voting.Load
	traffic  *traffic.Load

	profiler hostproc.Profiler

	fail    context.CancelCauseFunc
	helpers sync.WaitGroup
	// lastAlarm is the run time of the latest offence or new proof.
	lastAlarm atomic.Int64
	printing  sync.Mutex
}

// Run runs a scenario and saves this machine's record in o.Out. However it ends, it leaves
// no process and no host's folder behind. The program must answer hostproc.Subcommand.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (err error) {
	o.Work = cmp.Or(o.Work, o.Out)
	if err := errors.Join(os.MkdirAll(o.Out, 0o755), os.MkdirAll(o.Work, 0o755)); err != nil {
		return err
	}
	r := &run{Options: o, plan: plan.New(s), time: timeline.New()}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)

	where, seed, err := r.layOut()
	defer func() {
		for _, port := range where.ports {
			err = errors.Join(err, port.Close())
		}
	}()
	if err != nil {
		return err
	}
	r.network, err = buildNetwork(r.plan, where.addresses, seed)
	if err != nil {
		return fmt.Errorf("make the network: %w", err)
	}
	r.recorder = history.NewRecorder(r.plan, history.Machine{
		Index: o.Spread.Index, Count: max(1, len(o.Spread.Machines)), Cores: runtime.NumCPU(), Dilation: dilation.Factor(), Hosts: where.hostsOn(o.Spread.Index),
	})
	r.fleet, err = fleet.New(fleet.Config{
		Plan: r.plan, Network: r.network, Time: r.time, Recorder: r.recorder, Listen: where.listen, Consoles: o.Consoles, Work: o.Work, LogLevel: o.LogLevel,
		LogBudgetMiB: o.LogBudgetMiB, Trace: o.Trace,
		Offended: r.alarmed,
		SecondFace: func(ctx context.Context, host int, agent func(int) *client.Agent) {
			r.voting.VoteOtherwise(ctx, host, agent)
		},
	})
	defer func() { err = errors.Join(err, r.fleet.Close(filepath.Join(o.Out, LogsFolder))) }()
	if err != nil {
		return err
	}
	r.director = director.New(r.directorConfig())
	r.labs, err = joinLabs(o.Spread, r.network.Chain.Latest().Hash, func(s voting.Sighting) { r.director.Heard(s) }, r.fleet.TracePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.labs.close()) }()

	if err := r.start(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	end, err := r.drive(ctx)
	if err != nil {
		return err
	}
	r.recordLost(where)
	switch err := history.Save(o.Out, s, r.recorder.Finish(end)); {
	case err != nil:
		return err
	case o.Linger != nil:
		return o.Linger()
	case o.Trace:
		return r.explainTraces(ctx, where)
	}
	return nil
}

// layOut places the hosts, and returns the seed of all keys. On several machines it comes from what the
// labs have in common, so each derives the same network, and one that was given something else does not.
func (r *run) layOut() (layout, keys.Seed, error) {
	if len(r.Spread.Machines) == 0 {
		where, err := layOutAlone(r.plan)
		return where, keys.NewSecret().Signing, err
	}
	s, spread := *r.plan.Scenario, r.Spread
	s.Path, spread.Index, spread.Start = "", 0, spread.Start.UTC()
	common, encodeErr := json.Marshal([]any{s, spread, dilation.Factor()})
	where, err := layOutSpread(r.plan, r.Spread)
	return where, keys.Seed(keys.Sum(common)), errors.Join(encodeErr, err)
}

func (r *run) directorConfig() director.Config {
	return director.Config{
		Profiles: filepath.Join(r.Out, ProfilesFolder),
		Plan:     r.plan, Network: r.network, Suite: keys.Standard, Recorder: r.recorder, Hosts: directed{r.fleet}, Now: r.time.Now,
		Share:    func(s voting.Sighting) { r.labs.share(note{Sighting: &s}) },
		Announce: func(what string) { r.say("%6.1f s  %s", r.time.Now().Seconds(), what) },
	}
}

// directed is the fleet as a director sees it.
type directed struct{ *fleet.Fleet }

func (d directed) Here(host int) bool { return d.Members[host] != nil }

func (d directed) Each(do func(int, director.Host) error) error {
	return d.Fleet.Each(func(m *fleet.Member) error { return do(m.Host, m) })
}

func (d directed) Install(ctx context.Context, host int, chain *manifest.Chain) error {
	return d.Members[host].Install(ctx, chain)
}

// start brings up the hosts of all machines, and fixes the run's time.
func (r *run) start(ctx context.Context) error {
	limit := slices.MaxFunc([]time.Time{time.Now(), r.Spread.Start}, time.Time.Compare).Add(startLimit)
	if _, err := r.labs.meetAll(ctx, stageJoined, "join", limit); err != nil {
		return err
	}
	// Measured now, since load would make the round trips lopsided.
	offset, margin, err := r.labs.offset(ctx)
	if err != nil {
		return err
	}
	r.recorder.Update(func(record *history.Record) { record.Machines[0].Offset = offset })
	if r.Spread.Index > 0 {
		r.say("machine 0's clock is %v ahead of this one's, give or take %v", offset, margin)
	}

	began := time.Now()
	if err := r.director.StartHosts(); err != nil {
		return err
	}
	limit = began.Add(startLimit)
	waiting, cancel := context.WithDeadline(ctx, limit)
	defer cancel()
	if err := r.fleet.WaitReady(waiting); err != nil {
		return err
	}
	r.say("%d hosts ready after %.1f s", len(r.fleet.Listen), time.Since(began).Seconds())
	s := r.plan.Scenario
	if slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Disk == scenario.DiskOld }) {
		if err := r.fleet.Each((*fleet.Member).Backup); err != nil {
			return fmt.Errorf("copy the hosts' disks: %w", err)
		}
	}
	ready, err := r.labs.meetAll(ctx, stageReady, "get their hosts ready", limit)
	if err != nil {
		return err
	}
	// Periods count from the Unix epoch, and one must begin at the run's zero.
	earliest, period := max(ready.Add(attachTime).UnixNano(), r.Spread.Start.Unix()*1e9)+int64(s.Warmup), int64(s.Voting.Period)
	r.time.Fix(time.Unix(0, (earliest+period-1)/period*period))
	r.lastAlarm.Store(int64(-history.Never))
	return nil
}

func (r *run) alarmed() { r.lastAlarm.Store(int64(r.time.Now())) }

func (r *run) say(format string, args ...any) {
	r.printing.Lock()
	defer r.printing.Unlock()
	_, _ = fmt.Fprintf(r.Progress, format+"\n", args...) // Nobody reading is no reason to stop a run.
}

// help runs a task beside the agents. Its failure ends the run.
func (r *run) help(task func() error) {
	r.helpers.Go(func() {
		if err := task(); err != nil {
			r.fail(err)
		}
	})
}
