package field

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// order has the other hosts' agents order "shed", and returns the tally.
func (a *alone) order(question string, validFor time.Duration) *client.Result {
	a.asked++
	return hosttest.WinAtLast(a.t, a.proposer, &client.Proposal{
		Authority: "main", Id: fmt.Sprint("test-", a.asked, "-"), Body: []byte(question), Options: []string{"shed", "hold"}, ValidForMs: uint32(validFor.Milliseconds()),
	})
}

// opens returns a question that opens a station's breaker.
func opens(question string, coil int) string {
	return breaker(coil) + fmt.Sprintf(`question.%s = { options = ["shed", "hold"], otherwise = "hold", open = [{ breaker = "%d", when = "shed" }] }`+"\n", question, coil)
}

// obeys returns a question with a row of version 4.
func obeys(question, place string) string {
	return fmt.Sprintf(`question.%s = { options = ["shed", "hold"], otherwise = "hold", write = [{ %s, when = "shed", value = 1 }] }`+"\n", question, place)
}

func awaitMetric(t *testing.T, address, want string) {
	t.Helper()
	hosttest.Eventually(t, "the metric "+want, func() bool {
		response, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			return false
		}
		defer func() { _ = response.Body.Close() }()
		text, _ := io.ReadAll(response.Body) // It is read again.
		return strings.Contains(string(text), want)
	})
}

func TestTakenPortsStopNoOrderAndOneThatWasMissedWhileDownIsNamed(t *testing.T) {
	t.Parallel()
	g := newAlone(t)
	s, scada, metrics := newStation(t, g.mesh, 50_000, 0), tooltest.Must(rtu.FreeAddress(g.mesh.IP)), tooltest.Must(rtu.FreeAddress(g.mesh.IP))
	taken := []net.Listener{tooltest.Must(net.Listen("tcp", scada)), tooltest.Must(net.Listen("tcp", metrics))}
	missed := g.order("early", time.Second)
	time.Sleep(time.Until(missed.GetExpires().AsTime()))
	g.start(s.tables() + obeys("early", `device = "rtu", at = "coil 0"`) + obeys("late", `device = "rtu", at = "coil 1"`) + fmt.Sprintf(`
		device.scada = { protocol = "modbus-server", address = %q }
		health.missed = { device = "scada", at = "input 0", type = "uint16" }
		metrics.address = %q
	`, scada, metrics))
	g.order("late", time.Minute)
	g.Await("output confirmed")
	g.Await("device scada cannot start")
	for _, listener := range taken {
		tooltest.Must(0, listener.Close())
	}
	awaitMetric(t, metrics, fmt.Sprintf(`qmesh_gateway_output_alarms{alarm="missed",at="coil 0",device="rtu",order=%q} 1`, missed.GetMotion().GetId()))
	awaitMetric(t, metrics, `qmesh_gateway_health{point="bad_outputs"} 1`)
	awaitPort(t, scada)
	if s.commandsTo(0) != 0 || s.commandsTo(1) != 1 {
		t.Errorf("the coils got %d and %d commands, want 0 and 1", s.commandsTo(0), s.commandsTo(1))
	}
}

func TestMQTTCommandExpiresWithItsOrderAndOneThatIsDeniedIsReported(t *testing.T) {
	t.Parallel()
	need(t, "mosquitto_sub")
	g, rights := newAlone(t), filepath.Join(t.TempDir(), "rights")
	tooltest.Must(0, os.WriteFile(rights, []byte("topic read denied\ntopic readwrite open/#\n"), 0o600))
	b := startBroker(t, g.mesh.IP, "acl_file "+rights)
	var tables string
	for name, place := range map[string]string{"denied": `at = "denied"`, "queued": `at = "open/queued"`, "json": `at = "open/json", payload = "json"`} {
		tables += obeys(name, `device = "broker", `+place)
	}
	g.start(fmt.Sprintf("device.broker = { protocol = 'mqtt', address = %q }\n", b.address) + tables + `point.meter = { device = "broker", at = "open/meter" }`)

	device := &subscriber{address: b.address, topic: "open/queued"}
	brief, leave := context.WithCancel(t.Context())
	device.attend(brief, leave)
	var queued *client.Result
	hosttest.Eventually(t, "a command in the broker's queue", func() bool { // On a slow machine so brief an order may come too late.
		if queued == nil || strings.Contains(g.Output(), fmt.Sprintf(`"order expired unfinished" authority=main slot=%d `, queued.GetSlot())) {
			queued = g.order("queued", 5*time.Second)
		}
		return strings.Contains(g.Output(), "order is unconfirmed")
	})

	g.order("denied", time.Minute)
	g.Await("The PUBLISH is not authorized")
	json := g.order("json", time.Minute)
	g.Await("no device subscribes")
	ip, port, _ := net.SplitHostPort(b.address)
	left := time.Until(json.GetExpires().AsTime())
	life, payload, _ := strings.Cut(harness.Start(t, nil, "mosquitto_sub", "-h", ip, "-p", port, "-V", "5", "-C", "1", "-F", "%E %p", "-t", "open/json").Want(0), " ")
	want := fmt.Sprintf(`{"value":1,"order":%q,"expires":"%s`, json.GetMotion().GetId(), json.GetExpires().AsTime().Format("2006-01-02T15:04:05"))
	// A broker keeps a message until the end of its last second.
	if !strings.HasPrefix(payload, want) || tooltest.Must(time.ParseDuration(life+"s"))+time.Second > left {
		t.Errorf("with %v left, the device got %s to live for %s s", left, payload, life)
	}

	// This is what a bridge does when it connects again.
	harness.Start(t, nil, "mosquitto_pub", "-h", ip, "-p", port, "-q", "1", "-r", "-t", "open/meter", "-m", "49").Want(0)
	g.Await("only a retained value")

	// The device comes back after the expiry. What it is sent next shows that nothing lay in its queue.
	time.Sleep(time.Until(queued.GetExpires().AsTime()))
	var subscribed sync.WaitGroup
	subscribed.Add(1)
	go device.attend(t.Context(), subscribed.Done)
	subscribed.Wait()
	harness.Start(t, nil, "mosquitto_pub", "-h", ip, "-p", port, "-q", "1", "-t", "open/queued", "-m", "7").Want(0)
	hosttest.Eventually(t, "a message", func() bool { return len(device.History()) > 0 })
	if first := device.History()[0].Value; first != 7 || strings.Contains(g.Output(), `at=denied value=1`+"\n") {
		t.Errorf("the device first got %d, and the gateway says:\n%s", first, g.Output())
	}
}

func TestMQTTCommandArrivesWhateverItsIdAndDoesNotConfirmItself(t *testing.T) {
	t.Parallel()
	g := newAlone(t)
	b := startBroker(t, g.mesh.IP, "")
	device, subscribed := &subscriber{address: b.address, topic: "breaker"}, make(chan struct{})
	go device.attend(t.Context(), func() { close(subscribed) })
	<-subscribed
	g.start(fmt.Sprintf(`
		device.broker = { protocol = "mqtt", address = %q }
		point.state = { device = "broker", at = "breaker", max_age = "1h" }
	`, b.address) + obeys("shed", `device = "broker", at = "breaker", confirm = "state"`))
	hosttest.WinAtLast(t, g.proposer, &client.Proposal{Authority: "main", Id: "test\r", Body: []byte("shed"), Options: []string{"shed", "hold"}, ValidForMs: 600_000})
	hosttest.Eventually(t, "the command", func() bool { return len(device.History()) > 0 })
	tooltest.LetRun(time.Second) // Its own command would have come back by now.
	g.Await("order is not in effect")
	if strings.Contains(g.Output(), "output confirmed") {
		t.Errorf("the device has said nothing, and the gateway says:\n%s", g.Output())
	}
}

func TestGatewaySwitchesThoughItsLogIsNotReadOrItsReaderHasGone(t *testing.T) {
	t.Parallel()
	g := newAlone(t)
	for coil, readerStays := range []bool{true, false} {
		s, question := newStation(t, g.mesh, 50_000, 0), fmt.Sprint("shed", coil)
		reader, writer, err := os.Pipe()
		tooltest.Must(0, err)
		if readerStays {
			defer func() { _ = reader.Close() }()
			tooltest.Must(0, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, _ = writer.Write(make([]byte, 4<<20)) // It ends when the pipe is full.
		} else {
			tooltest.Must(0, reader.Close())
		}
		gateway := exec.CommandContext(t.Context(), harness.Build(t, "cmd/qmesh-gateway"), "run", writeSettings(t, g.mesh, "a", s.tables()+opens(question, 0)))
		gateway.Stderr = writer
		tooltest.Must(0, errors.Join(gateway.Start(), writer.Close()))
		g.order(question, 10*time.Minute)
		hosttest.Eventually(t, "the breaker to open", func() bool { return s.commandsTo(0) > 0 })
		tooltest.Must(0, gateway.Process.Signal(syscall.SIGTERM))
		tooltest.Must(0, gateway.Wait())
	}
}

func TestBrokerThatHasStalledIsSentNoCommandToDeliverLate(t *testing.T) {
	t.Parallel()
	need(t, "mosquitto_pub")
	g := newAloneWith(t, "--deadline=3s") // The broker stalls until the order has expired, which should be brief.
	b := startBroker(t, g.mesh.IP, "")
	device, other := &subscriber{address: b.address, topic: "breaker"}, &subscriber{address: b.address, topic: "other"}
	for _, s := range []*subscriber{device, other} {
		subscribed := make(chan struct{})
		go s.attend(t.Context(), func() { close(subscribed) })
		<-subscribed
	}
	g.start(fmt.Sprintf("device.broker = { protocol = 'mqtt', address = %q }\n", b.address) + obeys("other", `device = "broker", at = "other"`) + obeys("shed", `device = "broker", at = "breaker"`))
	g.order("other", time.Minute)
	g.Await("order is unconfirmed")

	b.Pause()
	expires := g.order("shed", time.Second/2).GetExpires().AsTime()
	time.Sleep(time.Until(expires))
	b.Signal(syscall.SIGCONT)
	ip, port, _ := net.SplitHostPort(b.address)
	harness.Start(t, nil, "mosquitto_pub", "-h", ip, "-p", port, "-q", "1", "-t", "breaker", "-m", "7").Want(0)
	hosttest.Eventually(t, "a message", func() bool { return len(device.History()) > 0 })
	if first := device.History()[0]; first.Value != 7 {
		t.Errorf("the device got a command %v after its expiry", first.Arrived.Sub(expires))
	}
}

// Of seven, three ask for 30 MW, three for 60, and one is down.
// The gateways start during the sag, some perhaps after its first order.
func TestLowerBoundShedsWhatAllWhoVotedAskFor(t *testing.T) {
	t.Parallel()
	hosts := strings.Fields("a b c d e f")
	mesh := harness.New(t, "a-b b-c c-d d-e e-f f-g g-a a-d b-e c-f", "--period", "500ms", "--deadline", "2s")
	mesh.Start(hosts...)
	var stations []*station
	for i, host := range hosts {
		s := newStation(t, mesh, []uint32{49_300, 48_500}[i%2], 0)
		stations = append(stations, s)
		configure(t, mesh, host, s.tables()+breaker(0)+breaker(1)+`
			[question.shed]
			point = "frequency"
			amounts = [0, 100, 10]
			vote = [{ below = 49.0, choose = 60 }, { below = 49.5, choose = 30 }]
			propose = { below = 49.5, retry = "1s" }
			open = [{ breaker = "0", at_least = 30 }, { breaker = "1", at_least = 40 }]
		`)()
	}
	for i, s := range stations {
		hosttest.Eventually(t, "the breaker to open", func() bool { return s.commandsTo(0) > 0 })
		if s.commandsTo(0) != 1 || s.commandsTo(1) != 0 {
			t.Errorf("the breakers of %s got %d and %d commands, want 1 and 0", hosts[i], s.commandsTo(0), s.commandsTo(1))
		}
	}
}

func TestTwoGatewaysOnOneMachineGiveAnOutputOneCommandAndStandInForEachOther(t *testing.T) {
	t.Parallel()
	g := newAlone(t)
	s := newStation(t, g.mesh, 50_000, 0)
	tables := s.tables() + opens("first", 0) + opens("second", 1)
	g.start(tables)
	standby := configure(t, g.mesh, "a", tables)()
	standby.Await("output is only tripped")
	g.order("first", time.Minute)
	g.Await("output confirmed")
	standby.Await("output confirmed")
	g.Kill()
	g.order("second", time.Minute)
	standby.Await(`"msg":"output written"`)
	standby.Await(`"event":"switching","by":"a`)
	standby.Await(`"event":"order","by":"a`)
	if s.commandsTo(0) != 1 || s.commandsTo(1) != 1 {
		t.Errorf("the coils got %d and %d commands, want 1 each", s.commandsTo(0), s.commandsTo(1))
	}
}
