package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func newRoundsCommand() *cobra.Command {
	var request qmeshv1.ListSlotsRequest
	command := &cobra.Command{
		Use:   "rounds [AUTHORITY]",
		Short: "List the latest rounds, or every slot of one authority",
		Long: `List the latest rounds of each authority that this host hears from. With an authority,
list every one of its slots in a range, empty ones too, asking the mesh if need be.

Exit status: 0 all is well, 1 a listed round failed or is overdue, 2 no answer.`,
		Args: cobra.MaximumNArgs(1),
	}
	host, out := targetFlags(command), outputFlag(command)
	command.Flags().Uint64Var(&request.FromSlot, "from", 0, "the first slot to list (default: the latest)")
	command.Flags().Uint32Var(&request.Limit, "limit", 10, "how many to list for each authority")
	command.RunE = func(command *cobra.Command, args []string) error {
		if len(args) == 1 {
			request.Authority = args[0]
		}
		list, err := listRounds(command.Context(), host, &request)
		if err != nil {
			return err
		}
		bad := slices.ContainsFunc(list.GetSlots(), func(r *qmeshv1.Result) bool {
			return r.GetState() == client.Failed || r.GetState() == client.Overdue
		})
		return out.show(list, statusIf(bad), func(p *page) { writeRounds(p, list.GetSlots()) })
	}
	return command
}

func listRounds(ctx context.Context, host *target, request *qmeshv1.ListSlotsRequest) (*qmeshv1.ListSlotsResponse, error) {
	if request.GetAuthority() != "" {
		return ask(ctx, host, agentService, agentCalls.ListSlots, request)
	}
	if request.GetFromSlot() != 0 {
		return nil, errors.New("--from needs an authority, since each has its own slots")
	}
	status, err := ask(ctx, host, operatorService, operatorCalls.Status, &qmeshv1.StatusRequest{Rounds: request.GetLimit()})
	list := &qmeshv1.ListSlotsResponse{}
	for _, authority := range status.GetAuthorities() {
		list.Slots = append(list.Slots, authority.GetRounds()...)
	}
	return list, err
}

func writeRounds(p *page, rounds []*qmeshv1.Result) {
	p.row("ROUND", "OPENED (UTC)", "MOTION", "RESULT", "VOTES", "SLACK")
	for _, r := range rounds {
		opened, motion, votes := "-", "-", "-"
		if m := r.GetMotion(); m != nil {
			opened, motion = m.GetOpened().AsTime().Format("2006-01-02 15:04:05.000"), m.GetId()
		}
		if r.GetState() == client.Saved {
			votes = votesOf(r)
		}
		p.row(roundName(r), opened, motion, verdictOf(r), votes, slackOf(r))
	}
}
