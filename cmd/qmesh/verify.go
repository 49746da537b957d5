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
	// through is a date, which ends at throughTime.
	through     string
	throughTime time.Time
	// incident and incidentRounds are set by checkIncident.
	incident       bool
	incidentRounds int
}

func newVerifyCommand() *cobra.Command {
	var v verifier
	command := &cobra.Command{
		Use:   "verify (FILE | ARCHIVE) (--network IDENTITY | --manifest FILE)",
		Short: "Check an exported tally, proof or archive offline, and say what it shows",
		Long: `Check an exported tally or proof, or the folder of an archive or an incident, offline, and
say what it shows. FILE may be "-".

Anyone can make a network of their own, so say which one you trust: by the identity
that "qmesh init" printed, or by one or more of its manifests.

Exit status: 0 the file is genuine, 1 it is not, 2 it could not be judged,
3 it is genuine, but is an archive that lacks something, or does not allow the option given with --allows.`,
		Args: cobra.ExactArgs(1),
	}
	out, flags := outputFlag(command), command.Flags()
	v.addTrustFlags(command)
	flags.StringVar(&v.boundaries, "boundaries", "", "a recent export of the manifests, to settle which slots each replaced electorate held")
	flags.StringVar(&v.through, "through", "", "with an archive: demand that it reaches to the end of this day, or to this time, in UTC")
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
		shown, err := v.check(command.InOrStdin(), args[0])
		found := &findings{}
		var status exitCode
		switch {
		case errors.Is(err, verify.ErrInvalid):
			status = needsAttention
		case errors.Is(err, verify.ErrNoBoundary):
			return errors.New(printable(err.Error()) + ". " + boundariesAdvice)
		case err != nil:
			return errors.New(printable(err.Error()))
		default:
			found.Genuine, found.Findings, found.IncidentRounds, found.incident = true, *shown, v.incidentRounds, v.incident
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
	if v.through != "" && err == nil {
		var whole time.Duration
		v.throughTime, whole, err = parseDate(v.through)
		v.throughTime = v.throughTime.Add(whole)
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

// findings is what `qmesh verify` prints.
type findings struct {
	Genuine bool   `json:"genuine"`
	Problem string `json:"problem,omitempty"`
	// IncidentRounds counts those in the evidence of `qmesh incident`.
	IncidentRounds int `json:"incidentRounds,omitempty"`
	incident       bool
	verify.Findings
}

func (v *verifier) check(stdin io.Reader, path string) (*verify.Findings, error) {
	judge := &verify.Judge{Open: v.open}
	if v.boundaries != "" {
		if err := judge.Consult(v.boundaries); err != nil {
			return nil, err
		}
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return v.checkFolder(judge, path)
	}
	if v.through != "" {
		return nil, fmt.Errorf("--through is for the folder of an archive, and %s is none", path)
	}
	report, err := checkFile(judge, stdin, path)
	if err != nil {
		return nil, err
	}
	return report.Findings(), nil
}

func checkFile(judge *verify.Judge, stdin io.Reader, path string) (*verify.Report, error) {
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
	trusted, err := v.trusted()
	if err != nil {
		return nil, err
	}
	return verify.OpenTrusting(trusted, offered)
}

func (v *verifier) trusted() (files [][]byte, err error) {
	files = make([][]byte, len(v.manifests))
	for i, path := range v.manifests {
		if files[i], err = readWhole(path); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// lacks says why genuine findings are not what was asked for.
func (v *verifier) lacks(found *findings) error {
	if !found.Whole() {
		return errors.New("the archive has gaps")
	}
	if v.option == "" && (v.authority == "" || found.IsArchive) {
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
	if f.incident {
		parts = append(parts, fmt.Sprintf("All %d rounds in the evidence are genuine. To read some, verify their file. The report's own page and tables are not checked, and no signature shows that nothing was taken out.\n", f.IncidentRounds))
	}
	for _, lack := range f.Lacks {
		parts = append(parts, "MISSING: "+lack+".\n")
	}
	for _, claim := range f.Unvouched {
		parts = append(parts, "The archive cannot show "+claim+".\n")
	}
	if len(f.Unread) > 0 {
		parts = append(parts, fmt.Sprintf("NOT READ: %d with a hidden name, or one that does not end in .json, such as %q.\n", len(f.Unread), f.Unread[0]))
	}
	if !f.Reaches.IsZero() {
		parts = append(parts, fmt.Sprintf("THE ARCHIVE REACHES TO %s UTC, which is %v ago. It shows nothing of later rounds or proofs. To demand a date, give --through.\n",
			f.Reaches.Format(time.DateTime), max(0, time.Since(f.Reaches)).Round(time.Second)))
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
