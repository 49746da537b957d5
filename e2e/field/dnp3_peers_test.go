package field

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/outstation"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	driver "github.com/quarantine-mesh/qmesh/internal/gateway/field/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// dnp3Peers names the folder with the programs of another implementation.
const dnp3Peers = "QMESH_DNP3_PEERS"

func needPeers(t *testing.T) {
	if os.Getenv(dnp3Peers) == "" {
		t.Skip(".ci/check-dnp3 runs this")
	}
	t.Parallel()
}

func startPeer(t *testing.T, role string, args ...string) *harness.Process {
	return harness.Start(t, nil, filepath.Join(os.Getenv(dnp3Peers), "dnp3-"+role), args...)
}

// peerOutstation has closed breakers 0 and 1, an open one, and an open one that refuses controls.
func peerOutstation(t *testing.T, args ...string) (*harness.Process, *capture) {
	address := tooltest.Must(rtu.FreeAddress("127.0.0.1"))
	p := startPeer(t, "outstation", append(args, "-listen", address)...)
	awaitPort(t, address)
	return p, newCapture(t, address)
}

// polled is our driver, with the samples that it has reported for each input.
type polled struct {
	field.Device
	t       *testing.T
	samples sync.Map
}

func poll(t *testing.T, address, settings string, inputs ...string) *polled {
	var s field.Settings
	tooltest.Must(0, toml.Unmarshal(fmt.Appendf(nil, "address = %q\noutstation = 10\ntimeout = '1m'\n%s", address, settings), &s))
	p := &polled{Device: tooltest.Must(new(driver.Masters).New(s)), t: t}
	for _, at := range inputs {
		tooltest.Must(0, p.Input(field.Address{At: at}, func(s field.Sample) {
			if s.Err != nil {
				p.samples.Store(s.Err.Error(), true)
			} else if !s.Taken.IsZero() {
				p.samples.Store(fmt.Sprint(at, " is ", s.Value), true)
			}
		}))
	}
	return p
}

func (p *polled) run() { go func() { tooltest.Must(0, p.Run(p.t.Context())) }() }

func (p *polled) await(samples ...string) {
	p.t.Helper()
	for _, want := range samples {
		hosttest.Eventually(p.t, want, func() bool {
			_, seen := p.samples.Load(want)
			return seen
		})
	}
}

// write sends a command again only if a stall of the machine has let its select run out.
func (p *polled) write(out field.Output, value float64) (err error) {
	hosttest.Eventually(p.t, "an operate in time", func() bool {
		err = out.Write(p.t.Context(), field.Command{Value: value, Order: "test", Expires: time.Now().Add(time.Hour)})
		return !strings.Contains(fmt.Sprint(err), dnp3.SelectExpired.String())
	})
	return err
}

func TestPeerOutstationObeysAGateway(t *testing.T) {
	needPeers(t)
	peer, wire := peerOutstation(t, "-unsolicited")
	shedAndRestore(t, wire.address, "binary 3")
	peer.Await("PULSE_ON|CLOSE")
	for _, code := range []string{"TRIP", "CLOSE"} {
		if strings.Count(peer.Output(), "msg=control index=0 code=PULSE_ON|"+code+" operate=operate-after-select status=SUCCESS") != 1 {
			t.Errorf("the peer has not had one %s", code)
		}
	}
	wire.wantDecoded(t, "dnp3.al.func == 3 && dnp3.ctl.trip == 2 && dnp3.al.on_time == 500", "dnp3.al.func == 4 && dnp3.ctl.trip == 1", "dnp3.al.func == 2", "dnp3.al.func == 0")
}

func TestPeerOutstationTakesEachKindOfControl(t *testing.T) {
	needPeers(t)
	for settings, function := range map[string]dnp3.Function{"": dnp3.Operate, "direct_operate = true": dnp3.DirectOperate} {
		_, wire := peerOutstation(t)
		p := poll(t, wire.address, settings, "binary 1", "binary 2", "setpoint 4")
		output := func(at, kind string) field.Output { return tooltest.Must(p.Output(field.Address{At: at, Type: kind})) }
		trip, latch, barred := output("trip 1", ""), output("latch 2", ""), output("close 3", "")
		setpoints := map[float64]field.Output{
			7: output("setpoint 4", "int16"), 9: output("setpoint 4", "int32"), 7.5: output("setpoint 4", "float32"), 8.5: output("setpoint 4", "float64"),
		}
		p.run()
		p.await("binary 1 is 1", "binary 2 is 0", "setpoint 4 is 8")
		tooltest.Must(0, errors.Join(p.write(trip, 1), p.write(latch, 1)))
		p.await("binary 1 is 0", "binary 2 is 1")
		for value, out := range setpoints {
			tooltest.Must(0, p.write(out, value))
			hosttest.Eventually(t, fmt.Sprint("a read-back of ", value), func() bool { return tooltest.Must(out.Read(t.Context())) == value })
		}
		if err := p.write(barred, 1); !errors.Is(err, field.ErrNotSent) && !errors.Is(err, field.ErrRefused) {
			t.Errorf("a barred close gives %v", err)
		}
		wire.wantDecoded(t, fmt.Sprintf("dnp3.al.func == %d && dnp3.al.anaout.float == 7.5", function))
	}
}

func TestPeerOutstationReportsUnaskedAndGivesItsLinkStatus(t *testing.T) {
	needPeers(t)
	_, wire := peerOutstation(t, "-unsolicited")
	p := poll(t, wire.address, "poll = '1h'", "binary 1")
	trip := tooltest.Must(p.Output(field.Address{At: "trip 1"}))
	p.run()
	p.await("binary 1 is 1")
	tooltest.Must(0, p.write(trip, 1))
	p.await("binary 1 is 0")
	hosttest.Eventually(t, "the link's status", func() bool { return wire.matching(t, "dnp3.ctl.secfunc == 11") != "" })
	wire.wantDecoded(t, "dnp3.al.func == 130", "dnp3.al.func == 0 && dnp3.al.uns == 1")
}

func TestPeerOutstationIsReadThroughStormsRestartsAndLostPoints(t *testing.T) {
	needPeers(t)
	_, wire := peerOutstation(t, "-inject", "event-storm=2000", "-inject", "offline-every=1s", "-inject", "restart-after=1s")
	p := poll(t, wire.address, "poll = '300ms'", "analog 0", "setpoint 4")
	p.run()
	p.await("the outstation gives analog 0 as lost")
	hosttest.Eventually(t, "a third restart", func() bool { return strings.Count(wire.matching(t, "dnp3.al.func == 2"), "\n") >= 3 })
	p.samples.Clear()
	p.await("setpoint 4 is 8")
	wire.wantDecoded(t)
}

func TestPeerMasterReadsOurOutstationAndCannotSwitch(t *testing.T) {
	needPeers(t)
	o := tooltest.Must(outstation.New(outstation.Config{
		Address: 10, Masters: []outstation.Master{{Address: 1, From: rtu.Loopback}, {Address: 2, From: rtu.Loopback}},
		Points: map[dnp3.Kind]int{dnp3.Binary: 2, dnp3.Double: 1, dnp3.Output: 1, dnp3.Counter: 1, dnp3.Analog: 1001, dnp3.Setpoint: 1},
	}))
	rows := []string{"Binary,0,ON,ONLINE", "Binary,1,OFF,RESTART", "DoubleBitBinary,0,On,ONLINE|STATE", "BinaryOutputStatus,0,ON,ONLINE", "Counter,0,1,ONLINE", "AnalogOutputStatus,0,1,ONLINE", "Analog,1000,0,COMM_LOST"}
	for kind := range dnp3.Kinds {
		o.Set(dnp3.Point{Kind: kind}, 1)
	}
	for i := range 1000 {
		o.Set(dnp3.Point{Kind: dnp3.Analog, Index: i}, float64(i)+0.5)
		rows = append(rows, fmt.Sprintf("Analog,%d,%[1]d.5,ONLINE", i))
	}
	o.Lose(dnp3.Point{Kind: dnp3.Analog, Index: 1000})
	address, folder := serveDNP3(t, o), t.TempDir()
	wire := newCapture(t, address)
	startPeer(t, "master", "-host", wire.address, "-poll", "100ms", "-timeout", "1m", "-record", folder)
	awaitRow := func(row string) {
		hosttest.Eventually(t, "the peer to record "+row, func() bool {
			recorded, _ := os.ReadFile(filepath.Join(folder, "values.csv"))
			return strings.Contains(string(recorded), ","+row)
		})
	}
	for _, row := range rows {
		awaitRow(row + ",,static")
	}
	o.Set(dnp3.Point{Kind: dnp3.Binary}, 0)
	awaitRow("Binary,0,OFF,ONLINE,2")

	second := newCapture(t, address)
	startPeer(t, "master", "-host", second.address, "-local", "2", "-timeout", "1m", "operate", "trip", "0").Want(1, "NOT_SUPPORTED")
	wire.wantDecoded(t, "dnp3.al.ana.float == 999.5", "dnp3.al.fin == 0", "dnp3.al.func == 2", "dnp3.al.iin.cls1d == 1")
	second.wantDecoded(t, "dnp3.al.ctrlstatus == 4")
}

func TestPeerDecoderNoticesBadTraffic(t *testing.T) {
	needPeers(t)
	station := link.Station{Local: 1, Remote: 10, IsMaster: true}
	damaged := station.Send([]byte("\xc0\x01" + dnp3.AllClasses))
	damaged[len(damaged)-1]++
	for _, frame := range [][]byte{damaged, station.Send([]byte("\xc0\x03\x0c\x01\x28\x01\x00\x00\x00\x81"))} {
		wire := new(capture)
		if tooltest.Must(direction{wire, "I"}.Write(frame)); wire.matching(t, tsharkComplaints) == "" {
			t.Errorf("tshark passes % x", frame)
		}
	}
}
