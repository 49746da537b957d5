package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	"github.com/quarantine-mesh/qmesh/internal/operator/inventory"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

func newManifestDraftCommand() *cobra.Command {
	var wanted enrol.Wanted
	var meshFile, inventoryFile, enrolments string
	var operators, left []string
	var forceIn time.Duration
	command := &cobra.Command{
		Use:   "draft FILE",
		Short: "Write the next manifest, unsigned, from the topology, the inventory and the enrolments",
		Long: `Write the manifest that follows those in the operator's folder, and print what it changes.
Hosts, links, agents and authorities that the files no longer name are retired.`,
		Args: cobra.ExactArgs(1),
	}
	folder, all := folderFlag(command), allFlag(command)
	flags := command.Flags()
	flags.StringVar(&meshFile, "topology", "topology.csv", "the links, as CSV, GraphML or GML; relative to --dir")
	flags.StringVar(&inventoryFile, "inventory", "inventory.csv", "the agents and authorities, as CSV; relative to --dir")
	sheets := sheetFlags(command, folder)
	flags.StringVar(&enrolments, "enrolments", "enrolments", "the folder of hosts' enrolments; relative to --dir")
	flags.StringVar(&wanted.Note, "note", "", "why, for the record")
	flags.StringArrayVar(&operators, "operator", nil, "an operator's public key, NAME=KEY, or NAME=@FILE for one in PEM or OpenSSH form; give all of them to set or change the list")
	flags.IntVar(&wanted.Threshold, "threshold", 0, "how many operators must sign: over half of them")
	flags.StringArrayVar(&wanted.Archivers, "archiver", nil, "a host that keeps all outcomes; give all of them, two or more, to set or change the list")
	flags.DurationVar(&wanted.ArchiveKeep, "archive-keep", 0, "how long voters keep a round that the archivers hold (at first, 24h); it stays until it is changed")
	host, fetchProofs := proofsFlags(command, folder)
	room := roomFlag(command)
	wanted.Caps = capsFlags(command)
	switchFlags(command, &wanted)
	flags.StringArrayVar(&wanted.Revoke, "revoke", nil, "a host whose key must never be trusted again")
	stopVoting := flags.Bool("even-if-voting-stops", false, "revoke or readmit, although an authority that decides now would then not")
	flags.StringArrayVar(&wanted.Avoid, "avoid", nil, "a host that routes go round wherever there is another way; it keeps its vote, and stays avoided until --unavoid or --readmit")
	flags.StringArrayVar(&wanted.Unavoid, "unavoid", nil, "a host that routes may cross again")
	flags.StringArrayVar(&wanted.Readmit, "readmit", nil, "a host that has been cleaned, and whose new key ends its quarantine or revocation")
	flags.IntVar(&wanted.Settings.Witnesses, "witnesses", 0, "how many hosts audit each host (at first, 5)")
	flags.IntVar(&wanted.Settings.AuditOneIn, "audit-one-in", 0, "witnesses replay one block in this many, from 1 to 100 (at first, 100)")
	flags.StringArrayVar(&wanted.Force, "force-handover", nil, "an authority whose old electorate is lost for good; if it still works, one slot can get two tallies")
	flags.DurationVar(&forceIn, "force-in", 10*time.Minute, "how long from now a forced handover takes effect")
	flags.StringArrayVar(&left, "left", nil, "a `folder` that holds or has left another branch of the manifests, whose hosts are stopped; the draft names the ends of its terms")
	trial := flags.Bool("trial", false, "the network switches nothing real, and may have an authority with one voter, and no archivers; it stays until it is changed")
	command.RunE = func(command *cobra.Command, args []string) error {
		if flags.Changed("trial") {
			wanted.Trial = trial
		}
		chain, err := officeChain(*folder)
		if err != nil {
			return err
		}
		if chain == nil && len(operators) == 0 {
			return errors.New("a first manifest needs --operator, with a public key that `qmesh keygen` printed")
		}
		wanted.Operators, wanted.OperatorNames, err = parseOperators(operators)
		if err != nil {
			return err
		}
		wanted.Mesh, wanted.Inventory, err = readNetwork(command.ErrOrStderr(), folder.Path(meshFile), folder.Path(inventoryFile))
		if err != nil {
			return err
		}
		if wanted.Sheets, err = sheets(); err != nil {
			return err
		}
		wanted.Enrolments, wanted.Vouchers, err = enrol.ReadAll(folder.Path(enrolments))
		if err != nil {
			return err
		}
		for _, path := range left {
			other, err := config.Folder(path).Chain()
			if err != nil {
				return fmt.Errorf("--left: %w", err)
			}
			wanted.Left = append(append(wanted.Left, other), config.Folder(path).LeftBranches()...)
		}
		wanted.ForceAt, wanted.Remark = time.Now().Add(forceIn), remarker(command)
		draft, err := enrol.Draft(chain, wanted, time.Now())
		if err != nil {
			return err
		}
		if err := checkRoomNames(room, wanted.Mesh); err != nil {
			return err
		}
		if lacking := room.Lacking(&draft.Body); len(lacking) > 0 {
			printSome(command.ErrOrStderr(), "DISKS THAT WOULD FILL:", lacking)
			return errors.New("the history does not fit: give those hosts more room, or name more archivers, which lowers each voter's share")
		}
		unfetched := fetchProofs(chain, &draft.Body)
		if err := cmp.Or(enrol.CheckProofs(chain, &draft.Body, folder.Proofs(), wanted.Remark), unfetched); err != nil {
			return err
		}
		var outlook bytes.Buffer
		if chain != nil {
			// Only a running host can say whether the machine that a readmission replaces is still at work.
			displaces := host.named() && slices.ContainsFunc(wanted.Readmit, func(name string) bool {
				id, _ := chain.Latest().HostByName(name)
				return chain.Latest().Active(id)
			})
			if err := guardVoting(command.Context(), &outlook, host, chain, &draft.Body, (len(wanted.Revoke) > 0 || displaces) && !*stopVoting); err != nil {
				_, _ = outlook.WriteTo(command.OutOrStdout())
				return err
			}
		}
		if err := disk.WriteNew(args[0], draft.Encode(), 0o644); err != nil {
			return err
		}
		if err := printReview(command.OutOrStdout(), chain, draft, *all); err != nil {
			return err
		}
		_, err = outlook.WriteTo(command.OutOrStdout())
		return err
	}
	return command
}

func parseOperators(texts []string) (operators []keys.Public, names []string, err error) {
	operators, names = make([]keys.Public, len(texts)), make([]string, len(texts))
	for i, text := range texts {
		split := strings.LastIndexByte(text, '=')
		names[i] = strings.TrimSpace(text[:max(0, split)])
		if key, inFile := strings.CutPrefix(strings.TrimSpace(text[split+1:]), "@"); inFile {
			operators[i], err = enrol.ReadPublicKey(key)
		} else {
			err = operators[i].UnmarshalText([]byte(key))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("--operator %q: %w", text, err)
		}
	}
	return operators, names, nil
}

// capsFlags returns a function that applies the flags that were given.
func capsFlags(command *cobra.Command) func(*manifest.Caps) {
	const scope = ", for authorities whose rows give none; it stays until it is changed"
	flags, given := command.Flags(), manifest.DefaultCaps
	flags.DurationVar(&given.MaxValidity, "max-validity", given.MaxValidity, "the longest that a tally may stay in force"+scope)
	flags.IntVar(&given.MaxSteps, "max-steps", given.MaxSteps, "the most steps that an amount may have"+scope)
	flags.IntVar(&given.Tolerance, "tolerance", given.Tolerance, "how many steps an amount may be uncertain by"+scope)
	return func(caps *manifest.Caps) {
		if flags.Changed("max-validity") {
			caps.MaxValidity = given.MaxValidity
		}
		if flags.Changed("max-steps") {
			caps.MaxSteps = given.MaxSteps
		}
		if flags.Changed("tolerance") {
			caps.Tolerance = given.Tolerance
		}
	}
}

// readNetwork reads a topology and an inventory, whose path may be empty, and says what in them had no effect.
func readNetwork(remarks io.Writer, meshFile, inventoryFile string) (*topology.Topology, *inventory.Inventory, error) {
	mesh, err := topology.Read(meshFile)
	if err != nil {
		return nil, nil, err
	}
	agents := &inventory.Inventory{}
	if inventoryFile != "" {
		agents, err = inventory.Read(inventoryFile)
		if err != nil {
			return nil, nil, err
		}
	}
	mesh, err = mesh.AsDrawn(agents.Hosts()...)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", meshFile, err)
	}
	for _, note := range mesh.Notes {
		fmt.Fprintf(remarks, "qmesh: %s: %s\n", meshFile, note)
	}
	for _, note := range agents.Notes {
		fmt.Fprintf(remarks, "qmesh: %s: %s\n", inventoryFile, note)
	}
	return mesh, agents, nil
}
