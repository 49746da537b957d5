package api

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

type agentService struct{ *Server }

func (s agentService) Describe(ctx context.Context, r *connect.Request[qmeshv1.DescribeRequest]) (*connect.Response[qmeshv1.DescribeResponse], error) {
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.DescribeResponse, error) {
		who, m := callerOf(ctx), n.Env.Manifest()
		if who.role == agentRole && !r.Msg.GetPassive() { // No proposal that it has given up may open after the slots of this answer.
			s.described.note(callOf(ctx), n.Env.Now())
		}
		answer := &qmeshv1.DescribeResponse{
			Agent: who.name, Host: m.Hosts[n.Env.Self].Name, Network: m.NetworkID().String(), PresentSlots: map[string]uint64{},
			Now: timestamppb.New(n.Env.Wall()), Manifest: m.Number, ClockBehindMs: uint64(s.watch.SlowFromStart().Milliseconds()),
			ClockChecks: map[string]*qmeshv1.ClockCheck{},
		}
		s.watch.CheckClock(r.Msg.GetCheckClock())
		for id := range m.Authorities {
			a := &m.Authorities[id]
			check := &qmeshv1.ClockCheck{
				RunMs:   uint64(s.watch.ClockRun(manifest.AuthorityID(id)).Milliseconds()),
				UnsetMs: uint64(s.watch.ClockUnset(manifest.AuthorityID(id)).Milliseconds()),
				AheadMs: uint64(s.watch.ClockAhead(manifest.AuthorityID(id)).Milliseconds()),
			}
			if answer.ClockChecks[a.Name] = check; !a.Retired && (answer.ClockRunMs == nil || check.GetRunMs() < answer.GetClockRunMs()) {
				answer.ClockRunMs = new(check.GetRunMs())
			}
			if who.votesFor(a) && !a.Retired {
				answer.VotesFor = append(answer.VotesFor, a.Name)
			}
			if who.proposesTo(a) && !a.Retired {
				answer.ProposesTo = append(answer.ProposesTo, a.Name)
				answer.PresentSlots[a.Name] = n.Rounds.FreshDate(manifest.AuthorityID(id))
			}
		}
		if r.Msg.GetPassive() {
			clear(answer.GetPresentSlots())
		}
		return answer, nil
	}))
}

func (s agentService) Vote(ctx context.Context, r *connect.Request[qmeshv1.VoteRequest]) (*connect.Response[qmeshv1.VoteResponse], error) {
	who := callerOf(ctx)
	if err := who.may(agentRole); err != nil {
		return nil, err
	}
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.VoteResponse, error) { return s.vote(n, who, r.Msg), nil }))
}

func (s *Server) vote(n *node.Node, who caller, vote *qmeshv1.VoteRequest) *qmeshv1.VoteResponse {
	refused := func(format string, args ...any) *qmeshv1.VoteResponse {
		return &qmeshv1.VoteResponse{Status: qmeshv1.VoteStatus_VOTE_STATUS_REFUSED, Reason: fmt.Sprintf(format, args...)}
	}
	id, ok := n.Env.Manifest().AuthorityByName(vote.GetAuthority())
	if !ok {
		return refused("there is no authority %.128q", vote.GetAuthority())
	}
	if vote.GetAbstain() == (vote.GetOption() != "") {
		return refused("give either an option or abstain")
	}
	shown, choice := n.Rounds.Shown(id, vote.GetSlot()), tally.Abstain
	if shown != nil && len(vote.GetDigest()) > 0 && !bytes.Equal(vote.GetDigest(), shown.Hash[:]) {
		return refused("the vote is on another motion than this host has shown in slot %d", vote.GetSlot())
	}
	if !vote.GetAbstain() {
		choice = manifest.MaxSteps // No motion has it, so with none shown the core only says why there is no ballot.
	}
	if !vote.GetAbstain() && shown != nil {
		choice = slices.Index(shown.Options, vote.GetOption())
		if choice < 0 {
			return refused("%.64q is not one of the options %s", vote.GetOption(), some(shown.Options))
		}
	}
	cast := n.Rounds.Vote
	if vote.GetAsAmount() {
		cast = n.Rounds.VoteAmount
	}
	verdict, reason := cast(who.agent, id, vote.GetSlot(), choice)
	return &qmeshv1.VoteResponse{Status: verdicts[verdict], Reason: validText(reason)}
}
