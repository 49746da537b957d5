package api

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// maxRefusals bounds the refusals that an exchange holds for an agent which does not read them.
const maxRefusals = 256

// exchangeStream is a gRPC stream, or a pipe.
type exchangeStream interface {
	Receive() (*qmeshv1.ExchangeRequest, error)
	Send(*qmeshv1.ExchangeResponse) error
}

// exchange is one Exchange call. Encoding and decoding happen on its two goroutines, off the loop.
type exchange struct {
	*Server
	*openExchange
	// Only the loop touches these two.
	port     *mailbox.Port
	finished bool
	// unsent counts the updates that the socket has not taken. Messages wait in the mailbox meanwhile,
	// where they can still expire, and wanted says that it has more.
	updates chan *qmeshv1.ExchangeResponse
	unsent  atomic.Int32
	wanted  atomic.Bool
	// refusals are those of batches that never reached the mailbox.
	refusals  chan *qmeshv1.ExchangeResponse
	ended     chan error
	receivers map[string]mailbox.AgentID
}

func (s mailService) Exchange(ctx context.Context, stream *connect.BidiStream[qmeshv1.ExchangeRequest, qmeshv1.ExchangeResponse]) error {
	open := s.exchanges.add(callOf(ctx))
	defer s.exchanges.remove(open)
	if !open.conn.catchUp(ctx, catchUpLimit) {
		return errGone
	}
	return s.exchange(ctx, open, stream)
}

func (s mailService) exchange(ctx context.Context, open *openExchange, stream exchangeStream) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	if max(len(first.GetConfirm()), len(first.GetHeld().GetCursor())) > maxPositions {
		return errLongCursor
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := &exchange{
		Server:       s.Server,
		openExchange: open,
		updates:      make(chan *qmeshv1.ExchangeResponse, 2),
		refusals:     make(chan *qmeshv1.ExchangeResponse),
		ended:        make(chan error, 1),
		receivers:    map[string]mailbox.AgentID{},
	}
	defer s.loop.Do(func(*node.Node) { e.port.Close() })
	e.post(ctx, func(n *node.Node) {
		e.port = n.Mailbox.Attach(e.agent, func(update mailbox.Update) bool { return e.offer(n, &update) }, e.fail)
		if e.over() || first.GetReceive() && e.succeeded() {
			e.end(errOvertaken)
			return
		}
		reader := &mailReader{node: n, agent: e.agent, port: e.port, fail: e.fail, pending: first.GetConfirm(), ticket: first.GetTicket(), holds: first.GetHeld()}
		if first.GetReceive() {
			reader.begin()
		}
		e.unsent.Add(1)
		e.updates <- reader.greeting() // It is the first.
	})
	go func() { e.end(e.read(ctx, stream, first)) }()
	return e.write(ctx, stream)
}

// offer runs on the loop, which alone writes to updates. An agent that has finished gets its last one in any case.
func (e *exchange) offer(n *node.Node, update *mailbox.Update) bool {
	if e.unsent.Load() > 0 && !e.finished || len(e.updates) == cap(e.updates) {
		e.wanted.Store(true)
		return false
	}
	e.unsent.Add(1)
	e.updates <- writeUpdate(n.Env.Manifest(), update, mailbox.Clock(n.Env.Now()))
	return true
}

func (e *exchange) fail(err error) { e.end(mailError(err)) }

func (e *exchange) end(err error) {
	select {
	case e.ended <- err:
	default:
	}
}

// write begins with the answer that says that the host is listening.
func (e *exchange) write(ctx context.Context, stream exchangeStream) error {
	var refusals <-chan *qmeshv1.ExchangeResponse
	for {
		select {
		case update := <-e.updates:
			if err := stream.Send(update); err != nil {
				return err
			}
			refusals = e.refusals
			e.unsent.Add(-1)
			if e.wanted.Swap(false) {
				e.loop.Do(func(*node.Node) { e.port.Tell() })
			}
		case refused := <-refusals:
			if err := stream.Send(refused); err != nil {
				return err
			}
		case err := <-e.ended:
			for err == nil && len(e.updates) > 0 {
				err = stream.Send(<-e.updates)
			}
			return err
		case <-ctx.Done():
			return errGone
		}
	}
}

func writeUpdate(names *manifest.Manifest, u *mailbox.Update, clock uint64) *qmeshv1.ExchangeResponse {
	response := &qmeshv1.ExchangeResponse{
		Receipts:   writeReceipts(names, u.Receipts),
		Deliveries: writeDeliveries(names, u.Deliveries),
		ClockMs:    clock,
		PauseMs:    uint32(u.Pause.Milliseconds()),
	}
	for i, d := range response.GetDeliveries() {
		d.ExpiresAfterMs, d.ExpiresByMs = u.Deliveries[i].ExpiresAfter, u.Deliveries[i].ExpiresBy
	}
	for _, stream := range u.Forget {
		response.Forget = append(response.Forget, &qmeshv1.Position{From: agentName(names, stream.From), Session: stream.Session})
	}
	return response
}

// read returns nil once the agent has finished, and all that it sent is on disk and reported.
func (e *exchange) read(ctx context.Context, stream exchangeStream, request *qmeshv1.ExchangeRequest) (err error) {
	for ; err == nil; request, err = stream.Receive() {
		if err := e.handle(ctx, request); err != nil {
			return err
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	_, err = await(ctx, e.Server, func(n *node.Node, done func(struct{}, error)) {
		n.Mailbox.Sync(func(err error) {
			e.finished = true
			e.port.Tell()
			if err != nil {
				err = connect.NewError(connect.CodeUnavailable, err)
			}
			done(struct{}{}, err)
		})
	})
	return err
}

func (e *exchange) handle(ctx context.Context, request *qmeshv1.ExchangeRequest) error {
	var batches []mailbox.Batch
	var refused []*qmeshv1.Receipt
	for i, given := range request.GetBatches() {
		batch, err := readBatch(e.agent, given)
		if err == nil {
			batch.To, err = e.receiver(ctx, given.GetTo())
		}
		switch {
		case errors.Is(err, errGone):
			return err
		case err != nil:
			refused = append(refused, &qmeshv1.Receipt{
				To: given.GetTo(), Session: given.GetSession(), State: qmeshv1.MessageState_MESSAGE_STATE_REFUSED, Reason: err.Error(),
				First: given.GetFirst(), Last: given.GetFirst() + uint64(len(given.GetPayloads())) - 1,
			})
		default:
			batches = append(batches, batch)
		}
		if len(refused) == maxRefusals || len(refused) > 0 && i == len(request.GetBatches())-1 {
			select {
			case e.refusals <- &qmeshv1.ExchangeResponse{Receipts: refused}:
				refused = nil
			case <-ctx.Done():
				return errGone
			}
		}
	}
	if len(batches) > 0 {
		if !e.senders.mayFollow(e.call) {
			e.passed.Store(true)
		}
		e.noteSending(&e.senders)
	}
	return e.do(ctx, func(n *node.Node) error {
		if _, err := confirm(n, e.agent, request.GetConfirm()); err != nil {
			return mailError(err)
		}
		for _, batch := range batches {
			if e.over() || !e.successors.admit(e.conn, &batch, n.Env.Now()) {
				e.passed.Store(true)
				return errOvertaken
			}
			e.port.Send(batch)
		}
		return nil
	})
}

// receiver remembers the names that it has found, since a name means one agent for ever.
func (e *exchange) receiver(ctx context.Context, name string) (mailbox.AgentID, error) {
	if id, known := e.receivers[name]; known {
		return id, nil
	}
	id, err := onLoop(ctx, e.Server, func(n *node.Node) (mailbox.AgentID, error) { return findAgent(n.Env.Manifest(), name) })
	if err == nil {
		e.receivers[name] = id
	}
	return id, err
}
