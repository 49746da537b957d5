package mqtt

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// slowToClose refuses a second Close at once, as a socket does.
type slowToClose struct {
	net.Conn
	begun, reset atomic.Bool
	meanwhile    func()
}

func (c *slowToClose) Close() error {
	if c.begun.Swap(true) {
		return net.ErrClosed
	}
	c.meanwhile()
	for range 1000 {
		runtime.Gosched()
	}
	c.reset.Store(true)
	return nil
}

func TestNobodyGivesASessionUpBeforeItsConnectionIsReset(t *testing.T) {
	socket := new(slowToClose)
	s := &session{socket: socket}
	s.life, s.stop = context.WithCancelCause(t.Context())
	var second sync.WaitGroup
	socket.meanwhile = func() {
		runs := make(chan struct{})
		second.Go(func() {
			close(runs)
			if s.end(errSilent); !socket.reset.Load() {
				t.Error("the connection is not reset yet")
			}
		})
		<-runs
	}
	s.end(errSilent)
	second.Wait()
}
