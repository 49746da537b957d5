package main

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/report"
)

func newCheckCommand(status *int) *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "check DIR...",
		Short: "Merge the records of a run's machines, and check the promises",
		Long:  `Merge the records of a run's machines, check the promises, and write result.json and report.html. The exit status is as for "run".`,
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) (err error) {
			if out != "" {
				if err := os.MkdirAll(out, 0o755); err != nil {
					return err
				}
			}
			*status, err = report.Judge(cmp.Or(out, dirs[0]), dirs, cmd.OutOrStdout())
			return err
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `folder` for the results (default: the first DIR)")
	return cmd
}
