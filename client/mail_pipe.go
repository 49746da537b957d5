package client

import (
	"context"
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
)

const (
	// maxUpdate is well above the largest answer of a host: 2 MiB of deliveries, and its unread receipts.
	maxUpdate  = 64 << 20
	maxRefusal = 4 << 10
)

// openMailPipe connects to the host's Exchange. The connection closes when ctx ends.
func (c *Conn) openMailPipe(ctx context.Context, credential string) (*pipe.Pipe, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+pipe.MailPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {pipe.Protocol}}
	response, err := newBearer(c.upgrades, credential).Do(request)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	if conn, upgraded := response.Body.(io.ReadWriter); upgraded {
		return pipe.New(conn, conn, maxUpdate), nil
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxRefusal))
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if err = pipe.Refusal(text); connect.CodeOf(err) == connect.CodeResourceExhausted { // The agent's other calls or connections hold the room.
		err = connect.NewError(connect.CodeUnavailable, errors.New(err.Error()))
	}
	return nil, err
}
