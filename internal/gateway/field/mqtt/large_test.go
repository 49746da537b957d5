package mqtt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const relays, roundTrip = 500, 600 * time.Millisecond

// farSite is a broker at the end of a long line. It hangs up on a packet beyond its limit, and on a request for several topics.
type farSite struct {
	stage
	// perTopic is how long it takes for a subscription, and moreTopics are read beside the relays'.
	perTopic   time.Duration
	moreTopics []string
	// expired counts the commands that came after the expiry which they name.
	expired atomic.Int64
}

// run begins its story just after the login.
func (s *farSite) run(t *testing.T, story func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		s.t = t
		b := tooltest.Must(New(field.Settings{Address: "broker:1883"})).(*broker)
		b.dial = func(context.Context, string, time.Duration) (net.Conn, error) {
			gateway, near := memnet.Pipe()
			far, server := memnet.Pipe()
			rtu.Join(near, far, roundTrip)
			go s.serve(server)
			return gateway, nil
		}
		for i := range relays {
			s.moreTopics = append(s.moreTopics, fmt.Sprint("position/", i))
		}
		for _, topic := range s.moreTopics {
			tooltest.Must(0, b.Input(field.Address{At: topic, Votes: topic == "voted"}, func(field.Sample) {}))
		}
		s.trip = tooltest.Must(b.Output(field.Address{At: "trip"}))
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // The line runs empty.
		defer stop()
		go func() { tooltest.Must(0, b.Run(ctx)) }()
		time.Sleep(roundTrip + time.Millisecond)
		story(t)
		time.Sleep(time.Minute)
		if logins, topics := len(heardOf[*packets.Connect](&s.stage)), len(heardOf[*packets.Subscribe](&s.stage)); logins != 1 || topics < relays {
			t.Errorf("%d logins, and %d subscriptions", logins, topics)
		}
	})
}

func (s *farSite) serve(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	for packet, err := packets.ReadPacket(conn); err == nil; packet, err = packets.ReadPacket(conn) {
		if most := s.limits.MaximumPacketSize; most != nil && len(encoded(packet.Content)) > int(*most) {
			return
		}
		switch p := packet.Content.(type) {
		case *packets.Subscribe:
			if time.Sleep(s.perTopic); len(p.Subscriptions) > 1 {
				return
			}
		case *packets.Publish:
			if slices.ContainsFunc(p.Properties.User, func(u packets.User) bool { return u.Key == "expires" && u.Value < stamp(time.Now()) }) {
				s.expired.Add(1)
			}
		}
		s.locked(func() { s.heard = append(s.heard, packet.Content) })
		_, _ = conn.Write(s.properAnswer(packet.Content)) // The next read fails too.
	}
}

// commandAll sends each relay one command, and returns how many the broker has taken.
func (s *farSite) commandAll(closes bool, validFor time.Duration) int {
	var taken atomic.Int64
	var all sync.WaitGroup
	for range relays {
		all.Go(func() {
			if err := s.trip.Write(s.t.Context(), field.Command{Order: "x", Closes: closes, Expires: time.Now().Add(validFor)}); err == nil {
				taken.Add(1)
			} else if !errors.Is(err, field.ErrNotSent) {
				s.t.Errorf("a command is in doubt: %v", err)
			}
		})
	}
	all.Wait()
	return int(taken.Load())
}

func TestLargeDistantSiteTakesEveryCommandOfAnOrderJustAfterALogin(t *testing.T) {
	tooltest.Slow(t)
	for name, limits := range map[string]packets.Properties{
		"no limits":     {},
		"20 at once":    {ReceiveMaximum: new(uint16(20))},
		"small packets": {MaximumPacketSize: new(uint32(128))},
		"QoS 0":         {MaximumQOS: new(byte(0)), ReceiveMaximum: new(uint16(20))},
	} {
		for _, closes := range []bool{false, true} {
			s := &farSite{stage: stage{limits: limits}}
			s.run(t, func(t *testing.T) {
				if taken := s.commandAll(closes, 20*time.Second); taken != relays || s.expired.Load() > 0 {
					t.Errorf("%s, closes %v: %d taken, of which %d had expired", name, closes, taken, s.expired.Load())
				}
			})
		}
	}
}

func TestOrderThatEndsAmidItsCommandsCostsNoConnection(t *testing.T) {
	s := &farSite{stage: stage{limits: packets.Properties{ReceiveMaximum: new(uint16(20))}}}
	s.run(t, func(t *testing.T) {
		if taken := s.commandAll(false, 10*time.Second); taken < 200 || taken == relays {
			t.Errorf("%d taken", taken)
		}
	})
}

func TestSlowSubscriptionsAndOneThatIsTooLongCostNoConnection(t *testing.T) {
	s := &farSite{stage: stage{limits: packets.Properties{MaximumPacketSize: new(uint32(128))}}}
	s.perTopic, s.moreTopics = 50*time.Millisecond, []string{strings.Repeat("long", 40), "voted"}
	s.run(t, func(t *testing.T) {
		time.Sleep(time.Minute)
		if at := slices.IndexFunc(heardOf[*packets.Subscribe](&s.stage), func(p *packets.Subscribe) bool { return p.Subscriptions[0].Topic == "voted" }); at < 0 || at >= firstWave {
			t.Errorf("the point that it votes by is number %d", at)
		}
	})
}
