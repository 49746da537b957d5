package main

import (
	"errors"

	"github.com/spf13/cobra"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func newExportCommand() *cobra.Command {
	var accused string
	command := &cobra.Command{
		Use:   "export [ROUND | --host HOST]",
		Short: "Print a round's outcome, or the proof against a host, as a file for qmesh verify",
		Long: `Print a round's outcome, or the proofs and twin alarms against a host, as a file for
"qmesh verify". The file holds the network's manifests too, and no secret.

ROUND is AUTHORITY/SLOT, as "qmesh rounds" prints it, or AUTHORITY for its latest round.
With neither, it prints the manifests and the slots that each electorate held, for "verify --boundaries".`,
		Args: cobra.MaximumNArgs(1),
	}
	host := targetFlags(command)
	command.Flags().StringVar(&accused, "host", "", "export what is held against this host")
	command.RunE = func(command *cobra.Command, args []string) error {
		if len(args) == 1 && accused != "" {
			return errors.New("name either a round or, with --host, a host")
		}
		request := &qmeshv1.ExportRequest{}
		if accused != "" {
			request.What = &qmeshv1.ExportRequest_Host{Host: accused}
		}
		if len(args) == 1 {
			authority, slot := parseRound(args[0])
			request.What = &qmeshv1.ExportRequest_Round{Round: &qmeshv1.GetResultRequest{Authority: authority, Slot: slot}}
		}
		bundle, err := ask(command.Context(), host, agentService, agentCalls.Export, request)
		if err != nil {
			return err
		}
		return (&output{command: command, json: true}).show(bundle, 0, nil)
	}
	return command
}
