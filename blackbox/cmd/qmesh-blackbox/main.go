// Command qmesh-blackbox checks the promises from outside, on one machine or on several: see blackbox/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var errBroken = errors.New("a promise was broken, or not put to the test")

func main() {
	root := &cobra.Command{
		Use:           "qmesh-blackbox",
		Short:         "Check the promises from outside; exit with 1 if one is broken, and 2 if the run could not be made",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool("untimed", false, "judge only what holds however slow the machines are, for a run on a busy one")
	root.AddCommand(localCommand(), drawnCommand(), enrolCommand(), hostsCommand(), awaitSaveCommand(), awaitReadyCommand(), agentsCommand(), checkCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "qmesh-blackbox:", err)
		if errors.Is(err, errBroken) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}
