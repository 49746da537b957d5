package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/demo"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/run"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
)

func newDemoCommand(status *int) *cobra.Command {
	var out, duration string
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a small mesh of real processes close rounds, and catch a host that cheats",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			s, err := demo.Scenario([]string{"duration=" + duration})
			if err != nil {
				return err
			}
			if out == "" {
				out, err = os.MkdirTemp("", "qmesh-demo-")
				if err != nil {
					return err
				}
			}
			console, err := hostproc.ReservePort()
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, console.Close()) }()
			cmd.Printf("Starting %d hosts, each a process with its own keys and disk.\n", len(s.Mesh.Topology.Names))
			var mesh *fleet.Fleet
			options := run.Options{
				Out: out, Progress: cmd.OutOrStdout(), Consoles: map[int]string{0: console.Address},
				Watch: func(ctx context.Context, f *fleet.Fleet, sightings <-chan voting.Sighting) error {
					mesh = f
					return demo.Narrate(ctx, f, sightings, cmd.OutOrStdout())
				},
			}
			if _, notTerminal := unix.IoctlGetTermios(unix.Stdout, unix.TCGETS); notTerminal == nil {
				options.Linger = func() error {
					cmd.Println("The judged rounds are over. The hosts go on voting, and their console stays up, until you press Ctrl-C.")
					demo.CarryOn(cmd.Context(), mesh)
					return nil
				}
			}
			*status, err = runAndJudge(cmd, s, options, false)
			return err
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `folder` for the results (default: a new temporary one)")
	cmd.Flags().StringVar(&duration, "duration", "20s", "how long to vote; in a terminal, the console then stays until Ctrl-C")
	return cmd
}
