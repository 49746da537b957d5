package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
)

func newProposeCommand() *cobra.Command {
	var as, body, amounts string
	var ordered, urgent, dated bool
	var options []string
	var validFor, timeout, answersWithin time.Duration
	command := &cobra.Command{
		Use:   "propose AUTHORITY MOTION-ID --as AGENT",
		Short: "Put a motion to the vote, and wait for its tally",
		Long: `Put a motion to the vote, and wait for its tally. A round that fails is opened again
until the time is up.

With --amounts or --ordered the options are steps. The amount is the highest step that the
winning share of all agents asked for or exceeded.

If the authority has a feeder table, or with --answers, it then waits for the gateways, and names
the breakers that are held, do not stand as ordered, or have not answered. It is the agent's
receiver meanwhile, unless the host is that for a dispatcher.

Exit status: 0 an option won and the tally is in force, 1 the tally is undecided, inconclusive or
not in force (an id that was saved long ago gives its old tally), a gateway has not answered, or a
breaker does not stand as ordered, 2 no tally was seen.`,
		Args: cobra.ExactArgs(2),
	}
	host, out, flags := targetFlags(command), outputFlag(command), command.Flags()
	flags.StringVar(&as, "as", "", "the agent that proposes")
	flags.StringVar(&body, "body", "", "the motion's text")
	flags.StringSliceVar(&options, "options", []string{"yes", "no"}, "the options")
	flags.BoolVar(&ordered, "ordered", false, "the options are the rising steps of an amount")
	flags.StringVar(&amounts, "amounts", "", "ask for an amount, as FIRST:LAST:STEP, such as 0:100:5")
	flags.BoolVar(&urgent, "urgent", false, "go ahead of this host's waiting proposals; this agent's own are then refused")
	flags.BoolVar(&dated, "dated", false, "the question is new: add the present slot to its id, so that it waits for no history")
	command.MarkFlagsMutuallyExclusive("amounts", "options")
	flags.DurationVar(&validFor, "valid-for", 0, "how long after the deadline the result holds (default: as long again as a round may take)")
	flags.DurationVar(&timeout, "timeout", 30*time.Second, "how long to keep trying")
	flags.DurationVar(&answersWithin, "answers", 5*time.Second, "how long to wait for the gateways' answers; give it to wait for every voter's")
	command.RunE = func(command *cobra.Command, args []string) error {
		if validFor < 0 || validFor.Milliseconds() > math.MaxUint32 {
			return fmt.Errorf("--valid-for must be from 0 to the manifest's cap, not %v", validFor)
		}
		if amounts != "" {
			steps, err := parseAmounts(amounts)
			if err != nil {
				return err
			}
			options, ordered = steps, true
		}
		conn, credential, err := host.agent(command.Context(), as)
		if err != nil {
			return err
		}
		defer conn.Close()
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		id := args[1]
		if dated {
			if id, err = conn.Agent(credential).Dated(ctx, args[0], id); err != nil {
				return inPlainWords(err)
			}
		}
		newest := readManifestAhead(ctx, conn.Agent(credential), host.newest)
		result, err := conn.Agent(credential).Decide(ctx, &client.Proposal{
			Authority: args[0], Id: id, Body: []byte(body), Options: options, ValidForMs: uint32(validFor.Milliseconds()),
			Ordered: ordered, Urgent: urgent,
		})
		if errors.Is(err, client.ErrNotInForce) {
			return out.show(result, needsAttention, func(p *page) {
				p.line("%s: %v", roundName(result), err)
				p.line("An id is saved only once. To ask again, give the motion a new id.")
			})
		}
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("no tally of %q was seen in time; run `qmesh why %s` before you propose this again: %s", id, args[0], printable(err.Error()))
		} else if err != nil {
			return inPlainWords(err)
		}
		var heard answers
		if result.GetWinner() != "" && answersWithin > 0 {
			heard = awaitAnswers(command.Context(), conn.Agent(credential), client.Service(conn, credential, dispatchService), newest, result, answersWithin, flags.Changed("answers"))
		}
		if out.json {
			var aside page
			heard.write(&aside)
			command.PrintErr(aside.text.String())
		}
		return out.show(result, statusIf(result.GetWinner() == "" || heard.lacking()), func(p *page) {
			p.line("%s: %s", roundName(result), verdictOf(result))
			p.line("%s", result.GetReason())
			heard.write(p)
		})
	}
	return command
}

func parseAmounts(text string) ([]string, error) {
	parts := strings.Split(text, ":")
	numbers := make([]float64, 0, 3)
	for _, part := range parts {
		number, err := strconv.ParseFloat(strings.TrimSpace(part), 64)
		if err != nil || len(parts) != cap(numbers) {
			return nil, fmt.Errorf("--amounts takes three numbers, FIRST:LAST:STEP, such as 0:100:2.5, not %q", text)
		}
		numbers = append(numbers, number)
	}
	return client.Steps(numbers[0], numbers[1], numbers[2])
}
