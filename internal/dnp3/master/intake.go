package master

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// glance is how long the reader looks for more bytes before it says that there are none.
const glance = time.Millisecond

var errFlood = errors.New("the outstation does not stop sending")

// intake reads a socket, and can be asked to say when it has run dry. Its reader has then acted on every whole frame.
type intake struct {
	socket net.Conn
	// asked is closed at that moment.
	asked atomic.Pointer[chan struct{}]
}

func (in *intake) Read(b []byte) (int, error) {
	for {
		// The deadline is lifted first, since catchUp sets one after it has asked, to wake this read.
		_ = in.socket.SetReadDeadline(time.Time{}) // The read fails too.
		asked := in.asked.Load()
		if asked != nil {
			_ = in.socket.SetReadDeadline(time.Now().Add(glance)) // Likewise.
		}
		n, err := in.socket.Read(b)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		if asked != nil && in.asked.CompareAndSwap(asked, nil) {
			close(*asked)
		}
	}
}

// catchUp waits until all that has arrived has been acted on. A lockout's event may lie right behind the answer to a select.
func (c *connection) catchUp(limit time.Duration) error {
	dry := make(chan struct{})
	c.intake.asked.Store(&dry)
	if err := c.socket.SetReadDeadline(time.Now().Add(glance)); err != nil {
		return err
	}
	select {
	case <-dry:
		return nil
	case <-c.ended:
		return fmt.Errorf("the connection has ended: %w", c.why)
	case <-time.After(limit):
		return errFlood
	}
}
