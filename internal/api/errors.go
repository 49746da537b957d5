package api

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

var (
	// errGone ends a call whose caller has left, or whose incarnation is over.
	errGone = connect.NewError(connect.CodeUnavailable, errors.New("the host is stopping or restarting"))
	// errResume ends a follow that is to be made again from its last cursor.
	errResume = connect.NewError(connect.CodeAborted, errors.New("follow again from the last cursor"))
)

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}
