package field

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field/mqtt"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// commander is a gateway's output, and the device that subscribes to it.
type commander struct {
	t      *testing.T
	output field.Output
	device *subscriber
}

func newCommander(t *testing.T, b *broker, through string) *commander {
	c := &commander{t: t, device: &subscriber{address: b.address, topic: "breaker"}}
	subscribed := make(chan struct{})
	go c.device.attend(t.Context(), func() { close(subscribed) })
	<-subscribed
	connection := tooltest.Must(mqtt.New(field.Settings{Protocol: "mqtt", Address: through}))
	c.output = tooltest.Must(connection.Output(field.Address{At: "breaker"}))
	go func() { _ = connection.Run(t.Context()) }() // It has no error to give.
	return c
}

// lose has something go wrong just before a command leaves, and returns when the gateway has given that command up.
func (c *commander) lose(value float64, fault func()) {
	hosttest.Eventually(c.t, "a command to leave", func() (left bool) {
		err := c.output.Write(c.t.Context(), field.Command{Value: value, Order: "lost", Expires: time.Now().Add(time.Minute), Sending: func(string) error {
			left = true
			fault()
			return nil
		}})
		if err == nil {
			c.t.Fatal("the command was answered")
		}
		return left
	})
}

// deliver returns once the device has a command.
func (c *commander) deliver(value float64) {
	hosttest.Eventually(c.t, "a command to arrive", func() bool {
		if history := c.device.History(); len(history) > 0 && history[len(history)-1].Value == uint16(value) {
			return true
		}
		_ = c.output.Write(c.t.Context(), field.Command{Value: value, Order: "newer", Expires: time.Now().Add(time.Minute)}) // The device shows what became of it.
		return false
	})
}

func (c *commander) wantNever(value uint16) {
	for _, change := range c.device.History() {
		if change.Value == value {
			c.t.Errorf("the device got a command that had been given up: %+v", c.device.History())
		}
	}
}

func ownLoopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}

func TestBrokerThatStallsJustBeforeACommandNeverDeliversIt(t *testing.T) {
	t.Parallel()
	b := startBroker(t, ownLoopback(), "")
	c := newCommander(t, b, b.address)
	c.lose(1, b.Pause)
	b.Signal(syscall.SIGCONT)
	c.deliver(2)
	c.wantNever(1)
}

// A tunnel or a proxy has taken the bytes of a command, and hands them on after the gateway has connected again.
func TestCommandThatIsHeldUpOnItsWayToTheBrokerNeverFollowsANewerOne(t *testing.T) {
	t.Parallel()
	ip := ownLoopback()
	b, listener := startBroker(t, ip, ""), tooltest.Must(net.Listen("tcp", tooltest.Must(rtu.FreeAddress(ip))))
	defer func() { _ = listener.Close() }()
	var newest atomic.Pointer[heldUp]
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far := &heldUp{to: tooltest.Must(net.Dial("tcp", b.address))}
			context.AfterFunc(t.Context(), func() { _, _ = near.Close(), far.to.Close() })
			newest.Store(far)
			go func() { _, _ = io.Copy(far, near) }()
			go func() { _, _ = io.Copy(near, far.to) }()
		}
	}()
	c := newCommander(t, b, listener.Addr().String())
	var old *heldUp
	c.lose(1, func() {
		old = newest.Load()
		old.hold()
	})
	c.deliver(2)
	old.handOn()
	c.deliver(3)
	c.wantNever(1)
}

// heldUp writes to a connection, or keeps the bytes for later.
type heldUp struct {
	to net.Conn

	mu   sync.Mutex
	kept []byte
}

func (h *heldUp) Write(data []byte) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.kept == nil {
		return h.to.Write(data)
	}
	h.kept = append(h.kept, data...)
	return len(data), nil
}

func (h *heldUp) hold() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.kept = []byte{}
}

// handOn returns when the other end has read all, or has hung up.
func (h *heldUp) handOn() {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, _ = h.to.Write(h.kept)
	_ = h.to.(*net.TCPConn).CloseWrite()
	_, _ = io.Copy(io.Discard, h.to)
}
