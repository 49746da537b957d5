// Package mqtt is MQTT 5 for the gateway. Earlier versions cannot make a command expire, and do not say that one was denied.
package mqtt

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	redialAfter      = 500 * time.Millisecond
	resubscribeAfter = 2 * time.Second
	// Measurements come at most once, since a late repeat would pass for a new one. Outputs are confirmed.
	atMostOnce, atLeastOnce = 0, 1
)

var errNoBroker = errors.New("no connection to the broker")

// broker makes a new client with a clean session for each connection. One that
// resumed its session would send an unconfirmed command again later, when it may have expired.
type broker struct {
	dial field.Dialer
	// access belongs to Run, once that is called.
	access
	files files
	// id is the same for each connection, so the broker ends an earlier one, with any command that is still on its way in it.
	id      string
	aliases func() []string
	inputs  map[string][]subscriber
	vigil   vigil
	live    atomic.Pointer[session]
	// pingEvery is zero unless a point has no date but the vigil's.
	pingEvery time.Duration
	// lost is why the last attempt at a session has ended. It is nil before the first, and while there is one.
	lost atomic.Pointer[error]
}

type subscriber struct {
	field.Address
	report func(field.Sample)
}

// New returns a device that is a client of an MQTT broker.
func New(s field.Settings) (field.Device, error) {
	a, err := readAccess(s)
	b := &broker{dial: field.Dial, access: a, files: files{read: func() (access, error) { return readAccess(s) }}, aliases: field.Aliases(a.name, a.timeout), inputs: map[string][]subscriber{}}
	b.id = fmt.Sprintf("qmesh%.9x", sha256.Sum256([]byte(s.Caller)))
	return b, err
}

func checkTopic(topic string) error {
	if topic == "" || strings.ContainsAny(topic, "+#\x00") {
		return fmt.Errorf("at: %q is not one topic, without wildcards", topic)
	}
	return nil
}

// doubtTopic finds one that a broker may take, and that cannot work.
func doubtTopic(topic string) error {
	switch {
	case strings.HasPrefix(topic, "$share/"), strings.HasPrefix(topic, "$queue/"):
		return fmt.Errorf("at: %w: %q is a shared subscription, whose messages come under another name, and to one subscriber only", field.ErrUnsound, topic)
	case strings.ContainsFunc(topic, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Noncharacter_Code_Point) }):
		return fmt.Errorf("at: %w: %q has a control character, for which a broker may close the connection", field.ErrUnsound, topic)
	}
	return nil
}

func (b *broker) Input(at field.Address, report func(field.Sample)) error {
	if at.TimeKey != "" && at.Key == "" {
		return errors.New("time_key: it needs key, the field that holds the value")
	}
	if at.TimeKey == "" {
		b.pingEvery = soundEvery
	}
	b.inputs[at.At] = append(b.inputs[at.At], subscriber{at, report})
	return cmp.Or(errors.Join(checkTopic(at.At), field.Only(at, "at", "key", "time_key")), doubtTopic(at.At))
}

func (b *broker) Output(at field.Address) (field.Output, error) {
	asJSON := strings.EqualFold(at.Payload, "json")
	if at.Payload != "" && !asJSON && !strings.EqualFold(at.Payload, "number") {
		return field.Output{}, fmt.Errorf(`payload: %q is neither "number" nor "json"`, at.Payload)
	}
	return field.Output{
		At: at.At, Cells: []string{fmt.Sprintf("topic %s at %s", at.At, b.name)}, Address: b.name, Aliases: b.aliases, Relayed: true, Fault: b.fault,
		Held:  func(value float64) (float64, error) { return value, nil },
		Write: func(ctx context.Context, c field.Command) error { return b.publish(ctx, at.At, c, asJSON) },
	}, cmp.Or(errors.Join(checkTopic(at.At), field.Only(at, "at", "payload")), doubtTopic(at.At))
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

// fault returns why the last connection has ended, until there is another.
func (b *broker) fault() error {
	if lost := b.lost.Load(); lost != nil {
		return *lost
	}
	return nil
}

func (b *broker) fail(topic string, err error) {
	for _, s := range b.inputs[topic] {
		s.report(field.Sample{Err: err})
	}
}

func (b *broker) receive(m *packets.Publish, unread error) {
	if unread != nil {
		b.fail(m.Topic, unread)
		return
	}
	if isOwnCommand(m) {
		return
	}
	for _, s := range b.inputs[m.Topic] {
		sample := parse(s.Address, m.Payload, m.Retain, time.Now())
		if sample.Err == nil && sample.Dated.IsZero() {
			sample.Taken = b.vigil.arrival(sample.Taken)
		}
		s.report(sample)
	}
}

// attend makes a connection, and returns why it has ended.
func (b *broker) attend(ctx context.Context) error {
	unreadable := b.files.renew(&b.access)
	s, err := b.open(ctx, b.dial, b.id)
	if err != nil {
		return errors.Join(err, unreadable)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	b.vigil.sound(time.Now())
	tasks.Go(func() { s.end(s.listen(b.receive, b.vigil.sound)) })
	tasks.Go(func() { s.end(s.keepAlive(cmp.Or(b.pingEvery, s.pingEvery))) })
	if len(b.inputs) > 0 {
		b.vigil.wake(time.Now()) // Nothing can have waited before the first subscription.
		tasks.Go(func() { s.end(b.vigil.keep(s.life, func() error { return s.probe(s.life) })) })
	}
	b.live.Store(s) // No command waits for the subscriptions.
	b.lost.Store(nil)
	defer b.live.Store(nil)
	for refused := b.subscribe(s, b.topics()); field.Sleep(s.life, resubscribeAfter); {
		refused = b.subscribe(s, refused)
	}
	return context.Cause(s.life)
}
