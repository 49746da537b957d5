package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	"github.com/quarantine-mesh/qmesh/internal/operator/inventory"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

func newManifestDraftCommand() *cobra.Command {
	var wanted enrol.Wanted
	var meshFile, inventoryFile, enrolments string
	var operators []string
	var forceIn time.Duration
	command := &cobra.Command{
		Use:   "draft FILE",
		Short: "Write the next manifest, unsigned, from the topology, the inventory and the enrolments",
		Long: `Write the manifest that follows those in the operator's folder, and print what it changes.
Hosts, links, agents and authorities that the files no longer name are retired.`,
		Args: cobra.ExactArgs(1),
	}
	folder := folderFlag(command)
	flags := command.Flags()
	flags.StringVar(&meshFile, "topology", "topology.csv", "the links, as CSV, GraphML or GML; relative to --dir")
	flags.StringVar(&inventoryFile, "inventory", "inventory.csv", "the agents and authorities, as CSV; relative to --dir")
	flags.StringVar(&enrolments, "enrolments", "enrolments", "the folder of hosts' enrolments; relative to --dir")
	flags.StringVar(&wanted.Note, "note", "", "why, for the record")
	flags.StringArrayVar(&operators, "operator", nil, "an operator's public key; give all of them to set or change the list")
	flags.IntVar(&wanted.Threshold, "threshold", 0, "how many operators must sign (at first, a majority)")
	flags.StringArrayVar(&wanted.Revoke, "revoke", nil, "a host whose key must never be trusted again")
	flags.Uint8Var(&wanted.Settings.Version, "format-version", 0, "the format version to switch to, once every host speaks it")
	flags.IntVar(&wanted.Settings.Witnesses, "witnesses", 0, "how many hosts audit each host (at first, 5)")
	flags.IntVar(&wanted.Settings.AuditOneIn, "audit-one-in", 0, "witnesses replay one block in this many, from 1 to 100 (at first, 100)")
	flags.StringArrayVar(&wanted.Force, "force-handover", nil, "an authority whose old electorate is lost for good; if it still works, one slot can get two tallies")
	flags.DurationVar(&forceIn, "force-in", 10*time.Minute, "how long from now a forced handover takes effect")
	command.RunE = func(command *cobra.Command, args []string) error {
		chain, err := chainIfAny(*folder)
		if err != nil {
			return err
		}
		if chain == nil && len(operators) == 0 {
			return errors.New("a first manifest needs --operator, with a public key that `qmesh keygen` printed")
		}
		wanted.Operators = make([]keys.Public, len(operators))
		for i, text := range operators {
			if err := wanted.Operators[i].UnmarshalText([]byte(text)); err != nil {
				return fmt.Errorf("--operator %q: %w", text, err)
			}
		}
		if wanted.Mesh, err = topology.Read(folder.Path(meshFile)); err != nil {
			return err
		}
		if wanted.Inventory, err = inventory.Read(folder.Path(inventoryFile)); err != nil {
			return err
		}
		if wanted.Enrolments, err = enrol.ReadAll(folder.Path(enrolments)); err != nil {
			return err
		}
		wanted.ForceAt = time.Now().Add(forceIn)
		draft, err := enrol.Draft(chain, wanted, time.Now())
		if err != nil {
			return err
		}
		if err := disk.WriteNew(args[0], draft.Encode(), 0o644); err != nil {
			return err
		}
		return printNews(command.OutOrStdout(), chain, draft)
	}
	return command
}
