package rtu

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/outstation"
)

// The link addresses of a DNP3. A second master, such as a standby, has the address after DNP3Master.
const (
	DNP3Outstation = 10
	DNP3Master     = 1
)

// Loopback has this machine's own addresses.
var Loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}

const underLocalControl dnp3.Status = 7

// DNP3 is an outstation with breakers, which start closed, and a frequency, which starts at 60 Hz. It answers callers on Loopback.
//
// Of n breakers, number i takes "trip i" and "close i". It shows "binary i" and "double i" (1 is closed), its lockout as "binary n+i",
// its MW as "analog i", and its operations as "counter i". The frequency is "analog n". "latch i" and "setpoint i" only hold what they are sent.
type DNP3 struct {
	*outstation.Outstation

	mu       sync.Mutex
	breakers []breaker
	controls []Operated
}

type breaker struct {
	open, stuck, local bool
	mw, operations     float64
}

// Operated is a control that a DNP3 has carried out.
type Operated struct {
	dnp3.Control
	At time.Time
}

// NewDNP3 returns an RTU with up to 32,768 breakers.
func NewDNP3(breakers int) *DNP3 {
	r := &DNP3{breakers: make([]breaker, breakers)}
	var err error
	r.Outstation, err = outstation.New(outstation.Config{
		Address: DNP3Outstation, Masters: []outstation.Master{{Address: DNP3Master, From: Loopback}, {Address: DNP3Master + 1, From: Loopback}}, Control: r.control,
		Points: map[dnp3.Kind]int{
			dnp3.Binary: 2 * breakers, dnp3.Double: breakers, dnp3.Analog: breakers + 1, dnp3.Counter: breakers, dnp3.Output: breakers, dnp3.Setpoint: breakers,
		},
	})
	if err != nil {
		panic(err)
	}
	for i := range breakers {
		r.show(i)
		r.LockOut(i, false)
		r.Set(dnp3.Point{Kind: dnp3.Output, Index: i}, 0)
		r.Set(dnp3.Point{Kind: dnp3.Setpoint, Index: i}, 0)
	}
	r.SetFrequency(60)
	return r
}

// Dial is a field.Dialer that reaches the RTU in memory.
func (r *DNP3) Dial(ctx context.Context, _ string, _ time.Duration) (net.Conn, error) {
	near, far := Pipe()
	go r.ServeConn(context.WithoutCancel(ctx), far)
	return near, nil
}

// Pipe returns the ends of a connection in memory, each of which sees the other at a loopback address.
func Pipe() (near, far net.Conn) {
	near, far = net.Pipe()
	return loopbackConn{near}, loopbackConn{far}
}

type loopbackConn struct{ net.Conn }

func (loopbackConn) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 20000}
}

// SetFrequency sets what the RTU measures.
func (r *DNP3) SetFrequency(hertz float64) {
	r.Set(dnp3.Point{Kind: dnp3.Analog, Index: len(r.breakers)}, hertz)
}

// LockOut sets a breaker's lockout contact. The RTU itself pays it no heed.
func (r *DNP3) LockOut(i int, locked bool) {
	r.Set(dnp3.Point{Kind: dnp3.Binary, Index: len(r.breakers) + i}, stateOf(locked))
}

// SetLoad sets what a feeder carries while its breaker is closed.
func (r *DNP3) SetLoad(i int, mw float64) { r.change(i, func(b *breaker) { b.mw = mw }) }

// Stick makes a breaker stay where it is, though its controls are accepted.
func (r *DNP3) Stick(i int, stuck bool) { r.change(i, func(b *breaker) { b.stuck = stuck }) }

// Refuse has a breaker refuse all controls, as under local control.
func (r *DNP3) Refuse(i int, refuses bool) { r.change(i, func(b *breaker) { b.local = refuses }) }

// Move switches a breaker as a crew would.
func (r *DNP3) Move(i int, closed bool) { r.change(i, func(b *breaker) { b.move(!closed) }) }

// Closed reports where a breaker is.
func (r *DNP3) Closed(i int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.breakers[i].open
}

// Controls returns those that were carried out, in their order.
func (r *DNP3) Controls() []Operated {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.controls)
}

func (b *breaker) move(open bool) {
	if b.open != open {
		b.open = open
		b.operations++
	}
}

func (r *DNP3) change(i int, edit func(*breaker)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.breakers[i])
	r.show(i)
}

func (r *DNP3) show(i int) {
	b := r.breakers[i]
	closed := stateOf(!b.open)
	// The position comes last, so that whoever sees it change also sees what follows from that.
	r.Set(dnp3.Point{Kind: dnp3.Analog, Index: i}, closed*b.mw)
	r.Set(dnp3.Point{Kind: dnp3.Counter, Index: i}, b.operations)
	r.Set(dnp3.Point{Kind: dnp3.Double, Index: i}, closed)
	r.Set(dnp3.Point{Kind: dnp3.Binary, Index: i}, closed)
}

func (r *DNP3) control(c dnp3.Control, operate bool) dnp3.Status {
	switches, latches := c.Code == dnp3.Trip || c.Code == dnp3.Close, c.Code == dnp3.LatchOn || c.Code == dnp3.LatchOff
	if known := switches || latches || c.Kind == dnp3.Setpoint; !known || c.Index >= len(r.breakers) {
		return dnp3.NotSupported
	}
	var local bool
	if r.change(c.Index, func(b *breaker) { local = b.local }); local {
		return underLocalControl
	}
	if operate {
		r.change(c.Index, func(b *breaker) {
			r.controls = append(r.controls, Operated{c, time.Now()})
			switch {
			case latches:
				r.Set(c.Point, stateOf(c.Code == dnp3.LatchOn))
			case !switches:
				r.Set(c.Point, c.Value)
			case !b.stuck:
				b.move(c.Code == dnp3.Trip)
			}
		})
	}
	return dnp3.Success
}

func stateOf(on bool) float64 {
	if on {
		return dnp3.On
	}
	return dnp3.Off
}
