package mqtt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// expiryMargin is taken off a command's life, since a broker counts it in whole seconds of its own clock.
const expiryMargin = time.Second

// briefLife is how long a broker may keep a command that must not wait. With less, one that is read at the end of a second could be dropped at once.
const briefLife = 2 * time.Second

// closeWithin is how long a device that checks the expiry may take a close. That leaves room for its clock.
const closeWithin = 5 * time.Second

// justAnswered is how long an answer to another request shows that the broker is awake.
const justAnswered = 100 * time.Millisecond

// publish retains nothing, so that a device which subscribes later gets no old command.
func (b *broker) publish(ctx context.Context, topic string, c field.Command, asJSON bool) error {
	s := b.live.Load()
	if s == nil {
		return field.NotSent(cmp.Or(b.fault(), errNoBroker))
	}
	queued := time.Now()
	select {
	case s.unanswered <- struct{}{}:
		defer func() { <-s.unanswered }()
	case <-ctx.Done():
		return field.NotSent(ctx.Err())
	case <-s.life.Done():
		return field.NotSent(context.Cause(s.life))
	}
	// The answer that has made room for this command saves it the round trip of a probe.
	if heard := s.lastAnswer().at; c.Order != "" && (!heard.After(queued) || overdue(&heard, time.Now(), justAnswered)) {
		if err := s.probe(ctx); err != nil {
			return field.NotSent(err)
		}
	}
	return s.publish(ctx, topic, c, asJSON)
}

// publish sends a command whose turn has come.
func (s *session) publish(ctx context.Context, topic string, c field.Command, asJSON bool) error {
	if soon := time.Now().Add(closeWithin); c.Closes && soon.Before(c.Expires) {
		c.Expires = soon
	}
	payload, err := encode(c, asJSON)
	if err != nil {
		return field.NotSent(err)
	}
	message := &packets.Publish{Topic: topic, QoS: s.qos, Payload: payload, Properties: &packets.Properties{MessageExpiry: new(uint32)}}
	if c.Order != "" {
		message.Properties.User = []packets.User{{Key: "order", Value: printable(c.Order)}, {Key: "expires", Value: stamp(c.Expires)}, ownMark(topic)}
	}
	if err := s.fits(message); err != nil {
		return field.NotSent(err)
	}
	expires, err := c.Begin(ctx, field.Peer(s.socket))
	if err != nil {
		return err
	}
	began := time.Now()
	left := expires.Sub(began)
	limit := min(s.timeout, left-expiryMargin-time.Second)
	// An attempt that is too brief for its answer would cost the connection, and so every permit.
	if last := s.lastAnswer(); limit <= 0 || limit < min(s.timeout, 2*last.at.Sub(last.sent)) {
		return field.NotSent(errors.New("it expires sooner than a broker can count, or answer"))
	}
	// The broker counts from when it reads the command, which may be at the end of the attempt.
	life := left - expiryMargin - limit
	if c.Closes || c.Repeats {
		life = min(life, briefLife)
	}
	*message.Properties.MessageExpiry = uint32(life / time.Second)
	if err := field.GiveUpAfter(s.socket, limit); err != nil {
		return field.NotSent(err)
	}
	attempt, cancel := context.WithDeadline(ctx, began.Add(limit))
	defer cancel()
	defer context.AfterFunc(attempt, func() { s.end(errSilent) })()
	if c.Order != "" {
		// A broker that has stalled since the probe must answer this before it reads the command, and so finds the connection reset.
		if err := s.ping(); err != nil {
			return field.NotSent(err)
		}
	}
	answer, err := s.deliver(attempt, message)
	switch {
	case err != nil:
		s.end(errSilent)
		return err
	case answer.ReasonCode >= firstRefusal:
		return fmt.Errorf("%w by the broker: %s", field.ErrRefused, answer.Reason())
	case answer.ReasonCode == packets.PubackNoMatchingSubscribers && c.Order != "":
		return fmt.Errorf("%w by the broker: no device subscribes to the topic", field.ErrRefused)
	}
	return nil
}

// deliver returns once the broker has read a message. One that allows only QoS 0 says nothing of it, but answers in turn what follows.
func (s *session) deliver(ctx context.Context, message *packets.Publish) (*packets.Puback, error) {
	if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) { // After a pause its timer may not have fired yet.
		return nil, field.NotSent(context.DeadlineExceeded)
	}
	if message.QoS == atLeastOnce {
		return ask[*packets.Puback](ctx, s, message)
	}
	if err := s.send(message); err != nil {
		return nil, err
	}
	return &packets.Puback{}, s.probe(ctx)
}

func ownMark(topic string) packets.User { return packets.User{Key: "topic", Value: printable(topic)} }

// isOwnCommand tells a gateway's command from a reading, or it would confirm itself on a topic that carries both.
// A device may pass a command's properties on to another topic.
func isOwnCommand(m *packets.Publish) bool {
	namesAnOrder := slices.ContainsFunc(m.Properties.User, func(p packets.User) bool { return p.Key == "order" && p.Value != "" })
	return namesAnOrder && slices.Contains(m.Properties.User, ownMark(m.Topic))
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
