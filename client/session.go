package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	// maxUnsent bounds the calls that pile up for a host that has stopped reading.
	maxUnsent = 8192
	// A batch ends at maxBatch calls, or once it has maxCallBytes. So it stays under the host's limit on a request.
	maxBatch, maxCallBytes = 128, 512 << 10
	// maxUnread is how far a follower may lag before it is detached, to resume from its cursor.
	// Waiting for it instead would hold up every other agent on the connection.
	maxUnread = 16
)

var errBehind = connect.NewWireError(connect.CodeAborted, errors.New("the follower fell behind"))

// session is one stream to the host, shared by all agents of a Conn. It repeats nothing: when it
// ends, so do its calls, and each caller decides whether its own is safe to make again.
type session struct {
	life     context.Context
	end      context.CancelCauseFunc
	accepted chan struct{} // closed once the host has answered
	wake     chan struct{}
	// refusal is set, before life ends, if the host did not take the credential that opened the stream.
	refusal atomic.Pointer[connect.Error]

	mu     sync.Mutex
	lastID uint64
	unsent []*qmeshv1.Call
	calls  map[uint64]chan *qmeshv1.Reply
	clock  hostClock
}

type sessionStream = connect.BidiStreamForClient[qmeshv1.Calls, qmeshv1.Replies]

func openSession(parent context.Context, rpc qmeshv1connect.AgentServiceClient) *session {
	life, end := context.WithCancelCause(context.WithoutCancel(parent))
	s := &session{
		life:     life,
		end:      end,
		accepted: make(chan struct{}),
		wake:     make(chan struct{}, 1),
		calls:    map[uint64]chan *qmeshv1.Reply{},
	}
	stream := rpc.Session(life)
	release := context.AfterFunc(parent, func() { end(ErrClosed) })
	go s.write(stream)
	go func() {
		defer release()
		err := s.read(stream)
		if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Code() == connect.CodeUnauthenticated {
			s.refusal.Store(failure)
		}
		end(connect.NewError(connect.CodeUnavailable, fmt.Errorf("no connection to the host: %w", err)))
		_ = stream.CloseResponse()
	}()
	return s
}

// write leaves errors to read, which gets their cause.
func (s *session) write(stream *sessionStream) {
	defer func() { _ = stream.CloseRequest() }()
	for err := stream.Send(nil); err == nil; {
		select {
		case <-s.wake:
		case <-s.life.Done():
			return
		}
		// Agents woken by one batch of motions are about to vote: let them join this batch.
		runtime.Gosched()
		s.mu.Lock()
		unsent := s.unsent
		s.unsent = nil
		s.mu.Unlock()
		for len(unsent) > 0 && err == nil {
			n := 0
			for bytes := 0; n < min(len(unsent), maxBatch) && bytes < maxCallBytes; n++ {
				bytes += proto.Size(unsent[n])
			}
			err = stream.Send(&qmeshv1.Calls{Calls: unsent[:n]})
			unsent = unsent[n:]
		}
	}
}

func (s *session) read(stream *sessionStream) error {
	for first := true; ; first = false {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.clock = hostClock{batch.GetClockMs(), steadyNow()}
		if first {
			close(s.accepted)
		}
		for _, reply := range batch.GetReplies() {
			s.deliver(reply)
		}
		s.mu.Unlock()
	}
}

func (s *session) deliver(reply *qmeshv1.Reply) {
	replies, waiting := s.calls[reply.GetId()]
	if !waiting {
		return
	}
	select {
	case replies <- reply:
	default:
		close(replies)
		delete(s.calls, reply.GetId())
	}
}

// hostTime returns the least that the host's clock can show.
func (s *session) hostTime() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clock.earliest(steadyNow())
}

// call is one request in a session.
type call struct {
	session *session
	request *qmeshv1.Call
	replies chan *qmeshv1.Reply
}

// start queues a request. After an error the host is sure not to have seen it.
func (s *session) start(request *qmeshv1.Call, unread int) (call, error) {
	// A call that cannot be sent would end the stream for every agent.
	switch encoded, err := proto.Marshal(request); {
	case err != nil:
		return call{}, connect.NewWireError(connect.CodeInvalidArgument, err)
	case len(encoded) > maxCallBytes:
		return call{}, connect.NewWireError(connect.CodeInvalidArgument, fmt.Errorf("the call has %d bytes, and the limit is %d", len(encoded), maxCallBytes))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return call{}, context.Cause(s.life)
	}
	if len(s.unsent) >= maxUnsent {
		return call{}, connect.NewError(connect.CodeUnavailable, errors.New("the host is not reading its calls"))
	}
	s.lastID++
	request.Id = s.lastID
	c := call{s, request, make(chan *qmeshv1.Reply, unread)}
	s.calls[request.Id] = c.replies
	s.queue(request)
	return c, nil
}

func (s *session) queue(request *qmeshv1.Call) {
	s.unsent = append(s.unsent, request)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// next waits for a reply, and turns a failure into an error.
func (c call) next(ctx context.Context) (*qmeshv1.Reply, error) {
	var reply *qmeshv1.Reply
	select {
	case reply = <-c.replies:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-c.session.life.Done():
		if len(c.replies) == 0 {
			return nil, context.Cause(c.session.life)
		}
		reply = <-c.replies
	}
	if reply == nil {
		return nil, errBehind
	}
	if f := reply.GetFailure(); f != nil {
		return nil, connect.NewWireError(connect.Code(f.GetCode()), errors.New(f.GetMessage()))
	}
	return reply, nil
}

func (c call) close() {
	s := c.session
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.calls, c.request.GetId())
	if c.request.GetVote() == nil {
		s.queue(&qmeshv1.Call{Id: c.request.GetId(), Request: &qmeshv1.Call_Cancel{Cancel: true}})
	}
}
