package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// waitSlots is how many slots a proposal waits for one in which this host may open.
const waitSlots = 3

// proposal is a motion on its way to being opened. It belongs to the loop.
type proposal struct {
	who     caller
	request *qmeshv1.ProposeRequest
	// done is called once, unless the proposal is cancelled first.
	done func(*qmeshv1.ProposeResponse, error)

	began time.Duration
	timer core.Timer
}

func (s agentService) Propose(ctx context.Context, r *connect.Request[qmeshv1.ProposeRequest]) (*connect.Response[qmeshv1.ProposeResponse], error) {
	p := &proposal{who: callerOf(ctx), request: r.Msg}
	// A motion whose proposer has left must not open later.
	defer s.loop.Do(func(*node.Node) { p.cancel() })
	return respond(await(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.ProposeResponse, error)) {
		p.done = done
		p.start(n)
	}))
}

func (p *proposal) start(n *node.Node) {
	p.began = n.Env.Now()
	p.attempt(n)
}

func (p *proposal) cancel() {
	if p.timer != nil {
		p.timer.Stop()
	}
}

func (p *proposal) attempt(n *node.Node) {
	opened, wait, err := p.open(n)
	if opened == nil && err == nil {
		p.timer = n.Env.After(wait, func() { p.attempt(n) })
		return
	}
	p.done(opened, err)
}

// open returns the round, or how long to wait before trying again, or a refusal.
func (p *proposal) open(n *node.Node) (*qmeshv1.ProposeResponse, time.Duration, error) {
	m, r, now := n.Env.Manifest(), p.request, n.Env.Wall()
	id, err := findAuthority(m, r.GetAuthority())
	if err != nil {
		return nil, 0, err
	}
	a := &m.Authorities[id]
	if !p.who.proposesTo(a) {
		return nil, 0, refuse(connect.CodePermissionDenied, "manifest %d does not list the caller as a proposer of %q", m.Number, a.Name)
	}
	switch present, wanted := a.SlotAt(now), r.GetSlot(); {
	case wanted == 0 || wanted == present:
	case wanted < present || wanted > present+waitSlots:
		return nil, 0, refuse(connect.CodeFailedPrecondition, "slot %d is not among the next %d: this host is in slot %d", wanted, waitSlots, present)
	default:
		return nil, a.SlotStart(wanted).Sub(now), nil
	}
	opened, err := n.Rounds.Propose(id, tally.Question{
		ID: r.GetId(), Options: r.GetOptions(), Ordered: r.GetOrdered(), Payload: r.GetBody(), ValidFor: time.Duration(r.GetValidForMs()) * time.Millisecond,
	})
	if busy, ok := errors.AsType[*round.BusyError](err); ok && r.GetSlot() == 0 {
		if n.Env.Now()-p.began > waitSlots*a.Period {
			return nil, 0, refuse(connect.CodeUnavailable, "nothing was opened: %w", err)
		}
		return nil, busy.RetryAfter, nil
	}
	if err != nil {
		return nil, 0, coded(err)
	}
	return &qmeshv1.ProposeResponse{Slot: opened.Motion.Slot.Number, Deadline: timestamppb.New(opened.Deadline), Digest: opened.Motion.Hash[:]}, 0, nil
}
