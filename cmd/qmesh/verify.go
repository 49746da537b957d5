package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

const doNotAct exitCode = 3

// verifier is the flags of `qmesh verify`.
type verifier struct {
	identity          string
	manifests         []string
	authority, option string
}

func newVerifyCommand() *cobra.Command {
	var v verifier
	command := &cobra.Command{
		Use:   "verify FILE (--network IDENTITY | --manifest FILE)",
		Short: "Check an exported tally or proof offline, and say what it shows",
		Long: `Check an exported tally or proof offline, and say what it shows. FILE may be "-".

Anyone can make a network of their own, so say which one you trust: by the identity
that "qmesh init" printed, or by one or more of its manifests.

Exit status: 0 the file is genuine, 1 it is not, 2 it could not be judged,
3 it is genuine, but does not allow the option given with --allows.`,
		Args: cobra.ExactArgs(1),
	}
	out, flags := outputFlag(command), command.Flags()
	flags.StringVar(&v.identity, "network", "", "the identity of the network that you trust")
	flags.StringArrayVar(&v.manifests, "manifest", nil, "a manifest that you trust; may be repeated")
	flags.StringVar(&v.option, "allows", "", "also demand one saved tally that this option won, and that has not expired")
	flags.StringVar(&v.authority, "authority", "", "with --allows: the authority that must have saved it")
	command.MarkFlagsMutuallyExclusive("network", "manifest")
	command.MarkFlagsRequiredTogether("allows", "authority")
	command.RunE = func(command *cobra.Command, args []string) error {
		bundle, err := readBundle(command.InOrStdin(), args[0])
		if err != nil {
			return err
		}
		report, err := v.check(bundle)
		if err != nil && !errors.Is(err, verify.ErrInvalid) {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		var status exitCode
		if err != nil {
			status = needsAttention
		} else if err = v.allowed(report); err != nil {
			status = doNotAct
		}
		if err := writeVerdict(command.OutOrStdout(), out.json, report, err); err != nil || status == 0 {
			return err
		}
		return status
	}
	return command
}

func readBundle(file io.Reader, path string) (*qmeshv1.Bundle, error) {
	if path != "-" {
		opened, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = opened.Close() }()
		file = opened
	}
	bundle, err := verify.ReadBundle(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, nil
}

func (v *verifier) check(bundle *qmeshv1.Bundle) (*verify.Report, error) {
	network, err := v.open(bundle.GetManifests())
	if err != nil {
		return nil, err
	}
	return network.Bundle(bundle)
}

func (v *verifier) open(offered [][]byte) (*verify.Network, error) {
	if v.identity != "" {
		return verify.Open(v.identity, offered...)
	}
	if len(v.manifests) == 0 {
		return nil, errors.New("say which network you trust: --network with the identity that `qmesh init` printed, or --manifest with a file from a host's manifests folder")
	}
	trusted := make([][]byte, len(v.manifests))
	for i, path := range v.manifests {
		var err error
		if trusted[i], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return verify.OpenTrusting(trusted, offered)
}

func (v *verifier) allowed(report *verify.Report) error {
	if v.authority == "" && v.option == "" {
		return nil
	}
	if n := len(report.Outcomes); n != 1 {
		return fmt.Errorf("%w: the file holds %d outcomes, not one", verify.ErrDoNotAct, n)
	}
	return report.Outcomes[0].Allows(v.authority, v.option, time.Now())
}

// writeVerdict prints a report, which is nil if the file is not genuine, and what is wrong, if anything.
func writeVerdict(w io.Writer, asJSON bool, report *verify.Report, wrong error) error {
	problem := ""
	if wrong != nil {
		problem = printable(wrong.Error())
	}
	if asJSON {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(struct {
			Genuine bool   `json:"genuine"`
			Problem string `json:"problem,omitempty"`
			*verify.Report
		}{report != nil, problem, report})
	}
	parts := []string{"NOT GENUINE. Trust nothing in this file.\n"}
	if report != nil {
		parts[0] = fmt.Sprintf("Genuine. Checked against network %s, up to manifest %d.\n", report.Network, report.Manifest)
		for _, outcome := range report.Outcomes {
			parts = append(parts, outcome.Explain(time.Now()))
		}
		for _, alarm := range report.Alarms {
			parts = append(parts, alarm.Explain())
		}
		if len(parts) == 1 {
			parts = append(parts, "The file holds only manifests: no tally and no proof.\n")
		}
	}
	if problem != "" {
		parts = append(parts, problem+"\n")
	}
	_, err := io.WriteString(w, strings.Join(parts, "\n"))
	return err
}
