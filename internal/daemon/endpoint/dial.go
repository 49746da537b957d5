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
	return e.DialWith(ctx, new(net.Dialer))
}

// DialWith is Dial with a socket's settings.
func (e Endpoint) DialWith(ctx context.Context, dialer *net.Dialer) (net.Conn, error) {
	if dial := e.InProcess(); dial != nil {
		return dial()
	}
	conn, err := dialer.DialContext(ctx, e.Network, e.Address)
	if err != nil {
		if spare := e.dialSpare(ctx, dialer); spare != nil {
			return spare, nil
		}
	}
	return conn, err
}

// InProcess returns the function that ServeInProcess was given, or nil.
func (e Endpoint) InProcess() func() (net.Conn, error) {
	stored, _ := inProcess.Load(e)
	dial, _ := stored.(func() (net.Conn, error))
	return dial
}

// ServeInProcess has Dial call dial, until withdraw is called. It lets every client in a test reach
// a host that runs on a fake clock, which a goroutine that waits for a real socket would hold still.
func (e Endpoint) ServeInProcess(dial func() (net.Conn, error)) (withdraw func()) {
	inProcess.Store(e, dial)
	return func() { inProcess.Delete(e) }
}
