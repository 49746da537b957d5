package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

var (
	// errGone ends a call whose caller has left, or whose incarnation is over.
	errGone = connect.NewError(connect.CodeUnavailable, errors.New("the host is stopping or restarting"))
	// errResume ends a follow that is to be made again from its last cursor.
	errResume = connect.NewError(connect.CodeAborted, follow.ErrResume)
)

// namesDeadline tells a caller whose own deadline has ended its call. Only a Receive gets the
// code for that: programs take any other than unavailable to mean that their call had no effect.
var namesDeadline = afterEachCall(func(ctx context.Context, call connect.Spec, _ http.Header, err error) error {
	if !errors.Is(err, errGone) || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return err
	}
	code := connect.CodeUnavailable
	if call.Procedure == qmeshv1connect.MailServiceReceiveProcedure {
		code = connect.CodeDeadlineExceeded
	}
	return refuse(code, "the caller's own deadline has passed")
})

// afterEachCall is an interceptor that is given the error of each call, streams included, and returns the one to send.
type afterEachCall func(ctx context.Context, call connect.Spec, header http.Header, err error) error

func (after afterEachCall) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, r)
		return response, after(ctx, r.Spec(), r.Header(), err)
	}
}

func (after afterEachCall) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return after(ctx, stream.Spec(), stream.RequestHeader(), next(ctx, stream))
	}
}

func (afterEachCall) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// coded gives the round core's refusal its status code.
func coded(err error) error {
	switch {
	case errors.Is(err, tally.ErrInvalid):
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, round.ErrIDInUse) && !errors.Is(err, round.ErrIDPruned):
		return connect.NewError(connect.CodeAlreadyExists, err)
	case errors.Is(err, history.ErrTooManyLookups), errors.Is(err, round.ErrAwaitsReferees):
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewError(connect.CodeFailedPrecondition, err)
}
