package run

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/trace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/traffic"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
)

const (
	// sampleLead puts each sample before a period starts, when no round is being timed. All are
	// equally early, so together they still span the run's duration and all its rounds.
	sampleLead = 200 * time.Millisecond
	// manifestKeepers is how many machines' records hold the manifests, which would otherwise be most of a large run's.
	manifestKeepers = 3
	// watchedSightings is how far Options.Watch may lag before it misses some.
	watchedSightings = 256
)

// drive runs the agents and the events from the warm-up to the last kill. It returns when it stopped watching.
func (r *run) drive(ctx context.Context) (end history.Time, err error) {
	s := r.plan.Scenario
	r.say("warming up for %v, then measuring for %v", s.Warmup, s.Duration)
	watching, stopWatching := context.WithCancel(ctx)
	sightings := make(chan voting.Sighting, watchedSightings)
	r.voting = voting.Start(watching, voting.Config{
		Plan: r.plan, Time: r.time, Recorder: r.recorder, Agent: r.fleet.Agent, Fail: r.fail,
		Saw: func(s voting.Sighting) {
			if s.Kind == scenario.OnProof {
				r.alarmed()
			}
			r.director.Saw(s)
			select {
			case sightings <- s:
			default:
			}
		},
	})
	r.traffic = traffic.Start(watching, traffic.Config{Plan: r.plan, Time: r.time, Recorder: r.recorder, Agent: r.fleet.Agent, Fail: r.fail})
	r.help(func() error { return r.director.Run(watching) })
	r.helpers.Go(func() { r.labs.beat(watching, r.time) })
	r.help(func() error { return r.measure(watching) })
	if r.Watch != nil {
		r.help(func() error { return r.Watch(watching, r.fleet, sightings) })
	}

	saved := r.settle(ctx)
	end = r.time.Now()
	stopWatching()
	r.helpers.Wait()
	if ctx.Err() == nil {
		// Writing hundreds of profiles any earlier would hold up the last rounds.
		err = r.endProfiles(ctx)
		r.recordContainment(ctx)
		r.recordBoundaries(ctx)
		if r.Trace {
			r.time.Reach(ctx, end+2*trace.WriteEvery)
		}
	}
	if r.Linger == nil {
		if ctx.Err() == nil {
			err = errors.Join(err, r.lastKill(ctx, saved))
		}
		r.fleet.Stop()
	}
	r.voting.Wait()
	r.traffic.Wait()
	if manifests := r.director.Manifests(); r.Spread.Index < manifestKeepers {
		r.recorder.Update(func(record *history.Record) { record.Manifests = manifests })
	}
	return end, errors.Join(err, context.Cause(ctx))
}

// measure samples the hosts once a period, and the lab itself, over the measured part of the run.
func (r *run) measure(ctx context.Context) error {
	s := r.plan.Scenario
	lead := min(sampleLead, s.Voting.Period/10)
	if !r.time.Reach(ctx, -3*lead) {
		return nil
	}
	if err := r.startProfiles(); err != nil {
		return err
	}
	var first, last hostproc.Usage
	for at := time.Duration(0); r.time.Reach(ctx, at-lead); at = min(at+s.Voting.Period, s.Duration) {
		var err error
		last, err = hostproc.OwnUsage()
		if err != nil {
			return err
		}
		if at == 0 {
			first = last
		}
		asking, cancel := context.WithTimeout(ctx, s.Voting.Period/2)
		r.fleet.Sample(asking, lead)
		cancel()
		if at == s.Duration {
			break
		}
	}
	r.recorder.Update(func(record *history.Record) { record.LabCPU = last.CPU - first.CPU })
	return nil
}

func (r *run) startProfiles() error {
	if !r.Profile {
		return nil
	}
	return errors.Join(os.MkdirAll(filepath.Join(r.Out, ProfilesFolder), 0o755), r.profiler.Set(filepath.Join(r.Out, "lab")), r.director.Profile(true))
}

func (r *run) endProfiles(ctx context.Context) error {
	if !r.Profile {
		return nil
	}
	err := errors.Join(r.profiler.Set(""), r.director.Profile(false))
	ctx, cancel := context.WithTimeout(ctx, meetLimit)
	defer cancel()
	r.fleet.AwaitProfiles(ctx)
	return errors.Join(err, r.fleet.SetBusiestApart(filepath.Join(r.Out, ProfilesFolder)))
}
