package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func newManifestClearCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clear FILE",
		Short: "Have one running host ask the mesh whether a draft would lose tallies or messages, and add its clearance",
		Args:  cobra.ExactArgs(1),
	}
	host := targetFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		draft, err := readManifest(args[0])
		if err != nil {
			return err
		}
		if len(draft.Signatures) > 0 {
			return fmt.Errorf("%s is signed already, and a clearance would make it another manifest", args[0])
		}
		request := &qmeshv1.ClearManifestRequest{Draft: draft.Encode()}
		response, err := ask(command.Context(), host, qmeshv1connect.NewAdminServiceClient, qmeshv1connect.AdminServiceClient.ClearManifest, request)
		if err != nil {
			return err
		}
		cleared, err := manifest.Decode(response.GetDraft())
		if err != nil {
			return fmt.Errorf("the host's answer: %w", err)
		}
		draft.Ends, draft.Clearance = cleared.Ends, cleared.Clearance // The host has no say in the rest.
		if err := disk.Replace(args[0], draft.Encode(), 0o644); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "manifest %d is cleared, and can be signed\n", draft.Number)
		return err
	}
	return command
}

func newManifestSignCommand() *cobra.Command {
	var withdrawn string
	command := &cobra.Command{
		Use:   "sign FILE --key KEY",
		Short: "Check a draft against the folder's manifests, print what it changes, and add an operator's signature",
		Args:  cobra.ExactArgs(1),
	}
	folder, all := folderFlag(command), allFlag(command)
	signer := addSignerFlags(command)
	command.Flags().StringVar(&withdrawn, "withdrawn", "", "the `hash` of another manifest with this number or a later one that the key has signed, and that no host will keep; put commas between several")
	command.RunE = func(command *cobra.Command, args []string) error {
		chain, err := officeChain(*folder)
		if err != nil {
			return err
		}
		draft, err := readManifest(args[0])
		if err != nil {
			return err
		}
		key, sign, err := signer.open()
		if err != nil {
			return err
		}
		var complete bool
		if signer.hashTo != "" {
			err = enrol.CheckSigning(chain, draft, key)
		} else {
			complete, err = enrol.Approve(chain, draft, key, sign)
		}
		if err == nil {
			err = enrol.CheckProofs(chain, &draft.Body, folder.Proofs(), remarker(command))
		}
		if err == nil {
			record := enrol.Record{InOffice: folder.Path(fmt.Sprintf("%.16s.signed", key)), ByKey: signer.keyFile + ".signed", Remark: remarker(command)}
			err = record.Note(&draft.Body, withdrawn)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if hash := draft.Hash(); signer.hashTo != "" {
			return errors.Join(printReview(command.OutOrStdout(), chain, draft, *all), disk.WriteNew(signer.hashTo, hash[:], 0o644))
		}
		if err := errors.Join(disk.Replace(args[0], draft.Encode(), 0o644), printReview(command.OutOrStdout(), chain, draft, *all)); err != nil {
			return err
		}
		verdict := "more operators must sign"
		if complete {
			verdict = "it can be installed"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "signed; %s\n", verdict)
		return err
	}
	return command
}
