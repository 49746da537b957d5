package mailbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// Both hosts and the receiver's cursor remember a session for as long as its sender may repeat a batch or ask for a receipt.
// A table that is full refuses new sessions until then.
const (
	// RepeatWithin is how long after a message's expiry its sender may still do so.
	RepeatWithin = 24 * time.Hour
	// markMargin takes its place for a sender that has promised not to. It covers old copies of the sender's disk.
	markMargin = time.Minute
	// sweepEvery spaces the searches for sessions to forget, each of which visits them all.
	sweepEvery = time.Second
)

func retention(brief bool) time.Duration {
	if brief {
		return markMargin
	}
	return RepeatWithin
}

// roomForReceipts says why the outcomes of a batch could not be remembered. s is nil for a new session.
func (m *Mailbox) roomForReceipts(lane *outLane, s *outStream, b *Batch) error {
	if s == nil {
		return m.roomForSession(lane, b.Stream)
	}
	if len(s.outcomes) <= m.Limits.Kept {
		return nil
	}
	before, age := len(s.outcomes), m.age(m.env.Now())
	s.outcomes = slices.DeleteFunc(s.outcomes, func(o outcome) bool {
		return o.keepUntil <= age || before >= m.Limits.MaxOutcomes() && o.first >= b.First-b.Skip && o.last < b.First
	})
	lane.charged.AddSessions((len(s.outcomes) - before) * room.OutcomeBytes)
	if len(s.outcomes) >= m.Limits.MaxOutcomes() || !m.Limits.FitsSession(lane.charged, room.OutcomeBytes, m.agents) {
		return fmt.Errorf("%w: it must remember %d different receipts of this session; count finished messages in skip, or start another",
			ErrFull, len(s.outcomes))
	}
	return nil
}

// roomForSession says why a session that the outbox does not know is refused. The outbox may have lost it, so the
// receiver's host is asked. If that knows the session, a repeat needs no new place in the cursor, and the next is taken.
func (m *Mailbox) roomForSession(lane *outLane, key Stream) error {
	full := len(lane.streams) >= m.Limits.PairSessions() || m.env.Now() < lane.fullUntil
	if m.Limits.FitsSession(lane.charged, room.SessionBytes, m.agents) && (!full || m.local(key.To) && m.in.streams[key] != nil) {
		return nil
	}
	lane.queries++
	lane.peer.say(kindQuery, key, func(*wire.Writer) {})
	return fmt.Errorf("%w: the receiver's cursor has no room for another session, and this sender has %d; go on in one of them", ErrFull, len(lane.streams))
}

// tellRoom has the sender's host refuse a pair's new sessions before any has to wait, and hold up those behind it.
func (p *peer) tellRoom(key Stream, known bool) {
	m, fullFor := p.m, time.Duration(0)
	m.sweepIn()
	if lane := m.inLane(key.pair()); m.Limits.Crowded(lane.listed, lane.box.listed) {
		fullFor = MaxExpiry + RepeatWithin
		sweeps := m.env.Disk.Err() == nil // A session goes only once its confirm is on the disk.
		for _, s := range lane.streams {
			if sweeps && s.listed && s.finished() && s != lane.passedIn {
				fullFor = min(fullFor, s.keepUntil+sweepEvery-m.age(m.env.Now()))
			}
		}
	}
	p.say(kindRoom, key, func(w *wire.Writer) {
		w.Bool(known)
		rows.PutMillis(w, fullFor)
	})
}

func (m *Mailbox) takeRoom(lane *outLane, key Stream, known bool, fullFor time.Duration) {
	lane.fullUntil = m.env.Now() + fullFor
	if known && lane.queries > 0 && m.Limits.FitsSession(lane.charged, room.SessionBytes, m.agents) {
		s := m.outStream(key)
		s.keepUntil = max(s.keepUntil, m.age(m.env.Now())+markMargin)
	}
	lane.queries = max(lane.queries-1, 0)
}

func (m *Mailbox) local(agent AgentID) bool {
	host, ok := m.hostOf(agent)
	return ok && host == m.env.Self
}

func (m *Mailbox) sweepOut() {
	now := m.env.Now()
	if now < m.out.sweepAt {
		return
	}
	m.out.sweepAt = now + sweepEvery
	m.out.list = slices.DeleteFunc(m.out.list, func(lane *outLane) bool {
		excess, witnesses := m.Limits.Spare(len(lane.streams), m.out.held), m.witnessesToSpare(lane)
		lane.streams = slices.DeleteFunc(lane.streams, func(s *outStream) bool {
			if excess <= 0 || m.owesGaps(s) || len(s.runs) > 0 || s.keepUntil > m.age(now) || s.witness && witnesses <= 0 {
				return false
			}
			excess, witnesses = excess-1, witnesses-change(false, s.witness)
			m.forgetOut(s)
			return true
		})
		if len(lane.streams) > 0 || lane.paused || lane.resume {
			return false
		}
		lane.moveTo(nil)
		delete(m.out.lanes, lane.pair)
		return true
	})
}

func (m *Mailbox) forgetOut(s *outStream) {
	if delete(m.out.streams, s.Stream); s.witness {
		m.env.Disk.Delete(rows.Witnesses, s.row())
	}
	s.lane.charged.AddSessions(-room.SessionBytes - len(s.outcomes)*room.OutcomeBytes)
	m.saveOut(s)
}

// owesGaps reports whether a receiver has yet to confirm the end of a stream. One that is retired never will.
func (m *Mailbox) owesGaps(s *outStream) bool {
	return s.consumed.Sequence < s.accepted && !m.retired(s.To)
}

func (m *Mailbox) retired(agent AgentID) bool {
	agents := m.env.Manifest().Agents
	return int(agent) < len(agents) && agents[agent].Retired
}

func (m *Mailbox) sweepIn() {
	now := m.env.Now()
	if now < m.in.sweepAt {
		return
	}
	m.in.sweepAt = now + sweepEvery
	var unsynced []*inStream
	for _, lane := range m.in.list {
		excess := m.Limits.Spare(len(lane.streams), m.in.held)
		if m.Limits.Crowded(lane.listed, lane.box.listed) {
			excess = len(lane.streams)
		}
		lane.streams = slices.DeleteFunc(lane.streams, func(s *inStream) bool {
			if excess <= 0 || !s.finished() || s.keepUntil > m.age(now) || s == lane.passedIn {
				return false
			}
			excess--
			if s.listed && s.lasting < s.consumed.Sequence {
				unsynced = append(unsynced, s)
				return false
			}
			if s.listed { // The host remembers it a little longer, since the agent may present it once more.
				s.setListed(false)
				s.keepUntil = m.age(now) + markMargin
				m.dropFromCursor(s)
				m.saveIn(s)
				return false
			}
			delete(m.in.streams, s.Stream)
			s.charged.AddSessions(-room.SessionBytes - gapsCost(s.consumed))
			m.saveIn(s)
			return true
		})
	}
	m.sweepOnceSynced(unsynced)
}

// sweepOnceSynced is for streams whose confirms may not be on the disk. If their agent forgot them, a crash would make gaps of consumed messages.
func (m *Mailbox) sweepOnceSynced(streams []*inStream) {
	if len(streams) == 0 || m.in.syncing {
		return
	}
	confirmed := make([]uint64, len(streams))
	for i, s := range streams {
		confirmed[i] = s.consumed.Sequence
	}
	m.in.syncing = true
	m.Sync(func(err error) {
		if m.in.syncing = false; err != nil {
			return
		}
		for i, s := range streams {
			s.lasting = confirmed[i]
		}
		m.in.sweepAt = 0
		m.sweepIn()
		m.soon() // A pair may be waiting for the room.
	})
}

// finished reports whether the agent has confirmed every message and gap that this host knows of.
func (s *inStream) finished() bool { return s.have <= s.consumed.Sequence }

func (s *inStream) setListed(listed bool) {
	by := change(s.listed, listed)
	s.listed, s.lane.listed, s.lane.box.listed = listed, s.lane.listed+by, s.lane.box.listed+by
}

// dropFromCursor tells the agent's reader, or its next, that it need not keep its place in s.
func (m *Mailbox) dropFromCursor(s *inStream) {
	b := s.lane.box
	if !s.forgetDue && len(b.forget) < m.Limits.CursorEntries() { // The agent presents any others again.
		s.forgetDue = true
		b.forget = append(b.forget, s)
	}
	if b.reader != nil {
		b.reader.wake()
	}
}
