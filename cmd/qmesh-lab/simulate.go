package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim/schedule"
)

func newSimulateCommand(status *int) *cobra.Command {
	var (
		from, count     uint64
		trace, failFast bool
		options         schedule.Options
	)
	cmd := &cobra.Command{
		Use:   "simulate [--from SEED] [--count N]",
		Short: "Run the hosts' code through random faults and attacks, in simulated time",
		Long: `Run one schedule for each seed, on all cores, and print each seed that breaks a promise.
With one build, a seed always gives the same run: --from SEED --count 1 --trace tells its story.
Exit status: 0 if every promise held, 1 if one was broken or too often excused, 2 for bad input or an interrupted batch.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			if count == 0 || trace && count != 1 {
				return errors.New("--count must be at least 1, and exactly 1 with --trace")
			} else if trace {
				options.Trace = out
			}
			debug.SetGCPercent(1600) // A schedule keeps little, so collecting at the usual pace would take a third of the time.
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			began, ran, broken, counts := time.Now(), 0, 0, map[string]int{}
			schedule.RunMany(ctx, from, count, options, func(report schedule.Report) {
				ran++
				for what, n := range report.Counts {
					counts[what] += n
				}
				if report.Violation != nil {
					fmt.Fprintln(out, report.Violation)
					broken, *status = broken+1, 1
					if failFast {
						stop()
					}
				}
			})
			for _, what := range slices.Sorted(maps.Keys(counts)) {
				fmt.Fprintf(out, "%12d %s\n", counts[what], what)
			}
			for _, complaint := range schedule.OverusedExcuses(counts, ran) {
				fmt.Fprintln(out, complaint)
				*status = 1
			}
			fmt.Fprintf(out, "%d schedules from seed %d in %v; %d broke a promise\n", ran, from, time.Since(began).Round(time.Millisecond), broken)
			return cmd.Context().Err()
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&from, "from", 1, "the first `seed`")
	flags.Uint64Var(&count, "count", 1000, "how many seeds to run")
	flags.BoolVar(&trace, "trace", false, "print every fault, call and reply of one seed")
	flags.BoolVar(&failFast, "fail-fast", false, "stop at the first broken promise")
	flags.BoolVar(&options.OutcomesOnly, "outcomes-only", false, "let single voters break their rules, and check only what comes of it")
	return cmd
}
