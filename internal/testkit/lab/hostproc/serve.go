package hostproc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/trace"
)

// meterFD is where the first of a child's extra files lands.
const meterFD = 3

// server is the inside of a host process.
type server struct {
	links    *emulate.Links
	clock    emulate.Clock
	disk     emulate.Disk
	syncTime time.Duration
	profiler Profiler
	attacker *Attacker

	reporting sync.Mutex
}

// Serve runs the host that standard input describes, until that input ends or the host stops.
func Serve(ctx context.Context) error {
	// A pipe that does not block goes on the network poller, and ties up no thread.
	if err := syscall.SetNonblock(syscall.Stdin, true); err != nil {
		return err
	}
	input := json.NewDecoder(os.NewFile(uintptr(syscall.Stdin), "commands"))
	var c Config
	if err := input.Decode(&c); err != nil {
		return fmt.Errorf("this command is for the lab to start: %w", err)
	}
	meter, err := mapMeter(os.NewFile(meterFD, "link meter"), c.Host+1)
	if err != nil {
		return err
	}
	s := &server{links: emulate.NewLinks(c.Host, c.State.Peers, meter.counter(c.Host, sentBytes)), syncTime: c.SyncTime}
	s.disk.Written = meter.counter(c.Host, writtenBytes)
	if err := emulate.CountOverhead(meter.counter(c.Host, emulationTime)); err != nil {
		return err
	}
	s.attacker = NewAttacker(s.report)
	options := s.options(c)
	if c.Corruptible {
		s.attacker.Arm(&options, c.State)
	}
	if c.Trace != "" { // Before the slowing, whose waits it must count as work.
		if err := trace.Install(&options, c.Trace); err != nil {
			return err
		}
	}
	if c.CPUSlowdown > 1 || dilation.Factor() > 1 {
		slowDown(&options, emulate.NewCPU(max(c.CPUSlowdown, 1)))
	}
	if err := s.enter(c.State); err != nil {
		return err
	}

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(s.obey(input)) }()
	err = host.Run(ctx, options)
	if errors.Is(err, presence.ErrTwin) {
		s.report(Report{Halted: err.Error()})
	}
	return errors.Join(err, context.Cause(ctx))
}

func (s *server) options(c Config) host.Options {
	return host.Options{
		Folder: config.Folder(c.Dir),
		Configure: func(settings *config.Config) {
			settings.Listen, settings.API, settings.Console = c.Listen, "unix:"+c.Socket, c.Console
			settings.LogLevel, settings.LogBudgetMiB = c.LogLevel, cmp.Or(c.LogBudgetMiB, settings.LogBudgetMiB)
			settings.ReserveMiB = 0 // The emulated disk is full or not, whatever the host frees.
		},
		Dial: func(ctx context.Context, peer core.HostID, address string) (net.Conn, error) {
			return s.links.Dial(ctx, int(peer), address)
		},
		Listen: s.links.Listen,
		Wall:   s.clock.Now,
		FS:     &s.disk,
		Build:  func(env *core.Env, _ func(func())) *node.Node { return node.New(env) },
	}
}

func slowDown(options *host.Options, cpu *emulate.CPU) {
	build, machine := options.Build, dilation.Machine
	machine.Processors = func() func() pace.ProcessorTimes {
		read := loop.Linux.Processors()
		return func() pace.ProcessorTimes {
			times := read()
			times.Wanted = cpu.Takes(times.Wanted)
			return times
		}
	}
	options.Machine = &machine
	options.Build = func(env *core.Env, post func(func())) *node.Node {
		env.Loop = slowLoop{env.Loop, cpu}
		env.Flush.Watch(cpu.Pay) // The first watcher, so that the wait comes before the batch's frames leave.
		return build(env, post)
	}
}

type slowLoop struct {
	core.Loop
	cpu *emulate.CPU
}

func (l slowLoop) Work(urgency core.Urgency, compute, done func()) {
	l.Loop.Work(urgency, func() { l.cpu.Job(compute) }, done)
}

func (s *server) obey(input *json.Decoder) error {
	for {
		var command Command
		if err := input.Decode(&command); err != nil {
			return fmt.Errorf("the lab has gone: %w", err)
		}
		for _, peer := range command.Reset {
			s.links.Reset(peer)
		}
		if command.State != nil {
			if err := s.enter(*command.State); err != nil {
				return err
			}
		}
	}
}

func (s *server) enter(state State) error {
	s.links.Set(state.Peers)
	s.clock.Shift(state.ClockShift)
	s.disk.Set(s.syncTime+state.SyncDelay, state.DiskFull)
	if s.profiler.prefix != "" && state.Profile == "" {
		defer s.report(Report{Profiled: true})
	}
	return errors.Join(s.attacker.Enter(state), s.profiler.Set(state.Profile))
}

func (s *server) report(r Report) {
	s.reporting.Lock()
	defer s.reporting.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(r) // If the lab has gone, so has standard input.
}
