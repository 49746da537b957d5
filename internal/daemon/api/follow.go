package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	maxWait = time.Minute
	// maxUnsent is how many batches wait for a stream before it goes back to its cursor.
	maxUnsent = 16
)

// follow passes batches of events to visit, until ctx ends or visit returns an error.
func (s *Server) follow(ctx context.Context, interest *qmeshv1.FollowRequest, unchecked bool, visit func(*qmeshv1.Events) error) error {
	batches := make(chan *qmeshv1.Events, maxUnsent)
	var ended error
	who := &follower{
		who: callerOf(ctx), interest: interest, conn: connectionOf(ctx), unchecked: unchecked,
		deliver: func(events *qmeshv1.Events) bool {
			select {
			case batches <- events:
				return true
			default:
				return false
			}
		},
		end: func(err error) {
			ended = err
			close(batches)
		},
	}
	s.post(ctx, func(*node.Node) { s.feed.attach(who) })
	defer s.loop.Do(func(*node.Node) { s.feed.detach(who) })
	for {
		select {
		case <-ctx.Done():
			return errGone
		case events, open := <-batches:
			if !open {
				return ended
			}
			if err := visit(events); err != nil {
				return err
			}
		}
	}
}

// followOn is follow, and resumes from the cursor for as long as that is wanted.
func (s *Server) followOn(ctx context.Context, r *connect.Request[qmeshv1.FollowRequest], unchecked bool, wanted func() bool, visit func(*qmeshv1.Events) error) error {
	for {
		cursor := r.Msg.GetCursor()
		err := s.follow(ctx, r.Msg, unchecked, func(events *qmeshv1.Events) error {
			cursor = events.GetCursor()
			return visit(events)
		})
		if !errors.Is(err, errResume) || !wanted() {
			return err
		}
		if _, err := s.identify(connectionOf(ctx), bearer(r.Header()), anyRole); err != nil {
			return err
		}
		r.Msg.Cursor = cursor
	}
}

func (s agentService) Follow(ctx context.Context, r *connect.Request[qmeshv1.FollowRequest], stream *connect.ServerStream[qmeshv1.Events]) error {
	return s.followOn(ctx, r, beyondPings(ctx, r.Header()), func() bool { return true }, stream.Send)
}

func (s agentService) Poll(ctx context.Context, r *connect.Request[qmeshv1.FollowRequest]) (*connect.Response[qmeshv1.Events], error) {
	wait := time.Duration(r.Msg.GetWaitMs()) * time.Millisecond
	if wait > maxWait {
		return nil, refuse(connect.CodeInvalidArgument, "waitMs is at most %d", maxWait.Milliseconds())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answer *qmeshv1.Events
	var timer *time.Timer
	err := s.followOn(ctx, r, false, func() bool { return answer == nil }, func(events *qmeshv1.Events) error {
		answer = events
		if wait == 0 || len(events.GetMotions())+len(events.GetResults())+len(events.GetAlarms()) > 0 {
			return errResume
		}
		timer = time.AfterFunc(wait, cancel) // Only the first batch can be empty.
		return nil
	})
	if timer != nil {
		timer.Stop()
	}
	if answer == nil {
		return nil, err
	}
	return connect.NewResponse(answer), nil
}
