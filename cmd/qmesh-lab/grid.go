package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/grid"
)

func newGridCommand() *cobra.Command {
	var keep bool
	cmd := &cobra.Command{
		Use:   "grid",
		Short: "Watch a small grid lose two generators, shed load in two stages and restore it, while one host lies",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := os.MkdirTemp("", "qmesh-grid-")
			if err != nil {
				return err
			}
			err = grid.Run(cmd.Context(), filepath.Join(dir, "net"), cmd.OutOrStdout())
			if keep || err != nil {
				fmt.Fprintln(cmd.OutOrStdout(), "The gateways' files and all logs are in", dir)
				return err
			}
			return os.RemoveAll(dir)
		},
	}
	cmd.Flags().BoolVar(&keep, "keep", false, "keep the gateways' files and the logs")
	return cmd
}
