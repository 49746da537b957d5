package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// readAttempts gives the mesh time to find another path to the audited host.
const readAttempts = 4

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit HOST",
		Short: "Fetch all that a host keeps of its log through the mesh, and replay it",
		Long: `Fetch all that a host keeps of its log through the mesh, and replay it.

The checks are those of "qmesh log". The first proof ends the replay and is given to the mesh,
which quarantines the host. A host that does not answer, or whose log is damaged, is not guilty.

Exit status: 0 the log is sound, 1 it is damaged or shows an offence, 2 no answer, no end within --timeout,
or some blocks cannot be checked from here.`,
		Args: cobra.ExactArgs(1),
	}
	host, view := targetFlags(command), logViewFlags(command)
	view.remote = true
	timeout := command.Flags().Duration("timeout", time.Hour, "how long the host has to give its whole log")
	command.RunE = func(command *cobra.Command, args []string) error {
		conn, credential, err := host.connect("")
		if err != nil {
			return err
		}
		defer conn.Close()
		return audit(command.Context(), client.Service(conn, credential, qmeshv1connect.NewAuditServiceClient), args[0], view, *timeout)
	}
	return command
}

func audit(ctx context.Context, service qmeshv1connect.AuditServiceClient, name string, view *logView, timeout time.Duration) error {
	reading, cancel := context.WithTimeout(ctx, timeout) // Only the host says how long its log is, and how fast it comes.
	defer cancel()
	first, err := readLog(reading, service, name, 0)
	if err != nil {
		return err
	}
	chain, err := manifest.NewChain(keys.Standard, first.GetManifests()...)
	if err != nil {
		return err
	}
	host, _ := chain.Latest().HostByName(name) // ReadLog has found it.
	pages := pager{read: func(ctx context.Context, from block.LogPosition) (block.Page, error) {
		page, err := readLog(ctx, service, name, from)
		return pageOf(page), err
	}}
	report, err := view.replay(chain, host, func(from block.LogPosition) (block.Page, error) {
		if from == 0 {
			return pageOf(first), nil
		}
		return pages.page(reading, from)
	})
	if err != nil && errors.Is(reading.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("no verdict: the log of host %q has not ended within %v; the host may be stalling, so run `qmesh log` on it, or raise --timeout", name, timeout)
	} else if err != nil {
		return err
	}
	if report.GetProof() != nil {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if _, err := service.ReportProof(ctx, connect.NewRequest(&qmeshv1.ReportProofRequest{Proof: report.GetProof()})); err != nil {
			return fmt.Errorf("%s The proof was not taken: %w", printable(report.GetOffence()), inPlainWords(err))
		}
	}
	return view.print(report)
}

func pageOf(r *qmeshv1.ReadLogResponse) block.Page {
	return block.Page{At: block.LogPosition(r.GetPosition()), Data: r.GetData(), End: block.LogPosition(r.GetEnd())}
}

func readLog(ctx context.Context, service qmeshv1connect.AuditServiceClient, name string, from block.LogPosition) (*qmeshv1.ReadLogResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		response, err := service.ReadLog(ctx, connect.NewRequest(&qmeshv1.ReadLogRequest{Host: name, Position: uint64(from)}))
		if err == nil {
			return response.Msg, nil
		}
		if attempt == readAttempts || !connect.IsWireError(err) || connect.CodeOf(err) != connect.CodeUnavailable {
			return nil, inPlainWords(err)
		}
	}
}
