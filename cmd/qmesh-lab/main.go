// Command qmesh-lab runs scenarios on real host processes, and checks what
// their agents saw against the mesh's promises.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
)

// statusNotMade is the exit status for bad input, or a run that could not be made.
const statusNotMade = 2

// execute runs one command line, and returns its exit status.
func execute(ctx context.Context, args []string) (status int) {
	root := &cobra.Command{
		Use:           "qmesh-lab",
		Short:         "Run a mesh of real hosts through a scenario, and check its promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDemoCommand(&status),
		newGridCommand(),
		newDispatchCommand(),
		newRunCommand(&status),
		newDrawCommand(),
		newCheckCommand(&status),
		newIntruderCommand(),
		newSimulateCommand(&status),
		newPlayCommand(&status),
		&cobra.Command{
			Use: hostproc.Subcommand, Hidden: true,
			RunE: func(cmd *cobra.Command, _ []string) error { return hostproc.Serve(cmd.Context()) },
		},
	)
	root.SetArgs(args)
	root.SetOut(os.Stdout)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "qmesh-lab:", err)
		return statusNotMade
	}
	return status
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	status := execute(ctx, os.Args[1:])
	stop()
	os.Exit(status)
}
