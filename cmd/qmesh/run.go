package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
)

// folderFlag adds --dir, by which every command that works on one host finds it.
func folderFlag(command *cobra.Command) *config.Folder {
	return (*config.Folder)(command.Flags().StringP("dir", "d", cmp.Or(os.Getenv("QMESH_DIR"), "."), "the host's folder; $QMESH_DIR sets the default"))
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a host; exit with 3 if it met its twin, its key is revoked or its data is another's", Args: cobra.NoArgs}
	folder := folderFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		// A log's reader may go away, and certificates are read again without being asked.
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
		err := host.Run(command.Context(), host.Options{Folder: *folder})
		if errors.Is(err, host.ErrHalted) {
			fmt.Fprintln(command.ErrOrStderr(), "qmesh:", err)
			return exitCode(3)
		}
		return err
	}
	return command
}
