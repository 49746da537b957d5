package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// needsAttention is the exit status of a command that got its answer, and the answer is bad news.
const needsAttention exitCode = 1

// page gathers a command's answer for a person. Its rows line up in columns.
type page struct{ text bytes.Buffer }

// line adds a line. Much of what is printed comes from other hosts, so none of it can steer the terminal.
func (p *page) line(format string, args ...any) { p.row(fmt.Sprintf(format, args...)) }

func (p *page) row(cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			p.text.WriteByte('\t')
		}
		p.text.WriteString(printable(fmt.Sprint(cell)))
	}
	p.text.WriteByte('\n')
}

// list adds names after a heading, in lines that fit a terminal.
func (p *page) list(heading string, names []string) {
	const width = 110
	line := heading
	for _, name := range names {
		if len(line)+len(name) > width {
			p.row(line)
			line = "   "
		}
		line += " " + name
	}
	p.row(line)
}

// printable puts a text on one line, and marks whatever else could steer a terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsGraphic(r) {
			return unicode.ReplacementChar
		}
		return r
	}, strings.ReplaceAll(text, "\n", "; "))
}

// output is the --json flag.
type output struct {
	command *cobra.Command
	json    bool
}

func outputFlag(command *cobra.Command) *output {
	o := &output{command: command}
	command.Flags().BoolVar(&o.json, "json", false, "print JSON")
	return o
}

// show prints an answer, as the API's JSON or as the page that write makes, and exits with status.
func (o *output) show(answer proto.Message, status exitCode, write func(*page)) error {
	var p page
	if o.json {
		compact, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(answer)
		if err == nil {
			err = json.Indent(&p.text, append(compact, '\n'), "", "  ")
		}
		if err != nil {
			return err
		}
	} else {
		write(&p)
	}
	columns := tabwriter.NewWriter(o.command.OutOrStdout(), 0, 0, 2, ' ', 0)
	if _, err := p.text.WriteTo(columns); err != nil {
		return err
	}
	if err := columns.Flush(); err != nil || status == 0 {
		return err
	}
	return status
}

func statusIf(bad bool) exitCode {
	if bad {
		return needsAttention
	}
	return 0
}

// word turns the name of an enum's value, such as STATE_CATCHING_UP, into "catching up".
func word(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(value.String(), prefix), "_", " "))
}

// verdictOf says in a word or three what a result is.
func verdictOf(r *qmeshv1.Result) string {
	text := word(r.GetState(), "STATE_")
	if r.GetGivenUp() {
		text = "failed here (the slot is overdue)"
	}
	if r.GetUnconfirmed() {
		text += " (UNCONFIRMED)"
	}
	if r.GetLate() {
		text += " (learned here late)"
	}
	switch {
	case r.GetState() != qmeshv1.State_STATE_SAVED:
		return text
	case r.GetWinner() == "" && r.GetAmount().GetAtLeast() != "":
		return text + ": inconclusive, at least " + r.GetAmount().GetAtLeast()
	case r.GetWinner() == "":
		return text + ": " + word(r.GetVerdict(), "VERDICT_")
	case r.GetExpires() == nil:
		return text + ", not yet in force: " + r.GetWinner()
	case r.GetAmount() != nil:
		return fmt.Sprintf("%s: %s (%s to %s)", text, r.GetWinner(), r.GetAmount().GetLow(), r.GetAmount().GetHigh())
	}
	return text + ": " + r.GetWinner()
}

// slackOf says how long before its deadline this host knew a round's outcome.
func slackOf(r *qmeshv1.Result) string {
	if r.GetLearned() == nil || r.GetMotion() == nil {
		return "-"
	}
	return r.GetMotion().GetDeadline().AsTime().Sub(r.GetLearned().AsTime()).Round(time.Millisecond).String()
}

func roundName(r *qmeshv1.Result) string { return fmt.Sprintf("%s/%d", r.GetAuthority(), r.GetSlot()) }

// votesOf gives the votes for each option, or of an amount, how many were cast.
func votesOf(r *qmeshv1.Result) string {
	if !r.GetMotion().GetOrdered() {
		return fmt.Sprintf("%v of %d", r.GetVotes(), r.GetElectorate())
	}
	var cast uint32
	for _, votes := range r.GetVotes() {
		cast += votes
	}
	return fmt.Sprintf("%d of %d", cast, r.GetElectorate())
}
