package mqtt

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestReadingThatWaitedThroughAPauseIsAsOldAsThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got field.Sample
		b := &broker{inputs: map[string][]subscriber{"meter": {{report: func(s field.Sample) { got = s }}}}}
		wantAge := func(want time.Duration) {
			t.Helper()
			b.receive(&packets.Publish{Topic: "meter", Payload: []byte("49"), Properties: &packets.Properties{}}, nil)
			if age := time.Since(got.Taken); got.Value != 49 || age != want {
				t.Errorf("it reads %v, %v old, want %v", got.Value, age, want)
			}
		}
		b.vigil.wake(time.Now())
		time.Sleep(10 * time.Second) // The vigil stands still with the process.
		wantAge(10 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		answer, ended := make(chan error), make(chan error)
		go func() { ended <- b.vigil.keep(ctx, func() error { return <-answer }) }()
		time.Sleep(time.Second)
		wantAge(11 * time.Second)
		answer <- nil
		time.Sleep(time.Minute)
		wantAge(0)
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}

func TestVigilBeginsBeforeTheFirstSubscription(t *testing.T) {
	listener := tooltest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	b := &broker{dial: field.Dial, access: access{address: listener.Addr().String(), timeout: time.Minute}, inputs: map[string][]subscriber{"meter": nil}}
	b.files.read = func() (access, error) { return b.access, nil }
	ctx, cancel := context.WithCancel(t.Context())
	var attending sync.WaitGroup
	defer attending.Wait()
	defer cancel()
	attending.Go(func() { _ = b.attend(ctx) })
	conn := tooltest.Must(listener.Accept())
	defer func() { _ = conn.Close() }()
	tooltest.Must(packets.ReadPacket(conn))
	tooltest.Must((&packets.Connack{Properties: &packets.Properties{}}).WriteTo(conn))
	for subscribed := false; !subscribed; {
		subscribed = tooltest.Must(packets.ReadPacket(conn)).Type == packets.SUBSCRIBE
	}
	if b.vigil.awake.Load() == nil {
		t.Fatal("it has subscribed with no vigil")
	}
}

func TestReadingFromABacklogIsNotFresh(t *testing.T) {
	// The broker sends ten readings a second, and the line takes so long for each packet.
	for _, perPacket := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond} {
		onStage(t, field.Settings{}, func(*stage) {}, func(s *stage) {
			line, began := make(chan []byte, 1000), time.Now()
			s.locked(func() {
				s.habit = func(_ packets.Packet, answer []byte) []byte {
					line <- answer
					return nil
				}
			})
			go func() {
				for field.Sleep(s.t.Context(), perPacket) {
					if len(line) > 0 {
						_, _ = s.conn.Write(<-line) // The gateway may have hung up.
					}
				}
			}()
			for range 200 {
				line <- encoded(&packets.Publish{Topic: "hz", Payload: fmt.Append(nil, time.Since(began).Seconds())})
				time.Sleep(100 * time.Millisecond)
				got := s.reading()
				if early := got.Taken.Sub(began).Seconds() - got.Value; got.Err != nil || early > longLag.Seconds() {
					s.t.Fatalf("a reading passes for %.1f s newer than it is: %v", early, got.Err)
				}
				if age := time.Since(got.Taken); perPacket < 100*time.Millisecond && age > 200*time.Millisecond {
					s.t.Fatalf("a reading on a line that keeps up counts as %v old", age)
				}
			}
		})
	}
}
