package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// Messages of the API, whose fields proto/qmesh/v1 documents.
type (
	// Motion is a question that is open for votes.
	Motion = qmeshv1.Motion
	// Result is the state of a slot.
	Result = qmeshv1.Result
	// Alarm is a proof or a twin alarm.
	Alarm = qmeshv1.Alarm
	// Events is a batch of motions, results and alarms, with the cursor after them.
	Events = qmeshv1.Events
	// Interest says which events to follow, and from which cursor.
	Interest = qmeshv1.FollowRequest
	// Proposal is a motion to be opened.
	Proposal = qmeshv1.ProposeRequest
	// Opening says in which slot a proposal opened.
	Opening = qmeshv1.ProposeResponse
	// VoteReply says what became of a vote.
	VoteReply = qmeshv1.VoteResponse
	// Bundle is evidence with the manifests that it is judged by.
	Bundle = qmeshv1.Bundle
	// Identity says who an agent is.
	Identity = qmeshv1.DescribeResponse
)

// The states of a Result. Only Saved and Failed are outcomes.
const (
	Saved      = qmeshv1.State_STATE_SAVED
	Failed     = qmeshv1.State_STATE_FAILED
	Overdue    = qmeshv1.State_STATE_OVERDUE
	Open       = qmeshv1.State_STATE_OPEN
	Empty      = qmeshv1.State_STATE_EMPTY
	CatchingUp = qmeshv1.State_STATE_CATCHING_UP
	Archived   = qmeshv1.State_STATE_ARCHIVED
)

// The verdicts of a saved Result.
const (
	Won          = qmeshv1.Verdict_VERDICT_WON
	Undecided    = qmeshv1.Verdict_VERDICT_UNDECIDED
	Inconclusive = qmeshv1.Verdict_VERDICT_INCONCLUSIVE
)

// The statuses of a VoteReply.
const (
	Counted = qmeshv1.VoteStatus_VOTE_STATUS_COUNTED
	Late    = qmeshv1.VoteStatus_VOTE_STATUS_LATE
	Refused = qmeshv1.VoteStatus_VOTE_STATUS_REFUSED
)

// ErrUncertain means that a vote or proposal left for the host and no answer came back, so it may
// or may not have taken effect. The round's result will tell.
var ErrUncertain = errors.New("the host may or may not have acted on the call")

// ErrWrongKind means that no vote was cast, since it was an amount and the motion asks for none, or the reverse.
// Any of an authority's hosts can open either kind under any id, so abstain and carry on.
var ErrWrongKind = errors.New("the vote is not of the motion's kind")

// Agent makes calls under one credential. It is safe for concurrent use.
type Agent struct {
	conn       *Conn
	credential string
	rpc        func() qmeshv1connect.AgentServiceClient
}

// Agent returns the agent that a credential belongs to.
func (c *Conn) Agent(credential string) *Agent {
	a := &Agent{conn: c, credential: strings.TrimSpace(credential)}
	a.rpc = sync.OnceValue(func() qmeshv1connect.AgentServiceClient {
		return Service(c, a.credential, qmeshv1connect.NewAgentServiceClient)
	})
	return a
}

// Vote chooses one of a motion's options. A motion that asks for an amount gives ErrWrongKind: see VoteAmount.
func (a *Agent) Vote(ctx context.Context, m *Motion, option string) (*VoteReply, error) {
	if m.GetOrdered() {
		return nil, fmt.Errorf("%w: motion %q asks for an amount", ErrWrongKind, m.GetId())
	}
	return a.vote(ctx, &qmeshv1.VoteRequest{Authority: m.GetAuthority(), Slot: m.GetSlot(), Digest: m.GetDigest(), Option: option})
}

// Abstain chooses none of a motion's options, so that the host need not wait for this agent.
func (a *Agent) Abstain(ctx context.Context, m *Motion) (*VoteReply, error) {
	return a.vote(ctx, &qmeshv1.VoteRequest{Authority: m.GetAuthority(), Slot: m.GetSlot(), Digest: m.GetDigest(), Abstain: true})
}

func (a *Agent) vote(ctx context.Context, vote *qmeshv1.VoteRequest) (*VoteReply, error) {
	reply, err := a.once(ctx, &qmeshv1.Call{Request: &qmeshv1.Call_Vote{Vote: vote}}, nil)
	return reply.GetVote(), err
}

// Propose puts a motion to an authority, waits for its turn, and returns when its round has opened.
// After ErrUncertain, do not propose the same id while its round could still be saved. Decide sees to that.
func (a *Agent) Propose(ctx context.Context, p *Proposal) (*Opening, error) {
	return a.propose(ctx, p, new(time.Time))
}

// propose notes in first when the proposal was first written, unless that is set.
func (a *Agent) propose(ctx context.Context, p *Proposal, first *time.Time) (*Opening, error) {
	reply, err := a.once(ctx, &qmeshv1.Call{Request: &qmeshv1.Call_Propose{Propose: p}, KeepWaiting: true}, first)
	return reply.GetPropose(), err
}

// once makes a call that takes effect at most once. It tries again only while the host is sure
// not to have acted: a restarted host has forgotten what it did, and could only answer wrongly.
func (a *Agent) once(ctx context.Context, request *qmeshv1.Call, first *time.Time) (*qmeshv1.Reply, error) {
	var reply *qmeshv1.Reply
	var unanswered error
	err := a.conn.retry(ctx, func() error {
		c, err := a.start(ctx, &qmeshv1.Call{Request: request.GetRequest(), KeepWaiting: request.GetKeepWaiting()}, 1, first)
		if err != nil {
			return err
		}
		defer c.close()
		reply, err = c.next(ctx)
		if err != nil && !connect.IsWireError(err) {
			unanswered = err
			return nil
		}
		return err
	})
	if unanswered != nil {
		return nil, fmt.Errorf("%w: %w", ErrUncertain, unanswered)
	}
	return reply, err
}

// start needs first only for a proposal.
func (a *Agent) start(ctx context.Context, request *qmeshv1.Call, unread int, first *time.Time) (call, error) {
	if err := ctx.Err(); err != nil {
		return call{}, err
	}
	s, err := a.conn.session(ctx, a.credential)
	if err != nil {
		return call{}, err
	}
	request.Credential = a.credential
	if request.GetPropose() != nil {
		request.WrittenMs = s.hostTime()
		if first.IsZero() {
			*first = time.Now()
		} else {
			request.FirstTriedAgoMs = uint64(max(1, time.Since(*first).Milliseconds()))
		}
		if deadline, set := ctx.Deadline(); set {
			request.GiveUpMs = uint32(min(max(time.Until(deadline).Milliseconds(), 1), math.MaxUint32))
		}
	}
	return s.start(request, unread)
}

// Describe says who the agent is and where it votes.
func (a *Agent) Describe(ctx context.Context) (*Identity, error) {
	return read(ctx, a, qmeshv1connect.AgentServiceClient.Describe, &qmeshv1.DescribeRequest{})
}

// Glance is Describe without the present slots, for routine checks. Unlike that, it costs the agent's other programs no place in the host's queue.
func (a *Agent) Glance(ctx context.Context) (*Identity, error) {
	return read(ctx, a, qmeshv1connect.AgentServiceClient.Describe, &qmeshv1.DescribeRequest{Passive: true})
}

// CheckClock is Describe, and has the host ask the voters for how long its clock has run. A later call has the answer.
func (a *Agent) CheckClock(ctx context.Context) (*Identity, error) {
	return read(ctx, a, qmeshv1connect.AgentServiceClient.Describe, &qmeshv1.DescribeRequest{CheckClock: true})
}

// Result reads one slot, with its evidence if it has an outcome.
func (a *Agent) Result(ctx context.Context, authority string, slot uint64) (*Result, error) {
	return read(ctx, a, qmeshv1connect.AgentServiceClient.GetResult, &qmeshv1.GetResultRequest{Authority: authority, Slot: slot})
}

// Slots gives the states of up to limit slots of an authority. A from of 0 means the latest.
func (a *Agent) Slots(ctx context.Context, authority string, from uint64, limit uint32) ([]*Result, error) {
	request := &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: from, Limit: limit}
	list, err := read(ctx, a, qmeshv1connect.AgentServiceClient.ListSlots, request)
	return list.GetSlots(), err
}

// Manifests returns a bundle that holds only the network's manifests, for verify.Open.
func (a *Agent) Manifests(ctx context.Context) (*Bundle, error) {
	return read(ctx, a, qmeshv1connect.AgentServiceClient.Export, &qmeshv1.ExportRequest{})
}

// ExportRound returns a slot's outcome with the manifests that it is judged by.
func (a *Agent) ExportRound(ctx context.Context, authority string, slot uint64) (*Bundle, error) {
	round := &qmeshv1.ExportRequest_Round{Round: &qmeshv1.GetResultRequest{Authority: authority, Slot: slot}}
	return read(ctx, a, qmeshv1connect.AgentServiceClient.Export, &qmeshv1.ExportRequest{What: round})
}

// ExportAlarms returns the proofs and twin alarms against a host, with the manifests.
func (a *Agent) ExportAlarms(ctx context.Context, host string) (*Bundle, error) {
	return read(ctx, a, qmeshv1connect.AgentServiceClient.Export, &qmeshv1.ExportRequest{What: &qmeshv1.ExportRequest_Host{Host: host}})
}

type method[In, Out any] func(qmeshv1connect.AgentServiceClient, context.Context, *connect.Request[In]) (*connect.Response[Out], error)

// read makes a call that changes nothing, as often as it takes.
func read[In, Out any](ctx context.Context, a *Agent, call method[In, Out], request *In) (*Out, error) {
	var answer *Out
	err := a.conn.retry(ctx, func() error {
		response, err := call(a.rpc(), ctx, connect.NewRequest(request))
		if err == nil {
			answer = response.Msg
		}
		return err
	})
	return answer, err
}
