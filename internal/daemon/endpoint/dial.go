package endpoint

import (
	"context"
	"net"
	"sync"
)

// inProcess holds the function that connects to each endpoint which has no socket.
var inProcess sync.Map

// Dial connects to the endpoint.
func (e Endpoint) Dial(ctx context.Context) (net.Conn, error) {
	if dial, found := inProcess.Load(e); found {
		return dial.(func() (net.Conn, error))()
	}
	return new(net.Dialer).DialContext(ctx, e.Network, e.Address)
}

// ServeInProcess has Dial call dial, until withdraw is called. It lets every client in a test reach
// a host that runs on a fake clock, which a goroutine that waits for a real socket would hold still.
func (e Endpoint) ServeInProcess(dial func() (net.Conn, error)) (withdraw func()) {
	inProcess.Store(e, dial)
	return func() { inProcess.Delete(e) }
}
