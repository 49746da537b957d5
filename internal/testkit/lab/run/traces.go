package run

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/trace"
)

const (
	// gatherLimit is how long the first lab may take to fetch the others' traces.
	gatherLimit = time.Minute
	// gatherFrom is how many machines it fetches from at a time.
	gatherFrom = 8
)

// gatherTraces brings all hosts' traces to the first machine, which alone gets their sources. The hosts here must have stopped.
func (r *run) gatherTraces(ctx context.Context, where layout) ([]trace.Source, error) {
	defer r.labs.meet(ctx, note{Stage: stageTraced}, time.Now().Add(gatherLimit+meetLimit))
	if r.Spread.Index > 0 {
		return nil, nil
	}
	sources := make([]trace.Source, len(r.plan.Hosts))
	for host := range sources {
		sources[host].Path = r.fleet.TracePath(host)
	}
	fetching, cancel := context.WithTimeout(ctx, gatherLimit)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(gatherFrom)
	for machine := 1; machine < len(r.Spread.Machines); machine++ {
		group.Go(func() error { return r.fetchTraces(fetching, machine, where.hostsOn(machine), sources) })
	}
	return sources, group.Wait()
}

// fetchTraces leaves empty files for a machine that has died.
func (r *run) fetchTraces(ctx context.Context, machine int, hosts []int, sources []trace.Source) error {
	behind, _, missed := r.labs.exchange.Offset(ctx, machine)
	for _, host := range hosts {
		sources[host].Behind = behind
		file, err := os.Create(sources[host].Path)
		if err != nil {
			return err
		}
		if missed == nil {
			missed = r.labs.exchange.Fetch(ctx, machine, host, file)
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	if missed != nil {
		r.say("the trace lacks hosts of machine %d: %v", machine, missed)
	}
	return nil
}

func (r *run) explainTraces(ctx context.Context, where layout) error {
	sources, err := r.gatherTraces(ctx, where)
	if err != nil || sources == nil {
		return err
	}
	explanation, err := trace.Explain(r.plan, r.time.Wall(0), sources)
	if err != nil {
		return fmt.Errorf("read the hosts' traces: %w", err)
	}
	return os.WriteFile(filepath.Join(r.Out, TraceFile), []byte(explanation), 0o644)
}
