//go:build !linux

package client

import (
	"context"
	"net"
	"syscall"
)

// limitRetransmission leaves data that is not acknowledged to the system's own limit.
func limitRetransmission(string, string, syscall.RawConn) error { return nil }

// awaitTurn has no queue to wait in.
func awaitTurn(context.Context, string) (net.Conn, error) { return nil, syscall.EAGAIN }
