package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func newWhyCommand() *cobra.Command {
	var agent string
	var votes bool
	command := &cobra.Command{
		Use:   "why ROUND",
		Short: "Explain how a round ended, or why a vote is missing",
		Long: `Explain how a round ended, or why a vote is missing.

ROUND is AUTHORITY/SLOT, as "qmesh rounds" prints it; AUTHORITY/ID, with a motion's id that is
not a plain number; or AUTHORITY for its latest round.

Exit status: 0 a tally was saved, 1 none was, 2 no answer.`,
		Args: cobra.ExactArgs(1),
	}
	host, out := targetFlags(command), outputFlag(command)
	command.Flags().BoolVar(&votes, "votes", false, "list every agent's vote")
	command.Flags().StringVar(&agent, "agent", "", "show only this agent's vote")
	command.RunE = func(command *cobra.Command, args []string) error {
		authority, slot := parseRound(args[0])
		why, err := ask(command.Context(), host, operatorService, operatorCalls.Why, &qmeshv1.WhyRequest{Authority: authority, Slot: slot})
		if err != nil {
			return err
		}
		saved := why.GetResult().GetState() == client.Saved
		if agent != "" {
			why.Seats = slices.DeleteFunc(why.Seats, func(s *qmeshv1.SeatView) bool { return s.GetAgent() != agent })
			if saved && len(why.Seats) == 0 {
				return fmt.Errorf("agent %q is not in the electorate of %s", agent, roundName(why.GetResult()))
			}
		}
		return out.show(why, statusIf(!saved), func(p *page) { writeWhy(p, why, votes || agent != "") })
	}
	return command
}

func writeWhy(p *page, why *qmeshv1.WhyResponse, votes bool) {
	p.line("%s: %s", roundName(why.GetResult()), verdictOf(why.GetResult()))
	for _, finding := range why.GetFindings() {
		p.row(word(finding.GetBasis(), "BASIS_"), finding.GetText())
	}
	if !votes || len(why.GetSeats()) == 0 {
		return
	}
	p.row()
	p.row("AGENT", "HOST", "VOTE")
	for _, seat := range why.GetSeats() {
		vote := "not counted: " + seat.GetNote()
		if seat.GetCounted() {
			vote = cmp.Or(seat.GetOption(), seat.GetNote())
		}
		p.row(seat.GetAgent(), seat.GetHost(), vote)
	}
}
