package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	"github.com/quarantine-mesh/qmesh/internal/operator/review"
)

func newManifestCommand() *cobra.Command {
	command := &cobra.Command{Use: "manifest", Short: "Draft, clear, review, sign, install, print, compare and verify manifests"}
	command.AddCommand(newManifestDraftCommand(), newManifestClearCommand(), newManifestReviewCommand(), newManifestSignCommand(), newManifestInstallCommand(), newManifestPublishCommand(),
		newManifestShowCommand(), newManifestDiffCommand(), newManifestVerifyCommand())
	return command
}

// chainIfAny returns nil for a folder that belongs to no network yet.
func chainIfAny(folder config.Folder) (*manifest.Chain, error) {
	chain, err := folder.Chain()
	if errors.Is(err, config.ErrNoManifest) {
		return nil, nil
	}
	return chain, err
}

// officeChain is chainIfAny for a command that works on the next manifest. After a lost file, that would be a second one with its number.
func officeChain(folder config.Folder) (*manifest.Chain, error) {
	chain, err := chainIfAny(folder)
	if err != nil {
		return nil, err
	}
	later, err := folder.ManifestsAfter(numberOf(chain))
	if len(later) > 0 {
		return nil, fmt.Errorf("%s is missing, though %s is there: copy it from a host", folder.ManifestFile(numberOf(chain)+1), filepath.Base(later[0]))
	}
	return chain, err
}

func numberOf(chain *manifest.Chain) uint64 {
	if chain == nil {
		return 0
	}
	return chain.Latest().Number
}

// readWhole returns a manifest's file. If it is a difference in a folder of manifests, those beside it make it whole.
func readWhole(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	whole, err := config.ShelfIn(filepath.Dir(path)).Whole(file)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil // The difference may be from a manifest that the caller holds.
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return whole, nil
}

// readManifest checks all that can be checked without the manifests before this one.
func readManifest(path string) (*manifest.Draft, error) {
	file, err := readWhole(path)
	if err != nil {
		return nil, err
	}
	draft, err := manifest.Decode(file)
	if err == nil {
		err = draft.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return draft, nil
}

func printManifest(out io.Writer, d *manifest.Draft, facts []string) error {
	_, err := fmt.Fprintf(out, "manifest %d, hash %v, issued %s, note %q\n%s", d.Number, d.Hash(), d.Issued.UTC().Format(time.RFC3339), d.Note,
		strings.Join(append(facts, ""), "\n"))
	return err
}

// printReview prints what a draft would do, with the risks first.
func printReview(out io.Writer, chain *manifest.Chain, draft *manifest.Draft, all bool) error {
	return printManifest(out, draft, review.Lines(chain, &draft.Body, all))
}

// remarker returns the function by which a command says what it has passed over.
func remarker(command *cobra.Command) func(string) {
	return func(words string) { fmt.Fprintf(command.ErrOrStderr(), "qmesh: %s\n", printable(words)) }
}

func allFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("all", false, "list every fact that changes, however many")
}

func newManifestReviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "review FILE",
		Short: "Check a draft against the folder's manifests, and print what it would do, with the risks first",
		Args:  cobra.ExactArgs(1),
	}
	folder, all := folderFlag(command), allFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		chain, err := officeChain(*folder)
		if err != nil {
			return err
		}
		draft, err := readManifest(args[0])
		if err != nil {
			return err
		}
		if err := enrol.CheckNew(chain, draft); err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if err := enrol.CheckProofs(chain, &draft.Body, folder.Proofs(), remarker(command)); err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		return printReview(command.OutOrStdout(), chain, draft, *all)
	}
	return command
}

func newManifestShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show FILE",
		Short: "Print a manifest or a draft, one fact a line",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			draft, err := readManifest(args[0])
			if err != nil {
				return err
			}
			facts := draft.Facts()
			for _, approval := range draft.Signatures {
				verdict := "signed by"
				if !keys.Standard.Verify(approval.Operator, draft.Hash(), approval.Signature) {
					verdict = "BAD SIGNATURE in the name of"
				}
				signer := approval.Operator.String()
				if at := slices.Index(draft.Operators, approval.Operator); at >= 0 {
					signer = draft.OperatorAt(at)
				}
				facts = append(facts, verdict+" "+signer)
			}
			return printManifest(command.OutOrStdout(), draft, facts)
		},
	}
}

func newManifestDiffCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "diff OLD NEW",
		Short: "Print the facts in which two manifests differ; exit with 1 if there are any",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			before, errBefore := readManifest(args[0])
			after, errAfter := readManifest(args[1])
			if err := errors.Join(errBefore, errAfter); err != nil {
				return err
			}
			changes := manifest.Changes(&before.Body, &after.Body)
			if err := printManifest(command.OutOrStdout(), after, changes); err != nil || len(changes) == 0 {
				return err
			}
			return exitCode(1)
		},
	}
}

func newManifestVerifyCommand() *cobra.Command {
	var network string
	command := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Check a network's manifests, given in order from the first: signatures, succession and every key",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			var chain *manifest.Chain
			for _, path := range args {
				draft, err := readManifest(path)
				if err != nil {
					return err
				}
				err = enrol.Check(chain, draft)
				if err == nil {
					chain, err = enrol.Adopt(chain, draft.Encode())
				}
				if err == nil && network != "" && !strings.EqualFold(network, chain.Latest().NetworkID().String()) {
					err = fmt.Errorf("it belongs to network %v", chain.Latest().NetworkID())
				}
				if err != nil {
					fmt.Fprintf(command.OutOrStdout(), "NOT VALID: %s: %v\n", path, err)
					return exitCode(1)
				}
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "manifests 1 to %d of network %v are valid\n", chain.Latest().Number, chain.Latest().NetworkID())
			return err
		},
	}
	command.Flags().StringVar(&network, "network", "", "the identity that the network must have")
	return command
}
