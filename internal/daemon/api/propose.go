package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// proposal is a call that waits in the host's intake. It implements intake.Caller, and belongs to the loop.
type proposal struct {
	intake.Proposal
	call
	who caller
	// made is when its caller made it, at the latest.
	made      time.Duration
	node      *node.Node
	described comebacks
}

func (s agentService) Propose(ctx context.Context, r *connect.Request[qmeshv1.ProposeRequest]) (*connect.Response[qmeshv1.ProposeResponse], error) {
	p := &proposal{call: callOf(ctx), who: callerOf(ctx)}
	defer s.loop.Do(func(*node.Node) { p.Cancel() })
	return respond(awaitWanted(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.ProposeResponse, error)) {
		p.made = n.Env.Now()
		if deadline, set := ctx.Deadline(); set {
			p.Until = n.Env.Now() + time.Until(deadline)
		}
		s.submit(n, p, r.Msg, done)
	}))
}

// submit calls done once, unless the proposal is cancelled first.
func (s *Server) submit(n *node.Node, p *proposal, r *qmeshv1.ProposeRequest, done func(*qmeshv1.ProposeResponse, error)) {
	id, err := findAuthority(n.Env.Manifest(), r.GetAuthority())
	if err != nil {
		done(nil, err)
		return
	}
	p.node, p.described, p.Caller, p.Agent = n, s.described, p, p.who.agent
	p.RoundTrip = time.Duration(p.conn.lag.Load())
	p.Authority, p.Slot, p.Urgent = id, r.GetSlot(), r.GetUrgent()
	p.Question = tally.Question{
		Proposer: p.who.name, ID: r.GetId(), Options: r.GetOptions(), Ordered: r.GetOrdered(), Payload: r.GetBody(), ValidFor: time.Duration(r.GetValidForMs()) * time.Millisecond,
	}
	p.Done = func(opened round.Opened, err error) {
		if err != nil {
			done(nil, codedProposal(err))
			return
		}
		done(&qmeshv1.ProposeResponse{Slot: opened.Motion.Slot.Number, Deadline: timestamppb.New(opened.Deadline), Digest: opened.Motion.Hash[:], Repeated: opened.Repeated}, nil)
	}
	n.Proposals.Add(&p.Proposal)
}

func (p *proposal) Allowed() error  { return p.who.mayPropose(p.node, p.Authority) }
func (p *proposal) Gone() bool      { return p.abandoned() }
func (p *proposal) Overtaken() bool { return p.described.overtook(p.call, p.made) }

func (c caller) mayPropose(n *node.Node, id manifest.AuthorityID) error {
	m := n.Env.Manifest()
	if c.share.life.Err() != nil {
		return refuse(connect.CodeUnauthenticated, "the credential has been replaced, or its agent retired")
	}
	if a := &m.Authorities[id]; !c.proposesTo(a) && !c.proposesTo(n.Rounds.Terms.Outgoing(id)) {
		return refuse(connect.CodePermissionDenied, "manifest %d does not list the caller as a proposer of %q", m.Number, a.Name)
	}
	return nil
}

func codedProposal(err error) error {
	_, hasCode := errors.AsType[*connect.Error](err)
	switch {
	case hasCode:
		return err
	case errors.Is(err, intake.ErrGone):
		return errGone
	case errors.Is(err, intake.ErrOvertaken):
		return errOvertaken
	case errors.Is(err, intake.ErrGaveUp):
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, intake.ErrPassed):
		return connect.NewError(connect.CodeAborted, err)
	case errors.Is(err, intake.ErrFull), errors.Is(err, intake.ErrUndated):
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	return coded(err)
}
