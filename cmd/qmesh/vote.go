package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
)

func newVoteCommand() *cobra.Command {
	var as, authority string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "vote MOTION-ID OPTION --as AGENT",
		Short: "Wait for a motion to open, and vote on it",
		Long: `Wait for a motion to open, and vote on it. Rounds are short, so start this before the
motion is proposed. A motion that asks for an amount takes only a vote with --amount. OPTION is
then a step's name, or any number: the vote goes to the nearest step.

Any of the authority's hosts can open a motion under any id. So the vote goes only to
the text that --body gives, and without that, only to a motion that has no text.

Exit status: 0 the vote was counted, 1 it was late or refused, 2 the motion never came, or needs --body.`,
		Args: cobra.ExactArgs(2),
	}
	host, out, flags := targetFlags(command), outputFlag(command), command.Flags()
	flags.StringVar(&as, "as", "", "the agent that votes")
	flags.StringVar(&authority, "authority", "", "take the motion from this authority only")
	body := flags.String("body", "", "take only a motion with exactly this body")
	amount := flags.Bool("amount", false, "vote for an amount, which also backs every lower step")
	flags.DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait for the motion")
	command.RunE = func(command *cobra.Command, args []string) error {
		conn, credential, err := host.agent(command.Context(), as)
		if err != nil {
			return err
		}
		defer conn.Close()
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		agent := conn.Agent(credential)
		for motion, err := range agent.Motions(ctx) {
			if err != nil && ctx.Err() == nil {
				return inPlainWords(err)
			}
			if err != nil || motion.GetId() != args[0] || (authority != "" && motion.GetAuthority() != authority) {
				continue
			}
			if text := motion.GetBody(); string(text) != *body {
				if flags.Changed("body") {
					continue
				}
				return fmt.Errorf("no vote was cast: motion %q says %.200q, so give the text that you mean with --body", args[0], text)
			}
			reply, err := cast(ctx, agent, motion, args[1], *amount)
			if errors.Is(err, client.ErrWrongKind) {
				reply, err = &client.VoteReply{Status: client.Refused, Reason: printable(err.Error()) + "; see --amount"}, nil
			}
			if err != nil {
				return err
			}
			return out.show(reply, statusIf(reply.GetStatus() != client.Counted), func(p *page) {
				p.row(fmt.Sprintf("%s/%d: %s", motion.GetAuthority(), motion.GetSlot(), word(reply.GetStatus(), "VOTE_STATUS_")), reply.GetReason())
			})
		}
		return fmt.Errorf("no motion %q opened while this waited, for up to %v", args[0], timeout)
	}
	return command
}

func cast(ctx context.Context, agent *client.Agent, motion *client.Motion, given string, asAmount bool) (*client.VoteReply, error) {
	if !asAmount {
		return agent.Vote(ctx, motion, given)
	}
	if amount, err := strconv.ParseFloat(given, 64); err == nil && !slices.Contains(motion.GetOptions(), given) {
		return agent.VoteAmount(ctx, motion, amount)
	}
	return agent.VoteStep(ctx, motion, given)
}
