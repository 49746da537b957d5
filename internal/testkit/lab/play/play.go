// Package play runs a scenario's rounds, faults and attacks on simulated hosts, and has the lab's checker judge them.
// Links have their rates and each host's work has a price, so a mesh of full size needs one core and no network.
package play

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/director"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/run"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	// startTime lets the hosts connect and catch up before the warm-up.
	startTime = 8 * time.Second
	// settleTime follows the last deadline, for outcomes and proofs that are still on their way.
	settleTime = 5500 * time.Millisecond
)

// play is a run in progress.
type play struct {
	mesh     *sim.Mesh
	plan     *plan.Plan
	recorder *history.Recorder
	director *director.Director
	members  []*member
	evidence *evidence
	cores    cores
	bills    []time.Duration
	// counting is set during the measured part.
	counting bool
	// zero is the mesh's time at which the measured part begins.
	zero time.Duration
	// nextStep is the director's timer.
	nextStep core.Timer
	failure  error
	progress io.Writer

	votes   map[plan.Round][]plan.Vote
	sighted map[voting.Sighting]bool
}

// Run plays a scenario. It tells progress of each event, and writes the hosts' logs to log, unless that is nil.
func Run(ctx context.Context, s *scenario.Scenario, progress, log io.Writer) (*plan.Plan, *check.Result, error) {
	return RunOn(ctx, s, 0, progress, log)
}

// RunOn is Run for hosts that share so many cores. With 0, each has its own.
func RunOn(ctx context.Context, s *scenario.Scenario, sharedCores uint, progress, log io.Writer) (*plan.Plan, *check.Result, error) {
	p := newPlay(plan.New(s), progress, log)
	p.cores.freeAt = make([]time.Duration, min(sharedCores, uint(len(p.members))))
	result, err := p.run(ctx)
	return p.plan, result, err
}

func (p *play) run(ctx context.Context) (*check.Result, error) {
	s := p.plan.Scenario
	if err := p.director.StartHosts(); err != nil {
		return nil, err
	}
	p.at(-s.Warmup-time.Second, p.backUp)
	p.followStart()
	p.showLife(time.Now())
	p.scheduleRounds()
	p.scheduleCounts()
	p.startMessengers()
	p.step()
	end := s.Duration + s.Voting.Deadline + settleTime
	if s.Traffic != nil {
		end = max(end, s.Duration+s.Traffic.Expiry+2*hostGrace)
	}
	p.mesh.RunUntil(p.zero+end, func() bool { return p.failure != nil || ctx.Err() != nil })
	if err := errors.Join(p.failure, ctx.Err()); err != nil {
		return nil, err
	}
	record := p.recorder.Finish(end)
	record.Played = true
	result := check.Run(p.plan, record, p.evidence)
	p.addCosts(result.Figures)
	p.addCounts(result.Figures)
	result.Notes = append(result.Notes, "The run was simulated: no signature or proof was checked offline.")
	return result, nil
}

func newPlay(planned *plan.Plan, progress, log io.Writer) *play {
	s := planned.Scenario
	p := &play{plan: planned, progress: progress, evidence: newEvidence(), votes: map[plan.Round][]plan.Vote{}, sighted: map[voting.Sighting]bool{}}
	p.bills = make([]time.Duration, len(planned.Hosts))
	p.zero = startTime + s.Warmup + s.Voting.Period
	p.zero -= time.Duration(sim.Epoch.Add(p.zero).UnixNano()) % s.Voting.Period
	p.recorder = history.NewRecorder(planned, history.Machine{Count: 1, Cores: 1, Hosts: planned.Graph.BFS(0).Order})
	p.mesh = sim.New(sim.Options{
		Body: run.Body(planned, slices.Repeat([]string{"sim:0"}, len(planned.Hosts))), Seed: uint64(s.Seed), Log: p.handler(log), Stopped: true,
	})
	p.failure = run.Reissue(p.mesh.Network, s.Mesh.Manifest)
	for host := range planned.Hosts {
		p.mesh.Hosts[host].Chain = p.mesh.Chain
		p.members = append(p.members, &member{play: p, host: host, counts: map[string]int64{}, slowdown: s.Hosts.CPUSlowdown, main: &machine{Host: p.mesh.Hosts[host]}})
	}
	for id, agent := range planned.Agents {
		if m := p.members[agent.Host]; agent.Role == plan.Proposer {
			m.proposers = append(m.proposers, p.newProposer(id))
		} else if agent.Role == plan.Voter {
			m.voters = append(m.voters, id)
		}
	}
	p.director = director.New(director.Config{
		Plan: planned, Network: p.mesh.Network, Suite: sim.Cheap, Recorder: p.recorder, Hosts: p, Now: p.now,
		Share:    func(voting.Sighting) { p.mesh.After(0, p.step) },
		Announce: p.say,
	})
	return p
}

func (p *play) say(what string) {
	_, _ = fmt.Fprintf(p.progress, "%6.1f s  %s\n", p.now().Seconds(), what)
}

// showLife says how far a long run has come, about once a minute.
func (p *play) showLife(shown time.Time) {
	if time.Since(shown) >= time.Minute {
		shown = time.Now()
		p.say("still playing")
	}
	p.mesh.After(time.Second/2, func() { p.showLife(shown) })
}

// followStart says how the start of all hosts is going. Unlike a real run, a played one does not wait for them.
func (p *play) followStart() {
	var waiting []*member
	for _, m := range p.members {
		if m.main.Node != nil && !m.main.Node.Env.CatchUp.Complete() {
			waiting = append(waiting, m)
		}
	}
	switch {
	case len(waiting) == 0:
		p.say(fmt.Sprintf("%d hosts ready after %v", len(p.members), p.mesh.Now()))
		return
	case p.mesh.Now() >= startTime/2:
		first := waiting[0].main
		p.say(fmt.Sprintf("%d hosts are not ready: %s waits for %s", len(waiting), first.Name, first.Node.Env.CatchUp.Pending()[0]))
	}
	if p.now() < 0 {
		p.mesh.After(startTime/4, p.followStart)
	}
}

// handler gives each line of the log the run's time.
func (p *play) handler(log io.Writer) slog.Handler {
	if log == nil {
		return nil
	}
	return slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.DurationValue(p.now())
		}
		return a
	}})
}

func (p *play) now() history.Time { return p.mesh.Now() - p.zero }

func (p *play) at(t history.Time, f func()) { p.mesh.After(t-p.now(), f) }

func (p *play) step() {
	if p.nextStep != nil {
		p.nextStep.Stop()
	}
	wait, err := p.director.Step(context.Background())
	p.failure, p.nextStep = errors.Join(p.failure, err), p.mesh.After(wait, p.step)
}

// saw tells the director of something, the first time that any agent sees it.
func (p *play) saw(s voting.Sighting) {
	if !p.sighted[s] {
		p.sighted[s] = true
		s.At = p.now()
		p.director.Saw(s)
	}
}

func (p *play) backUp() {
	for _, m := range p.members {
		m.backup = m.main.Disk.Copy()
	}
}

// Here implements director.Hosts.
func (p *play) Here(int) bool { return true }

// Up implements director.Hosts.
func (p *play) Up(host int) bool {
	return p.members[host].main.Node != nil && !p.members[host].condition.Paused
}

// Each implements director.Hosts.
func (p *play) Each(do func(int, director.Host) error) (err error) {
	for host, m := range p.members {
		err = errors.Join(err, do(host, m))
	}
	return err
}

// Install implements director.Hosts.
func (p *play) Install(_ context.Context, host int, chain *manifest.Chain) error {
	p.members[host].main.Install(chain)
	return nil
}
