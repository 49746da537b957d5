package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/play"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

func newPlayCommand(status *int) *cobra.Command {
	var (
		out      string
		sets     []string
		showLog  bool
		messages bool
		profile  bool
		cores    uint
	)
	cmd := &cobra.Command{
		Use:   "play SCENARIO.toml --out DIR",
		Short: "Play a scenario's rounds, faults and attacks in simulated time, on one core",
		Long: `Play a scenario on simulated hosts, whose links have their rates and whose work has a price.
With one build, a scenario always gives the same run. The results and the exit status are as for "run".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Load(args[0], sets)
			if err != nil {
				return err
			}
			if !messages {
				s.Traffic = nil
			}
			var log io.Writer
			if showLog {
				log = cmd.ErrOrStderr()
			}
			var profiler hostproc.Profiler
			if profile {
				if err := errors.Join(os.MkdirAll(out, 0o755), profiler.Set(filepath.Join(out, "lab"))); err != nil {
					return err
				}
			}
			p, result, err := play.RunOn(cmd.Context(), s, cores, cmd.ErrOrStderr(), log)
			if err := errors.Join(err, profiler.Set("")); err != nil {
				return err
			}
			*status, err = report.Publish(out, p, result, cmd.OutOrStdout())
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the `folder` for the results")
	flags.StringArrayVar(&sets, "set", nil, "override a key of the scenario, as `[section.]key=value`")
	flags.BoolVar(&showLog, "log", false, "print the hosts' logs")
	flags.BoolVar(&messages, "messages", false, "send the scenario's messages too, which takes several times as long")
	flags.BoolVar(&profile, "profile", false, "write the CPU and heap profiles DIR/lab.cpu and DIR/lab.heap, also after Ctrl-C")
	flags.UintVar(&cores, "cores", 0, "let the hosts share this `number` of simulated cores, as on one machine")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}
