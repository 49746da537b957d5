package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/siem"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// maxWaiting is how many proposals one agent may have in an authority's queue, and as many urgent ones again.
const maxWaiting = 64

// Hosts that start together lose some of their first questions. So for startGrace a proposal waits for silent referees, and is not refused.
const startGrace = 10 * time.Second

// proposal is a motion on its way to being opened. It belongs to the loop.
type proposal struct {
	call
	who caller
	// made is when its caller made it, at the latest.
	made    time.Duration
	request *qmeshv1.ProposeRequest
	// done is called once, unless the proposal is cancelled first.
	done  func(*qmeshv1.ProposeResponse, error)
	queue *proposalQueue
	// waitsFor is why its last try opened nothing.
	waitsFor error
	// arrival numbers the proposals of a queue. A retry has that of the first try.
	arrival uint64
	// patient is set if the caller would only propose again, and lose its place, were it told that the queue is stuck.
	patient bool
	// until is when the caller stops waiting, or 0. A host that has been paused may not have heard that it has.
	until time.Duration
	// notBefore is how long it only keeps its place.
	notBefore time.Duration
	// sentBack says that its caller has been told to propose again, in case it is still there.
	sentBack bool
}

var errNeverTried = errors.New("this host had not come to the proposal")

// stallGap is how late a timer may be before the host counts as having been paused, and how long it then leaves for reading.
const stallGap = 100 * time.Millisecond

// proposalQueue holds this host's proposals to one authority: the urgent ones first, and each kind in the order of arrival.
type proposalQueue struct {
	node      *node.Node
	authority manifest.AuthorityID
	described comebacks
	waiting   []*proposal
	timer     core.Timer
	// moved is when the queue last opened a round, or began to fill.
	moved time.Duration
	// due is when the timer should fire, and nothing opens before restsUntil.
	due, restsUntil time.Duration
	// arrivals counts the proposals so far, and opened holds the last that got a round.
	arrivals uint64
	opened   []openedProposal
}

func (s agentService) Propose(ctx context.Context, r *connect.Request[qmeshv1.ProposeRequest]) (*connect.Response[qmeshv1.ProposeResponse], error) {
	p := &proposal{call: callOf(ctx), who: callerOf(ctx), request: r.Msg}
	defer s.loop.Do(func(*node.Node) { p.cancel() })
	return respond(awaitWanted(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.ProposeResponse, error)) {
		p.done, p.made = done, n.Env.Now()
		if deadline, set := ctx.Deadline(); set {
			p.until = n.Env.Now() + time.Until(deadline)
		}
		s.submit(n, p)
	}))
}

// submit answers a proposal at once if it needs no slot or could never have one, and otherwise queues it.
func (s *Server) submit(n *node.Node, p *proposal) {
	id, err := findAuthority(n.Env.Manifest(), p.request.GetAuthority())
	if err == nil {
		err = p.who.mayPropose(n, id)
	}
	if err != nil {
		p.done(nil, err)
		return
	}
	question := p.question()
	opened, err := n.Rounds.Examine(id, &question)
	if _, busy := errors.AsType[*round.BusyError](err); (err != nil && !busy) || opened.Repeated {
		p.answer(opened, err)
		return
	}
	if s.leaving {
		p.done(nil, errLeaving)
		return
	}
	if s.proposals[id] == nil {
		s.proposals[id] = &proposalQueue{node: n, authority: id, described: s.described}
	}
	s.proposals[id].add(p)
}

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

func (p *proposal) question() tally.Question {
	r := p.request
	return tally.Question{
		Proposer: p.who.name, ID: r.GetId(), Options: r.GetOptions(), Ordered: r.GetOrdered(), Payload: r.GetBody(), ValidFor: time.Duration(r.GetValidForMs()) * time.Millisecond,
	}
}

func (p *proposal) answer(opened round.Opened, err error) {
	if err != nil {
		p.done(nil, coded(err))
		return
	}
	p.done(&qmeshv1.ProposeResponse{Slot: opened.Motion.Slot.Number, Deadline: timestamppb.New(opened.Deadline), Digest: opened.Motion.Hash[:], Repeated: opened.Repeated}, nil)
}

func (p *proposal) cancel() {
	q := p.queue
	if q == nil || p.sentBack || !slices.Contains(q.waiting, p) {
		return
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(other *proposal) bool { return other == p })
	if len(q.waiting) == 0 {
		q.node.Rounds.Release(q.authority)
	}
}

func (q *proposalQueue) add(p *proposal) {
	if q.resume(p) {
		q.run()
		return
	}
	at, held := 0, 0
	for i, other := range q.waiting {
		if other.request.GetUrgent() || !p.request.GetUrgent() {
			at = i + 1
		}
		if other.line() == p.line() {
			held++
		}
	}
	if held >= maxWaiting {
		p.done(nil, refuse(connect.CodeResourceExhausted, "an agent may have %d proposals waiting for one authority, and as many urgent ones", maxWaiting))
		return
	}
	if len(q.waiting) == 0 {
		q.moved = q.node.Env.Now()
	}
	p.queue, q.waiting = q, slices.Insert(q.waiting, at, p)
	q.restorePlace(p)
	q.run()
}

// run tries the first proposal that takes any slot, and each that names its own.
func (q *proposalQueue) run() {
	if q.timer != nil {
		q.timer.Stop()
	}
	// The host has been paused. Callers may have left meanwhile, and their connections have not been read yet.
	now := q.node.Env.Now()
	if q.due != 0 && now-q.due > stallGap {
		q.restsUntil = now + stallGap
	}
	if q.due = 0; now < q.restsUntil {
		q.timer = q.node.Env.After(q.restsUntil-now, q.run)
		return
	}
	wait, blocked := q.node.Env.Manifest().Authorities[q.authority].Period, false
	unclaimed := false
	q.waiting = slices.DeleteFunc(q.waiting, func(p *proposal) (answered bool) {
		anySlot := p.request.GetSlot() == 0
		if anySlot && blocked && !q.givesUpOn(p) {
			return false
		}
		if now < p.notBefore {
			wait, blocked = min(wait, p.notBefore-now), blocked || anySlot
			return false
		}
		if anySlot && q.awaitsRetry(p) {
			wait, blocked = min(wait, outcomePoll), true
			return false
		}
		if p.sentBack || p.abandoned() {
			p.done(nil, errGone)
			unclaimed = true
			return true
		}
		busy := q.try(p)
		if busy != nil {
			wait, blocked = min(wait, busy.RetryAfter), blocked || (anySlot && !busy.OnlyThis)
		}
		return busy == nil
	})
	if len(q.waiting) > 0 {
		q.timer, q.due = q.node.Env.After(wait, q.run), now+wait
	} else if unclaimed {
		q.node.Rounds.Release(q.authority)
	}
}

// givesUpOn reports whether a proposal should wait no longer. A host that is able to open has had its turn long before this.
func (q *proposalQueue) givesUpOn(p *proposal) bool {
	a := &q.node.Env.Manifest().Authorities[q.authority]
	return !p.patient && q.node.Env.Now()-q.moved > time.Duration(2*len(a.Openers)+standby.MaxAhead)*a.Period+a.Deadline
}

// try answers a proposal, or returns why it must go on waiting.
func (q *proposalQueue) try(p *proposal) *round.BusyError {
	env, slot := q.node.Env, p.request.GetSlot()
	if err := p.who.mayPropose(q.node, q.authority); err != nil {
		p.done(nil, err)
		return nil
	}
	if p.until != 0 && env.Now() > p.until {
		// The time errs early, so a caller that is still there may try again.
		why := cmp.Or(p.waitsFor, q.node.Rounds.Hindrance(q.authority, p.request.GetId()), errNeverTried)
		p.done(nil, refuse(connect.CodeUnavailable, "nothing was opened in time: %w", why))
		return nil
	}
	if q.described.overtook(p.call, p.made) {
		return q.sendBack(p)
	}
	a := &env.Manifest().Authorities[q.authority]
	opened, err := q.node.Rounds.Submit(&round.Proposal{Authority: q.authority, Slot: slot, Question: p.question(), Urgent: p.request.GetUrgent()})
	if errors.Is(err, round.ErrAwaitsReferees) && env.Now() < startGrace {
		err = &round.BusyError{Reason: err, RetryAfter: outcomePoll, OnlyThis: true}
	}
	busy, isBusy := errors.AsType[*round.BusyError](err)
	switch {
	case isBusy && slot == 0 && q.givesUpOn(p):
		p.done(nil, refuse(connect.CodeUnavailable, "nothing was opened: %w", err))
		return nil
	case isBusy && (slot == 0 || slot >= a.SlotAt(env.Wall().Add(busy.RetryAfter))):
		p.waitsFor = busy
		return busy
	case errors.Is(err, round.ErrNotItsTurn) && p.waitsFor == nil:
		q.node.Rounds.ClaimNext(q.authority)
	case err == nil:
		q.moved = env.Now()
		q.noteOpened(p, opened)
		if m := opened.Motion; !opened.Repeated {
			env.Log.Info("round opened", siem.Proposal.By(p.who.name), "authority", a.Name, "slot", m.Slot.Number, "id", m.ID)
		}
	}
	p.answer(opened, err)
	return nil
}
