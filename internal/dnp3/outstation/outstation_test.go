package outstation_test

import (
	"bufio"
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/outstation"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const classZero = "\x3c\x01\x06"

var (
	position, megawatts = dnp3.Point{Kind: dnp3.Binary}, dnp3.Point{Kind: dnp3.Analog}
	trip                = string(dnp3.Control{Point: dnp3.Point{Kind: dnp3.Output}, Code: dnp3.Trip, Count: 1}.Objects())
	closing             = string(dnp3.Control{Point: dnp3.Point{Kind: dnp3.Output}, Code: dnp3.Close, Count: 1}.Objects())
)

func config() outstation.Config {
	return outstation.Config{
		Address: 10, Masters: []outstation.Master{{Address: 1, From: rtu.Loopback}, {Address: 2, From: rtu.Loopback}},
		Points: map[dnp3.Kind]int{dnp3.Binary: 1, dnp3.Analog: 1},
	}
}

func start(edit func(*outstation.Config)) *outstation.Outstation {
	c := config()
	edit(&c)
	return tooltest.Must(outstation.New(c))
}

func plain(*outstation.Config) {}

// caller is a master that does only what a test tells it.
type caller struct {
	net.Conn
	t        *testing.T
	wire     *bufio.Reader
	station  link.Station
	sequence dnp3.Sequence
}

func call(t *testing.T, o *outstation.Outstation, address uint16) *caller {
	near, far := rtu.Pipe()
	go o.ServeConn(t.Context(), far)
	return &caller{Conn: near, t: t, wire: bufio.NewReader(near), station: link.Station{Local: address, Remote: 10, IsMaster: true}}
}

// exchange returns the next fragment. Its function is Confirm if none comes within a second.
func (c *caller) exchange(wire []byte) dnp3.Fragment {
	_ = c.SetDeadline(time.Now().Add(time.Second))
	_, _ = c.Write(wire)
	for {
		frame, err := link.ReadFrame(c.wire)
		if err != nil {
			return dnp3.Fragment{}
		}
		if whole, _, _ := c.station.Receive(frame); len(whole) > 2048 {
			c.t.Fatalf("a fragment of %d bytes", len(whole))
		} else if whole != nil {
			return tooltest.Must(dnp3.ParseFragment(whole))
		}
	}
}

func (c *caller) request(function dnp3.Function, objects string) []byte {
	c.sequence = c.sequence.Next()
	return c.station.Send(dnp3.Fragment{Marks: dnp3.Whole, Sequence: c.sequence, Function: function, Objects: []byte(objects)}.Bytes())
}

func (c *caller) ask(function dnp3.Function, objects string) dnp3.Fragment {
	return c.exchange(c.request(function, objects))
}

func (c *caller) confirm(f dnp3.Fragment) dnp3.Fragment {
	return c.exchange(c.station.Send(f.Confirmation().Bytes()))
}

// reads checks a response's readings. Each is a value and its flags, and an event has a star.
func (c *caller) reads(objects, want string) dnp3.Fragment {
	c.t.Helper()
	f := c.ask(dnp3.Read, objects)
	var got []string
	for _, r := range tooltest.Must(dnp3.ParseReadings(f.Objects)) {
		got = append(got, fmt.Sprintf("%v/%d%s", r.Value, r.Flags, map[bool]string{true: "*"}[r.Event]))
	}
	if f.Function != dnp3.Response || strings.Join(got, " ") != want {
		c.t.Fatalf("function %d with %q, want %q", f.Function, got, want)
	}
	return f
}

func wantIndications(t *testing.T, f dnp3.Fragment, want dnp3.Indications) {
	t.Helper()
	if f.Function != dnp3.Response || f.Indications != want {
		t.Errorf("function %d with indications %#04x, want %#04x", f.Function, f.Indications, want)
	}
}

func wantStatus(t *testing.T, f dnp3.Fragment, want dnp3.Status) {
	t.Helper()
	if got := tooltest.Must(dnp3.ParseControls(f.Objects)); len(got) != 1 || got[0].Status != want {
		t.Errorf("got %+v, want %v", got, want)
	}
}

func TestEventsAreKeptUntilEachMasterConfirmsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := start(plain)
		for _, state := range []float64{1, 1, 0} {
			o.Set(position, state)
		}
		first := call(t, o, 1)
		stale := first.reads(dnp3.EventClasses, "1/1* 0/1*")
		first.reads(dnp3.EventClasses, "1/1* 0/1*")
		first.confirm(stale)

		again := call(t, o, 1)
		f := again.reads(classZero+dnp3.EventClasses+dnp3.EventClasses, "1/1* 0/1* 0/1 0/2")
		o.Set(position, 1)
		again.confirm(f)
		again.confirm(again.reads(dnp3.EventClasses, "1/1*"))
		again.reads(dnp3.EventClasses, "")
		if first.ask(dnp3.Read, classZero).Function == dnp3.Response {
			t.Error("a master has two connections")
		}

		second := call(t, o, 2)
		const twoOfClassOne = "\x3c\x02\x07\x02"
		f = second.reads(twoOfClassOne, "1/1* 0/1*")
		wantIndications(t, f, dnp3.Restarted|dnp3.Class1Events)
		second.confirm(f)
		wantIndications(t, second.reads(twoOfClassOne, "1/1*"), dnp3.Restarted)
	})
}

func TestRestartAndOverflowAreShownUntilTheMasterKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := start(func(c *outstation.Config) { c.MaxEvents = 2 })
		c := call(t, o, 1)
		wantIndications(t, c.ask(dnp3.Read, classZero), dnp3.Restarted)
		wantIndications(t, c.ask(dnp3.Write, dnp3.ClearRestart), 0)
		wantIndications(t, call(t, o, 2).ask(dnp3.Read, classZero), dnp3.Restarted)

		o.Set(position, 1)
		o.Set(megawatts, 1)
		inFlight := c.reads(dnp3.EventClasses, "1/1* 1/1*")
		for mw := 2.0; mw <= 5; mw++ {
			o.Set(megawatts, mw)
		}
		o.Set(position, 0)
		c.confirm(inFlight)
		f := c.reads(dnp3.EventClasses, "0/1* 4/1* 5/1*")
		wantIndications(t, f, dnp3.Overflowed)
		c.confirm(f)
		wantIndications(t, c.reads(dnp3.EventClasses, ""), 0)
	})
}

func TestStalePointsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := start(func(c *outstation.Config) { c.StaleAfter = 10 * time.Second })
		c := call(t, o, 1)
		o.Set(position, 1)
		o.Set(megawatts, 26.5)
		time.Sleep(9 * time.Second)
		o.Set(position, 1)
		time.Sleep(2 * time.Second)
		c.confirm(c.reads(dnp3.AllClasses, "1/1* 26.5/1* 26.5/4* 1/1 26.5/4"))
		c.reads("\x1e\x04\x06", "27/4") // It has no flags, so another variation is sent.

		time.Sleep(11 * time.Second)
		o.Set(position, 1)
		c.confirm(c.reads(dnp3.EventClasses, "1/4* 1/1*"))
		o.Set(position, 7)
		o.Set(megawatts, 3)
		o.Set(megawatts, math.Inf(1))
		c.reads(classZero, "1/4 3/4")
	})
}

func TestALongResponseShowsOneMomentAndWaitsForEachConfirmation(t *testing.T) {
	tooltest.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const points = 1000
		o := start(func(c *outstation.Config) { c.Points = map[dnp3.Kind]int{dnp3.Analog: points} })
		for i := range points {
			o.Set(dnp3.Point{Kind: dnp3.Analog, Index: i}, float64(i))
		}
		c := call(t, o, 1)
		abandoned := c.ask(dnp3.Read, dnp3.AllClasses)
		time.Sleep(31 * time.Second)
		if c.confirm(abandoned).Function == dnp3.Response {
			t.Error("it goes on with an old response")
		}
		var readings []dnp3.Reading
		for f := c.ask(dnp3.Read, dnp3.AllClasses); f.Function == dnp3.Response; f = c.confirm(f) {
			readings = append(readings, tooltest.Must(dnp3.ParseReadings(f.Objects))...)
			o.Lose(dnp3.Point{Kind: dnp3.Analog, Index: points - 1})
		}
		if len(readings) != 2*points {
			t.Fatal(len(readings), "readings")
		}
		for i, r := range readings {
			if r.Index != i%points || r.Value != float64(r.Index) || r.Event != (i < points) || r.Doubt() != nil {
				t.Fatalf("reading %d is %+v", i, r)
			}
		}
		wantIndications(t, c.reads(strings.Repeat(classZero, 600), ""), dnp3.Restarted|dnp3.Class1Events<<1|dnp3.BadParameter)
	})
}

func TestRequestsOutsideTheSubsetAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := call(t, start(plain), 1)
		const coldRestart, directWithoutAnswer = 13, 6
		for _, row := range []struct {
			function dnp3.Function
			objects  string
			want     dnp3.Indications
		}{
			{coldRestart, "", dnp3.UnknownFunction},
			{dnp3.EnableUnsolicited, dnp3.EventClasses, dnp3.UnknownFunction},
			{dnp3.DisableUnsolicited, dnp3.EventClasses, 0},
			{dnp3.Read, "\x46\x01\x06", dnp3.UnknownObject},
			{dnp3.Read, "\x3c\x00\x06", dnp3.UnknownObject},
			{dnp3.Read, "\x1e\x00\x00\x00\x01", dnp3.BadParameter},
			{dnp3.Read, "\x1e\x00\x17\x01\x00", 0},
			{dnp3.Read, "\x1e\x00\x00", dnp3.BadParameter},
			{dnp3.Write, "\x50\x01\x00\x07\x07\x01", dnp3.BadParameter},
			{dnp3.Operate, "\x01\x02\x17\x01\x00\x81", dnp3.UnknownObject},
		} {
			wantIndications(t, c.ask(row.function, row.objects), dnp3.Restarted|row.want)
		}
		for _, function := range []dnp3.Function{dnp3.Select, dnp3.Operate, dnp3.DirectOperate} {
			wantStatus(t, c.ask(function, trip), dnp3.NotSupported)
		}
		if c.ask(directWithoutAnswer, trip).Function == dnp3.Response {
			t.Error("it answers a request that wants no answer")
		}
	})
}

func TestAnOperateNeedsItsOwnFreshSelectAndActsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rtu.NewDNP3(1)
		c := call(t, r.Outstation, 1)
		wantStatus(t, c.ask(dnp3.Operate, trip), dnp3.NotSelected)
		for _, between := range []func(){
			func() { selected := c.sequence; c.ask(dnp3.Read, classZero); c.sequence = selected },
			func() { c.ask(dnp3.Select, closing) },
			func() { c.sequence = c.sequence.Next() },
			func() { next := call(t, r.Outstation, 1); next.sequence, c = c.sequence, next },
		} {
			wantStatus(t, c.ask(dnp3.Select, trip), dnp3.Success)
			between()
			wantStatus(t, c.ask(dnp3.Operate, trip), dnp3.NotSelected)
		}
		selection := c.request(dnp3.Select, trip)
		for range 2 {
			wantStatus(t, c.exchange(selection), dnp3.Success)
			time.Sleep(3 * time.Second)
		}
		wantStatus(t, c.ask(dnp3.Operate, trip), dnp3.SelectExpired)
		if len(r.Controls()) > 0 {
			t.Fatal(r.Controls())
		}

		c.ask(dnp3.Select, trip)
		operate := c.request(dnp3.Operate, trip)
		for range 2 {
			wantStatus(t, c.exchange(operate), dnp3.Success)
		}
		if len(r.Controls()) != 1 || r.Closed(0) {
			t.Fatal(r.Controls())
		}
	})
}

func TestABadFrameIsLoggedAndSwitchesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		controls := 0
		c := call(t, start(func(c *outstation.Config) {
			c.Log = slog.New(slog.NewTextHandler(&log, nil))
			c.Control = func(dnp3.Control, bool) dnp3.Status { controls++; return dnp3.Success }
		}), 1)
		for bit := range 8 * len(c.request(dnp3.DirectOperate, trip)) {
			wire := c.request(dnp3.DirectOperate, trip)
			wire[bit/8] ^= 1 << (bit % 8)
			tooltest.Must(c.Write(wire))
		}
		wantIndications(t, c.ask(dnp3.DirectOperate, trip+closing[:9]), dnp3.Restarted|dnp3.BadParameter)
		if said := log.String(); controls > 0 || strings.Count(said, "\n") != 2 || !strings.Contains(said, "bad DNP3 frame: it starts with 04 64") || !strings.Contains(said, "it ends within") {
			t.Fatalf("%d controls, and the log has %s", controls, said)
		}
		wantStatus(t, c.ask(dnp3.DirectOperate, trip), dnp3.Success)
	})
}

func TestAMasterNeedsItsOwnNetworkAndLinkAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := start(func(c *outstation.Config) { c.Masters[1].From = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")} })
		for address, want := range map[uint16]bool{1: true, 2: false, 3: false} {
			if answered := call(t, o, address).ask(dnp3.Read, classZero).Function == dnp3.Response; answered != want {
				t.Errorf("master %d is answered: %v", address, answered)
			}
		}
	})
}

func TestALateFrameOnAnOldConnectionDoesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rtu.NewDNP3(1)
		old := call(t, r.Outstation, 1)
		time.Sleep(time.Second)
		current := call(t, r.Outstation, 1)
		current.ask(dnp3.Read, classZero)
		old.ask(dnp3.DirectOperate, trip)
		if !r.Closed(0) || current.ask(dnp3.Read, classZero).Function != dnp3.Response {
			t.Fatal("the old connection has taken over")
		}
	})
}

func TestAQuietMasterIsProbedAndADeadOneDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := call(t, start(plain), 1), time.Now()
		c.ask(dnp3.Read, classZero)
		_ = c.SetDeadline(time.Time{})
		_, status, _ := c.station.Receive(tooltest.Must(link.ReadFrame(c.wire)))
		tooltest.Must(c.Write(status))
		tooltest.Must(link.ReadFrame(c.wire))
		if _, err := link.ReadFrame(c.wire); err == nil || time.Since(began) != 3*time.Minute {
			t.Fatal(err, time.Since(began))
		}
	})
}

func TestBadConfigsAreRefused(t *testing.T) {
	for want, edit := range map[string]func(*outstation.Config){
		"above 65519":          func(c *outstation.Config) { c.Address = 0xffff },
		"from 1 to 8 masters":  func(c *outstation.Config) { c.Masters = nil },
		"master 2 calls from":  func(c *outstation.Config) { c.Masters[1].From = nil },
		"not the outstation's": func(c *outstation.Config) { c.Address = 1 },
		"the most is 65536":    func(c *outstation.Config) { c.Points[dnp3.Analog] = 65537 },
	} {
		c := config()
		edit(&c)
		if _, err := outstation.New(c); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzDNP3Requests(f *testing.F) {
	f.Add([]byte("\xc0\x01"+dnp3.AllClasses), []byte("\xc0\x00"))
	f.Add([]byte("\xc0\x03"+trip), []byte("\xc1\x04"+trip))
	f.Add([]byte("\xc0\x02"+dnp3.ClearRestart), []byte("\xc1\x01\x1e\x02\x17\x02\x00\x01\x02\x00\x07\x01"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		synctest.Test(t, func(t *testing.T) {
			r, mayAct := rtu.NewDNP3(2), false
			c := call(t, r.Outstation, 1)
			for _, request := range [][]byte{first, second} {
				asked, _ := dnp3.ParseFragment(request)
				mayAct = mayAct || asked.Function == dnp3.DirectOperate || asked.Function == dnp3.Select
				if _, err := dnp3.ParseBlocks(c.exchange(c.station.Send(request)).Objects); err != nil {
					t.Fatal(err)
				}
			}
			if alive := c.ask(dnp3.Read, classZero).Function == dnp3.Response; !alive || (len(r.Controls()) > 0 && !mayAct) {
				t.Fatalf("alive: %v, after %v", alive, r.Controls())
			}
		})
	})
}

func TestRetriedPollLosesNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unit := rtu.NewDNP3(1)
		conn := tooltest.Must(unit.Dial(t.Context(), "", 0))
		defer func() { _ = conn.Close() }()
		c := &caller{Conn: conn, t: t, wire: bufio.NewReader(conn), station: link.Station{Local: 1, Remote: rtu.DNP3Outstation, IsMaster: true}}
		c.confirm(c.ask(dnp3.Read, dnp3.EventClasses))
		unit.Set(position, 0)
		late := c.reads(dnp3.EventClasses, "0/1*")
		unit.Set(position, 1)
		c.sequence--
		c.reads(dnp3.EventClasses, "0/1*")
		c.confirm(late)
		c.reads(dnp3.EventClasses, "1/1*")
	})
}
