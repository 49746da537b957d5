package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field/modbus"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestShedThatNoProposerHasMissedIsOrderedAgainUntilItsSagEnds(t *testing.T) {
	tooltest.Slow(t)
	for hertz, commands := range map[float64]string{49.3: "trip=1", 49.7: ""} {
		hosttest.Test(t, func(t *testing.T) {
			body := sim.Layout("a-b b-c c-d d-a a-c")
			body.Authorities[0].Proposers = body.Authorities[0].Proposers[:1]
			mesh := hosttest.Start(t, body)
			mesh.AwaitReady("a", "b", "c", "d")
			all := []*bench{runOn(t, mesh, "a", false), runOn(t, mesh, "b", false), runOn(t, mesh, "c", false), runOn(t, mesh, "d", false)}
			proposals := func(hertz float64, answer error) int {
				before := strings.Count(all[0].logged(), "msg=proposing")
				all[1].with(func() { all[1].answer = answer })
				for _, b := range all {
					b.with(func() { b.values["frequency"] = hertz })
				}
				time.Sleep(50 * second)
				return strings.Count(all[0].logged(), "msg=proposing") - before
			}
			if n := proposals(49.3, field.ErrNotSent); n != 2 {
				t.Fatalf("%d proposals while a gateway could not trip", n)
			}
			answer, alarm, repeats := field.ErrNotSent, missed, 0
			if commands != "" {
				answer, alarm, repeats = nil, "", 3
			}
			if n := proposals(hertz, answer) + proposals(hertz, nil); n != repeats {
				t.Errorf("%d more proposals at %v Hz", n, hertz)
			}
			all[1].want(0, commands, alarm)
			all[2].want(0, "trip=1", "")
		})
	}
}

// serveCoils is a Modbus device whose discrete inputs follow its coils.
func (b *bench) serveCoils(conn net.Conn) {
	frame := make([]byte, 12)
	for _, err := io.ReadFull(conn, frame); err == nil; _, err = io.ReadFull(conn, frame) {
		at, reply := fmt.Sprint(binary.BigEndian.Uint16(frame[8:])), frame
		b.with(func() {
			if frame[7] == 5 {
				b.values[at], b.commands = 1, append(b.commands, at)
			} else {
				reply = []byte{frame[0], frame[1], 0, 0, 0, 4, frame[6], frame[7], 1, byte(b.values[at])}
			}
		})
		_, _ = conn.Write(reply) // The next read fails too.
	}
}

// The gateway starts, or its connection is reset, as the sag begins. So all its set-up is still to be done.
func TestEachBreakerOfALargeSiteOnASlowLineIsTrippedOnceInALastingSag(t *testing.T) {
	tooltest.Slow(t)
	const breakers = 100
	for _, c := range []struct {
		protocol, unit, trip, contact string
		units, open                   int
		reset                         bool
	}{
		{"dnp3", "outstation", "trip", "binary", 1, 0, false}, {"modbus", "unit", "coil", "discrete", 1, 1, false}, {"modbus", "unit", "coil", "discrete", 50, 1, false},
		{"dnp3", "outstation", "trip", "binary", 1, 0, true}, {"modbus", "unit", "coil", "discrete", 1, 1, true}, {"modbus", "unit", "coil", "discrete", 50, 1, true},
	} {
		onBench(t, "", func(b *bench) {
			b.stop()
			var tables, rows string
			for i := range c.units {
				tables += fmt.Sprintf("device.u%d = { protocol = %q, address = '127.0.0.1:1', %s = %d }\n", i, c.protocol, c.unit, rtu.DNP3Outstation+i)
			}
			for i := range breakers {
				tables += fmt.Sprintf("point.p%d = { device = 'u%d', at = '%s %d' }\n", i, i%c.units, c.contact, 2*i)
				tables += fmt.Sprintf("breaker.k%d = { device = 'u%d', trip = { at = '%s %d', value = 1 }, position = { point = 'p%d', open = %d, closed = %d } }\n", i, i%c.units, c.trip, 2*i, i, c.open, 1-c.open)
				rows += fmt.Sprintf("{ breaker = 'k%d', at_least = 30 },", i)
			}
			outstation, known := rtu.NewDNP3(2*breakers), b.protocols()
			var line net.Conn
			dial := func(ctx context.Context, _ string, _ time.Duration) (net.Conn, error) {
				gateway, near := memnet.Pipe()
				far, device := memnet.Pipe()
				if c.protocol == "dnp3" {
					far = tooltest.Must(outstation.Dial(ctx, "", 0))
				} else {
					go b.serveCoils(device)
				}
				rtu.Join(near, far, 600*time.Millisecond)
				b.with(func() { line = near })
				return gateway, nil
			}
			known["dnp3"], known["modbus"] = (&dnp3.Masters{Dial: dial}).New, (&modbus.Clients{Dial: dial}).New
			g := tooltest.Must(loadWith(folderWith(t, stationTables+tables+shedHead+"open = ["+rows+"]"), slog.New(slog.DiscardHandler), known))
			b.g, g.machine, g.sources = g, b.site, []source{b.site, southern{b.site}}
			g.disk.replace, g.disk.probe = func([]byte) error { return nil }, func() error { return nil }
			g.start()
			tooltest.Must(0, g.excludeOthers())
			ctx, stop := context.WithCancel(b.t.Context())
			var tasks sync.WaitGroup
			for _, task := range g.tasks(b.ask) {
				tasks.Go(func() { task(ctx) })
			}
			if c.reset {
				time.Sleep(90 * second)
				b.with(func() { tooltest.Must(0, line.Close()) })
			}
			b.set("frequency", 49.3)
			began, trips, opened := time.Now(), []string{}, map[string]bool{}
			for len(opened) < breakers && time.Since(began) < 4*time.Minute {
				time.Sleep(second)
				var asked []string
				if b.with(func() { asked, b.asked = b.asked, nil }); len(asked) > 0 {
					b.automatic("shed", "30")
				}
				trips = b.sent()
				for _, control := range outstation.Controls() {
					trips = append(trips, fmt.Sprint(control.Index))
				}
				for _, at := range trips {
					opened[at] = true
				}
				if len(opened) == 0 && time.Since(began) > 7*second {
					t.Errorf("%v: no trip has passed the polls in %v", c, time.Since(began))
				}
			}
			// The trip that is on its way when an order expires has no answer, and so may be sent again.
			if t.Logf("%v: %d trips opened %d breakers in %v, by %d orders", c, len(trips), len(opened), time.Since(began), len(b.saved)); len(opened) != breakers || len(trips) >= breakers+len(b.saved) {
				t.Fail()
			}
			stop()
			tasks.Wait()
			time.Sleep(time.Minute) // The line runs empty.
		})
	}
}
