// Package mqtt is MQTT 5 for the gateway. Earlier versions cannot make a command expire, and do not say that one was denied.
package mqtt

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	keepAliveSeconds = 5
	redialAfter      = 500 * time.Millisecond
	// Measurements come at most once, since a late repeat would pass for a new one. Outputs are confirmed.
	atMostOnce, atLeastOnce = 0, 1
	// expiryMargin is taken off a command's life, since a broker counts it in whole seconds of its own clock.
	expiryMargin = time.Second
)

var errNoBroker = errors.New("no connection to the broker")

// broker makes a new client with a clean session for each connection. One that
// resumed its session would send an unconfirmed command again later, when it may have expired.
type broker struct {
	access
	// id is the same for each connection, so the broker ends an earlier one, with any command that is still on its way in it.
	id      string
	aliases func() []string
	inputs  map[string][]subscriber
	vigil   vigil
	live    atomic.Pointer[session]
	// lost is why there is no session.
	lost atomic.Pointer[error]
}

type session struct {
	*paho.Client
	socket *net.TCPConn
	conn   net.Conn
}

type subscriber struct {
	field.Address
	report func(field.Sample)
}

// New returns a device that is a client of an MQTT broker.
func New(s field.Settings) (field.Device, error) {
	a, err := readAccess(s)
	b := &broker{access: a, aliases: field.Aliases(a.name, a.timeout), inputs: map[string][]subscriber{}}
	b.id = fmt.Sprintf("qmesh%.9x", sha256.Sum256([]byte(s.Caller)))
	b.lost.Store(&errNoBroker)
	return b, err
}

func checkTopic(topic string) error {
	if topic == "" || strings.ContainsAny(topic, "+#\x00") {
		return fmt.Errorf("at: %q is not one topic, without wildcards", topic)
	}
	return nil
}

func (b *broker) Input(at field.Address, report func(field.Sample)) error {
	if at.TimeKey != "" && at.Key == "" {
		return errors.New("time_key: it needs key, the field that holds the value")
	}
	b.inputs[at.At] = append(b.inputs[at.At], subscriber{at, report})
	return errors.Join(checkTopic(at.At), field.Only(at, "at", "key", "time_key"))
}

func (b *broker) Output(at field.Address) (field.Output, error) {
	asJSON := strings.EqualFold(at.Payload, "json")
	if at.Payload != "" && !asJSON && !strings.EqualFold(at.Payload, "number") {
		return field.Output{}, fmt.Errorf(`payload: %q is neither "number" nor "json"`, at.Payload)
	}
	return field.Output{
		At: at.At, Cells: []string{fmt.Sprintf("topic %s at %s", at.At, b.name)}, Address: b.name, Aliases: b.aliases, Relayed: true,
		Held:  func(value float64) (float64, error) { return value, nil },
		Write: func(ctx context.Context, c field.Command) error { return b.publish(ctx, at.At, c, asJSON) },
	}, errors.Join(checkTopic(at.At), field.Only(at, "at", "payload"))
}

// publish retains nothing, so that a device which subscribes later gets no old command.
func (b *broker) publish(ctx context.Context, topic string, c field.Command, asJSON bool) error {
	s := b.live.Load()
	payload, err := encode(c, asJSON)
	if s == nil || err != nil {
		return field.NotSent(cmp.Or(err, *b.lost.Load()))
	}
	if c.Order != "" {
		if err := b.probe(ctx, s); err != nil {
			return field.NotSent(err)
		}
	}
	left, err := c.Begin(ctx, field.Peer(s.socket))
	if err != nil {
		return err
	}
	limit := min(b.timeout, left-expiryMargin-time.Second)
	if limit <= 0 {
		return field.NotSent(errors.New("it expires sooner than a broker can count"))
	}
	// The broker counts from when it reads the command, which may be at the end of the attempt.
	seconds := uint32((left - expiryMargin - limit) / time.Second)
	if err := field.GiveUpAfter(s.socket, limit); err != nil {
		return field.NotSent(err)
	}
	attempt, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	defer context.AfterFunc(attempt, func() { b.end(s) })()
	properties := &paho.PublishProperties{MessageExpiry: &seconds}
	if c.Order != "" {
		properties.User.Add("order", printable(c.Order)).Add("expires", stamp(c.Expires)).Add("topic", printable(topic))
		// A broker that has stalled since the probe must answer this before it reads the command, and so finds the connection reset.
		if _, err := packets.NewControlPacket(packets.PINGREQ).WriteTo(s.conn); err != nil {
			b.end(s)
			return field.NotSent(err)
		}
	}
	answer, err := s.Publish(attempt, &paho.Publish{Topic: topic, QoS: atLeastOnce, Payload: payload, Properties: properties})
	switch {
	case answer == nil && errors.Is(err, paho.ErrInvalidArguments):
		return field.NotSent(err)
	case answer == nil:
		b.end(s)
		return fmt.Errorf("the broker does not answer: %w", err)
	case err != nil:
		return fmt.Errorf("%w by the broker: %w", field.ErrRefused, err)
	case answer.ReasonCode == packets.PubackNoMatchingSubscribers && c.Order != "":
		return fmt.Errorf("%w by the broker: no device subscribes to the topic", field.ErrRefused)
	}
	return nil
}

// printable replaces what a broker may refuse in a text, such as a control character.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

// probe has the broker answer something. One that has stalled would find a command in its socket
// when it wakes, even after a reset, and count its life from then. The library does not wait for a ping's answer.
func (b *broker) probe(ctx context.Context, s *session) error {
	answer, err := s.Unsubscribe(ctx, &paho.Unsubscribe{Topics: []string{s.ClientID()}})
	if answer != nil {
		return nil
	}
	if ctx.Err() == nil {
		b.end(s)
	}
	return fmt.Errorf("the broker does not answer: %w", err)
}

// end drops a connection, with all that it has not delivered.
func (b *broker) end(s *session) {
	b.live.CompareAndSwap(s, nil)
	_ = s.socket.Close() // It may be closed already.
}

func (b *broker) Run(ctx context.Context) error {
	for alive := true; alive; alive = field.Sleep(ctx, redialAfter) {
		err := fmt.Errorf("%w: %w", errNoBroker, b.attend(ctx))
		b.lost.Store(&err)
		for topic := range b.inputs {
			b.fail(topic, err)
		}
	}
	return nil
}

func (b *broker) fail(topic string, err error) {
	for _, s := range b.inputs[topic] {
		s.report(field.Sample{Err: err})
	}
}

func (b *broker) receive(m paho.PublishReceived) (bool, error) {
	// A gateway's command is no reading, or it would confirm itself on a topic that carries both. A device may pass its properties on to another topic.
	if p := m.Packet.Properties; p != nil && p.User.Get("order") != "" && p.User.Get("topic") == printable(m.Packet.Topic) {
		return true, nil
	}
	for _, s := range b.inputs[m.Packet.Topic] {
		sample := parse(s.Address, m.Packet.Payload, m.Packet.Retain, time.Now())
		if sample.Err == nil && sample.Dated.IsZero() {
			sample.Taken = b.vigil.arrival(sample.Taken)
		}
		s.report(sample)
	}
	return true, nil
}

// attend makes a connection, and returns why it has ended.
func (b *broker) attend(ctx context.Context) error {
	socket, err := field.Dial(ctx, b.address, b.timeout)
	if err != nil {
		return err
	}
	s, conn := &session{socket: socket}, net.Conn(socket)
	defer b.end(s)
	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	if b.tls != nil {
		secure := tls.Client(socket, b.tls)
		brief, cancel := context.WithTimeout(life, b.timeout)
		defer cancel()
		if err := secure.HandshakeContext(brief); err != nil {
			return err
		}
		conn = secure
	}
	s.conn = packets.NewThreadSafeConn(conn)
	s.Client = paho.NewClient(paho.ClientConfig{
		Conn: s.conn, PacketTimeout: b.timeout, OnClientError: end,
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){b.receive},
	})
	answer, err := s.Connect(life, &paho.Connect{
		ClientID: b.id, CleanStart: true, KeepAlive: keepAliveSeconds,
		Username: b.username, UsernameFlag: b.username != "", Password: b.password, PasswordFlag: b.password != nil,
	})
	if err != nil && answer != nil {
		return fmt.Errorf("%w: %s", err, (&packets.Connack{ReasonCode: answer.ReasonCode}).Reason())
	} else if err != nil {
		return fmt.Errorf("it does not answer, and may lack MQTT 5 or want a certificate: %w", err)
	}
	if len(b.inputs) > 0 {
		b.vigil.wake(time.Now()) // Nothing can have waited before the first subscription.
		go func() { end(b.vigil.keep(life, func() error { return b.probe(life, s) })) }()
	}
	for topic := range b.inputs {
		// A bridge sends an old value again as if it were new. Only the flag that it was published with shows this.
		answer, err := s.Subscribe(life, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: topic, QoS: atMostOnce, RetainAsPublished: true}}})
		if err != nil && answer == nil {
			return err
		} else if err != nil {
			b.fail(topic, fmt.Errorf("the broker refuses a subscription to %q", topic))
		}
	}
	b.live.Store(s)
	<-life.Done()
	return context.Cause(life)
}
