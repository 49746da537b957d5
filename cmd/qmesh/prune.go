package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func newPruneCommand() *cobra.Command {
	var keep time.Duration
	command := &cobra.Command{
		Use:   "prune ARCHIVE",
		Short: "Let a host delete the outcomes that an archive holds",
		Long: `Let a host delete the outcomes that an archive holds. Each file is checked first, and a
damaged one ends the run. The host compares each outcome with its
own copy, and stops at the first of its own that the archive lacks or that is still in force.
Proofs and manifests stay. Nothing goes until over a third of the voters have been shown
the archive, and a quorum is up, so run it again on a host that had to wait.
A mesh whose manifest names two archivers prunes itself.

Exit status: 0 done, 1 the archive lacks a file or something that the host holds, 2 an error.`,
		Args: cobra.ExactArgs(1),
	}
	host := targetFlags(command)
	command.Flags().DurationVar(&keep, "keep", 24*time.Hour, "keep the rounds of this last while, for agents that are behind")
	command.RunE = func(command *cobra.Command, args []string) error {
		conn, credential, err := host.connect("")
		if err != nil {
			return err
		}
		defer conn.Close()
		host := archive.Host{Agent: client.Service(conn, credential, agentService), Admin: client.Service(conn, credential, qmeshv1connect.NewAdminServiceClient)}
		totals, err := archive.Prune(command.Context(), host, args[0], keep)
		lacking := false
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			fmt.Fprintf(command.OutOrStdout(), "%s: deleted %d outcomes\n", printable(name), totals[name].GetDeleted())
			if totals[name].GetWaiting() {
				fmt.Fprintf(command.OutOrStdout(), "%s: this host keeps the rest: run this again once a quorum of the voters is up, over a third have been shown the archive, and any archivers hold it\n", printable(name))
			}
			if slot := totals[name].GetUnarchivedSlot(); slot != 0 {
				fmt.Fprintf(command.OutOrStdout(), "%s: kept slot %d and all after it: the archive has no outcome of it\n", printable(name), slot)
				lacking = true
			}
			for _, r := range totals[name].Lost {
				fmt.Fprintf(command.OutOrStdout(), "%s: the archive has lost its file from slot %d: restore that, or run `qmesh archive`\n", printable(name), r.GetFromSlot())
				lacking = true
			}
		}
		switch {
		case err != nil:
			return errors.New(printable(inPlainWords(err).Error()))
		case len(totals) == 0:
			return fmt.Errorf("%s holds no rounds written by `qmesh archive`", args[0])
		case lacking:
			return needsAttention
		}
		return nil
	}
	return command
}
