package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/verify"
)

const genuineButLacking exitCode = 3

const boundariesAdvice = "To settle that, save `qmesh export` from one of the authority's hosts, and give that file with --boundaries."

// verifier is the flags of `qmesh verify`.
type verifier struct {
	identity          string
	manifests         []string
	authority, option string
	// amounts or steps say that option is an amount, and atLeast that a lower bound will do.
	amounts string
	steps   []string
	atLeast bool
	// boundaries names an export of the manifests.
	boundaries string
}

func newVerifyCommand() *cobra.Command {
	var v verifier
	command := &cobra.Command{
		Use:   "verify (FILE | ARCHIVE) (--network IDENTITY | --manifest FILE)",
		Short: "Check an exported tally, proof or archive offline, and say what it shows",
		Long: `Check an exported tally or proof, or the folder of an archive, offline, and say what it
shows. FILE may be "-".

Anyone can make a network of their own, so say which one you trust: by the identity
that "qmesh init" printed, or by one or more of its manifests.

Exit status: 0 the file is genuine, 1 it is not, 2 it could not be judged,
3 it is genuine, but is an archive that lacks something, or does not allow the option given with --allows.`,
		Args: cobra.ExactArgs(1),
	}
	out, flags := outputFlag(command), command.Flags()
	v.addTrustFlags(command)
	flags.StringVar(&v.boundaries, "boundaries", "", "a recent export of the manifests, to settle which slots each replaced electorate held")
	flags.StringVar(&v.option, "allows", "", "also demand one saved tally that this option won, and that is in force now")
	flags.StringVar(&v.amounts, "amounts", "", "with --allows: demand an amount with these steps, as FIRST:LAST:STEP")
	flags.StringSliceVar(&v.steps, "steps", nil, "with --allows: demand an amount with these named steps, lowest first")
	flags.BoolVar(&v.atLeast, "at-least", false, "with an amount: demand only that the winning share asked for that step or more, even in an inconclusive round")
	command.MarkFlagsMutuallyExclusive("amounts", "steps")
	flags.StringVar(&v.authority, "authority", "", "with --allows: the authority that must have saved it; with an archive: the only one that it must hold")
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := v.readDemand(command.Flags().Changed("allows")); err != nil {
			return err
		}
		found, err := v.checkAll(command.InOrStdin(), args[0])
		var status exitCode
		switch {
		case errors.Is(err, verify.ErrInvalid):
			found, status = &findings{}, needsAttention
		case errors.Is(err, verify.ErrNoBoundary):
			return errors.New(printable(err.Error()) + ". " + boundariesAdvice)
		case err != nil:
			return errors.New(printable(err.Error()))
		default:
			err = v.lacks(found)
			if err != nil {
				status = genuineButLacking
			}
		}
		if err != nil {
			found.Problem = printable(err.Error())
		}
		if err := found.write(command.OutOrStdout(), out.json); err != nil || status == 0 {
			return err
		}
		return status
	}
	return command
}

func (v *verifier) readDemand(allows bool) (err error) {
	if v.amounts != "" {
		v.steps, err = parseAmounts(v.amounts)
	}
	switch {
	case err != nil:
		return err
	case allows && v.authority == "":
		return errors.New("--allows needs --authority")
	case v.atLeast && v.steps == nil:
		return errors.New("--at-least needs --amounts or --steps")
	case v.steps != nil && !slices.Contains(v.steps, v.option):
		return errors.New("--amounts and --steps need --allows, with one of those steps")
	}
	return nil
}

func (v *verifier) addTrustFlags(command *cobra.Command) {
	command.Flags().StringVar(&v.identity, "network", "", "the identity of the network that you trust")
	command.Flags().StringArrayVar(&v.manifests, "manifest", nil, "a manifest that you trust; may be repeated")
	command.MarkFlagsMutuallyExclusive("network", "manifest")
}

// findings is what a file or an archive shows.
type findings struct {
	Genuine bool   `json:"genuine"`
	Problem string `json:"problem,omitempty"`
	verify.Report
	verify.Inventory
	// Unconfirmed counts the outcomes that verify.Outcome marks so.
	Unconfirmed int `json:"unconfirmed,omitempty"`
	// isArchive is set for a folder with files of rounds, or an index.
	isArchive bool
}

func (v *verifier) checkAll(stdin io.Reader, path string) (found *findings, err error) {
	paths := []string{path}
	info, statErr := os.Stat(path)
	folder := statErr == nil && info.IsDir()
	if folder {
		paths, err = archive.Files(path)
		if err == nil && len(paths) == 0 {
			err = fmt.Errorf("%s holds no .json file", path)
		}
	}
	judge := &archive.Judge{Open: v.open}
	if err == nil && v.boundaries != "" {
		err = judge.Consult(v.boundaries)
	} else if folder {
		judge.ConsultIndexes(path)
	}
	found = &findings{Genuine: true}
	var files verify.Archive
	for i := 0; i < len(paths) && err == nil; i++ {
		var report *verify.Report
		report, err = checkFile(judge, stdin, paths[i])
		if err == nil {
			files.Add(report)
			found.add(report, folder)
		}
	}
	if err != nil || !found.isArchive {
		return found, err
	}
	inventory, err := files.Inventory(v.authority)
	if err == nil {
		found.Inventory = *inventory
	}
	return found, err
}

// add keeps only the sum of a whole archive's outcomes, which may be millions.
func (f *findings) add(report *verify.Report, folder bool) {
	f.Network, f.Manifest, f.Alarms = report.Network, max(f.Manifest, report.Manifest), append(f.Alarms, report.Alarms...)
	// A folder that holds no more than exported tallies is no archive.
	f.isArchive = f.isArchive || (folder && (report.Coverage != nil || len(report.Outcomes) == 0))
	for _, outcome := range report.Outcomes {
		if outcome.Unconfirmed {
			f.Unconfirmed++
		}
	}
	if report.Coverage != nil && !folder {
		f.Rounds = append(f.Rounds, report.Coverage)
	}
	if report.Coverage == nil || !folder {
		f.Outcomes = append(f.Outcomes, report.Outcomes...)
	}
}

func checkFile(judge *archive.Judge, stdin io.Reader, path string) (*verify.Report, error) {
	if path != "-" {
		_, report, err := judge.File(path)
		return report, err
	}
	bundle, err := verify.ReadBundle(stdin)
	if err != nil {
		return nil, err
	}
	return judge.Check(bundle)
}

func (v *verifier) open(offered [][]byte) (*verify.Network, error) {
	if v.identity != "" {
		return verify.Open(v.identity, offered...)
	}
	if len(v.manifests) == 0 {
		return nil, errors.New("say which network you trust: --network with the identity that `qmesh manifest install` or `qmesh init` printed, or --manifest with a file from a host's manifests folder")
	}
	trusted := make([][]byte, len(v.manifests))
	for i, path := range v.manifests {
		var err error
		trusted[i], err = readWhole(path)
		if err != nil {
			return nil, err
		}
	}
	return verify.OpenTrusting(trusted, offered)
}

// lacks says why genuine findings are not what was asked for.
func (v *verifier) lacks(found *findings) error {
	if !found.Whole() {
		return errors.New("the archive has gaps")
	}
	if v.option == "" && (v.authority == "" || found.isArchive) {
		return nil
	}
	if n := len(found.Outcomes); n != 1 {
		return fmt.Errorf("%w: the file holds %d outcomes, not one", verify.ErrDoNotAct, n)
	}
	return v.allowed(found.Outcomes[0], time.Now())
}

func (v *verifier) allowed(o *verify.Outcome, now time.Time) error {
	if v.steps == nil {
		return o.Allows(v.authority, v.option, now)
	}
	allows := o.AllowsAmount
	if v.atLeast {
		allows = o.AllowsAtLeast
	}
	step, err := allows(v.authority, v.steps, now)
	if err != nil || step == v.option || v.atLeast && slices.Index(v.steps, step) > slices.Index(v.steps, v.option) {
		return err
	}
	return fmt.Errorf("%w: the amount is %q, not %q", verify.ErrDoNotAct, step, v.option)
}

func (f *findings) write(w io.Writer, asJSON bool) error {
	if asJSON {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(f)
	}
	var parts []string
	for _, coverage := range f.Rounds {
		parts = append(parts, coverage.Explain())
	}
	for i := 0; i < len(f.Outcomes) && len(f.Rounds) == 0; i++ {
		parts = append(parts, f.Outcomes[i].Explain(time.Now()))
	}
	for _, alarm := range f.Alarms {
		parts = append(parts, alarm.Explain())
	}
	for _, lack := range f.Lacks {
		parts = append(parts, "MISSING: "+lack+".\n")
	}
	for _, claim := range f.Unvouched {
		parts = append(parts, "The archive cannot show "+claim+".\n")
	}
	if f.Unconfirmed > 0 {
		parts = append(parts, fmt.Sprintf("%d of the outcomes are UNCONFIRMED, and no ground to act. %s\n", f.Unconfirmed, boundariesAdvice))
	}
	heading := "NOT GENUINE. Trust nothing in this file.\n"
	if f.Genuine {
		heading = fmt.Sprintf("Genuine. Checked against network %s, up to manifest %d.\n", f.Network, f.Manifest)
		if len(parts) == 0 {
			parts = append(parts, "The file holds only manifests: no tally and no proof.\n")
		}
	}
	if f.Problem != "" {
		parts = append(parts, f.Problem+"\n")
	}
	_, err := io.WriteString(w, heading+"\n"+strings.Join(parts, "\n"))
	return err
}
