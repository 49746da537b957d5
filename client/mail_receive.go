package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// fairBatch is how many of one sender's messages a Receive returns, so that a burst keeps nobody else's waiting.
const fairBatch = 256

// Message is one message from another agent, or a gap where some are missing.
type Message struct {
	From     string
	Session  uint64
	Sequence uint64
	Payload  []byte
	// Gap, if not 0, says that this is no message: that many, ending at Sequence, will never come.
	// Their sender has been told, or will be, that they are undeliverable, unless the agent has consumed them already.
	Gap uint64
	// MayRepeat says that the agent may have had this message before this Mail began.
	// An agent that has always kept its cursor can ignore it. On a gap, it says that the agent may have had the messages.
	MayRepeat bool
	// AfterStart says that this is the first message since its sender's host started, or since the sender moved.
	// Earlier ones of that sender may have been lost with a disk, and have left no gap. Without it, none has.
	AfterStart bool
	// MayBeLate says that the message waited over a restart of a machine, so only wall clocks show that it has not expired.
	// It is also set close to the expiry, if a slow path leaves in doubt whether that has passed.
	MayBeLate bool
}

// Receive waits for messages. Each comes once, in the order in which its sender sent it. Senders take turns: a call
// returns up to 256 of each one's. Confirm them once they are dealt with, or the host slows their sender's down.
// A message that has expired by the time of the call is a gap.
func (m *Mail) Receive(ctx context.Context) ([]Message, error) {
	if !m.options.Receive {
		return nil, errors.New("this Mail was started without MailOptions.Receive")
	}
	for {
		if err := m.Err(); err != nil {
			return nil, err
		}
		m.mu.Lock()
		messages := m.in.take(steadyNow())
		if len(m.in.turns) > 0 {
			signal(m.arrived) // For another goroutine that waits here.
		}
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
// They never come again, whatever cursor the agent starts with. So store their effects first.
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
	if m.out.bytes == 0 { // No sends are likely to join them.
		m.rested = steadyNow()
	}
	m.writeSoon()
}

// Cursor returns the place after all that has been confirmed, as JSON text.
func (m *Mail) Cursor() ([]byte, error) { return m.CursorAfter() }

// CursorAfter returns what Cursor would once the messages are confirmed, and confirms nothing. An agent that stores it
// together with their effects, and then confirms them, handles each exactly once, across its own crashes too.
func (m *Mail) CursorAfter(messages ...Message) ([]byte, error) {
	m.mu.Lock()
	cursor := m.in.cursor(messages...)
	m.mu.Unlock()
	return protojson.Marshal(&qmeshv1.ConfirmRequest{Cursor: cursor})
}

// inbox is an agent's place in each stream that comes to it. The host bounds the streams, and says
// which to forget.
type inbox struct {
	streams  map[inKey]*inStream
	senders  map[string]*inSender
	turns    []*inSender // those with unread messages
	due      []*inStream // those with a confirm to write
	confirms int
	// agent is whose cursor this is, and ticket its place among that agent's receivers. The host tells both.
	agent  string
	ticket uint64
}

type inSender struct {
	unread []unread
	// afterStart is for the next message that is new to this Mail, and owesStart for the next that is read.
	afterStart, owesStart bool
}

// unread is a message that the program has yet to be given.
type unread struct {
	Message
	stream *inStream
	expiry *expiry // or nil
}

// read returns the message as it stands now.
func (u *unread) read(now time.Time) Message {
	message, s := u.Message, u.stream
	if message.Gap > 0 {
		return message
	}
	message.AfterStart, s.sender.owesStart = message.AfterStart || s.sender.owesStart, false
	switch {
	case u.expiry == nil:
	case now.After(u.expiry.by):
		s.sender.owesStart, s.received = message.AfterStart, s.received.Lose(message.Sequence)
		return Message{From: s.from, Session: s.session, Sequence: message.Sequence, Gap: 1, MayRepeat: message.MayRepeat}
	case now.After(u.expiry.unmarkedUntil):
		message.MayBeLate = true
	}
	return message
}

type inKey struct {
	from    string
	session uint64
}

type inStream struct {
	inKey
	sender *inSender
	// received has only the gaps beyond confirmed. The host has been told of those up to written.
	confirmed, received mark.Mark
	written             uint64
	// life goes with confirmed, and nextLives with what has come since.
	life      uint64
	nextLives []lifeFrom
	due       bool
	// sure says that a message has come for the first time, so that this Mail has seen all that followed.
	sure bool
}

// lifeFrom is the life of a stream's messages from some number on.
type lifeFrom struct{ life, first uint64 }

func (s *inStream) noteLife(life, first uint64) {
	if n := len(s.nextLives); life > s.life && (n == 0 || life > s.nextLives[n-1].life) {
		s.nextLives = append(s.nextLives, lifeFrom{life, first})
	}
}

func newInbox(cursor []byte) (inbox, error) {
	in := inbox{streams: map[inKey]*inStream{}, senders: map[string]*inSender{}}
	if len(cursor) == 0 {
		return in, nil
	}
	var stored qmeshv1.ConfirmRequest
	if err := protojson.Unmarshal(cursor, &stored); err != nil {
		return inbox{}, fmt.Errorf("not a mail cursor: %w", err)
	}
	for _, p := range stored.GetCursor() {
		s := in.stream(p.GetFrom(), p.GetSession())
		s.confirmed, in.agent = mark.Of(p), cmp.Or(p.GetTo(), in.agent)
		s.received, s.life = mark.Mark{Sequence: s.confirmed.Sequence}, p.GetLife()
	}
	return in, nil
}

func (in *inbox) stream(from string, session uint64) *inStream {
	key := inKey{from, session}
	s := in.streams[key]
	if s == nil {
		if in.senders[from] == nil {
			in.senders[from] = &inSender{}
		}
		s = &inStream{inKey: key, sender: in.senders[from]}
		in.streams[key] = s
	}
	return s
}

// cursor counts some messages as confirmed.
func (in *inbox) cursor(after ...Message) []*qmeshv1.Position {
	through := map[inKey]uint64{}
	for _, message := range after {
		key := inKey{message.From, message.Session}
		through[key] = max(through[key], message.Sequence)
	}
	streams, gaps := make([]inStream, 0, len(in.streams)), make([]int, 0, len(in.streams))
	for key, s := range in.streams {
		moved := *s
		moved.advance(through[key])
		if moved.confirmed.Sequence > 0 {
			streams, gaps = append(streams, moved), append(gaps, len(moved.confirmed.Gaps))
		}
	}
	cursor, most := make([]*qmeshv1.Position, 0, len(streams)), mark.CursorKeeps(gaps)
	for _, s := range streams {
		cursor = append(cursor, s.confirmed.Keep(most).Position(s.from, s.session, s.life))
	}
	if len(cursor) > 0 {
		cursor[0].To = in.agent
	}
	return cursor
}

// held returns the places after all that has come and is not confirmed.
func (in *inbox) held() *qmeshv1.Held {
	held := new(qmeshv1.Held)
	for _, s := range in.streams {
		if moved := *s; moved.advance(s.received.Sequence) {
			held.Cursor = append(held.Cursor, mark.Mark{Sequence: s.received.Sequence}.Position(s.from, s.session, moved.life))
		}
	}
	return held
}

// accept takes deliveries, less what the agent has had from an earlier stream to the host, and
// reports whether there is anything to read.
func (in *inbox) accept(update *qmeshv1.ExchangeResponse, expiryOf func(*qmeshv1.Delivery) *expiry) bool {
	for _, p := range update.GetForget() {
		delete(in.streams, inKey{p.GetFrom(), p.GetSession()})
	}
	for _, d := range update.GetDeliveries() {
		s := in.stream(d.GetFrom(), d.GetSession())
		s.sender.afterStart = s.sender.afterStart || d.GetAfterStart()
		if last := d.GetFirst() + d.GetGap() - 1; d.GetGap() > 0 && last > s.received.Sequence {
			gap := min(d.GetGap(), last-s.received.Sequence)
			s.received = s.received.Miss(last)
			in.add(s, nil, Message{From: s.from, Session: s.session, Sequence: last, Gap: gap, MayRepeat: d.GetMayRepeat()})
		}
		s.sure = s.sure || d.GetGap() == 0 && !d.GetMayRepeat()
		expiry := expiryOf(d)
		for i, payload := range d.GetPayloads() {
			if sequence := d.GetFirst() + uint64(i); sequence > s.received.Sequence {
				s.received.Sequence = sequence
				s.noteLife(d.GetLife(), sequence)
				in.add(s, expiry, Message{
					From: s.from, Session: s.session, Sequence: sequence, Payload: payload,
					MayRepeat: !s.sure, AfterStart: s.sender.afterStart, MayBeLate: d.GetMayBeLate(),
				})
				s.sender.afterStart = false
			}
		}
	}
	return len(in.turns) > 0
}

func (in *inbox) add(s *inStream, expiry *expiry, message Message) {
	if len(s.sender.unread) == 0 {
		in.turns = append(in.turns, s.sender)
	}
	s.sender.unread = append(s.sender.unread, unread{message, s, expiry})
}

// take returns the next messages of every sender.
func (in *inbox) take(now time.Time) []Message {
	count := 0
	for _, sender := range in.turns {
		count += min(len(sender.unread), fairBatch)
	}
	messages := make([]Message, 0, count)
	in.turns = slices.DeleteFunc(in.turns, func(sender *inSender) bool {
		next := sender.unread[:min(len(sender.unread), fairBatch)]
		for i := range next {
			messages = append(messages, next[i].read(now))
		}
		clear(next)
		if len(next) == len(sender.unread) {
			sender.unread = next[:0]
			return true
		}
		sender.unread = sender.unread[len(next):]
		return false
	})
	return messages
}

func (in *inbox) confirm(message Message) {
	if s := in.streams[inKey{message.From, message.Session}]; s != nil && s.advance(message.Sequence) && !s.due {
		s.due = true
		in.due = append(in.due, s)
	}
}

// advance confirms what has come up to some number, and reports whether that is further than before.
func (s *inStream) advance(sequence uint64) bool {
	if sequence <= s.confirmed.Sequence {
		return false
	}
	s.confirmed = s.confirmed.Extend(s.received.Through(min(sequence, s.received.Sequence)))
	s.received = s.received.After(s.confirmed.Sequence)
	for len(s.nextLives) > 0 && s.nextLives[0].first <= s.confirmed.Sequence {
		s.life, s.nextLives = s.nextLives[0].life, s.nextLives[1:]
	}
	return true
}

// takeConfirms returns the positions that have moved, and how many messages moved them.
func (in *inbox) takeConfirms() (positions []*qmeshv1.Position, messages int) {
	for _, s := range in.due {
		s.due = false
		positions = append(positions, s.confirmed.Settle(s.written).Position(s.from, s.session, s.life))
		s.written, s.confirmed = s.confirmed.Sequence, s.confirmed.Keep(mark.CursorRoom(1))
	}
	messages = in.confirms
	in.due, in.confirms = in.due[:0], 0
	return positions, messages
}
