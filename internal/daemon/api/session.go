package api

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// maxCalls bounds the calls in one batch, and those that a session has running.
	maxCalls = 4096
	// sliceTime is how long one batch holds the loop before other work gets a turn.
	sliceTime = 500 * time.Microsecond

	// A session is full with maxReplies waiting to be written, or with over ownReplyBytes while all of its opener's
	// have over maxHeldBytes. Its follows then go back to their cursors, and no more of its calls are handled.
	maxReplies    = 4096
	ownReplyBytes = 64 << 10
	// writeBytes is about the most that one batch of replies holds.
	writeBytes = 256 << 10
)

var errManyCalls = refuse(connect.CodeInvalidArgument, "a batch holds at most %d calls", maxCalls)

// session is one stream that carries the calls of many agents. It is charged to the credential that opened it.
type session struct {
	// unchecked says that no ping reaches its agent.
	unchecked bool
	server    *Server
	call
	share *share
	// running holds the function that cancels each follow and each waiting proposal. It belongs to the loop.
	running map[uint64]func()

	wake, written chan struct{}

	mu      sync.Mutex
	replies []sizedReply
	unsent  int // Bytes.
}

type sizedReply struct {
	*qmeshv1.Reply
	size int
}

type sessionStream = connect.BidiStream[qmeshv1.Calls, qmeshv1.Replies]

func (s agentService) Session(ctx context.Context, stream *sessionStream) error {
	share := callerOf(ctx).share
	if err := share.take(sessions, 1); err != nil {
		return err
	}
	session := &session{call: callOf(ctx), server: s.Server, share: share, running: map[uint64]func(){}, wake: make(chan struct{}, 1), written: make(chan struct{}, 1)}
	session.unchecked = beyondPings(ctx, stream.RequestHeader())
	defer s.loop.Do(func(*node.Node) { session.end() })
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

func (s *session) end() {
	for _, cancel := range s.running {
		cancel()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.share.adjust(unsentBytes, -s.unsent)
	s.share.adjust(sessions, -1)
}

func (s *session) read(ctx context.Context, stream *sessionStream) error {
	for {
		batch, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		calls := batch.GetCalls()
		if len(calls) > maxCalls {
			return errManyCalls
		}
		s.share.charge(time.Duration(len(calls)) * callPrice)
		for len(calls) > 0 {
			calls, err = s.handleSome(ctx, calls)
			if err != nil {
				return err
			}
		}
	}
}

// handleSome gives the loop one slice of a batch, once there is room for replies, and returns the calls that are left.
func (s *session) handleSome(ctx context.Context, calls []*qmeshv1.Call) ([]*qmeshv1.Call, error) {
	for s.full() {
		select {
		case <-s.written:
		case <-ctx.Done():
			return nil, errGone
		}
	}
	return onLoop(ctx, s.server, func(n *node.Node) ([]*qmeshv1.Call, error) {
		if ctx.Err() != nil {
			return nil, errGone
		}
		for began := time.Now(); len(calls) > 0 && time.Since(began) < sliceTime && !s.full(); calls = calls[1:] {
			s.handle(n, calls[0])
		}
		return calls, nil
	})
}

// write begins with an empty batch, and ends with what is left when the calls have ended.
func (s *session) write(ctx context.Context, stream *sessionStream) {
	var replies []*qmeshv1.Reply
	for stream.Send(&qmeshv1.Replies{Replies: replies, ClockMs: mailbox.Clock(s.server.now())}) == nil {
		replies = s.take()
		for len(replies) == 0 && ctx.Err() == nil {
			select {
			case <-s.wake:
			case <-ctx.Done():
			}
			replies = s.take()
		}
		if len(replies) == 0 {
			return
		}
		signal(s.written)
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
	size := 0
	for len(replies) < len(s.replies) && size < writeBytes {
		next := s.replies[len(replies)]
		replies, size = append(replies, next.Reply), size+next.size
	}
	s.replies, s.unsent = slices.Delete(s.replies, 0, len(replies)), s.unsent-size
	s.share.adjust(unsentBytes, -size)
	return replies
}

func (s *session) full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.replies) >= maxReplies || (s.unsent > ownReplyBytes && s.share.adjust(unsentBytes, 0) > maxHeldBytes)
}

func (s *session) reply(reply *qmeshv1.Reply) {
	size := proto.Size(reply)
	s.mu.Lock()
	s.replies, s.unsent = append(s.replies, sizedReply{reply, size}), s.unsent+size
	s.share.adjust(unsentBytes, size)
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
	who, err := s.server.identify(s.conn, call.GetCredential(), allowed)
	switch {
	case err != nil:
		s.fail(id, err)
	case call.GetFollow() == nil && !n.Escrow.Sure():
		s.fail(id, errUnsure())
	case call.GetVote() != nil:
		s.reply(&qmeshv1.Reply{Id: id, Response: &qmeshv1.Reply_Vote{Vote: s.server.vote(n, who, call.GetVote())}})
	case len(s.running) >= maxCalls:
		s.fail(id, refuse(connect.CodeResourceExhausted, "a session may have %d follows and proposals running", maxCalls))
	case call.GetFollow() != nil:
		s.follow(id, who, call.GetFollow())
	case call.GetPropose() != nil:
		s.propose(n, id, who, call)
	default:
		s.fail(id, refuse(connect.CodeUnimplemented, "the call holds no request that this host knows"))
	}
}

func (s *session) follow(id uint64, who caller, interest *qmeshv1.FollowRequest) {
	// A follow keeps its request after the batch is done with.
	weight := proto.Size(interest) + len(interest.GetAuthorities())*entryWeight
	if weight <= smallWeight {
		weight = 0
	} else if err := who.share.take(decodedBytes, weight); err != nil {
		s.fail(id, err)
		return
	}
	release := sync.OnceFunc(func() { who.share.adjust(decodedBytes, -weight) })
	f := &follower{
		who: who, interest: interest, conn: s.conn, unchecked: s.unchecked,
		deliver: func(events *qmeshv1.Events) bool {
			if s.full() {
				return false
			}
			s.reply(&qmeshv1.Reply{Id: id, Response: &qmeshv1.Reply_Events{Events: events}})
			return true
		},
		end: func(err error) {
			release()
			delete(s.running, id)
			s.fail(id, err)
		},
	}
	s.running[id] = func() {
		release()
		s.server.feed.detach(f)
	}
	s.server.feed.attach(f)
}

func (s *session) propose(n *node.Node, id uint64, who caller, call *qmeshv1.Call) {
	token := call.GetCredential()
	done := func(opened *qmeshv1.ProposeResponse, err error) {
		delete(s.running, id)
		if err != nil {
			s.server.logDenial(s.conn, who, token, err)
			s.fail(id, err)
			return
		}
		s.reply(&qmeshv1.Reply{Id: id, Response: &qmeshv1.Reply_Propose{Propose: opened}})
	}
	p := &proposal{call: s.call, who: who}
	now := n.Env.Now()
	p.agent, p.Patient, p.made = who.agent, call.GetKeepWaiting(), madeBy(call.GetWrittenMs(), now)
	age := mailbox.Since(call.GetWrittenMs(), now)
	p.FirstTriedAgo = time.Duration(min(call.GetFirstTriedAgoMs(), math.MaxUint32)) * time.Millisecond
	if wait := call.GetGiveUpMs(); wait > 0 {
		p.Until = max(now-age+time.Duration(wait)*time.Millisecond, 1)
	}
	if age > intake.StallGap { // It has waited to be read, so its cancel may be right behind it.
		p.NotBefore = now + intake.StallGap
	}
	s.running[id] = p.Cancel
	s.server.submit(n, p, call.GetPropose(), done)
}
