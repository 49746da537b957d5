package agents

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	// longPoll is how long a plain call asks its host to wait for something to give.
	longPoll = 2 * time.Second
	// retryGap is the pause after a plain call that failed.
	retryGap = 100 * time.Millisecond
)

// plainService returns a client that posts JSON over HTTP/1.1, as curl does, with nothing of the Go library.
func plainService[T any](h *host, agent int, build func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	bearer := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+h.Agents[agent].Credential)
			return next(ctx, request)
		}
	})
	return build(h.plain, "https://"+h.API, connect.WithProtoJSON(), connect.WithInterceptors(bearer))
}

// call makes one plain call. Its answer is nil after an error.
func call[Request, Answer any](ctx context.Context, method func(context.Context, *connect.Request[Request]) (*connect.Response[Answer], error), request *Request) (*Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	reply, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

// poll plays an agent that polls for motions, and votes with no digest.
func (l *Load) poll(h *host) {
	service := plainService(h, plainAgent, qmeshv1connect.NewAgentServiceClient)
	dice := l.site.Dice("vote", h.index, plainAgent)
	for cursor := ""; l.listening.Err() == nil; {
		events, err := call(l.listening, service.Poll, &qmeshv1.FollowRequest{Motions: true, Cursor: cursor, WaitMs: uint32(longPoll.Milliseconds())})
		if err != nil {
			sleep(l.listening, retryGap)
			continue
		}
		cursor = events.Cursor
		for _, m := range events.Motions {
			if h.Honest() {
				l.note(func(r *record.Record) { r.Polled = append(r.Polled, l.shown(h, m)) })
			}
			l.answer(h, plainAgent, m, dice, func(option string) (*client.VoteReply, error) {
				return call(l.listening, service.Vote, &qmeshv1.VoteRequest{Authority: m.Authority, Slot: m.Slot, Option: option, Abstain: option == "", AsAmount: m.Ordered})
			})
		}
	}
}
