package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/launch"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func newManifestInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "install FILE...",
		Short: "Check signed manifests and keep them in a folder: the operator's, or that of a host which joins or catches up",
		Args:  cobra.MinimumNArgs(1),
	}
	folder := folderFlag(command)
	leave := command.Flags().Bool("leave-branch", false, "if the folder holds other manifests under the same numbers, set those aside")
	down := command.Flags().Bool("mesh-is-down", false, "give the host a switch of releases unchecked, since no host runs at which to publish it")
	var consent leavingConsent
	command.Flags().BoolVar(&consent.dropMessages, "drop-messages", false, "with --leave-branch, let the host drop its messages if the left branch had other agents or keys")
	command.Flags().StringArrayVar(&consent.trustAgain, "trust-again", nil, "with --leave-branch, a host, agent, operator or feeder that the left branch shut out by mistake")
	command.Flags().StringVar(&consent.archive, "archive", "", "with --leave-branch, the `folder` of an archive with the tallies that the left branch's own terms have saved")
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
			err = leaveBranch(command, *folder, enrol.Fork{Common: common.Latest(), Left: held, Kept: chain}, consent)
		} else if err = checkLater(*folder, held, chain); err == nil {
			chain, err = installable(*folder, held, chain, *down, remarker(command))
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

// installable returns as much of a longer chain as a folder may be given. Only a member of the mesh could spread a change that nobody has judged.
func installable(folder config.Folder, held, chain *manifest.Chain, meshIsDown bool, remark func(string)) (*manifest.Chain, error) {
	if held == nil || held == chain {
		return chain, nil
	}
	member, err := folder.Identity(held.Latest())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, config.ErrNotEnrolled) { // It is an office, or a host that joins.
		return chain, nil
	} else if err != nil {
		return nil, err
	}
	door := change.Installable
	if record := launch.LastRecord(folder); meshIsDown || record.Stranded() {
		door = change.Rescuable
	}
	through, err := door(chain, held.Latest().Number, member.Host)
	if err != nil || through == chain.Latest().Number {
		return chain, err
	}
	remark(fmt.Sprintf("manifest %d is left out, since only the running mesh can judge it. Start this host: it gets that from its neighbours, or by `qmesh manifest publish`", through+1))
	if chain.Latest().Switch.ID() != held.Latest().Switch.ID() {
		remark("if no host can run its release, add --mesh-is-down")
	}
	return chain.UpTo(through)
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

// leavingConsent is what the operator agrees to give up with a branch.
type leavingConsent struct {
	trustAgain   []string
	dropMessages bool
	archive      string
}

func leaveBranch(command *cobra.Command, folder config.Folder, fork enrol.Fork, consent leavingConsent) error {
	if err := fork.CheckProofs(folder.Proofs(), remarker(command)); err != nil {
		return err
	}
	if err := fork.CheckKeys(consent.trustAgain); err != nil {
		return err
	}
	data, err := os.ReadDir(folder.Data())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(data) > 0 {
		if err := fork.CheckDuties(); err != nil {
			return err
		}
		if !fork.Kept.KeepsNamesOf(fork.Left) && !consent.dropMessages {
			return errors.New("this host's messages were stored under agents or keys that the kept branch lacks: let its agents read and finish them, " +
				"and then add --drop-messages. Its tallies stay")
		}
	}
	if err := store.CheckIdle(folder.Data()); err != nil {
		return fmt.Errorf("a host must be stopped to leave its branch: %w", err)
	}
	var archived config.ArchivedIDs
	if len(data) > 0 && !fork.Kept.KeepsTermsOf(fork.Left) {
		if archived, err = archivedIDs(folder, fork, consent.archive); err != nil {
			return fmt.Errorf("%s: %w", folder.Data(), err)
		}
	}
	if err := checkEnds(folder, fork, archived); err != nil {
		return err
	}
	aside, err := folder.LeaveBranch(fork.Left, fork.Common.Number, archived)
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "the other branch, from manifest %d on, is now in %s\n", fork.Common.Number+1, aside)
	}
	return err
}

// checkEnds lets an office leave without them, since it must be on the kept branch to draft those.
func checkEnds(folder config.Folder, fork enrol.Fork, archived config.ArchivedIDs) error {
	if _, err := os.Stat(folder.KeyFile()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	saved := map[manifest.AuthorityID][]uint64{}
	for id, ids := range archived {
		saved[id] = slices.Collect(maps.Keys(ids))
	}
	return change.CheckLeaving(fork.Kept, fork.Left, saved)
}

// archivedIDs returns what an archive shows of the left branch's terms. It fails unless that holds each tally which the host would delete.
func archivedIDs(folder config.Folder, fork enrol.Fork, dir string) (config.ArchivedIDs, error) {
	tallies, needed, err := host.TalliesOfBranch(folder, fork.Left, fork.Common)
	if err == nil && dir == "" && needed {
		err = config.ErrUnarchivedBranch
	}
	if err != nil || dir == "" {
		return nil, err
	}
	ids, err := archive.BranchIDs(dir, fork.Left, fork.Common.Number, tallies)
	if err != nil {
		return nil, errors.Join(config.ErrUnarchivedBranch, err)
	}
	return ids, nil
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
	anyway := command.Flags().Bool("anyway", false, "even if its handover must wait, for an earlier one or for new voters that are not running")
	command.RunE = func(command *cobra.Command, args []string) error {
		file, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		number, err := manifest.NumberOf(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		request := &qmeshv1.InstallManifestRequest{File: file, Anyway: *anyway}
		if _, err := ask(command.Context(), host, qmeshv1connect.NewAdminServiceClient, qmeshv1connect.AdminServiceClient.InstallManifest, request); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "manifest %d is spreading\n", number)
		return err
	}
	return command
}
