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
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/trace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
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
	for link, peer := range c.State.Peers {
		s.links.Meter(peer.Host, func(sent tcpmodel.Sent) { meter.addSent(c.Host, link, sent) })
	}
	s.disk.Written = meter.counter(c.Host, writtenBytes)
	if err := emulate.CountOverhead(meter.counter(c.Host, emulationTime)); err != nil {
		return err
	}
	s.attacker = NewAttacker(s.report)
	options := s.options(c)
	if c.Corruptible {
		s.attacker.Arm(&options, c.State)
	}
	var cpu *emulate.CPU
	if c.CPUSlowdown > 1 || dilation.Factor() > 1 {
		cpu = emulate.NewCPU(max(c.CPUSlowdown, 1))
		slowDown(&options, cpu)
	}
	options.Machine, s.disk.CPU = emulate.Machine(cpu), cpu
	if c.PlainLinks {
		var plain host.Options
		options.Dial, options.Listen, options.Machine = plain.Dial, plain.Listen, plain.Machine
	}
	if c.Trace != "" {
		if err := trace.Install(&options, c.Trace, func() time.Time { return time.Now().Add(cpu.Lag()) }); err != nil {
			return err
		}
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
