package mailbox

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
)

var errAdrift = errors.New("this host is on a new or restored disk and has yet to hear from some neighbour, so keep the messages and send them again")

// outcome is the final state of consecutive messages.
type outcome struct {
	first, last uint64
	state       State
	// keepUntil is the age up to which their sender may ask about them.
	keepUntil time.Duration
	// place is that of the first of their runs, and so of their gap.
	place uint64
}

// Receipts calls done with the state of all of a stream's messages, once that is on disk.
// Numbers that this host never took, has lost or has forgotten, are left out. So are those that it cannot yet call queued.
func (m *Mailbox) Receipts(stream Stream, done func([]Receipt, error)) {
	m.answerOnDisk(stream, done, func(s *outStream) []Receipt { return slices.DeleteFunc(s.describe(1, s.accepted), m.queuedTooSoon) })
}

// BatchReceipts is Receipts for the numbers of a batch that Send has not refused. It leaves out only those that this host
// does not hold, and whose end it has yet to hear of.
func (m *Mailbox) BatchReceipts(stream Stream, first, last uint64, done func([]Receipt, error)) {
	m.answerSend(stream, first, last, m.env.Now()+startGrace, done)
}

func (m *Mailbox) answerOnDisk(stream Stream, done func([]Receipt, error), describe func(*outStream) []Receipt) {
	var receipts []Receipt
	if s := m.out.streams[stream]; s != nil {
		receipts = slices.DeleteFunc(describe(s), func(r Receipt) bool { return r.State == unknown })
	}
	m.Sync(func(err error) { done(receipts, err) })
}

// answerSend fails a send that would be called queued too soon, so that its agent repeats it. A later state needs no neighbour.
func (m *Mailbox) answerSend(stream Stream, first, last uint64, until time.Duration, done func([]Receipt, error)) {
	m.answerOnDisk(stream, func(receipts []Receipt, err error) {
		switch {
		case err != nil || !slices.ContainsFunc(receipts, m.queuedTooSoon):
			done(receipts, err)
		case m.env.Now() >= until:
			done(nil, errAdrift)
		default:
			m.env.After(retryPause, func() { m.answerSend(stream, first, last, until, done) })
		}
	}, func(s *outStream) []Receipt { return s.describeAll(first, last) })
}

// queuedTooSoon leaves out messages that this host has numbered. Their agent's repeat would be delivered as well.
func (m *Mailbox) queuedTooSoon(r Receipt) bool {
	return r.State == Queued && !r.drawn() && !m.vouchesForQueued(r.Stream)
}

// vouchesForQueued reports whether a message on this host's disk would still be delivered after a restart.
func (m *Mailbox) vouchesForQueued(s Stream) bool { return !m.lives.Adrift() || m.local(s.To) }

func (m *Mailbox) tellQueued() {
	for _, lane := range m.out.list {
		for _, s := range lane.streams {
			s.tell()
		}
	}
}

func (s *outStream) describe(first, last uint64) []Receipt {
	var all []Receipt
	from, _ := slices.BinarySearchFunc(s.outcomes, first, func(o outcome, first uint64) int { return cmp.Compare(o.last, first) })
	for _, o := range s.outcomes[from:] {
		if o.first > last {
			break
		}
		all = append(all, s.receipt(o.first, o.last, o.state))
	}
	for _, r := range s.overlapping(first, last) {
		all = append(all, s.receipt(r.first, r.last(), r.state()))
	}
	slices.SortFunc(all, func(a, b Receipt) int { return cmp.Compare(a.First, b.First) })
	var receipts []Receipt
	for _, r := range all {
		r.First, r.Last = max(r.First, first), min(r.Last, last)
		if r.First <= r.Last {
			receipts = appendReceipt(receipts, r)
		}
	}
	return receipts
}

// describeAll gives the numbers that their sender has skipped, or is long done with, the one answer that is always true.
func (s *outStream) describeAll(first, last uint64) (receipts []Receipt) {
	for _, known := range s.describe(first, last) {
		if known.First > first {
			receipts = appendReceipt(receipts, s.receipt(first, known.First-1, Undeliverable))
		}
		receipts, first = appendReceipt(receipts, known), known.Last+1
	}
	if first <= last {
		receipts = appendReceipt(receipts, s.receipt(first, last, Undeliverable))
	}
	return receipts
}

// doneWith returns how far the receiver's host may join its gaps. While this host answers for a message, its agent may
// yet ask, and after the loss of this disk only the receiver's mark could tell.
func (s *outStream) doneWith() uint64 {
	if len(s.consumed.Gaps) == 0 {
		return s.consumed.Sequence
	}
	if len(s.outcomes) == 0 {
		return s.settled
	}
	return min(s.settled, s.outcomes[0].first-1)
}

// overlapping returns the unfinished runs that hold any of the messages first to last.
func (s *outStream) overlapping(first, last uint64) []*outRun {
	from, _ := slices.BinarySearchFunc(s.runs, first, compareLast)
	to := from
	for to < len(s.runs) && s.runs[to].first <= last {
		to++
	}
	return s.runs[from:to]
}

// unknown is the state of a run with no payloads. It is on no disk that this host can vouch for, so it gets no receipt but a final one.
const unknown State = 0

// state holds once the run is on this host's disk.
func (r *outRun) state() State {
	if r.blank > 0 {
		return unknown
	}
	if r.last() <= r.held {
		return Acknowledged
	}
	return Queued
}

// receipt never rules out that a message has arrived: a copy of this host's disk may have sent it.
func (s *outStream) receipt(first, last uint64, state State) Receipt {
	return Receipt{Stream: s.Stream, First: first, Last: last, State: state, MayHaveArrived: state == Undeliverable}
}

// finish remembers and reports an outcome. They come out of order when a later message has an earlier deadline.
func (s *outStream) finish(r *outRun, last uint64, state State) {
	first := r.first
	s.life = cmp.Or(r.life, s.life)
	s.reportFinal(s.receipt(first, last, state))
	o, before := outcome{first, last, state, s.keepUntil, r.place}, len(s.outcomes)
	from, _ := slices.BinarySearchFunc(s.outcomes, first, func(o outcome, first uint64) int { return cmp.Compare(o.first, first) })
	to := from
	if from > 0 && s.outcomes[from-1].state == state && s.outcomes[from-1].last+1 == first {
		from--
		o.first, o.place = s.outcomes[from].first, s.outcomes[from].place
	}
	if to < before && s.outcomes[to].state == state && s.outcomes[to].first == last+1 {
		o.last = s.outcomes[to].last
		to++
	}
	s.outcomes = slices.Replace(s.outcomes, from, to, o)
	s.lane.charged.AddSessions((len(s.outcomes) - before) * room.OutcomeBytes)
}

// tell has the stream's port hear of runs that have become queued or acknowledged.
func (s *outStream) tell() {
	if p := s.port; p != nil && !p.closed && !s.untold {
		s.untold = true
		p.untold = append(p.untold, s)
		p.wake()
	}
}

// repeat reports again on messages that a sender has sent again, not knowing how they stand.
func (s *outStream) repeat(first, last uint64) {
	for _, r := range s.overlapping(first, last) {
		r.told = 0
	}
	s.tell()
	for _, known := range s.describeAll(first, last) {
		if known.State >= Consumed {
			s.reportFinal(known)
		}
	}
}
