package modbus

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// maxAge is the default for a point.
const maxAge = 2 * time.Second

// bus is a device on the fake clock, and a gateway's client of it. A register holds its address, and a bit is set if 3 divides its address.
type bus struct {
	t      *testing.T
	device field.Device
	// These are set before run. takes is the time for a request, and gap how long the device is deaf after a reply.
	takes, gap time.Duration
	// habit turns the proper reply to a request into the bytes that are sent.
	habit func(request, reply frame) []byte
	// tries is how long a converter keeps the bus for a request to its dead unit, and line is that bus.
	tries time.Duration
	line  chan struct{}

	mu      sync.Mutex
	off     bool
	dead    byte
	replied time.Time
	heard   []frame
	latest  map[string]field.Sample
}

func onBus(t *testing.T, s field.Settings, story func(*bus)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bus{t: t, line: make(chan struct{}, 1), latest: map[string]field.Sample{}, habit: func(_, reply frame) []byte { return reply.bytes() }}
		s.Address = "rtu:502"
		b.device = tooltest.Must((&Clients{Dial: b.dial}).New(s))
		story(b)
	})
}

func (b *bus) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *bus) dial(context.Context, string, time.Duration) (net.Conn, error) {
	near, far := net.Pipe()
	context.AfterFunc(b.t.Context(), func() { _ = far.Close() })
	go func() {
		frames := bufio.NewReader(far)
		for request, err := readFrame(frames); err == nil; request, err = readFrame(frames) {
			var deaf bool
			b.locked(func() { deaf = b.off || time.Since(b.replied) < b.gap })
			if deaf || !field.Sleep(b.t.Context(), b.takes) {
				continue
			}
			if b.tries > 0 && !b.reaches(request.unit) {
				go func() { _, _ = far.Write(refusal(request, unitSilent)) }()
				continue
			}
			var reply []byte
			b.locked(func() {
				b.heard = append(b.heard, request)
				if reply = b.habit(request, frame{request.number, request.unit, properReply(request.pdu)}); reply != nil {
					b.replied = time.Now()
				}
			})
			go func() { _, _ = far.Write(reply) }() // The gateway may have hung up.
		}
	}()
	return near, nil
}

// reaches waits for the converter's bus, and reports whether a unit answers there.
func (b *bus) reaches(unit byte) (alive bool) {
	b.line <- struct{}{}
	defer func() { <-b.line }()
	if b.locked(func() { alive = unit != b.dead }); !alive {
		field.Sleep(b.t.Context(), b.tries)
	}
	return alive
}

func span(pdu []byte) (from, count int) {
	return int(binary.BigEndian.Uint16(pdu[1:])), int(binary.BigEndian.Uint16(pdu[3:]))
}

func properReply(pdu []byte) []byte {
	if pdu[0] >= writeCoil {
		return pdu[:5]
	}
	from, count := span(pdu)
	data := make([]byte, (count+7)/8)
	for i := range count {
		if (from+i)%3 == 0 {
			data[i/8] |= 1 << (i % 8)
		}
	}
	if pdu[0] > readFunctions[discrete] {
		data = nil
		for i := range count {
			data = pack(data, uint16(from+i))
		}
	}
	return append([]byte{pdu[0], byte(len(data))}, data...)
}

func refusal(request frame, e exception) []byte {
	request.pdu = []byte{request.pdu[0] | exceptionBit, byte(e)}
	return request.bytes()
}

func (b *bus) input(at field.Address) {
	tooltest.Must(0, b.device.Input(at, func(s field.Sample) {
		if !errors.Is(s.Err, field.ErrNoNews) {
			b.locked(func() { b.latest[at.At] = s })
		}
	}))
}

func (b *bus) coil(address int) field.Output {
	return tooltest.Must(b.device.Output(field.Address{At: fmt.Sprint("coil ", address)}))
}

func (b *bus) run(d time.Duration) {
	go func() { tooltest.Must(0, b.device.Run(b.t.Context())) }()
	time.Sleep(d)
}

func (b *bus) trip(out field.Output) error {
	return out.Write(b.t.Context(), field.Command{Value: 1, Order: "x", Expires: time.Now().Add(time.Minute)})
}

func (b *bus) sample(at string) (s field.Sample) {
	b.locked(func() { s = b.latest[at] })
	return s
}

// wantFresh has points read their proper values throughout ten seconds.
func (b *bus) wantFresh(values map[string]float64) {
	b.t.Helper()
	for range 100 {
		for at, want := range values {
			if s := b.sample(at); s.Err != nil || s.Value != want || time.Since(s.Taken) > maxAge {
				b.t.Fatalf("%s reads %v, %v old, want %v: %v", at, s.Value, time.Since(s.Taken), want, s.Err)
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (b *bus) bits(count, stride int) map[string]float64 {
	values := map[string]float64{}
	for i := range count {
		at := fmt.Sprint("discrete ", i*stride)
		b.input(field.Address{At: at})
		values[at] = map[bool]float64{true: 1}[i*stride%3 == 0]
	}
	return values
}

func TestLongRunOfCommandsLeavesReadingsFresh(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		b.takes = 150 * time.Millisecond
		positions := b.bits(2, 2)
		var trips sync.WaitGroup
		for address := range 30 {
			coil := b.coil(address)
			trips.Go(func() {
				time.Sleep(3 * time.Second)
				began := time.Now()
				if err := b.trip(coil); err != nil || time.Since(began) > 60*b.takes {
					t.Errorf("a trip gives %v after %v", err, time.Since(began))
				}
			})
		}
		defer trips.Wait()
		b.run(2 * time.Second)
		b.wantFresh(positions)
	})
}

func TestDeviceThatNeedsAPauseGetsEveryTripAtTheFirstTry(t *testing.T) {
	for _, c := range []struct {
		gap, after time.Duration
		pause      field.Duration
		polled     int
	}{
		{gap: 0, after: time.Second}, {gap: 20 * time.Millisecond}, {gap: 20 * time.Millisecond, after: time.Minute},
		{gap: 300 * time.Millisecond, after: time.Minute}, {gap: 90 * time.Millisecond, after: time.Minute, polled: 3},
		{gap: 700 * time.Millisecond, pause: duration("700ms")},
	} {
		onBus(t, field.Settings{Pause: c.pause}, func(b *bus) {
			b.gap = c.gap
			b.bits(c.polled, 2)
			coils := []field.Output{b.coil(0), b.coil(1), b.coil(2), b.coil(3)}
			b.run(c.after)
			began := time.Now()
			var trips sync.WaitGroup
			for _, coil := range coils {
				trips.Go(func() {
					if err := b.trip(coil); err != nil {
						t.Errorf("%+v: %v", c, err)
					}
				})
			}
			trips.Wait()
			if took := time.Since(began); c.after > 0 && took > 10*c.gap+10*time.Millisecond {
				t.Errorf("%+v: the trips took %v", c, took)
			}
		})
	}
}

func TestPauseIsLearnedAgainFromADeviceThatHasChanged(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		values := b.bits(3, 2)
		b.run(2 * measureEvery)
		b.locked(func() { b.gap = 40 * time.Millisecond })
		time.Sleep(time.Minute)
		b.wantFresh(values)
	})
}

func TestAdjacentPointsAreOneRequest(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		b.takes = 100 * time.Millisecond
		values := b.bits(maxBits+10, 1)
		for address := range maxRegisters - 1 {
			at := fmt.Sprint("input ", address)
			b.input(field.Address{At: at, Type: "uint16"})
			values[at] = float64(address)
		}
		b.input(field.Address{At: "input 124", Type: "uint32"})
		values["input 124"] = 124<<16 + 125
		b.run(maxAge)
		b.wantFresh(values)
	})
}

func TestPointThatVotesAndATripWaitForNoQueueOfPolls(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		b.takes = 100 * time.Millisecond
		b.bits(100, 2)
		b.input(field.Address{At: "input 7", Type: "uint16", Votes: true})
		coil := b.coil(0)
		b.run(maxAge)
		b.wantFresh(map[string]float64{"input 7": 7})
		began := time.Now()
		tooltest.Must(coil.Read(b.t.Context()))
		tooltest.Must(0, b.trip(coil))
		if took := time.Since(began); took > 7*b.takes {
			t.Errorf("a read-back and a trip took %v", took)
		}
	})
}

func TestPointsThatADeviceWillNotGiveTogetherAreReadApart(t *testing.T) {
	tooltest.Slow(t)
	for name, decline := range map[string]func(request frame) []byte{
		"exception 2": func(request frame) []byte { return refusal(request, illegalAddress) },
		"silence":     func(frame) []byte { return nil },
		"no data":     func(request frame) []byte { return frame{request.number, request.unit, []byte{2, 0}}.bytes() },
	} {
		t.Run(name, func(t *testing.T) {
			onBus(t, field.Settings{}, func(b *bus) {
				const missing = 5
				b.habit = func(request, reply frame) []byte {
					if from, count := span(request.pdu); count > 4 || (from <= missing && missing < from+count) {
						return decline(request)
					}
					return reply.bytes()
				}
				values := b.bits(16, 1)
				delete(values, "discrete 5")
				b.run(time.Minute)
				b.wantFresh(values)
				time.Sleep(joinAgainAfter)
				b.wantFresh(values)
				if b.sample("discrete 5").Err == nil {
					t.Error("the missing point has a reading")
				}
			})
		})
	}
}

func TestBusyDeviceIsAskedAgainAndVoidsNoReading(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		b.habit = func(request, reply frame) []byte {
			if len(b.heard)%8 != 0 {
				return refusal(request, busy)
			}
			return reply.bytes()
		}
		values := b.bits(1, 1)
		b.run(maxAge)
		b.wantFresh(values)
	})
	onBus(t, field.Settings{}, func(b *bus) {
		commands := 0
		b.habit = func(request, reply frame) []byte {
			if request.pdu[0] == writeCoil {
				if commands++; commands < 3 {
					return refusal(request, busy)
				}
			}
			return reply.bytes()
		}
		coil := b.coil(0)
		b.run(time.Second)
		if err := b.trip(coil); err != nil || commands != 3 {
			t.Errorf("after %d commands: %v", commands, err)
		}
	})
}

func TestReplyWithAnotherHeaderIsTakenOrNamed(t *testing.T) {
	for want, change := range map[string]func(*frame){
		"<nil>":              func(f *frame) { f.unit = 0 },
		"but as unit 7":      func(f *frame) { f.unit = 7 },
		"transaction number": func(f *frame) { f.number += 1000 },
	} {
		onBus(t, field.Settings{}, func(b *bus) {
			b.habit = func(_, reply frame) []byte {
				change(&reply)
				return reply.bytes()
			}
			b.bits(1, 1)
			b.run(time.Minute)
			if err := b.sample("discrete 0").Err; !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		})
	}
}

func TestDeadDeviceShowsBeforeAnyCommand(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		b.habit = func(request, _ frame) []byte {
			if request.pdu[0] != readFunctions[coil] {
				return nil
			}
			return refusal(request, illegalFunction)
		}
		coil := b.coil(9)
		b.run(0)
		for _, off := range []bool{false, true, false} {
			b.locked(func() { b.off = off })
			time.Sleep(15 * time.Second)
			for range 100 {
				if err := coil.Fault(); (err != nil) != off {
					t.Fatalf("it is off: %v, and its fault is %v", off, err)
				}
				time.Sleep(time.Second)
			}
		}
	})
}

func TestDeviceThatTakesAReadForACommandIsProbedOnceAndNotAtItsOutput(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		b.habit = func(request, _ frame) []byte { return request.bytes() }
		coil := b.coil(0)
		b.run(time.Hour)
		b.locked(func() {
			if len(b.heard) != 1 || b.heard[0].pdu[0] != readFunctions[input] || coil.Fault() != nil {
				t.Errorf("it has heard %v: %v", b.heard, coil.Fault())
			}
		})
	})
}

func FuzzDeviceAnswers(f *testing.F) {
	f.Add([]byte{2, 1, 5}, true)
	f.Add([]byte{0x85}, true)
	f.Add([]byte{4, 6, 0, 1, 0x7f, 0xc0, 0, 0}, true)
	f.Add([]byte{0, 1, 0, 0, 0xff, 0xff, 1}, false)
	f.Fuzz(func(t *testing.T, answer []byte, framed bool) {
		onBus(t, field.Settings{}, func(b *bus) {
			faulty := true
			b.habit = func(_, reply frame) []byte {
				if faulty && !framed {
					return answer
				} else if faulty {
					reply.pdu = answer
				}
				return reply.bytes()
			}
			values := b.bits(3, 1)
			b.input(field.Address{At: "input 0", Type: "int16"})
			b.input(field.Address{At: "input 1", Type: "float32"})
			coil := b.coil(0)
			b.run(3 * time.Second)
			if b.trip(coil) == nil && framed && !bytes.Equal(answer, []byte{writeCoil, 0, 0, 0xff, 0}) && !bytes.HasPrefix(answer, []byte{0x85, 5}) {
				t.Error("the answer passes for a confirmation")
			}
			b.locked(func() { faulty = false })
			time.Sleep(20 * time.Second)
			b.wantFresh(values)
		})
	})
}

func TestTripsToADeadUnitHoldUpItsNeighboursForOneTimeoutAtMost(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		const dead, sound = 1, 2
		b.habit = func(request, reply frame) []byte { return map[byte][]byte{sound: reply.bytes()}[request.unit] }
		all, coils, units := &Clients{Dial: b.dial}, map[byte][]field.Output{}, []field.Device{}
		for _, unit := range []byte{dead, sound} {
			b.device = tooltest.Must(all.New(field.Settings{Address: "rtu:502", Unit: &unit}))
			for i := range 8 {
				coils[unit] = append(coils[unit], b.coil(i))
			}
			units = append(units, b.device)
		}
		for _, unit := range units {
			go func() { tooltest.Must(0, unit.Run(b.t.Context())) }()
		}
		time.Sleep(20 * time.Second)
		for _, coil := range coils[dead] {
			go func() { _ = b.trip(coil) }()
		}
		began := time.Now()
		for _, coil := range coils[sound] {
			if err := b.trip(coil); err != nil || time.Since(began) > defaultTimeout+500*time.Millisecond {
				b.t.Error(err, time.Since(began))
			}
		}
	})
}

// behindAConverter runs a dead unit and a sound one on one bus, which is taken for so long by each request to the dead one.
// It returns the sound one's points, and a coil of the dead one.
func (b *bus) behindAConverter(tries, timeout time.Duration) (sound map[string]float64, dead field.Output) {
	const deadUnit = 2
	b.dead, b.tries = deadUnit, tries
	all, settings := &Clients{Dial: b.dial}, field.Settings{Address: "rtu:502", Unit: new(byte(deadUnit))}
	tooltest.Must(0, settings.Timeout.UnmarshalText([]byte(timeout.String())))
	b.device = tooltest.Must(all.New(settings))
	b.input(field.Address{At: "input 3", Type: "uint16"})
	b.input(field.Address{At: "input 7", Type: "uint16"})
	dead, first := b.coil(0), b.device
	settings.Unit = nil
	b.device = tooltest.Must(all.New(settings))
	sound = b.bits(2, 3)
	go func() { tooltest.Must(0, first.Run(b.t.Context())) }()
	b.run(20 * time.Second)
	return sound, dead
}

// staleShare returns the part of five minutes for which one of some points has no reading.
func (b *bus) staleShare(points map[string]float64) (share float64) {
	const looks = 3000
	for range looks {
		time.Sleep(100 * time.Millisecond)
		for at := range points {
			if s := b.sample(at); s.Err != nil || time.Since(s.Taken) > maxAge {
				share += 1.0 / looks
				break
			}
		}
	}
	return share
}

func TestDeadUnitThatTakesTheBusForLongIsTriedSeldomAndFoundAgain(t *testing.T) {
	tooltest.Slow(t)
	for _, timeout := range []time.Duration{defaultTimeout, 3 * time.Second} {
		onBus(t, field.Settings{}, func(b *bus) {
			sound, _ := b.behindAConverter(2400*time.Millisecond, timeout)
			if share := b.staleShare(sound); share > 0.08 {
				t.Errorf("with a timeout of %v the sound unit is unread for %.0f%% of the time", timeout, 100*share)
			}
			b.locked(func() { b.dead = 0 })
			time.Sleep(35 * time.Second)
			b.wantFresh(map[string]float64{"input 3": 3, "input 7": 7})
		})
	}
}

func TestDeadUnitThatTakesTheBusForLongNeverLeavesItsNeighbourUnread(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "IF3", "the sound unit is unread")
	onBus(t, field.Settings{}, func(b *bus) {
		sound, _ := b.behindAConverter(2400*time.Millisecond, defaultTimeout)
		if share := b.staleShare(sound); share > 0 {
			t.Errorf("the sound unit is unread for %.0f%% of the time", 100*share)
		}
	})
}

func TestUnitThatIsTriedSeldomGetsACommandAtOnceAndIsThenRead(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		_, coil := b.behindAConverter(2400*time.Millisecond, defaultTimeout)
		b.locked(func() { b.dead = 0 })
		began := time.Now()
		if err := b.trip(coil); err != nil || time.Since(began) > time.Second {
			t.Fatal(err, time.Since(began))
		}
		time.Sleep(time.Second)
		b.wantFresh(map[string]float64{"input 3": 3})
	})
}

func TestDeadUnitThatHoldsUpNoOtherIsFoundAgainAtOnce(t *testing.T) {
	onBus(t, field.Settings{}, func(b *bus) {
		sound, _ := b.behindAConverter(500*time.Millisecond, defaultTimeout)
		b.wantFresh(sound)
		b.locked(func() { b.dead = 0 })
		time.Sleep(3 * time.Second)
		b.wantFresh(map[string]float64{"input 3": 3})
	})
}
