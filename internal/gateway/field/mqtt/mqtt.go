// Package mqtt is MQTT 3.1.1 for the gateway.
package mqtt

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/settings"
)

const (
	defaultTimeout = 2 * time.Second
	keepAlive      = 5 * time.Second
	redialAfter    = 500 * time.Millisecond
	// Measurements come at most once, since a late repeat would pass for a new one. Outputs are confirmed.
	atMostOnce, atLeastOnce = 0, 1
	subscriptionRefused     = 0x80
)

var errNoBroker = errors.New("no connection to the broker")

// broker makes a new client with a clean session for each connection. The library's own
// reconnecting would send an unconfirmed order again later, when it may have expired.
type broker struct {
	options *paho.ClientOptions
	timeout time.Duration
	inputs  map[string][]subscriber
	client  atomic.Pointer[paho.Client]
	// lost is why there is no client.
	lost atomic.Pointer[error]
}

type subscriber struct {
	field.Address
	report func(field.Sample)
}

// New returns a device that is a client of an MQTT broker.
func New(s field.Settings) (field.Device, error) {
	if !strings.Contains(s.Address, "://") {
		s.Address = "mqtt://" + s.Address
	}
	address, err := url.Parse(s.Address)
	if err != nil || address.Port() == "" || !slices.Contains([]string{"mqtt", "mqtts", "tcp", "ssl"}, address.Scheme) {
		return nil, fmt.Errorf(`address: %q is not like "mqtt://192.0.2.20:1883" or "mqtts://broker:8883"`, s.Address)
	}
	b := &broker{timeout: s.Timeout.Or(defaultTimeout), inputs: map[string][]subscriber{}}
	b.lost.Store(&errNoBroker)
	b.options = paho.NewClientOptions().AddBroker(address.String()).SetProtocolVersion(4).SetAutoReconnect(false).SetUsername(s.Username).
		SetConnectTimeout(b.timeout).SetWriteTimeout(b.timeout).SetPingTimeout(b.timeout).SetKeepAlive(keepAlive)
	if s.PasswordFile != "" {
		password, err := settings.ReadText(s.PasswordFile)
		if err != nil {
			return nil, fmt.Errorf("password_file: %w", err)
		}
		b.options.SetPassword(strings.TrimRight(string(password), "\r\n"))
	}
	if s.CAFile != "" {
		pem, err := os.ReadFile(s.CAFile)
		roots := x509.NewCertPool()
		switch {
		case err != nil:
			return nil, fmt.Errorf("ca_file: %w", err)
		case !roots.AppendCertsFromPEM(pem):
			return nil, errors.New("ca_file: it holds no certificate in PEM form")
		case address.Scheme == "mqtt" || address.Scheme == "tcp":
			return nil, errors.New(`ca_file: the address must begin with "mqtts://" for TLS to be used`)
		}
		b.options.SetTLSConfig(&tls.Config{RootCAs: roots})
	}
	return b, field.Only(s, "protocol", "address", "timeout", "username", "password_file", "ca_file")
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
	write := func(ctx context.Context, value float64) error {
		client := b.client.Load()
		if client == nil || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), *b.lost.Load())
		}
		// It is not retained, so that a device which subscribes later gets no expired order.
		return b.await(ctx, (*client).Publish(at.At, atLeastOnce, false, strconv.FormatFloat(value, 'f', -1, 64)))
	}
	return field.Output{At: at.At, Write: write, Check: func(float64) error { return nil }}, errors.Join(checkTopic(at.At), field.Only(at, "at"))
}

func (b *broker) await(ctx context.Context, token paho.Token) error {
	select {
	case <-token.Done():
		return token.Error()
	case <-time.After(b.timeout):
		return errors.New("the broker does not answer")
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *broker) Run(ctx context.Context) error {
	for alive := true; alive; alive = field.Sleep(ctx, redialAfter) {
		err := fmt.Errorf("%w: %w", errNoBroker, b.session(ctx))
		b.lost.Store(&err)
		for _, subscribers := range b.inputs {
			for _, s := range subscribers {
				s.report(field.Sample{Err: err})
			}
		}
	}
	return nil
}

// session returns why a connection has ended.
func (b *broker) session(ctx context.Context) error {
	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	client := paho.NewClient(b.options.SetClientID("qmesh" + rand.Text()[:18]).SetConnectionLostHandler(func(_ paho.Client, err error) { end(err) }))
	defer client.Disconnect(0)
	if err := b.await(life, client.Connect()); err != nil {
		return err
	}
	b.client.Store(&client)
	defer b.client.Store(nil)
	for topic, subscribers := range b.inputs {
		token := client.Subscribe(topic, atMostOnce, func(_ paho.Client, m paho.Message) {
			for _, s := range subscribers {
				s.report(parse(s.Address, m.Payload(), m.Retained(), time.Now()))
			}
		})
		if err := b.await(life, token); err != nil {
			return err
		}
		if token.(*paho.SubscribeToken).Result()[topic] == subscriptionRefused {
			for _, s := range subscribers {
				s.report(field.Sample{Err: fmt.Errorf("the broker refuses a subscription to %q", topic)})
			}
		}
	}
	<-life.Done()
	return context.Cause(life)
}
