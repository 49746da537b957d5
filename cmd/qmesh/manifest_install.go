package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func newManifestInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "install FILE...",
		Short: "Check signed manifests and keep them in a folder: the operator's, or a stopped host's",
		Args:  cobra.MinimumNArgs(1),
	}
	folder := folderFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		chain, err := chainIfAny(*folder)
		if err != nil {
			return err
		}
		held := chain
		for _, path := range args {
			file, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			switch longer, err := enrol.Adopt(chain, file); {
			case err == nil:
				chain = longer
			case !errors.Is(err, manifest.ErrHeld):
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		if err := enrol.CheckProofs(held, &chain.Latest().Body, folder.Proofs(), remarker(command)); err != nil {
			return err
		}
		if err := folder.SaveChain(chain); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s holds manifests 1 to %d of network %v\n", *folder, chain.Latest().Number, chain.Latest().NetworkID())
		return err
	}
	return command
}

func newManifestPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish FILE",
		Short: "Give the next signed manifest to one running host, which spreads it through the mesh",
		Args:  cobra.ExactArgs(1),
	}
	host := targetFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		file, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		number, err := manifest.NumberOf(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		request := &qmeshv1.InstallManifestRequest{File: file}
		if _, err := ask(command.Context(), host, qmeshv1connect.NewAdminServiceClient, qmeshv1connect.AdminServiceClient.InstallManifest, request); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "manifest %d is spreading\n", number)
		return err
	}
	return command
}
