package api

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// exchangeDepth is how many requests may wait for the loop, and how many updates for the socket.
const exchangeDepth = 4

// exchangeStream is a gRPC stream, or a pipe.
type exchangeStream interface {
	Receive() (*qmeshv1.ExchangeRequest, error)
	Send(*qmeshv1.ExchangeResponse) error
}

// exchange is one Exchange call. Encoding and decoding happen on its two goroutines, off the loop.
type exchange struct {
	*Server
	agent   mailbox.AgentID
	port    *mailbox.Port // only the loop touches it
	updates chan *qmeshv1.ExchangeResponse
	// requests holds a token for each request that the loop has not handled yet.
	requests  chan struct{}
	ended     chan error
	receivers map[string]mailbox.AgentID
}

func (s mailService) Exchange(ctx context.Context, stream *connect.BidiStream[qmeshv1.ExchangeRequest, qmeshv1.ExchangeResponse]) error {
	return s.exchange(ctx, stream)
}

func (s mailService) exchange(ctx context.Context, stream exchangeStream) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	if len(first.GetConfirm()) > maxPositions {
		return connect.NewError(connect.CodeInvalidArgument, errLongCursor)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := &exchange{
		Server:    s.Server,
		agent:     callerOf(ctx).agent,
		updates:   make(chan *qmeshv1.ExchangeResponse, exchangeDepth),
		requests:  make(chan struct{}, exchangeDepth),
		ended:     make(chan error, 1),
		receivers: map[string]mailbox.AgentID{},
	}
	s.loop.Do(func(n *node.Node) {
		e.updates <- &qmeshv1.ExchangeResponse{ClockMs: mailbox.Clock(n.Env.Now())} // Nothing else is in the channel yet.
		e.port = n.Mailbox.Attach(e.agent, func(update mailbox.Update) bool {
			if len(e.updates) == exchangeDepth { // Or it would be copied for nothing.
				return false
			}
			select {
			case e.updates <- writeUpdate(n.Env.Manifest(), &update, mailbox.Clock(n.Env.Now())):
				return true
			default:
				return false
			}
		}, e.fail)
		if first.GetReceive() {
			reader := &mailReader{node: n, agent: e.agent, port: e.port, fail: e.fail, pending: first.GetConfirm()}
			reader.begin()
		}
	})
	defer s.loop.Do(func(*node.Node) { e.port.Close() })
	go func() { e.end(e.read(ctx, stream, first)) }()
	return e.write(ctx, stream)
}

func (e *exchange) fail(err error) { e.end(mailError(err)) }

func (e *exchange) end(err error) {
	select {
	case e.ended <- err:
	default:
	}
}

func (e *exchange) write(ctx context.Context, stream exchangeStream) error {
	for {
		select {
		case update := <-e.updates:
			if err := stream.Send(update); err != nil {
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
	batches := make([]mailbox.Batch, 0, len(request.GetBatches()))
	var refused []*qmeshv1.Receipt
	for _, given := range request.GetBatches() {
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
	}
	if len(refused) > 0 {
		select {
		case e.updates <- &qmeshv1.ExchangeResponse{Receipts: refused}:
		case <-ctx.Done():
			return errGone
		}
	}
	select {
	case e.requests <- struct{}{}:
	case <-ctx.Done():
		return errGone
	}
	e.post(ctx, func(n *node.Node) {
		<-e.requests
		cursor, _ := readCursor(n.Env.Manifest(), e.agent, request.GetConfirm())
		if err := n.Mailbox.Confirm(cursor); err != nil {
			e.fail(err)
		}
		for _, batch := range batches {
			e.port.Send(batch)
		}
	})
	return nil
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
