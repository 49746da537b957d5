package field

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// relays trip at a message on trip/N, and report on open/N each second.
type relays [500]atomic.Int32

func (r *relays) attend(t *testing.T, address string) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	trip := func(m paho.PublishReceived) (bool, error) {
		r[tooltest.Must(strconv.Atoi(strings.TrimPrefix(m.Packet.Topic, "trip/")))].Store(1)
		return true, nil
	}
	client := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(conn), OnPublishReceived: []func(paho.PublishReceived) (bool, error){trip}})
	if _, err = client.Connect(t.Context(), &paho.Connect{ClientID: "relays", CleanStart: true}); err == nil {
		_, err = client.Subscribe(t.Context(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: "trip/+", QoS: 1}}})
	}
	for err == nil && field.Sleep(t.Context(), time.Second) {
		for i := 0; i < len(r) && err == nil; i++ {
			_, err = client.Publish(t.Context(), &paho.Publish{Topic: fmt.Sprint("open/", i), Payload: fmt.Append(nil, r[i].Load())})
		}
	}
}

func (r *relays) open() (count int) {
	for i := range r {
		count += int(r[i].Load())
	}
	return count
}

// longLine reaches an address at a round trip of 600 ms. reset ends its newest connection.
func longLine(t *testing.T, ip, to string) (address string, reset func()) {
	listener := tooltest.Must(net.Listen("tcp", tooltest.Must(rtu.FreeAddress(ip)))).(*net.TCPListener)
	t.Cleanup(func() { _ = listener.Close() })
	var newest atomic.Pointer[net.TCPConn]
	go func() {
		for near, err := listener.AcceptTCP(); err == nil; near, err = listener.AcceptTCP() {
			newest.Store(near)
			if far, err := net.Dial("tcp", to); err == nil {
				rtu.Join(near, far, 600*time.Millisecond)
			} else {
				_ = near.Close()
			}
		}
	}()
	return listener.Addr().String(), func() { _, _ = newest.Load().SetLinger(0), newest.Load().Close() }
}

func TestAllRelaysBehindADistantMosquittoTripAfterAResetOrRestartJustBeforeTheSag(t *testing.T) {
	t.Parallel()
	tooltest.Slow(t)
	for _, fault := range []string{"reset", "broker", "gateway"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			mesh, site := newAlone(t).mesh, new(relays)
			b, meter := startBroker(t, mesh.IP, ""), newStation(t, mesh, 50_000, 0)
			go func() {
				for field.Sleep(t.Context(), 500*time.Millisecond) {
					site.attend(t, b.address)
				}
			}()
			address, reset := longLine(t, mesh.IP, b.address)
			tables, rows := meter.tables()+fmt.Sprintf("device.broker = { protocol = 'mqtt', address = %q }\n", address), ""
			for i := range site {
				tables += fmt.Sprintf("point.p%d = { device = 'broker', at = 'open/%[1]d' }\n"+
					"breaker.k%[1]d = { device = 'broker', trip = { at = 'trip/%[1]d', value = 1 }, position = { point = 'p%[1]d', open = 1, closed = 0 } }\n", i)
				rows += fmt.Sprintf("{ breaker = 'k%d', when = 'shed' },", i)
			}
			start := configure(t, mesh, "a", tables+`question.shed = { point = "frequency", options = ["shed", "hold"], otherwise = "hold",`+
				` vote = [{ below = 49.5, choose = "shed" }], propose = { below = 49.5 }, open = [`+rows+`] }`)
			gateway := start()
			for i := range site {
				gateway.Await(fmt.Sprintf("point=p%d value=0", i))
			}
			switch fault {
			case "reset":
				reset()
			case "broker":
				b.Kill()
				b.start()
			case "gateway":
				gateway.Kill()
				start()
			}
			meter.millihertz.Store(49_000)
			began := time.Now()
			for seconds := 0; seconds < 100 && site.open() < len(site); seconds++ {
				tooltest.LetRun(time.Second)
			}
			t.Logf("%d relays are open after %v", site.open(), time.Since(began))
			if site.open() < len(site) || (tooltest.Idle() && time.Since(began) > 30*time.Second) {
				t.Fail()
			}
		})
	}
}
