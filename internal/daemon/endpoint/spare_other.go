//go:build !linux

package endpoint

import (
	"context"
	"net"
)

func (Endpoint) dialSpare(context.Context, *net.Dialer) net.Conn { return nil }
