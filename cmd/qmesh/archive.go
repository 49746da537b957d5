package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func newArchiveCommand() *cobra.Command {
	var names []string
	var from uint64
	command := &cobra.Command{
		Use:   "archive FOLDER",
		Short: "Copy outcomes, proofs and manifests into a folder that qmesh verify checks offline",
		Long: `Copy outcomes, proofs and manifests into a folder that "qmesh verify" checks offline.
Each run goes on where the folder ends, and changes no file. The first begins with the
oldest round that the mesh holds. "qmesh prune" then lets each host delete its copies.
A run may wait for one deadline, so that it holds the rounds that were saved just before.

Exit status: 0 the archive is up to date, 1 some authority's is not, it lacks something,
or this run went past slots that may never be closed, 2 an error.`,
		Args: cobra.ExactArgs(1),
	}
	host := targetFlags(command)
	command.Flags().StringArrayVar(&names, "authority", nil, "archive only this authority's rounds; may be repeated")
	command.Flags().Uint64Var(&from, "from", 0, "with one --authority: skip to this slot, or compare the archive with the host from there on")
	command.RunE = func(command *cobra.Command, args []string) error {
		if from != 0 && len(names) != 1 {
			return errors.New("--from needs one --authority, since each has its own slots")
		}
		conn, credential, err := host.connect("")
		if err != nil {
			return err
		}
		defer conn.Close()
		if err := os.MkdirAll(args[0], 0o750); err != nil {
			return err
		}
		writer, err := archive.NewWriter(command.Context(), args[0], archive.Host{
			Agent: client.Service(conn, credential, agentService), Admin: client.Service(conn, credential, qmeshv1connect.NewAdminServiceClient),
		})
		if errors.Is(err, archive.ErrUncompared) {
			fmt.Fprintln(command.OutOrStdout(), printable(err.Error()))
			return needsAttention
		}
		if err != nil {
			return inPlainWords(err)
		}
		all := len(names) == 0
		if all {
			names = writer.Authorities()
		}
		behind := writer.Unindexed()
		if behind {
			fmt.Fprintln(command.OutOrStdout(), "a signed index of the archive is missing: restore it from your second copy")
		}
		for _, authority := range names {
			complete, err := archiveRounds(command.Context(), command.OutOrStdout(), writer, authority, from)
			if err != nil {
				return inPlainWords(err)
			}
			behind = behind || !complete
		}
		hearing, _, unasked := askHearing(command.Context(), host)
		alarms, err := writer.Finish(command.Context(), hearing) // The new files need their index in any case.
		if err = cmp.Or(err, unasked); err != nil {
			return inPlainWords(err)
		}
		fmt.Fprintf(command.OutOrStdout(), "proofs and twin alarms: %d\n", alarms)
		if all {
			added, err := writer.Added()
			if err != nil {
				return inPlainWords(err)
			}
			for _, name := range added {
				fmt.Fprintf(command.OutOrStdout(), "%s: it was added during this run, so run this again\n", name)
				behind = true
			}
		}
		if behind {
			return needsAttention
		}
		return nil
	}
	return command
}

func archiveRounds(ctx context.Context, out io.Writer, writer *archive.Writer, name string, from uint64) (complete bool, err error) {
	progress, err := writer.Rounds(ctx, name, from)
	if errors.Is(err, archive.ErrNoStart) || errors.Is(err, archive.ErrNoEnd) {
		fmt.Fprintf(out, "%s: %s\n", name, printable(err.Error()))
		return false, nil
	}
	if err != nil {
		return false, err
	}
	fmt.Fprintf(out, "%s: %d outcomes in %d new slots, up to slot %d\n", name, progress.Outcomes, progress.Below-progress.From, progress.Below-1)
	for _, r := range progress.Stranded {
		fmt.Fprintf(out, "%s: went past slots %d to %d: they have no outcome, and may never get one\n", name, r.GetFromSlot(), r.GetBelowSlot()-1)
	}
	for _, slot := range progress.Open {
		fmt.Fprintf(out, "%s: the round in slot %d is still open, and is not in the archive\n", name, slot)
	}
	for _, lack := range progress.Lacks {
		fmt.Fprintf(out, "%s: %s\n", name, printable(lack))
	}
	if stuck := progress.Stuck; stuck != nil {
		fmt.Fprintf(out, "%s: stopped at slot %d, which is %s: %s\n", name, stuck.GetSlot(), verdictOf(stuck), printable(stuck.GetReason()))
	}
	return progress.Stuck == nil && !progress.Skipped && len(progress.Lacks) == 0, nil
}
