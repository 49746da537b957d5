package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox/mark"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Message is one message from another agent, or a gap where some are missing.
type Message struct {
	From     string
	Session  uint64
	Sequence uint64
	Payload  []byte
	// Gap, if not 0, says that this is no message: that many, ending at Sequence, will never come.
	// Their sender has been told, or will be, that they are undeliverable.
	Gap uint64
}

// Receive waits for messages, and returns all that have arrived. Each comes once, in the order in
// which its sender sent it. Confirm them once they are dealt with: the host stops delivering while
// 4 MiB are unconfirmed.
func (m *Mail) Receive(ctx context.Context) ([]Message, error) {
	if !m.options.Receive {
		return nil, errors.New("this Mail was started without MailOptions.Receive")
	}
	for {
		if err := m.Err(); err != nil {
			return nil, err
		}
		m.mu.Lock()
		messages := m.in.unread
		m.in.unread = nil
		m.mu.Unlock()
		if len(messages) > 0 {
			return messages, nil
		}
		select {
		case <-m.arrived:
		case <-m.life.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Confirm marks messages as consumed, each with all that came before it in its stream.
func (m *Mail) Confirm(messages ...Message) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, message := range messages {
		if next := i + 1; next == len(messages) || messages[next].Sequence < message.Sequence ||
			messages[next].Session != message.Session || messages[next].From != message.From {
			m.in.confirm(message)
		}
	}
	m.in.confirms += len(messages)
	m.writeSoon()
}

// Cursor returns the place after all that has been confirmed, as JSON text. An agent that stores it
// together with the effects of its messages handles each exactly once, across its own restarts too.
func (m *Mail) Cursor() ([]byte, error) {
	m.mu.Lock()
	cursor := m.in.cursor()
	m.mu.Unlock()
	return protojson.Marshal(&qmeshv1.ConfirmRequest{Cursor: cursor})
}

// inbox is an agent's place in each stream that comes to it. The host bounds the streams, and says
// which to forget.
type inbox struct {
	streams  map[inKey]*inStream
	unread   []Message
	due      []*inStream // those with a confirm to write
	confirms int
}

type inKey struct {
	from    string
	session uint64
}

type inStream struct {
	inKey
	confirmed, received mark.Mark
	due                 bool
}

func newInbox(cursor []byte) (inbox, error) {
	in := inbox{streams: map[inKey]*inStream{}}
	if len(cursor) == 0 {
		return in, nil
	}
	var stored qmeshv1.ConfirmRequest
	if err := protojson.Unmarshal(cursor, &stored); err != nil {
		return inbox{}, fmt.Errorf("not a mail cursor: %w", err)
	}
	for _, p := range stored.GetCursor() {
		s := in.stream(p.GetFrom(), p.GetSession())
		s.confirmed = mark.Of(p)
		s.received = s.confirmed
	}
	return in, nil
}

func (in *inbox) stream(from string, session uint64) *inStream {
	key := inKey{from, session}
	s := in.streams[key]
	if s == nil {
		s = &inStream{inKey: key}
		in.streams[key] = s
	}
	return s
}

func (in *inbox) cursor() []*qmeshv1.Position {
	cursor := make([]*qmeshv1.Position, 0, len(in.streams))
	for _, s := range in.streams {
		if s.confirmed.Sequence > 0 {
			cursor = append(cursor, s.confirmed.Position(s.from, s.session))
		}
	}
	return cursor
}

// accept takes deliveries, less what the agent has had from an earlier stream to the host, and
// reports whether there is anything to read.
func (in *inbox) accept(update *qmeshv1.ExchangeResponse) bool {
	for _, p := range update.GetForget() {
		delete(in.streams, inKey{p.GetFrom(), p.GetSession()})
	}
	if in.unread == nil {
		n := 0
		for _, d := range update.GetDeliveries() {
			n += len(d.GetPayloads())
		}
		in.unread = make([]Message, 0, n)
	}
	for _, d := range update.GetDeliveries() {
		s := in.stream(d.GetFrom(), d.GetSession())
		if last := d.GetFirst() + d.GetGap() - 1; d.GetGap() > 0 && last > s.received.Sequence {
			gap := min(d.GetGap(), last-s.received.Sequence)
			s.received = s.received.Miss(last)
			in.unread = append(in.unread, Message{From: s.from, Session: s.session, Sequence: last, Gap: gap})
		}
		for i, payload := range d.GetPayloads() {
			if sequence := d.GetFirst() + uint64(i); sequence > s.received.Sequence {
				s.received.Sequence = sequence
				in.unread = append(in.unread, Message{From: s.from, Session: s.session, Sequence: sequence, Payload: payload})
			}
		}
	}
	return len(in.unread) > 0
}

func (in *inbox) confirm(message Message) {
	s := in.streams[inKey{message.From, message.Session}]
	if s == nil || message.Sequence <= s.confirmed.Sequence {
		return
	}
	s.confirmed = s.received.Through(min(message.Sequence, s.received.Sequence))
	if !s.due {
		s.due = true
		in.due = append(in.due, s)
	}
}

// takeConfirms returns the positions that have moved, and how many messages moved them.
func (in *inbox) takeConfirms() (positions []*qmeshv1.Position, messages int) {
	for _, s := range in.due {
		s.due = false
		positions = append(positions, s.confirmed.Position(s.from, s.session))
	}
	messages = in.confirms
	in.due, in.confirms = in.due[:0], 0
	return positions, messages
}
