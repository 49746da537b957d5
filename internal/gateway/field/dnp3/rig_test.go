package dnp3

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func settingsOf(text string) (s field.Settings) {
	tooltest.Must(0, toml.Unmarshal([]byte(text), &s))
	return s
}

func order(value float64) field.Command {
	return field.Command{Value: value, Order: "shed", Expires: time.Now().Add(time.Minute)}
}

// rig is a terminal server between the driver and its RTUs, which notes each request and lets a test meddle with each frame.
type rig struct {
	*rtu.DNP3
	t       *testing.T
	masters Masters
	devices []field.Device

	mu sync.Mutex
	// behind has the RTU at each link address.
	behind   map[uint16]*rtu.DNP3
	conns    []net.Conn
	requests []string
	samples  map[string][]field.Sample
	meddle   func(*passage)
}

// passage is a frame on its way. Its data may be changed in place.
type passage struct {
	link.Frame
	// asked is the function of the last request, and isAnswer is set if the frame comes from the RTU.
	asked          dnp3.Function
	isAnswer, lost bool
	conn           net.Conn
	// line is the address of the RTU that has sent it.
	line uint16
}

func (p *passage) answers(function dnp3.Function) bool {
	return p.isAnswer && p.asked == function && len(p.Data) > 0
}

// replace gives an answer other indications and objects.
func (p *passage) replace(rest string) { p.Data = append(p.Data[:3], rest...) }

func play(t *testing.T, story func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{DNP3: rtu.NewDNP3(4), t: t, samples: map[string][]field.Sample{}, meddle: func(*passage) {}}
		r.behind, r.masters.Dial = map[uint16]*rtu.DNP3{10: r.DNP3}, r.dial
		story(t, r)
	})
}

// device adds one, with its inputs. Their samples go by names such as "10 binary 0".
func (r *rig) device(address int, settings string, inputs ...string) field.Device {
	d := tooltest.Must(r.masters.New(settingsOf(fmt.Sprintf("address = '192.0.2.1:20000'\noutstation = %d\n%s", address, settings))))
	for _, at := range inputs {
		name := fmt.Sprint(address, " ", at)
		tooltest.Must(0, d.Input(field.Address{At: at}, func(s field.Sample) {
			r.locked(func() { r.samples[name] = append(r.samples[name], s) })
		}))
	}
	r.devices = append(r.devices, d)
	return d
}

// run starts the devices, and lets their first polls pass.
func (r *rig) run() {
	for _, d := range r.devices {
		go func() { tooltest.Must(0, d.Run(r.t.Context())) }()
	}
	time.Sleep(500 * time.Millisecond)
}

func (r *rig) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rig) tamper(meddle func(*passage)) { r.locked(func() { r.meddle = meddle }) }

func (r *rig) connections() (conns []net.Conn) {
	r.locked(func() { conns = slices.Clone(r.conns) })
	return conns
}

// take returns a point's samples since it was last called.
func (r *rig) take(name string) (samples []field.Sample) {
	r.locked(func() { samples, r.samples[name] = r.samples[name], nil })
	return samples
}

// hints says whether any of those has shown a gap, a move or a value other than 0 that was no reading.
func (r *rig) hints(name string) string {
	synctest.Wait()
	var words []string
	for _, s := range r.take(name) {
		for word, shown := range map[string]bool{"gap": s.Err != nil && !errors.Is(s.Err, field.ErrNoNews), "moved": s.Moved, "set": s.Set} {
			if shown {
				words = append(words, word)
			}
		}
	}
	slices.Sort(words)
	return strings.Join(slices.Compact(words), " ")
}

// wantLast checks a point's latest value, or a part of its error.
func (r *rig) wantLast(name, want string) {
	r.t.Helper()
	samples := r.take(name)
	if s := samples[len(samples)-1]; (s.Err == nil && fmt.Sprint(s.Value) != want) || (s.Err != nil && (len(want) < 4 || !strings.Contains(s.Err.Error(), want))) {
		r.t.Errorf("%s: got %+v, want %s", name, s, want)
	}
}

// asked returns the requests since it was last called.
func (r *rig) asked() (requests string) {
	synctest.Wait()
	r.locked(func() { requests, r.requests = strings.Join(r.requests, " "), nil })
	return requests
}

func (r *rig) wantAsked(want string) {
	r.t.Helper()
	if got := r.asked(); got != want {
		r.t.Errorf("the driver sent %q, want %q", got, want)
	}
}

func nameOf(f link.Frame) string {
	if len(f.Data) == 0 {
		return "link"
	} else if string(f.Data[3:]) == dnp3.AllClasses {
		return "classes"
	}
	if string(f.Data[2:]) == "\x01"+dnp3.EventClasses {
		return "hail"
	}
	return map[dnp3.Function]string{
		dnp3.Confirm: "confirm", dnp3.Read: "poll", dnp3.Write: "clear", dnp3.EnableUnsolicited: "enable",
		dnp3.Select: "select", dnp3.Operate: "operate", dnp3.DirectOperate: "direct",
	}[dnp3.Function(f.Data[2])]
}

func (r *rig) dial(ctx context.Context, _ string, _ time.Duration) (net.Conn, error) {
	near, conn := rtu.Pipe()
	var asked dnp3.Function
	// forward passes frames on until their source ends. Each RTU believes that it has the same address.
	forward := func(from net.Conn, line uint16, deliver func(link.Frame)) {
		defer func() { _ = from.Close() }()
		for wire := bufio.NewReader(from); ; {
			frame, err := link.ReadFrame(wire)
			if err != nil {
				return
			}
			p, meddle := passage{Frame: frame, isAnswer: from != conn, conn: conn, line: line}, func(*passage) {}
			r.locked(func() {
				if !p.isAnswer {
					if r.requests = append(r.requests, nameOf(frame)); len(frame.Data) > 3 {
						asked = dnp3.Function(frame.Data[2])
					}
				}
				p.asked, meddle = asked, r.meddle
			})
			if meddle(&p); !p.lost {
				deliver(p.Frame)
			}
		}
	}
	lines := map[uint16]net.Conn{}
	r.locked(func() {
		r.conns = append(r.conns, conn)
		for address, unit := range r.behind {
			lines[address] = tooltest.Must(unit.Dial(ctx, "", 0))
			go forward(lines[address], address, func(f link.Frame) {
				f.From = address
				_, _ = conn.Write(f.Append(nil))
			})
		}
	})
	go func() {
		forward(conn, 0, func(f link.Frame) {
			if line := lines[f.To]; line != nil {
				f.To = rtu.DNP3Outstation
				_, _ = line.Write(f.Append(nil))
			}
		})
		for _, line := range lines {
			_ = line.Close()
		}
	}()
	return near, nil
}

// inject sends the driver a fragment from outstation 10.
func (r *rig) inject(fragment string) {
	conns := r.connections()
	tooltest.Must(conns[len(conns)-1].Write((&link.Station{Local: 10, Remote: 1}).Send([]byte(fragment))))
}
