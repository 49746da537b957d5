package client

import (
	"context"
	"math"

	"connectrpc.com/connect"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// SlotsWithEvidence is Slots with the evidence of each outcome.
func (a *Agent) SlotsWithEvidence(ctx context.Context, authority string, from uint64, limit uint32) ([]*Result, error) {
	request := &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: from, Limit: limit, Evidence: true}
	list, err := read(ctx, a, qmeshv1connect.AgentServiceClient.ListSlots, request)
	return list.GetSlots(), err
}

// HeldSlots is SlotsWithEvidence for the results that the host holds itself. It waits for no other host, so it may leave rounds out.
func (a *Agent) HeldSlots(ctx context.Context, authority string, from uint64, limit uint32) ([]*Result, error) {
	request := &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: from, Limit: limit, Evidence: true, Held: true}
	list, err := read(ctx, a, qmeshv1connect.AgentServiceClient.ListSlots, request)
	return list.GetSlots(), err
}

// Unjudged returns the evidence of recent tallies that the host cannot judge until a handover has ended. They are no ground to act.
func (a *Agent) Unjudged(ctx context.Context, authority string) ([][]byte, error) {
	request := &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: math.MaxInt64, Limit: 1, Evidence: true, Held: true}
	list, err := read(ctx, a, qmeshv1connect.AgentServiceClient.ListSlots, request)
	return list.GetUnjudged(), err
}

// OldestSlot asks the voters where an authority's history begins. No outcome before that slot can be read on this host.
func (a *Agent) OldestSlot(ctx context.Context, authority string) (uint64, error) {
	list, err := read(ctx, a, qmeshv1connect.AgentServiceClient.ListSlots, &qmeshv1.ListSlotsRequest{Authority: authority, Extent: true})
	return list.GetOldestSlot(), err
}

// ChallengeVoters returns the voters' signed word on which slots may hold a tally. verify.NewChallenge makes the question, and Network.Testimony checks the answers.
// It tries once, since a late answer is of no use. A host of version 6 gives the code `unimplemented`.
func (a *Agent) ChallengeVoters(ctx context.Context, challenge *qmeshv1.Challenge) (*qmeshv1.Testimonies, error) {
	response, err := a.rpc().ChallengeVoters(ctx, connect.NewRequest(challenge))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
