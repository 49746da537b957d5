package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/run"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const maxDilation = 1000

func newRunCommand(status *int) *cobra.Command {
	var (
		options      run.Options
		sets         []string
		keepLogs     bool
		dilate       int
		ports, start string
	)
	cmd := &cobra.Command{
		Use:   "run SCENARIO.toml --out DIR",
		Short: "Run a scenario, and write DIR/result.json and DIR/report.html",
		Long: `Run a scenario with one process for each host, and check the promises.

Exit status: 0 when all is well, 1 when a promise was broken, 2 for bad input or a
run that could not be made or that filled its machine, 3 when only an [expect] line was missed.

With --machines, give the same command on each machine, with its own --index. Each
writes only its record: gather the folders and pass them to "qmesh-lab check".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Load(args[0], sets)
			if err != nil {
				return err
			}
			if err := completeSpread(&options.Spread, ports, start); err != nil {
				return err
			}
			if dilate < 1 || dilate > maxDilation {
				return fmt.Errorf("--dilate %d: want 1 to %d", dilate, maxDilation)
			}
			if err := dilation.Enter(dilate, cmp.Or(options.Spread.Start, time.Now())); err != nil {
				return err
			}
			options.Progress = cmd.ErrOrStderr()
			*status, err = runAndJudge(cmd, s, options, keepLogs)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Out, "out", "", "the `folder` for the results")
	flags.StringArrayVar(&sets, "set", nil, "override a key of the scenario, as `[section.]key=value`")
	flags.StringVar(&options.Work, "work", "", "the `folder` in which hosts keep their disks during the run (default: the one for the results)")
	flags.BoolVar(&keepLogs, "logs", false, "keep the hosts' logs in DIR/logs even if all is well")
	flags.TextVar(&options.LogLevel, "log-level", slog.LevelInfo, "the hosts' log `level`: debug, info, warn or error")
	flags.Int64Var(&options.LogBudgetMiB, "log-budget", 0, "the `MiB` that each host may keep of its message log (default: as for qmesh run)")
	flags.BoolVar(&options.Profile, "profile", false, "write CPU and heap profiles of each host to DIR/profiles, and of the lab to DIR")
	flags.BoolVar(&options.Trace, "trace", false, "write DIR/trace.txt, which says where the rounds' time went, hop by hop")
	flags.IntVar(&dilate, "dilate", 1, "slow clocks, links, disks and processors `N` times, so that N times as many hosts fit")
	flags.StringSliceVar(&options.Spread.Machines, "machines", nil, "the `addresses` of all machines of the run, with commas")
	flags.IntVar(&options.Spread.Index, "index", 0, "this machine's place in --machines, from 0")
	flags.StringVar(&ports, "ports", "", "the `FIRST-LAST` TCP ports that each machine may use")
	flags.StringVar(&start, "start", "", "the earliest `time` for the warm-up to begin, in Unix seconds or RFC 3339")
	cmd.MarkFlagsRequiredTogether("machines", "index", "ports", "start")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func completeSpread(s *run.Spread, ports, start string) error {
	if len(s.Machines) == 0 {
		return nil
	}
	if s.Index < 0 || s.Index >= len(s.Machines) {
		return fmt.Errorf("--index %d: want 0 to %d, for %d machines", s.Index, len(s.Machines)-1, len(s.Machines))
	}
	first, last, _ := strings.Cut(ports, "-")
	s.FirstPort, _ = strconv.Atoi(first)
	s.LastPort, _ = strconv.Atoi(last)
	if s.FirstPort < 1 || s.LastPort <= s.FirstPort || s.LastPort > 65535 {
		return fmt.Errorf("--ports %q: want a range such as 9000-9999", ports)
	}
	if seconds, err := strconv.ParseInt(start, 10, 64); err == nil {
		s.Start = time.Unix(seconds, 0)
	} else if s.Start, err = time.Parse(time.RFC3339, start); err != nil {
		return fmt.Errorf("--start %q: want Unix seconds, or a time such as 2027-01-05T09:30:00Z", start)
	}
	if time.Until(s.Start) > time.Hour {
		return fmt.Errorf("--start %q is more than an hour away", start)
	}
	return nil
}

// runAndJudge keeps the hosts' logs if asked to, or if anything went wrong. Hosts that linger do so after the verdict.
func runAndJudge(cmd *cobra.Command, s *scenario.Scenario, options run.Options, keepLogs bool) (status int, err error) {
	logs := filepath.Join(options.Out, run.LogsFolder)
	if err := removeLastRun(options.Out); err != nil {
		return 0, err
	}
	judge := sync.OnceValues(func() (int, error) {
		if len(options.Spread.Machines) > 1 {
			cmd.Printf("Wrote this machine's record. Pass all machines' folders to \"qmesh-lab check\".\n")
			return 0, nil
		}
		return report.Judge(options.Out, []string{options.Out}, cmd.OutOrStdout())
	})
	if linger := options.Linger; linger != nil {
		options.Linger = func() error {
			if _, err := judge(); err != nil {
				return err
			}
			return linger()
		}
	}
	if err := run.Run(cmd.Context(), s, options); err != nil {
		return 0, err
	}
	status, err = judge()
	if err != nil {
		return 0, err
	}
	if keepLogs || status != 0 {
		cmd.Printf("The hosts' logs are in %s\n", logs)
		return status, nil
	}
	return status, removeMatches(options.Out, run.LogsFolder+"/*.log")
}

// removeLastRun keeps an earlier run's results from passing for this one's.
func removeLastRun(out string) error {
	return removeMatches(out, history.FileName, "result.json", "report.html", run.TraceFile, run.LogsFolder+"/*.log", run.ProfilesFolder+"/"+fleet.BusiestFolder+"/*.cpu",
		run.ProfilesFolder+"/*.cpu", run.ProfilesFolder+"/*.heap", run.ProfilesFolder+"/*.unfinished")
}

// removeMatches goes by name, so that the user's own files in the folder stay.
func removeMatches(folder string, patterns ...string) (err error) {
	for _, pattern := range patterns {
		names, _ := fs.Glob(os.DirFS(folder), pattern) // It fails only on a malformed pattern.
		for _, name := range names {
			err = errors.Join(err, os.Remove(filepath.Join(folder, name)))
		}
	}
	_ = os.Remove(filepath.Join(folder, run.LogsFolder)) // Only if it is empty.
	return err
}
