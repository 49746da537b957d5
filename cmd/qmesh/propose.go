package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
)

func newProposeCommand() *cobra.Command {
	var as, body string
	var options []string
	var validFor, timeout time.Duration
	command := &cobra.Command{
		Use:   "propose AUTHORITY MOTION-ID --as AGENT",
		Short: "Put a motion to the vote, and wait for its tally",
		Long: `Put a motion to the vote, and wait for its tally. A round that fails is opened again
until the time is up.

Exit status: 0 an option won, 1 the tally is undecided, 2 no tally was seen.`,
		Args: cobra.ExactArgs(2),
	}
	host, out, flags := targetFlags(command), outputFlag(command), command.Flags()
	flags.StringVar(&as, "as", "", "the agent that proposes")
	flags.StringVar(&body, "body", "", "the motion's text")
	flags.StringSliceVar(&options, "options", []string{"yes", "no"}, "the options")
	flags.DurationVar(&validFor, "valid-for", 0, "how long after the deadline the result holds (default: as long again as a round may take)")
	flags.DurationVar(&timeout, "timeout", 30*time.Second, "how long to keep trying")
	command.RunE = func(command *cobra.Command, args []string) error {
		if validFor < 0 || validFor.Milliseconds() > math.MaxUint32 {
			return fmt.Errorf("--valid-for must be from 0 to 49 days, not %v", validFor)
		}
		conn, credential, err := host.agent(command.Context(), as)
		if err != nil {
			return err
		}
		defer conn.Close()
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		result, err := conn.Agent(credential).Decide(ctx, &client.Proposal{
			Authority: args[0], Id: args[1], Body: []byte(body), Options: options, ValidForMs: uint32(validFor.Milliseconds()),
		})
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("no tally was seen in time; run `qmesh why %s` before you propose this again: %s", args[0], printable(err.Error()))
		} else if err != nil {
			return inPlainWords(err)
		}
		return out.show(result, statusIf(result.GetWinner() == ""), func(p *page) {
			p.line("%s: %s", roundName(result), verdictOf(result))
			p.line("%s", result.GetReason())
		})
	}
	return command
}
