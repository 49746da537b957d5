package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/verify"
)

func newDecisionsCommand() *cobra.Command {
	var trust verifier
	var from, to, dir string
	command := &cobra.Command{
		Use:   "decisions [AUTHORITY...] [--from DATE] [--to DATE] [--archive FOLDER]",
		Short: "List the decisions between two dates as CSV, from a host or an archive",
		Long: `List the rounds that were opened between two dates as CSV, from a host or an archive.
Every row has been verified. Without a name, all authorities are listed, one after another.

A DATE is 2027-03-01, or "2027-03-01 14:30" with or without seconds, in UTC; or
2027-03-01T14:30:00+01:00. A day given to --to is included whole.

Exit status: 0 the list is whole, 1 it may lack what is named on standard error, 2 an error.`,
	}
	host, flags := targetFlags(command), command.Flags()
	flags.StringVar(&from, "from", "", "the first date to list (default: the oldest round)")
	flags.StringVar(&to, "to", "", "the last date to list (default: the newest round)")
	flags.StringVar(&dir, "archive", "", "read this folder of \"qmesh archive\", and ask no host")
	trust.addTrustFlags(command)
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		list := &archive.Decisions{Authorities: args, Open: trust.open}
		list.From, list.To, err = parseDates(from, to, time.Now())
		if err != nil {
			return err
		}
		if list.Trusted, err = trust.trusted(); err != nil {
			return err
		}
		list.Past = list.To.Before(time.Now())
		if dir != "" {
			list.OpenEnded = from == "" && to == ""
			err = list.FromArchive(command.OutOrStdout(), dir)
		} else {
			err = listFromHost(command, host, list, trust)
		}
		if err != nil {
			return errors.New(printable(inPlainWords(err).Error()))
		}
		for _, lack := range list.Lacks {
			fmt.Fprintln(command.ErrOrStderr(), "The list may lack rounds of", printable(lack))
		}
		if list.Unvouched != "" {
			fmt.Fprintln(command.ErrOrStderr(), list.Unvouched)
		}
		if len(list.Lacks) > 0 {
			return needsAttention
		}
		return nil
	}
	return command
}

func listFromHost(command *cobra.Command, host *target, list *archive.Decisions, trust verifier) error {
	conn, credential, err := host.connect("")
	if err != nil {
		return err
	}
	defer conn.Close()
	list.Open = trust.orHostsOwn()
	return list.FromHost(command.Context(), command.OutOrStdout(), client.Service(conn, credential, agentService))
}

// orHostsOwn trusts the network of the host that is asked, unless the flags name one.
func (v *verifier) orHostsOwn() func([][]byte) (*verify.Network, error) {
	if v.identity != "" || len(v.manifests) > 0 {
		return v.open
	}
	return func(manifests [][]byte) (*verify.Network, error) {
		chain, err := manifest.NewChain(keys.Standard, manifests...)
		if err != nil {
			return nil, err
		}
		return verify.Open(chain.Latest().NetworkID().String(), manifests...)
	}
}

// parseDates returns the first moment to list, and the first after that which is not. No clock ends the list, since it may be slow.
func parseDates(from, to string, now time.Time) (first, end time.Time, err error) {
	first, end = time.Unix(0, 0), archive.Never
	if from != "" {
		first, _, err = parseDate(from)
	}
	if to != "" && err == nil {
		var whole time.Duration
		end, whole, err = parseDate(to)
		end = end.Add(whole)
	}
	switch {
	case err != nil:
	case !first.Before(end):
		err = fmt.Errorf("--from %s is not before %s", from, end.UTC().Format(time.DateTime))
	case first.After(now) && to == "":
		err = fmt.Errorf("--from %s is not before %s", from, now.UTC().Format(time.DateTime))
	case end.After(archive.Never):
		end = archive.Never
	}
	if first.Unix() < 0 {
		first = time.Unix(0, 0)
	}
	return first, end, err
}

// parseDate also returns how long the date lasts, if it is a whole day.
func parseDate(text string) (date time.Time, whole time.Duration, err error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return date, 24 * time.Hour, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if date, err := time.Parse(layout, text); err == nil {
			return date, 0, nil
		}
	}
	return date, 0, fmt.Errorf("%q is no date: write the year first, as in 2027-03-01 or \"2027-03-01 14:30\"", text)
}
