package client

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Limits on a message.
const (
	MaxPayload = 1 << 20
	MaxExpiry  = 24 * time.Hour
)

const (
	// maxKept bounds the bytes of unfinished messages. One receiver's may take up half of what the
	// others leave, so that an absent one cannot shut the rest out.
	maxKept = 64 << 20
	// messageOverhead is what a message counts for beyond its payload.
	messageOverhead = 24
	// A run grows up to these sizes, and only by messages whose deadlines are this close.
	maxRunBytes  = 64 << 10
	maxRunSpread = 100 * time.Millisecond
	// maxRequestBytes is where a request stops taking further runs.
	maxRequestBytes = 256 << 10
	// hostGrace lets the host, which may have heard that a message was consumed, be the first to call it expired.
	hostGrace = time.Second
	// retryPause is the wait before offering again what the host has turned away.
	retryPause = 100 * time.Millisecond
)

// ErrMailFull is returned by Send while too many messages are unfinished. Nothing was taken.
var ErrMailFull = errors.New("too many messages are waiting to be consumed")

// MessageState is how far a message has come.
type MessageState = qmeshv1.MessageState

// The states of a message. The last three are final.
const (
	MessageQueued        = qmeshv1.MessageState_MESSAGE_STATE_QUEUED
	MessageAcknowledged  = qmeshv1.MessageState_MESSAGE_STATE_ACKNOWLEDGED
	MessageConsumed      = qmeshv1.MessageState_MESSAGE_STATE_CONSUMED
	MessageUndeliverable = qmeshv1.MessageState_MESSAGE_STATE_UNDELIVERABLE
	MessageRefused       = qmeshv1.MessageState_MESSAGE_STATE_REFUSED
)

// Receipt says that the messages First to Last to one agent have reached a state.
// A message may skip states, and never goes back.
type Receipt struct {
	To          string
	First, Last uint64
	State       MessageState
	// MayHaveArrived is for undeliverable messages. False means that no host took them, so the receiver never gets them.
	MayHaveArrived bool
	// Reason says why the host refused the messages. The receiver never gets them.
	Reason string
}

// Final reports whether this is the last receipt for its messages.
func (r Receipt) Final() bool { return r.State >= MessageConsumed }

// Send takes a message for another agent, and returns its number in the stream to that agent,
// which counts from 1. It does not wait: OnReceipt tells what becomes of the message, which is
// undeliverable if it is not confirmed within expiry. The payload must not be changed afterwards.
func (m *Mail) Send(to string, payload []byte, expiry time.Duration) (uint64, error) {
	if len(to) > manifest.MaxName || !utf8.ValidString(to) {
		return 0, fmt.Errorf("%.*q is no agent's name, which is UTF-8 text of up to %d bytes", manifest.MaxName, to, manifest.MaxName)
	}
	if len(payload) > MaxPayload {
		return 0, fmt.Errorf("the payload has %d bytes, and the limit is %d", len(payload), MaxPayload)
	}
	if expiry <= 0 || expiry > MaxExpiry {
		return 0, fmt.Errorf("the expiry is %v, and must be above 0 and at most %v", expiry, MaxExpiry)
	}
	if err := m.Err(); err != nil {
		return 0, err
	}
	now := steadyNow()
	deadline := now.Add(expiry)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.out.bytes == 0 { // There is nothing for it to join.
		m.rested = now
	}
	sequence, err := m.out.add(to, payload, deadline)
	if err == nil {
		m.writeSoon()
		m.expireBy(deadline.Add(hostGrace))
	}
	return sequence, err
}

// outbox holds a session's unfinished messages.
type outbox struct {
	session  uint64
	pause    time.Duration
	prompt   bool
	streams  map[string]*outStream
	due      []*outStream // those with runs to write
	retryAt  time.Time    // when the first stream that was turned away may try again
	bytes    int
	receipts []Receipt
}

type outStream struct {
	to string
	// last is the highest number given out, and consumed the highest with that receipt.
	last, consumed uint64
	runs           []*run
	bytes          int
	due            bool
	retryAt        time.Time
}

// run is consecutive messages that travel as one batch and share a state.
type run struct {
	first    uint64
	payloads [][]byte
	bytes    int
	// deadline is that of the last message to expire, and earliest that of the first message.
	earliest, deadline time.Time
	state              MessageState
	due                bool
	// offers counts the writes that the host has not refused. Each may have led to a delivery.
	offers  int
	written bool // written at least once, so it takes no more messages
}

func (r *run) last() uint64 { return r.first + uint64(len(r.payloads)) - 1 }

func (o *outbox) add(to string, payload []byte, deadline time.Time) (uint64, error) {
	s := o.streams[to]
	if s == nil {
		s = &outStream{to: to}
		o.streams[to] = s
	}
	size := len(payload) + messageOverhead
	if s.bytes+size > maxKept-o.bytes {
		return 0, fmt.Errorf("%w: %d bytes to %s, and %d in all", ErrMailFull, s.bytes, to, o.bytes)
	}
	s.last++
	var r *run
	if len(s.runs) > 0 {
		r = s.runs[len(s.runs)-1]
	}
	if r == nil || r.written || r.last()+1 != s.last || r.bytes+size > maxRunBytes ||
		deadline.Before(r.earliest) || deadline.Sub(r.earliest) > maxRunSpread+o.pause {
		r = &run{first: s.last, earliest: deadline, deadline: deadline, due: true}
		s.runs = append(s.runs, r)
		o.markDue(s)
	}
	r.payloads = append(r.payloads, payload)
	if deadline.After(r.deadline) {
		r.deadline = deadline
	}
	r.bytes += size
	s.bytes += size
	o.bytes += size
	return s.last, nil
}

func (o *outbox) markDue(s *outStream) {
	if !s.due {
		s.due = true
		o.due = append(o.due, s)
	}
}

// rewind has every unfinished message written again, for a host that may know none of them.
func (o *outbox) rewind() {
	for _, s := range o.streams {
		for _, r := range s.runs {
			r.due = true
			o.markDue(s)
		}
	}
}

// takeBatches returns one request's worth of the runs that are due, and whether there are more.
func (o *outbox) takeBatches(now time.Time) (batches []*qmeshv1.Batch, more bool) {
	bytes := 0
	o.retryAt = time.Time{}
	o.due = slices.DeleteFunc(o.due, func(s *outStream) bool {
		if s.retryAt.After(now) {
			o.retryBy(s.retryAt)
			return false
		}
		var previous uint64
		for _, r := range s.runs {
			left := r.deadline.Sub(now)
			if left <= 0 {
				continue
			}
			if r.due {
				more = bytes >= maxRequestBytes
				if more {
					return false
				}
				batches = append(batches, &qmeshv1.Batch{
					To: s.to, Session: o.session, First: r.first, Payloads: r.payloads,
					Expiry: durationpb.New(left), Skip: r.first - 1 - previous, Consumed: s.consumed,
					FirstTry: r.offers == 0, Again: r.offers > 0, Prompt: o.prompt, NoLateRepeats: true,
				})
				r.due, r.written = false, true
				r.offers++
				bytes += r.bytes
			}
			previous = r.last()
		}
		s.due = false
		return true
	})
	if more && o.due[0].to == batches[len(batches)-1].GetTo() { // Receivers take turns.
		o.due = append(o.due[1:], o.due[0])
	}
	return batches, more
}

func (o *outbox) retryBy(due time.Time) {
	if o.retryAt.IsZero() || due.Before(o.retryAt) {
		o.retryAt = due
	}
}

// apply takes the host's receipts.
func (o *outbox) apply(receipts []*qmeshv1.Receipt, now time.Time) {
	for _, receipt := range receipts {
		s := o.streams[receipt.GetTo()]
		if s == nil {
			continue
		}
		from, to := s.cut(receipt.GetFirst()), s.cut(receipt.GetLast()+1)
		if to < from {
			continue
		}
		unfinished := slices.DeleteFunc(s.runs[from:to], func(r *run) bool { return o.advance(s, r, receipt, now) })
		s.runs = slices.Delete(s.runs, from+len(unfinished), to)
	}
}

// advance applies a receipt that covers all of r, and reports whether r is finished.
func (o *outbox) advance(s *outStream, r *run, receipt *qmeshv1.Receipt, now time.Time) bool {
	if receipt.GetState() == MessageRefused {
		r.offers--
		// A refusal is not the last word on what an earlier life of the host may have taken.
		if receipt.GetOutOfOrder() || r.offers > 0 {
			r.due = true
			o.markDue(s)
			if !s.retryAt.After(now) {
				s.retryAt = now.Add(retryPause)
			}
			o.retryBy(s.retryAt)
			return false
		}
	}
	if receipt.GetState() <= r.state {
		return false
	}
	return o.report(s, r, Receipt{State: receipt.GetState(), MayHaveArrived: receipt.GetMayHaveArrived(), Reason: receipt.GetReason()})
}

func (o *outbox) report(s *outStream, r *run, receipt Receipt) (final bool) {
	receipt.To, receipt.First, receipt.Last = s.to, r.first, r.last()
	r.state = receipt.State
	if r.state == MessageConsumed {
		s.consumed = max(s.consumed, r.last())
	}
	o.receipts = append(o.receipts, receipt)
	if receipt.Final() {
		s.bytes -= r.bytes
		o.bytes -= r.bytes
	}
	return receipt.Final()
}

// cut returns the index of the first run that starts at or after sequence, splitting one if need be.
func (s *outStream) cut(sequence uint64) int {
	i, _ := slices.BinarySearchFunc(s.runs, sequence, func(r *run, sequence uint64) int {
		if r.last() < sequence {
			return -1
		}
		return 1
	})
	if i == len(s.runs) || s.runs[i].first >= sequence {
		return i
	}
	head, tail := s.runs[i], *s.runs[i]
	n := sequence - head.first
	head.payloads, tail.payloads, tail.first = head.payloads[:n:n], head.payloads[n:], sequence
	head.bytes = 0
	for _, payload := range head.payloads {
		head.bytes += len(payload) + messageOverhead
	}
	tail.bytes -= head.bytes
	s.runs = slices.Insert(s.runs, i+1, &tail)
	return i + 1
}

// expire gives up on the runs that the host should have finished by now, and returns when to look again.
func (o *outbox) expire(now time.Time) (next time.Time) {
	for _, s := range o.streams {
		s.runs = slices.DeleteFunc(s.runs, func(r *run) bool {
			due := r.deadline.Add(hostGrace)
			if !due.After(now) {
				return o.report(s, r, Receipt{State: MessageUndeliverable, MayHaveArrived: r.offers > 0})
			}
			if next.IsZero() || due.Before(next) {
				next = due
			}
			return false
		})
	}
	if soonest := now.Add(retryPause); !next.IsZero() && next.Before(soonest) {
		return soonest
	}
	return next
}
