package api

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

var (
	// errGone ends a call whose caller has left, or whose incarnation is over.
	errGone = connect.NewError(connect.CodeUnavailable, errors.New("the host is stopping or restarting"))
	// errResume ends a follow that is to be made again from its last cursor.
	errResume = connect.NewError(connect.CodeAborted, follow.ErrResume)
)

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
