package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/grid"
)

func newGridCommand() *cobra.Command {
	const short = "Watch a small grid lose two generators, shed load in two stages and restore it, while one host lies"
	return gridCommand("grid", short, func(cmd *cobra.Command, dir string) error {
		return grid.Run(cmd.Context(), filepath.Join(dir, "net"), cmd.OutOrStdout())
	})
}

func newDispatchCommand() *cobra.Command {
	const short = "Watch a dispatcher shed 40 MW in rotation over DNP3, with a stuck breaker, a lying host and the loss of the control centre"
	var stay bool
	cmd := gridCommand("dispatch", short, func(cmd *cobra.Command, dir string) error {
		return grid.Dispatch(cmd.Context(), dir, cmd.OutOrStdout(), stay)
	})
	cmd.Flags().BoolVar(&stay, "stay", false, "give no order, and keep the grid running for your own until interrupted")
	return cmd
}

// gridCommand plays a demonstration in a temporary folder.
func gridCommand(name, short string, play func(cmd *cobra.Command, dir string) error) *cobra.Command {
	var keep bool
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := os.MkdirTemp("", "qmesh-grid-")
			if err != nil {
				return err
			}
			if err = play(cmd, dir); keep || err != nil {
				fmt.Fprintln(cmd.OutOrStdout(), "The gateways' files and all logs are in", dir)
				return err
			}
			return os.RemoveAll(dir)
		},
	}
	cmd.Flags().BoolVar(&keep, "keep", false, "keep the gateways' files and the logs")
	return cmd
}
