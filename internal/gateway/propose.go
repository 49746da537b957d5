package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// longestTurn is the longest that a proposal waits under one id.
const longestTurn = 5 * time.Minute

// proposer is what it takes of a *client.Agent to have a motion decided.
type proposer interface {
	Describe(ctx context.Context) (*client.Identity, error)
	Propose(ctx context.Context, p *client.Proposal) (*client.Opening, error)
	Result(ctx context.Context, authority string, slot uint64) (*client.Result, error)
}

// ask has one motion decided. Its result is the host's word, so it is left to the actuator.
func (g *Gateway) ask(ctx context.Context, host proposer, q *question) error {
	for saved, patience := false, defaultRetry; !saved && ctx.Err() == nil; {
		who, err := host.Describe(ctx)
		if err != nil || !slices.Contains(who.GetProposesTo(), g.mesh.Authority) {
			return err
		}
		id := q.newID(who.GetPresentSlots()[g.mesh.Authority], g.calmFor(q))
		g.log.Info("proposing", "id", id)
		// An id that is dated before a voter's restart may wait for a day, where a new one does not. But it may also be waiting for its turn.
		fresh, stale := context.WithCancel(ctx)
		timer := time.AfterFunc(patience, stale)
		opening, err := host.Propose(fresh, &client.Proposal{
			Authority: g.mesh.Authority, Id: id, Body: []byte(q.name), Options: q.options, Ordered: q.ordered,
			ValidForMs: uint32(q.validFor.Milliseconds()), Urgent: q.propose.Urgent,
		})
		waitedOut := !timer.Stop()
		switch stale(); {
		case err == nil:
			saved = g.awaitRound(ctx, host, opening, id)
		case connect.CodeOf(err) == connect.CodeAborted: // Another question has gone ahead. ctx ends if that leaves no need for this one.
		case waitedOut:
			patience = min(2*patience, longestTurn)
		case !errors.Is(err, client.ErrUncertain) || !field.Sleep(ctx, refusedPause):
			return err
		}
	}
	return nil
}

// awaitRound reports whether a round is saved. It gives up one that is overdue, which it may stay for good: a second order within an event moves nothing twice.
func (g *Gateway) awaitRound(ctx context.Context, host proposer, opening *client.Opening, id string) bool {
	brief, cancel := context.WithTimeout(ctx, min(max(time.Until(opening.GetDeadline().AsTime()), 0), time.Minute)+defaultRetry)
	defer cancel()
	for field.Sleep(brief, 2*lookEvery) {
		if r, err := host.Result(brief, g.mesh.Authority, opening.GetSlot()); err == nil && r.GetState() != client.Open && (r.GetState() != client.Overdue || r.GetGivenUp()) {
			return r.GetState() == client.Saved && r.GetMotion().GetId() == id
		}
	}
	return false
}
