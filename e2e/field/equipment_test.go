package field

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// broker is a mosquitto that keeps nothing when it is killed.
type broker struct {
	*harness.Process
	t                 *testing.T
	address, settings string
}

func startBroker(t *testing.T, ip, more string) *broker {
	need(t, "/usr/sbin/mosquitto")
	b := &broker{t: t, address: tooltest.Must(rtu.FreeAddress(ip)), settings: filepath.Join(t.TempDir(), "mosquitto.conf")}
	_, port, _ := net.SplitHostPort(b.address)
	tooltest.Must(0, os.WriteFile(b.settings, fmt.Appendf(nil, "user %s\nlistener %s %s\nallow_anonymous true\n%s\n", tooltest.Must(user.Current()).Username, port, ip, more), 0o600))
	b.start()
	awaitPort(t, b.address)
	return b
}

func (b *broker) start() {
	b.Process = harness.Start(b.t, nil, "/usr/sbin/mosquitto", "-c", b.settings)
}

// subscriber is a device with a lasting session, which notes the numbers that it is sent on a topic.
type subscriber struct {
	address, topic string

	mu      sync.Mutex
	history []rtu.Change
}

// attend stays subscribed until ctx or the connection ends.
func (s *subscriber) attend(ctx context.Context, subscribed func()) {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	client := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(conn), OnPublishReceived: []func(paho.PublishReceived) (bool, error){s.receive}})
	_, err = client.Connect(ctx, &paho.Connect{ClientID: s.topic, Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(3600))}})
	if err == nil {
		_, err = client.Subscribe(ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: s.topic, QoS: 1}}})
	}
	if err == nil {
		subscribed()
		select {
		case <-ctx.Done():
			_ = client.Disconnect(&paho.Disconnect{})
		case <-client.Done():
		}
	}
}

func (s *subscriber) receive(m paho.PublishReceived) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	value := uint16(tooltest.Must(strconv.Atoi(string(m.Packet.Payload))))
	// The broker marks what it sends again because this device left before it had answered.
	if !m.Packet.Duplicate() || !slices.ContainsFunc(s.history, func(c rtu.Change) bool { return c.Value == value }) {
		s.history = append(s.history, rtu.Change{Arrived: time.Now(), Done: time.Now(), Value: value})
	}
	return true, nil
}

func (s *subscriber) History() []rtu.Change {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.history)
}

// line carries connections to an address, and can be cut as a link is: its packets vanish, and the sender's kernel keeps trying.
type line struct {
	address string

	mu      sync.Mutex
	sockets []syscall.Conn
}

func newLine(t *testing.T, ip, to string) *line {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener := tooltest.Must(config.Listen(t.Context(), "tcp", tooltest.Must(rtu.FreeAddress(ip)))).(*net.TCPListener)
	t.Cleanup(func() { _ = listener.Close() })
	l := &line{address: listener.Addr().String(), sockets: []syscall.Conn{listener}}
	go func() {
		for near, err := listener.AcceptTCP(); err == nil; near, err = listener.AcceptTCP() {
			far, err := net.Dial("tcp", to)
			if err != nil {
				_ = near.Close()
				continue
			}
			l.mu.Lock()
			l.sockets = append(l.sockets, near)
			l.mu.Unlock()
			for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
				go func() {
					_, _ = io.Copy(ends[0], ends[1])
					_ = ends[0].Close()
				}()
			}
		}
	}()
	return l
}

func (l *line) cut(cut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, socket := range l.sockets {
		rtu.Cut(socket, cut)
	}
}
