package modbus

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// rig is a device, and a gateway's clients of it.
type rig struct {
	*rtu.Faulty
	t       *testing.T
	clients Clients
	devices []field.Device
}

func duration(text string) (d field.Duration) {
	tooltest.Must(0, d.UnmarshalText([]byte(text)))
	return d
}

func newRig(t *testing.T, settings ...field.Settings) *rig {
	t.Parallel()
	r := &rig{Faulty: tooltest.Must(rtu.NewFaulty("127.0.0.1:0")), t: t}
	t.Cleanup(r.Close)
	for _, s := range settings {
		s.Address, s.Pause = r.Address, duration("1ns") // These tests count requests, so none is spent on measuring it.
		r.devices = append(r.devices, tooltest.Must(r.clients.New(s)))
	}
	return r
}

func (r *rig) run() {
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	for _, d := range r.devices {
		running.Go(func() { tooltest.Must(0, d.Run(r.t.Context())) })
	}
}

func (r *rig) coil(address int) field.Output {
	return tooltest.Must(r.devices[0].Output(field.Address{At: fmt.Sprint("coil ", address)}))
}

func (r *rig) write(out field.Output, value float64) error {
	return out.Write(r.t.Context(), field.Command{Value: value, Order: "x", Expires: time.Now().Add(time.Minute)})
}

// wantCommands compares the values that the device has been given.
func (r *rig) wantCommands(want string) {
	r.t.Helper()
	var got []uint16
	for _, change := range r.History() {
		got = append(got, change.Value)
	}
	if fmt.Sprint(got) != want {
		r.t.Errorf("the device got %v, want %s", got, want)
	}
}

var (
	patient = field.Settings{Timeout: duration("1m")}
	hasty   = field.Settings{Timeout: duration("500ms")}
)

func TestNoByteOfACommandOutlivesItsAttempt(t *testing.T) {
	tooltest.Slow(t)
	for how, end := range map[string]func(*rig, field.Output) error{
		"timed out": func(r *rig, out field.Output) error { return r.write(out, 1) },
		"expired": func(_ *rig, out field.Output) error {
			return out.Write(t.Context(), field.Command{Value: 1, Order: "x", Expires: time.Now().Add(100 * time.Millisecond)})
		},
		"overtaken": func(_ *rig, out field.Output) error {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			return out.Write(ctx, field.Command{Value: 1, Order: "x", Expires: time.Now().Add(time.Minute)})
		},
	} {
		t.Run(how, func(t *testing.T) {
			r := newRig(t, map[bool]field.Settings{true: hasty, false: patient}[how == "timed out"])
			out := r.coil(0)
			r.run()
			tooltest.Must(out.Read(t.Context()))
			tooltest.Must(out.Read(t.Context()))
			r.Cut(true)
			if end(r, out) == nil {
				t.Error("a write across a dead link counts as done")
			}
			r.Cut(false)
			tooltest.Must(0, r.write(out, 0))
			time.Sleep(1500 * time.Millisecond) // The kernel would have tried again twice.
			r.wantCommands("[0]")
		})
	}
}

func TestCommandIsNotSentIntoAConnectionThatHasLainIdle(t *testing.T) {
	tooltest.Slow(t)
	r := newRig(t, patient)
	out := r.coil(0)
	go r.devices[0].(*client).link.run(t.Context()) // With no probes, as while the gateway is paused.
	tooltest.Must(out.Read(t.Context()))
	tooltest.Must(out.Read(t.Context()))
	forgotten := time.Now()
	r.Answer(func(q *rtu.Request) {
		if q.Opened.Before(forgotten) {
			_ = q.Conn.Close()
		} else {
			q.Reply(q.Do()...)
		}
	})
	time.Sleep(idleLimit)
	tooltest.Must(0, r.write(out, 1))
}

func TestDeviceThatIgnoresANewConnectionComesToBeReadWithNoSetting(t *testing.T) {
	tooltest.Slow(t)
	r := newRig(t, field.Settings{})
	r.Answer(func(q *rtu.Request) {
		if time.Since(q.Opened) > 300*time.Millisecond {
			q.Reply(q.Do()...)
		}
	})
	out := r.coil(0)
	r.run()
	for range 10 {
		if _, err := out.Read(t.Context()); err == nil {
			return
		}
	}
	t.Error("it is never read")
}

func TestKernelGivesUpACommandWhileTheGatewayIsPaused(t *testing.T) {
	tooltest.Slow(t)
	r := newRig(t)
	conn := tooltest.Must(field.Dial(t.Context(), r.Address, time.Minute))
	defer func() { _ = conn.Close() }()
	tooltest.Must(conn.Write([]byte{0, 1, 0, 0, 0, 6, 1, 1, 0, 0, 0, 1}))
	tooltest.Must(conn.Read(make([]byte, maxFrameBytes)))
	r.Cut(true)
	tooltest.Must(0, errors.Join(field.GiveUpAfter(conn, 100*time.Millisecond), conn.SetReadDeadline(time.Now().Add(30*time.Second))))
	tooltest.Must(conn.Write([]byte{0, 2, 0, 0, 0, 6, 1, 5, 0, 0, 0xff, 0}))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("the connection ends with %v", err)
	}
}

func TestFailedWriteSaysWhetherItCanHaveTaken(t *testing.T) {
	tooltest.Slow(t)
	r := newRig(t, patient)
	out := r.coil(3)
	r.run()
	if err := out.Write(t.Context(), field.Command{Order: "x", Expires: time.Now()}); !errors.Is(err, field.ErrNotSent) {
		t.Errorf("an expired write gave %v", err)
	}
	r.wantCommands("[]")
	for reply, want := range map[string]string{"\x85\x05": "accepted", "\x85\x06": "refused", "\x85\x04": "unknown", "\x85\x0b": "unknown", "\x05\x00\x00\xff\x00": "unknown"} {
		r.Answer(func(q *rtu.Request) { q.Reply([]byte(reply)...) })
		err := r.write(out, 1)
		if (err == nil) != (want == "accepted") || errors.Is(err, field.ErrRefused) != (want == "refused") || errors.Is(err, field.ErrNotSent) {
			t.Errorf("% x gave %v, want %s", reply, err, want)
		}
	}
}

func TestDeviceThatTakesAReadForACommandIsNotPolled(t *testing.T) {
	r := newRig(t, patient)
	out := r.coil(3)
	r.run()
	var reads atomic.Int32
	r.Answer(func(q *rtu.Request) {
		if q.Address == 3 {
			reads.Add(1)
		}
		q.Reply(pack([]byte{q.Function}, q.Address, 1)...)
	})
	for range 3 {
		if _, err := out.Read(t.Context()); !errors.Is(err, field.ErrWriteOnly) || reads.Load() != 1 {
			t.Fatalf("after %d reads: %v", reads.Load(), err)
		}
	}
}

func TestCommandGoesAheadOfPollsAndSilentRegistersStarveNoOther(t *testing.T) {
	tooltest.Slow(t)
	r := newRig(t, field.Settings{Timeout: duration("200ms"), Poll: duration("1ms")})
	const silent = 8
	asked := make(chan uint16, 10_000)
	r.Answer(func(q *rtu.Request) {
		asked <- q.Address
		if q.Address == 0 || q.Address > 2*silent {
			q.Reply(q.Do()...)
		}
	})
	for address := range 1 + silent {
		tooltest.Must(0, r.devices[0].Input(field.Address{At: fmt.Sprint("coil ", 2*address)}, func(field.Sample) {}))
	}
	out := r.coil(99)
	r.run()
	before := func(address uint16) (n int) {
		for <-asked != address {
			n++
		}
		return n
	}
	<-asked
	tooltest.Must(0, r.write(out, 1))
	if n := before(99); n > silent/2 {
		t.Errorf("the command waited for %d polls", n)
	}
	for range 2 * silent {
		<-asked
	}
	before(0)
	if n := before(0) + before(0); n > silent/2 {
		t.Errorf("a sound point waited for %d silent ones", n)
	}
}

func TestUnitsThatAConverterAnswersForLeaveTheLinkToTheSoundOnes(t *testing.T) {
	tooltest.Slow(t)
	for name, dead := range map[string]func(*rtu.Request){
		"it says nothing": func(*rtu.Request) {},
		"it answers for them": func(q *rtu.Request) {
			time.Sleep(300 * time.Millisecond)
			q.Reply(q.Function|exceptionBit, byte(unitSilent))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, field.Settings{Timeout: duration("500ms"), Poll: duration("1ms")})
			asked := make(chan uint16, 100_000)
			r.Answer(func(q *rtu.Request) {
				if asked <- q.Address; q.Address == 0 {
					q.Reply(q.Do()...)
				} else {
					dead(q)
				}
			})
			for address := range 4 {
				tooltest.Must(0, r.devices[0].Input(field.Address{At: fmt.Sprint("coil ", 2*address)}, func(field.Sample) {}))
			}
			r.run()
			// A sound point comes to be read many times in a row.
			for run, others := 0, 0; run < 5 && !t.Failed(); {
				if run++; <-asked != 0 {
					run, others = 0, others+1
				}
				if others > 40 {
					t.Error("the dead points keep their turns")
				}
			}
		})
	}
}

func TestLateReplyIsNotTakenForAnother(t *testing.T) {
	tooltest.Slow(t)
	r := newRig(t, hasty)
	var late atomic.Pointer[rtu.Request]
	r.Answer(func(q *rtu.Request) {
		if q.Function == writeCoil {
			late.Store(q)
			return
		}
		if command := late.Load(); command != nil {
			old := *command
			old.Conn = q.Conn
			old.Reply(1, 1, 1)
		}
		q.Reply(q.Do()...)
	})
	out := r.coil(0)
	r.run()
	if r.write(out, 1) == nil {
		t.Error("an unanswered write counts as done")
	}
	if value, err := out.Read(t.Context()); value != 0 || err != nil {
		t.Errorf("it reads %v, %v", value, err)
	}
}

func TestMetersWordForNoValueIsNoReading(t *testing.T) {
	for _, c := range []struct {
		kind  string
		words []uint16
		none  bool
	}{
		{"int16", []uint16{0x8000}, true}, {"int16", []uint16{0x7fff}, true}, {"uint16", []uint16{0x8000}, true}, {"uint16", []uint16{0xffff}, true},
		{"int32", []uint16{0x8000, 0}, true}, {"uint32", []uint16{0xffff, 0xffff}, true}, {"float32", []uint16{0xff7f, 0xffff}, true},
		{"int16", []uint16{0xffff}, false}, {"int32", []uint16{0, 0x8000}, false}, {"float32", []uint16{0x4700, 0}, false},
	} {
		r := tooltest.Must(parseRegister(field.Address{At: "input 0", Type: c.kind}, false))
		if r.meansNoValue(r.decode(c.words)) != c.none {
			t.Errorf("%+v", c)
		}
	}
	r := newRig(t, patient)
	r.Set(0, 0x8000)
	samples := make(chan field.Sample, 1000)
	tooltest.Must(0, r.devices[0].Input(field.Address{At: "input 0", Type: "int16"}, func(s field.Sample) { samples <- s }))
	r.run()
	if s := <-samples; s.Err == nil {
		t.Errorf("it reads %v", s.Value)
	}
}

func TestDevicesWithHabitsOfTheirOwnGetEachCommandOnce(t *testing.T) {
	tooltest.Slow(t)
	var answered sync.Map
	var only atomic.Pointer[net.Conn]
	for name, c := range map[string]struct {
		pause  field.Duration
		answer func(*rtu.Request)
	}{
		"takes only functions 15 and 16": {answer: func(q *rtu.Request) {
			if q.Function == writeCoil || q.Function == writeRegister {
				q.Reply(q.Function|exceptionBit, 1)
			} else {
				q.Reply(q.Do()...)
			}
		}},
		"closes after each reply": {answer: func(q *rtu.Request) {
			if _, again := answered.LoadOrStore(q.Conn, true); !again {
				q.Reply(q.Do()...)
				time.AfterFunc(100*time.Millisecond, func() { _ = q.Conn.Close() })
			}
		}},
		"needs a pause after connecting": {duration("1s"), func(q *rtu.Request) {
			if time.Since(q.Opened) > 100*time.Millisecond {
				q.Reply(q.Do()...)
			}
		}},
		"takes one connection for all units": {answer: func(q *rtu.Request) {
			if only.CompareAndSwap(nil, &q.Conn); *only.Load() == q.Conn {
				q.Reply(q.Do()...)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := field.Settings{Timeout: duration("10s"), ConnectPause: c.pause}
			other := s
			other.Unit = new(uint8(2))
			r := newRig(t, s, other)
			r.Answer(c.answer)
			outputs := []field.Output{r.coil(0), tooltest.Must(r.devices[1].Output(field.Address{At: "holding 4", Type: "uint16"}))}
			r.run()
			for _, value := range []float64{1, 0} {
				for _, out := range outputs {
					err := r.write(out, value)
					if read, readErr := out.Read(t.Context()); errors.Join(err, readErr) != nil || read != value {
						t.Fatalf("%s: %v, and it reads %v, %v", out.At, err, read, readErr)
					}
				}
			}
			r.wantCommands("[1 1 0 0]")
		})
	}
}

func TestUnitsTakeTurnsSoThatASilentOneMakesNoOtherMissItsOrder(t *testing.T) {
	tooltest.Slow(t)
	dead, alive := byte(1), byte(2)
	r := newRig(t, field.Settings{Unit: &dead, Timeout: duration("300ms")}, field.Settings{Unit: &alive, Timeout: duration("1m")})
	var unanswered atomic.Int32
	r.Answer(func(q *rtu.Request) {
		if q.Unit == alive {
			q.Reply(q.Do()...)
		} else if q.Function == writeCoil {
			unanswered.Add(1)
		}
	})
	out := tooltest.Must(r.devices[1].Output(field.Address{At: "coil 0"}))
	var coils []field.Output
	for address := range 10 {
		coils = append(coils, r.coil(address))
	}
	r.run()
	var writes sync.WaitGroup
	t.Cleanup(writes.Wait)
	for _, coil := range coils {
		writes.Go(func() {
			if r.write(coil, 1) == nil {
				t.Error("an unanswered write counts as done")
			}
		})
	}
	for unanswered.Load() < 2 { // By now all ten are waiting.
		time.Sleep(time.Millisecond)
	}
	before := unanswered.Load()
	tooltest.Must(0, r.write(out, 1))
	// One had its turn already, and one more may follow before this test can look.
	if ahead := unanswered.Load() - before; ahead > 2 {
		t.Errorf("%d commands for the silent unit went ahead", ahead)
	}
}
