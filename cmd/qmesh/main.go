// Command qmesh is a Quarantine Mesh host, and its operator's commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/release"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "qmesh",
		Short:         "A mesh of hosts that keeps agents voting correctly while some hosts are compromised",
		Version:       fmt.Sprintf("%s, formats up to version %d", release.Name(), manifest.Version),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newInitCommand(),
		newPlanCommand(),
		newMeasureCommand(),
		newKeygenCommand(),
		newEnrolCommand(),
		newManifestCommand(),
		newGatewaysCommand(),
		newRunCommand(),
		newCredentialCommand(),
		newStatusCommand(),
		newRoundsCommand(),
		newHostsCommand(),
		newSuspectsCommand(),
		newWhyCommand(),
		newRouteCommand(),
		newLogCommand(),
		newAuditCommand(),
		newConsoleCommand(),
		newShedCommand(),
		newRestoreCommand(),
		newApproveCommand(),
		newOpenCommand(),
		newCloseCommand(),
		newStandDownCommand(),
		newResumeCommand(),
		newFeedersCommand(),
		newAcknowledgeCommand(),
		newOutagesCommand(),
		newProposeCommand(),
		newVoteCommand(),
		newOrdersCommand(),
		newSendCommand(),
		newListenCommand(),
		newExportCommand(),
		newVerifyCommand(),
		newArchiveCommand(),
		newPruneCommand(),
		newDecisionsCommand(),
		newIncidentCommand(),
	)
	return root
}

// exitCode is an error for a command that has said all it has to say, and asks for an exit status.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if code, ok := errors.AsType[exitCode](err); ok {
		os.Exit(int(code))
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "qmesh:", err)
		os.Exit(2)
	}
}
