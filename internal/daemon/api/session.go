package api

import (
	"context"
	"errors"
	"io"
	"sync"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// maxCalls bounds the calls in one batch, and those that a session has running.
	maxCalls = 4096
	// maxReplies is how many may wait to be written. Past it follows go back to their cursors, and no more calls are read.
	maxReplies = 4096
)

// session is one stream that carries the calls of many agents.
type session struct {
	server *Server
	// running holds the function that cancels each follow and each waiting proposal. It belongs to the loop.
	running map[uint64]func()

	wake, written chan struct{}

	mu      sync.Mutex
	replies []*qmeshv1.Reply
}

type sessionStream = connect.BidiStream[qmeshv1.Calls, qmeshv1.Replies]

func (s agentService) Session(ctx context.Context, stream *sessionStream) error {
	session := &session{server: s.Server, running: map[uint64]func(){}, wake: make(chan struct{}, 1), written: make(chan struct{}, 1)}
	defer s.loop.Do(func(*node.Node) {
		for _, cancel := range session.running {
			cancel()
		}
	})
	ctx, cancel := context.WithCancel(ctx)
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		session.write(ctx, stream)
	})
	defer writer.Wait()
	defer cancel()
	return session.read(ctx, stream)
}

// read gives the loop one batch at a time, so a session has at most one event waiting there.
func (s *session) read(ctx context.Context, stream *sessionStream) error {
	for {
		batch, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if n := len(batch.GetCalls()); n > maxCalls {
			return refuse(connect.CodeInvalidArgument, "a batch holds at most %d calls, not %d", maxCalls, n)
		}
		err = s.server.do(ctx, func(n *node.Node) error {
			for _, call := range batch.GetCalls() {
				s.handle(n, call)
			}
			return nil
		})
		for err == nil && s.full() {
			select {
			case <-s.written:
			case <-ctx.Done():
				err = errGone
			}
		}
		if err != nil {
			return err
		}
	}
}

// write begins with an empty batch, and ends with what is left when the calls have ended.
func (s *session) write(ctx context.Context, stream *sessionStream) {
	var replies []*qmeshv1.Reply
	for stream.Send(&qmeshv1.Replies{Replies: replies}) == nil {
		signal(s.written)
		for replies = nil; replies == nil; {
			select {
			case <-s.wake:
			case <-ctx.Done():
			}
			if replies = s.take(); replies == nil && ctx.Err() != nil {
				return
			}
		}
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *session) take() (replies []*qmeshv1.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	replies, s.replies = s.replies, nil
	return replies
}

func (s *session) full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.replies) >= maxReplies
}

func (s *session) reply(reply *qmeshv1.Reply) {
	s.mu.Lock()
	s.replies = append(s.replies, reply)
	s.mu.Unlock()
	signal(s.wake)
}

func (s *session) fail(id uint64, err error) {
	failure := &qmeshv1.Failure{Code: uint32(connect.CodeOf(err))}
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		failure.Message = validText(coded.Message())
	}
	s.reply(&qmeshv1.Reply{Id: id, Response: &qmeshv1.Reply_Failure{Failure: failure}})
}

func (s *session) handle(n *node.Node, call *qmeshv1.Call) {
	id := call.GetId()
	if cancel := s.running[id]; cancel != nil {
		cancel()
		delete(s.running, id)
	}
	if call.GetCancel() {
		return
	}
	allowed := agentRole
	if call.GetFollow() != nil {
		allowed = anyRole
	}
	who, err := s.server.identify(call.GetCredential(), allowed)
	switch {
	case err != nil:
		s.fail(id, err)
	case call.GetVote() != nil:
		s.reply(&qmeshv1.Reply{Id: id, Response: &qmeshv1.Reply_Vote{Vote: s.server.vote(n, who, call.GetVote())}})
	case len(s.running) >= maxCalls:
		s.fail(id, refuse(connect.CodeResourceExhausted, "a session may have %d follows and proposals running", maxCalls))
	case call.GetFollow() != nil:
		s.follow(id, who, call.GetFollow())
	case call.GetPropose() != nil:
		s.propose(n, id, who, call.GetPropose())
	default:
		s.fail(id, refuse(connect.CodeUnimplemented, "the call holds no request that this host knows"))
	}
}

func (s *session) follow(id uint64, who caller, interest *qmeshv1.FollowRequest) {
	f := &follower{
		who: who, interest: interest,
		deliver: func(events *qmeshv1.Events) bool {
			if s.full() {
				return false
			}
			s.reply(&qmeshv1.Reply{Id: id, Response: &qmeshv1.Reply_Events{Events: events}})
			return true
		},
		end: func(err error) {
			delete(s.running, id)
			s.fail(id, err)
		},
	}
	s.running[id] = func() { s.server.feed.detach(f) }
	s.server.feed.attach(f)
}

func (s *session) propose(n *node.Node, id uint64, who caller, request *qmeshv1.ProposeRequest) {
	p := &proposal{who: who, request: request, done: func(opened *qmeshv1.ProposeResponse, err error) {
		if delete(s.running, id); err != nil {
			s.fail(id, err)
			return
		}
		s.reply(&qmeshv1.Reply{Id: id, Response: &qmeshv1.Reply_Propose{Propose: opened}})
	}}
	s.running[id] = p.cancel
	s.server.submit(n, p)
}
