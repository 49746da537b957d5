package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	defaultExpiry      = 30 * time.Second
	defaultReceiveWait = 30 * time.Second
	maxReceiveWait     = 5 * time.Minute
)

// mailService implements MailService, behind a guard for agents.
type mailService struct{ *Server }

func (s mailService) Send(ctx context.Context, request *connect.Request[qmeshv1.Batch]) (*connect.Response[qmeshv1.Receipts], error) {
	batch, err := readBatch(callerOf(ctx).agent, request.Msg)
	if err != nil {
		return nil, mailError(err)
	}
	s.exchanges.awaitDeparted(batch.From)
	if !s.senders.mayFollow(callOf(ctx)) {
		return nil, errGone
	}
	s.senders.note(callOf(ctx))
	return respond(awaitWanted(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.Receipts, error)) {
		var err error
		batch.Prompt = true
		batch.To, err = findAgent(n.Env.Manifest(), request.Msg.GetTo())
		if err == nil && !s.successors.admit(connectionOf(ctx), &batch, n.Env.Now()) {
			done(nil, errSucceeded)
			return
		}
		if err == nil {
			batch.Stream, batch.First, err = n.Mailbox.Send(batch)
		}
		if err != nil {
			done(nil, mailError(err))
			return
		}
		n.Mailbox.BatchReceipts(batch.Stream, batch.First, batch.First+uint64(batch.Payloads.Count())-1, answerReceipts(n, done))
	}))
}

func (s mailService) GetReceipts(ctx context.Context, request *connect.Request[qmeshv1.GetReceiptsRequest]) (*connect.Response[qmeshv1.Receipts], error) {
	return respond(await(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.Receipts, error)) {
		to, err := findAgent(n.Env.Manifest(), request.Msg.GetTo())
		if err != nil {
			done(nil, mailError(err))
			return
		}
		stream := mailbox.Stream{From: callerOf(ctx).agent, To: to, Session: request.Msg.GetSession()}
		n.Mailbox.Receipts(stream, answerReceipts(n, done))
	}))
}

func answerReceipts(n *node.Node, done func(*qmeshv1.Receipts, error)) func([]mailbox.Receipt, error) {
	return func(receipts []mailbox.Receipt, err error) {
		if err != nil {
			// No refusal: the messages are in memory, and may yet arrive.
			done(nil, connect.NewError(connect.CodeUnavailable, err))
			return
		}
		done(&qmeshv1.Receipts{Receipts: writeReceipts(n.Env.Manifest(), receipts)}, nil)
	}
}

func (s mailService) Confirm(ctx context.Context, request *connect.Request[qmeshv1.ConfirmRequest]) (*connect.Response[qmeshv1.ConfirmResponse], error) {
	if len(request.Msg.GetCursor()) > maxPositions {
		return nil, errLongCursor
	}
	return respond(await(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.ConfirmResponse, error)) {
		if _, err := confirm(n, callerOf(ctx).agent, request.Msg.GetCursor()); err != nil {
			done(nil, mailError(err))
			return
		}
		n.Mailbox.Sync(func(err error) {
			if err != nil {
				err = connect.NewError(connect.CodeUnavailable, err)
			}
			done(&qmeshv1.ConfirmResponse{}, err)
		})
	}))
}

func (s mailService) Receive(ctx context.Context, request *connect.Request[qmeshv1.ReceiveRequest]) (*connect.Response[qmeshv1.ReceiveResponse], error) {
	wait := defaultReceiveWait
	if given := request.Msg.GetWait(); given != nil {
		wait = given.AsDuration()
	}
	if wait < 0 || wait > maxReceiveWait {
		return nil, refuse(connect.CodeInvalidArgument, "wait is %v, and must be from 0 to %v", wait, maxReceiveWait)
	}
	if len(request.Msg.GetCursor()) > maxPositions {
		return nil, errLongCursor
	}
	stop := func() {} // set and called on the loop
	defer s.loop.Do(func(*node.Node) { stop() })
	s.exchanges.awaitDeparted(callerOf(ctx).agent)
	return respond(awaitWanted(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.ReceiveResponse, error)) {
		stop = poll(n, callerOf(ctx).agent, request.Msg.GetCursor(), wait, done)
	}))
}

// poll makes an agent's reader for as long as it takes to get one delivery, or for wait.
func poll(n *node.Node, agent mailbox.AgentID, cursor []*qmeshv1.Position, wait time.Duration, done func(*qmeshv1.ReceiveResponse, error)) (stop func()) {
	r := &mailReader{node: n, agent: agent, pending: cursor}
	answer := func(deliveries []mailbox.Delivery) {
		m := n.Env.Manifest()
		response := &qmeshv1.ReceiveResponse{Deliveries: writeDeliveries(m, deliveries), Cursor: append(writeCursor(m, r.port.Cursor()), r.pending...)}
		stop()
		done(response, nil)
	}
	timer := n.Env.After(wait, func() { answer(nil) })
	stop = func() {
		timer.Stop()
		r.port.Close()
	}
	r.fail = func(err error) {
		stop()
		done(nil, mailError(err))
	}
	r.port = n.Mailbox.Attach(agent, func(update mailbox.Update) bool {
		if len(update.Deliveries) > 0 {
			answer(update.Deliveries)
		}
		return true
	}, r.fail)
	r.begin()
	r.port.Tell()
	return stop
}

// mailReader makes a port its agent's reader, from a cursor on.
type mailReader struct {
	node  *node.Node
	agent mailbox.AgentID
	port  *mailbox.Port
	fail  func(error)
	// pending is the part of the cursor that waits for a manifest with its senders.
	pending []*qmeshv1.Position
	// ticket is 0 for a new receiver.
	ticket uint64
	// holds is nil for a receiver that does not say what it holds. It too keeps what waits for a manifest.
	holds *qmeshv1.Held
}

func (r *mailReader) begin() {
	r.port.OnManifest = func() {
		r.confirmPending()
		r.holdPending()
	}
	r.confirmPending()
	r.port.Resume(r.ticket)
	r.holdPending()
}

func (r *mailReader) holdPending() {
	if r.holds == nil {
		return
	}
	held, unknown, err := readCursor(r.node.Env.Manifest(), r.agent, r.holds.GetCursor())
	if r.holds.Cursor = unknown; err != nil {
		r.port.Close()
		r.fail(err)
	}
	r.port.Hold(held)
}

// greeting is the first answer of an exchange.
func (r *mailReader) greeting() *qmeshv1.ExchangeResponse {
	greeting := &qmeshv1.ExchangeResponse{ClockMs: mailbox.Clock(r.node.Env.Now()), Ticket: r.port.Ticket()}
	if greeting.Ticket != 0 {
		greeting.Agent = agentName(r.node.Env.Manifest(), r.agent)
	}
	return greeting
}

func (r *mailReader) confirmPending() {
	var err error
	if r.pending, err = confirm(r.node, r.agent, r.pending); err != nil {
		r.port.Close()
		r.fail(err)
	}
}

// mailError gives the mailbox's errors their codes. All but UNAVAILABLE mean that nothing was taken.
func mailError(err error) error {
	code := connect.CodeUnavailable
	switch {
	case errors.Is(err, mailbox.ErrInvalid), errors.Is(err, errForeignCursor):
		code = connect.CodeInvalidArgument
	case errors.Is(err, mailbox.ErrUnknownAgent):
		code = connect.CodeNotFound
	case errors.Is(err, mailbox.ErrQuarantined):
		code = connect.CodeFailedPrecondition
	case errors.Is(err, mailbox.ErrOutOfOrder):
		code = connect.CodeOutOfRange
	case errors.Is(err, mailbox.ErrFull), errors.Is(err, mailbox.ErrDisk), errors.Is(err, mailbox.ErrSessions), errors.Is(err, mailbox.ErrCongested):
		code = connect.CodeResourceExhausted
	case errors.Is(err, mailbox.ErrReplaced):
		code = connect.CodeAborted
	}
	return connect.NewError(code, err)
}
