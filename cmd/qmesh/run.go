package main

import (
	"cmp"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/launch"
)

// folderFlag adds --dir, by which every command that works on one host finds it.
func folderFlag(command *cobra.Command) *config.Folder {
	return (*config.Folder)(command.Flags().StringP("dir", "d", cmp.Or(os.Getenv("QMESH_DIR"), "."), "the host's folder; $QMESH_DIR sets the default"))
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a host; exit with 3 if it met its twin, its key is revoked or its data is another's", Args: cobra.NoArgs}
	folder := folderFlag(command)
	var options launch.Options
	command.Flags().StringVar(&options.Releases, "releases", cmp.Or(os.Getenv("QMESH_RELEASES"), launch.DefaultReleases), "the `folder` in which releases are staged; $QMESH_RELEASES sets the default")
	command.Flags().DurationVar(&options.StartLimit, "start-limit", launch.DefaultStartLimit, "how long a new release may take to start, before the host goes back to the old one")
	command.RunE = func(command *cobra.Command, _ []string) error {
		// A log's reader may go away, and certificates are read again without being asked.
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
		options.Folder = *folder
		err := launch.Run(command.Context(), options)
		if status, ok := errors.AsType[launch.ExitStatus](err); ok {
			return exitCode(status)
		}
		return err
	}
	return command
}
