package mailbox

import (
	"fmt"
	"slices"
	"time"
)

// Both hosts remember a session for as long as its sender may repeat a batch or ask for a receipt.
// A table that is full refuses new sessions until then.
const (
	// RepeatWithin is how long after a message's expiry its sender may still do so.
	RepeatWithin = 24 * time.Hour
	// markMargin takes its place for a sender that has promised not to. It covers old copies of the sender's disk.
	markMargin = time.Minute
	// sweepEvery spaces the searches for sessions to forget, each of which visits them all.
	sweepEvery = time.Second
	// listMargin is the time that a sender's host gets to put on disk what it has said that it knows.
	listMargin = 5 * time.Second
	// cursorKeep stands in for the expiry when only an agent's cursor tells of a session.
	cursorKeep = 10 * time.Minute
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
		if !m.Limits.fitsSession(lane.charged, sessionBytes, m.agents) || m.local(lane.To) && !m.mayListLocal(lane.pair) {
			return fmt.Errorf("%w: it must remember %d sessions with this receiver; go on in one of them", ErrFull, len(lane.streams))
		}
		return nil
	}
	if len(s.outcomes) <= m.Limits.Kept {
		return nil
	}
	before, age := len(s.outcomes), m.age(m.env.Now())
	s.outcomes = slices.DeleteFunc(s.outcomes, func(o outcome) bool {
		return o.keepUntil <= age || before >= m.Limits.maxOutcomes() && o.first >= b.First-b.Skip && o.last < b.First
	})
	lane.charged.addSessions((len(s.outcomes) - before) * outcomeBytes)
	if len(s.outcomes) >= m.Limits.maxOutcomes() || !m.Limits.fitsSession(lane.charged, outcomeBytes, m.agents) {
		return fmt.Errorf("%w: it must remember %d different receipts of this session; count finished messages in skip, or start another",
			ErrFull, len(s.outcomes))
	}
	return nil
}

// local reports whether an agent is on this host. A pair that is all here has one disk, so only the
// receiver's cursor is left to stop a repeat when that is lost. Its sessions stay listed for as long as one can come.
func (m *Mailbox) local(agent AgentID) bool {
	host, ok := m.hostOf(agent)
	return ok && host == m.env.Self
}

func (m *Mailbox) mayListLocal(p pair) bool {
	m.sweepIn()
	return m.Limits.mayList(m.inLane(p))
}

// spare returns how many of a pair's sessions are worth forgetting.
func (l Limits) spare(sessions int, all account) int {
	if all.sessions > l.BoxBytes/4 {
		return sessions
	}
	return sessions - l.Kept
}

func (m *Mailbox) sweepOut() {
	now := m.env.Now()
	if now < m.out.sweepAt {
		return
	}
	m.out.sweepAt = now + sweepEvery
	m.out.list = slices.DeleteFunc(m.out.list, func(lane *outLane) bool {
		excess := m.Limits.spare(len(lane.streams), m.out.held)
		lane.streams = slices.DeleteFunc(lane.streams, func(s *outStream) bool {
			if excess <= 0 || len(s.runs) > 0 || s.keepUntil > m.age(now) {
				return false
			}
			excess--
			delete(m.out.streams, s.Stream)
			lane.charged.addSessions(-sessionBytes - len(s.outcomes)*outcomeBytes)
			m.saveOut(s)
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

func (m *Mailbox) sweepIn() {
	now := m.env.Now()
	if now < m.in.sweepAt {
		return
	}
	m.in.sweepAt = now + sweepEvery
	for _, lane := range m.in.list {
		excess := m.Limits.spare(len(lane.streams), m.in.held)
		lane.streams = slices.DeleteFunc(lane.streams, func(s *inStream) bool {
			if !s.finished() {
				return false
			}
			if s.listed {
				m.unlistIfOver(s, excess > 0)
			}
			if excess <= 0 || s.listed || s.keepUntil > m.age(now) || lane.order.restsOn(s) {
				return false
			}
			excess--
			delete(m.in.streams, s.Stream)
			s.charged.addSessions(-sessionBytes)
			m.saveIn(s)
			return true
		})
	}
}

// finished reports whether the agent has confirmed every message and gap that this host knows of.
func (s *inStream) finished() bool { return max(s.have, s.missing) <= s.consumed.Sequence }

// unlistIfOver takes a session out of its receiver's cursor, which from then on the two hosts' marks replace.
func (m *Mailbox) unlistIfOver(s *inStream, needed bool) {
	lane := s.lane
	if lane.order.restsOn(s) {
		return
	}
	crowded := m.Limits.crowded(lane)
	switch over := s.listUntil <= m.age(m.env.Now()); {
	case over && (crowded || needed && s.keepUntil <= m.age(m.env.Now())):
		s.setListed(false)
		m.dropFromCursor(s)
		m.saveIn(s)
	case crowded && !m.local(s.From) && s.listUntil > m.age(m.env.Now())+listMargin:
		s.ask(m.peerOf(s.From))
	}
}

func (l Limits) crowded(lane *inLane) bool {
	return lane.listed > l.crowdedListed() || !l.mayList(lane)
}

func (s *inStream) setListed(listed bool) {
	if s.listed == listed {
		return
	}
	change := -1
	if listed {
		change = 1
	}
	s.listed = listed
	s.lane.listed += change
	s.lane.box.listed += change
}

// dropFromCursor tells the agent's reader, or its next, that it need not keep its place in s.
func (m *Mailbox) dropFromCursor(s *inStream) {
	b := s.lane.box
	if !s.forgetDue && len(b.forget) < m.Limits.cursorEntries() { // The agent presents any others again.
		s.forgetDue = true
		b.forget = append(b.forget, s)
	}
	if b.reader != nil {
		b.reader.wake(0)
	}
}
