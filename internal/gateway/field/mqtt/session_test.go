package mqtt

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// stage is a broker on the fake clock, and a gateway that reads the topic "hz" and commands "trip".
type stage struct {
	t    *testing.T
	trip field.Output
	// client is the gateway's.
	client *broker
	// limits go into the answer to a login.
	limits packets.Properties

	mu sync.Mutex
	// habit, if set, turns the proper answer to a packet into the bytes that are sent.
	habit  func(heard packets.Packet, answer []byte) []byte
	conn   net.Conn
	heard  []packets.Packet
	latest field.Sample
}

func onStage(t *testing.T, settings field.Settings, prepare, story func(*stage)) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{t: t}
		settings.Address = "broker:1883"
		b := tooltest.Must(New(settings)).(*broker)
		b.dial, s.client = s.dial, b
		tooltest.Must(0, b.Input(field.Address{At: "hz"}, func(sample field.Sample) { s.locked(func() { s.latest = sample }) }))
		s.trip = tooltest.Must(b.Output(field.Address{At: "trip"}))
		prepare(s)
		go func() { tooltest.Must(0, b.Run(t.Context())) }()
		time.Sleep(time.Second)
		synctest.Wait() // The answer to a ping must not land amid what the story writes.
		story(s)
	})
}

func (s *stage) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func encoded(p packets.Packet) []byte {
	var whole bytes.Buffer
	tooltest.Must(p.WriteTo(&whole))
	return whole.Bytes()
}

func (s *stage) dial(context.Context, string, time.Duration) (net.Conn, error) {
	near, far := net.Pipe()
	s.locked(func() { s.conn = far })
	go func() {
		for packet, err := packets.ReadPacket(far); err == nil; packet, err = packets.ReadPacket(far) {
			answer := s.properAnswer(packet.Content)
			s.locked(func() {
				if s.heard = append(s.heard, packet.Content); s.habit != nil {
					answer = s.habit(packet.Content, answer)
				}
			})
			go func() { _, _ = far.Write(answer) }() // The gateway may have hung up.
		}
	}()
	return near, nil
}

func (s *stage) properAnswer(heard packets.Packet) []byte {
	switch p := heard.(type) {
	case *packets.Connect:
		return encoded(&packets.Connack{Properties: &s.limits})
	case *packets.Subscribe:
		return slices.Concat(encoded(&packets.Suback{PacketID: p.PacketID, Reasons: []byte{0}}), encoded(&packets.Publish{Topic: "hz", Payload: []byte("50")}))
	case *packets.Unsubscribe:
		return encoded(&packets.Unsuback{PacketID: p.PacketID, Reasons: []byte{0}})
	case *packets.Pingreq:
		return encoded(&packets.Pingresp{})
	case *packets.Publish:
		if p.QoS == atLeastOnce {
			return encoded(&packets.Puback{PacketID: p.PacketID})
		}
	}
	return nil
}

func heardOf[P packets.Packet](s *stage) (all []P) {
	s.locked(func() {
		for _, packet := range s.heard {
			if p, ok := packet.(P); ok {
				all = append(all, p)
			}
		}
	})
	return all
}

func (s *stage) command(order string) error {
	return s.trip.Write(s.t.Context(), field.Command{Value: 1, Order: order, Expires: time.Now().Add(time.Minute)})
}

func (s *stage) reading() (sample field.Sample) {
	synctest.Wait()
	s.locked(func() { sample = s.latest })
	return sample
}

func (s *stage) wantSound() {
	s.t.Helper()
	if err := errors.Join(s.reading().Err, s.trip.Fault(), s.command("x")); err != nil || s.reading().Value != 50 {
		s.t.Errorf("it reads %v: %v", s.reading().Value, err)
	}
}

func TestBrokerThatAllowsOnlyQoS0GetsTheCommand(t *testing.T) {
	onStage(t, field.Settings{}, func(s *stage) { s.limits.MaximumQOS = new(byte(0)) }, func(s *stage) {
		s.wantSound()
		if got := heardOf[*packets.Publish](s); len(got) != 1 || got[0].QoS != 0 || string(got[0].Payload) != "1" || !s.trip.Relayed {
			t.Errorf("the broker got %v", got)
		}
	})
}

func TestBrokersOtherLimitsAreKept(t *testing.T) {
	onStage(t, field.Settings{}, func(s *stage) {
		s.limits = packets.Properties{MaximumPacketSize: new(uint32(200)), ReceiveMaximum: new(uint16(1)), ServerKeepAlive: new(uint16(1))}
	}, func(s *stage) {
		if err := s.command(strings.Repeat("x", 200)); !errors.Is(err, field.ErrNotSent) {
			t.Errorf("a large command gives %v", err)
		}
		if len(heardOf[*packets.Pingreq](s)) == 0 {
			t.Error("no ping within the broker's own limit")
		}
		s.locked(func() {
			s.habit = func(heard packets.Packet, answer []byte) []byte {
				if _, isCommand := heard.(*packets.Publish); isCommand {
					return nil
				}
				return answer
			}
		})
		for range 2 {
			go func() { _ = s.command("x") }()
		}
		synctest.Wait()
		if got := heardOf[*packets.Publish](s); len(got) != 1 {
			t.Errorf("%d commands await an answer", len(got))
		}
	})
}

func TestRefusedSubscriptionIsAskedForAgainAndHoldsUpNoCommand(t *testing.T) {
	onStage(t, field.Settings{}, func(s *stage) {
		s.habit = func(heard packets.Packet, answer []byte) []byte {
			if p, ok := heard.(*packets.Subscribe); ok {
				return encoded(&packets.Suback{PacketID: p.PacketID, Reasons: []byte{packets.SubackQuotaexceeded}})
			}
			return answer
		}
	}, func(s *stage) {
		time.Sleep(time.Minute)
		if err := s.reading().Err; !strings.Contains(fmt.Sprint(err), "Quota") || s.command("x") != nil {
			t.Errorf("the point says %v, or the command fails", err)
		}
		s.locked(func() { s.habit = nil })
		time.Sleep(2 * resubscribeAfter)
		s.wantSound()
		if logins := heardOf[*packets.Connect](s); len(logins) != 1 {
			t.Errorf("it took %d logins", len(logins))
		}
	})
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

func TestLargeMessageIsSkippedAndNamed(t *testing.T) {
	onStage(t, field.Settings{}, func(*stage) {}, func(s *stage) {
		if told := heardOf[*packets.Connect](s)[0].Properties.MaximumPacketSize; told == nil || *told != maxPacketBytes {
			t.Error("the broker is not told the limit")
		}
		const size = 100 << 20
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		start := append(binary.AppendUvarint([]byte{packets.PUBLISH << 4}, size), "\x00\x02hz\x00"...)
		tooltest.Must(io.Copy(s.conn, io.MultiReader(bytes.NewReader(start), io.LimitReader(zeros{}, size-5))))
		if err := s.reading().Err; !errors.Is(err, errTooLarge) {
			t.Errorf("the point says %v", err)
		}
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > size/10 {
			t.Errorf("it took %d bytes", after.TotalAlloc-before.TotalAlloc)
		}
		tooltest.Must(s.conn.Write(encoded(&packets.Publish{Topic: "hz", Payload: []byte("50")})))
		s.wantSound()
	})
}

func TestDeadBrokerAndRefusedLoginShowBeforeAnyCommand(t *testing.T) {
	for want, answer := range map[string][]byte{"does not answer": nil, "Not authorized": encoded(&packets.Connack{ReasonCode: packets.ConnackNotAuthorized})} {
		onStage(t, field.Settings{}, func(*stage) {}, func(s *stage) {
			s.wantSound()
			s.locked(func() { s.habit = func(packets.Packet, []byte) []byte { return answer } })
			time.Sleep(15 * time.Second)
			if err := s.trip.Fault(); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("its fault is %v, want %q", err, want)
			}
			s.locked(func() { s.habit = nil })
			time.Sleep(5 * time.Second)
			s.wantSound()
		})
	}
}

func TestFilesAreReadAgainForEachConnection(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	tooltest.Must(0, os.WriteFile(path, []byte("old"), 0o600))
	onStage(t, field.Settings{Username: "gateway", PasswordFile: path}, func(*stage) {}, func(s *stage) {
		for _, change := range []func() error{func() error { return os.WriteFile(path, []byte("new"), 0o600) }, func() error { return os.Remove(path) }} {
			s.locked(func() { tooltest.Must(0, errors.Join(change(), s.conn.Close())) })
			time.Sleep(time.Second)
		}
		var passwords []string
		for _, login := range heardOf[*packets.Connect](s) {
			passwords = append(passwords, string(login.Password))
		}
		if fmt.Sprint(passwords) != "[old new new]" {
			t.Errorf("it logged in with %q", passwords)
		}
	})
}

func TestDiskThatHangsKeepsNoConnectionWaiting(t *testing.T) {
	var reads atomic.Int64
	var back chan struct{}
	onStage(t, field.Settings{}, func(s *stage) {
		back = make(chan struct{})
		s.client.files.read = func() (access, error) {
			if reads.Add(1) > 1 {
				<-back
			}
			return readAccess(field.Settings{Address: "broker:1883", Username: fmt.Sprint("user", min(reads.Load(), 2))})
		}
	}, func(s *stage) {
		for i := range 4 {
			if i == 3 {
				close(back)
			}
			s.locked(func() { tooltest.Must(0, s.conn.Close()) })
			time.Sleep(time.Second)
			if err := s.command("x"); err != nil {
				t.Errorf("after %d restarts of the broker: %v", i+1, err)
			}
		}
		logins := heardOf[*packets.Connect](s)
		if len(logins) != 5 || logins[3].Username != "user1" || logins[4].Username != "user2" || reads.Load() > 3 {
			t.Errorf("it logged in %d times, after %d reads", len(logins), reads.Load())
		}
	})
}

// FuzzBrokerAnswers has a broker give some bytes in place of one answer. The gateway must outlast that, and work again.
func FuzzBrokerAnswers(f *testing.F) {
	f.Add(uint8(0), []byte("\x20\x0b\x00\x00\x08\x15\x00\x05PLAIN")) // An authentication method, though none was asked for.
	f.Add(uint8(0), []byte("\x20\x09\x00\x00\x06\x21\x00\x00\x13\x00\x00"))
	f.Add(uint8(0), []byte("\xf0\x02\x18\x00"))
	f.Add(uint8(1), []byte("\x40\x02\x00\x01"))
	f.Add(uint8(1), []byte("\x90\x03\x00\x01\x00"))
	f.Add(uint8(2), []byte("\x32\x09\x00\x02hz\x00\x01\x0049"))
	f.Add(uint8(2), []byte("\xe0\x01\x8e"))
	f.Add(uint8(4), []byte("\xb0\xff\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, turn uint8, answer []byte) {
		onStage(t, field.Settings{}, func(s *stage) {
			s.habit = func(_ packets.Packet, proper []byte) []byte {
				if len(s.heard)-1 == int(turn%6) {
					return answer
				}
				return proper
			}
		}, func(s *stage) {
			_ = s.command("x") // It may fail.
			time.Sleep(20 * time.Second)
			s.locked(func() { _ = s.conn.Close() })
			time.Sleep(time.Second)
			s.wantSound()
		})
	})
}

func FuzzPacketsAndPayloads(f *testing.F) {
	for _, payload := range []string{"50", `{"a":[{"b":1}],"t":"2027-01-05T12:00:00Z"}`, `{"a.0.b":"true","t":1e400}`} {
		f.Add(encoded(&packets.Publish{Topic: "hz", Payload: []byte(payload), Properties: &packets.Properties{User: []packets.User{ownMark("hz")}, MessageExpiry: new(uint32(1))}}))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		packet, err := readPacket(bufio.NewReader(bytes.NewReader(stream)))
		if packet == nil && err == nil {
			t.Fatal("neither a packet nor an error")
		} else if packet == nil || packet.Type != packets.PUBLISH {
			return
		}
		for _, at := range []field.Address{{}, {Key: "a.0.b", TimeKey: "t"}} {
			if s := parse(at, packet.Content.(*packets.Publish).Payload, false, time.Now()); s.Err == nil && s.Taken.IsZero() {
				t.Errorf("a reading has no age: %+v", s)
			}
		}
	})
}
