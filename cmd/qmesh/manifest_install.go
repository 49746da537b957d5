package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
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
	leave := command.Flags().Bool("leave-branch", false, "if the folder holds other manifests under the same numbers, set those aside")
	command.RunE = func(command *cobra.Command, args []string) error {
		held, err := chainIfAny(*folder)
		if err != nil {
			return err
		}
		chain, common, err := adoptAll(held, args, *leave)
		if err != nil {
			return err
		}
		if err := enrol.CheckProofs(common, &chain.Latest().Body, folder.Proofs(), remarker(command)); err != nil {
			return err
		}
		if common != held {
			err = leaveBranch(command, *folder, held, common, chain)
		} else {
			err = checkLater(*folder, held, chain)
		}
		if err != nil {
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

// adoptAll returns the chain with the manifests in some files, and as much of the held one as that has kept.
func adoptAll(held *manifest.Chain, paths []string, mayLeave bool) (chain, common *manifest.Chain, err error) {
	chain, common = held, held
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		longer, err := enrol.Adopt(chain, file)
		if errors.Is(err, manifest.ErrOtherBranch) {
			number, _ := manifest.NumberOf(file) // Adopt has read it.
			if number > 1 && !mayLeave {
				err = fmt.Errorf("%w; if the network goes by this one, add --leave-branch", err)
			} else if number > 1 && common != nil && number <= common.Latest().Number {
				if common, err = held.UpTo(number - 1); err == nil {
					longer, err = common.Extend(file)
				}
			}
		}
		switch {
		case err == nil:
			chain = longer
		case !errors.Is(err, manifest.ErrHeld):
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return chain, common, nil
}

func leaveBranch(command *cobra.Command, folder config.Folder, left, common, kept *manifest.Chain) error {
	if err := enrol.CheckBranch(left, kept, folder.Proofs(), remarker(command)); err != nil {
		return err
	}
	data, err := os.ReadDir(folder.Data())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(data) > 0 && !kept.KeepsMeaningOf(left) {
		return fmt.Errorf("%s: %w", folder.Data(), config.ErrDataOfOtherBranch)
	}
	aside, err := folder.LeaveBranch(left, common.Latest().Number)
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "the other branch, from manifest %d on, is now in %s\n", common.Latest().Number+1, aside)
	}
	if back := trustedAgain(common.Latest(), left.Latest(), kept.Latest()); err == nil && len(back) > 0 {
		_, err = fmt.Fprintf(command.OutOrStdout(), "it had shut out the key of %s, which this one trusts: if that was meant, do it again in the next manifest\n", strings.Join(back, ", "))
	}
	return err
}

// trustedAgain names the hosts and operators whose keys the left branch had put out of use, and the kept one has not.
func trustedAgain(common, left, kept *manifest.Manifest) (names []string) {
	for at, host := range common.Hosts {
		if id := manifest.HostID(at); kept.Trusts(id, host.Key) && !left.Trusts(id, host.Key) {
			names = append(names, strconv.Quote(host.Name))
		}
	}
	for at, key := range common.Operators {
		if slices.Contains(kept.Operators, key) && !slices.Contains(left.Operators, key) {
			names = append(names, "operator "+common.OperatorAt(at))
		}
	}
	return names
}

// checkLater refuses to fill a gap in a folder with other manifests than those that the files behind the gap follow.
func checkLater(folder config.Folder, held, chain *manifest.Chain) error {
	paths, err := folder.ManifestsAfter(numberOf(held))
	if err != nil {
		return err
	}
	for _, path := range paths {
		if path > folder.ManifestFile(chain.Latest().Number+1) {
			break
		}
		if chain, _, err = adoptAll(chain, []string{path}, false); err != nil {
			return fmt.Errorf("a manifest that the folder holds already does not agree with those given: %w", err)
		}
	}
	return nil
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
