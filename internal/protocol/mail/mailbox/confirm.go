package mailbox

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
)

// pageGaps is how many new gaps one status tells of.
const pageGaps = 64

// Confirm marks everything up to the positions as consumed. That is not on disk until a Sync.
// After an error the agent must not receive, since it could get again what its cursor has passed.
func (m *Mailbox) Confirm(cursor []Position) (err error) {
	for _, position := range cursor {
		s := m.adopt(position.Stream) // Also for a sender whose host is revoked: it may be readmitted with its old disk.
		if s == nil {
			err = fmt.Errorf("%w: this host has no room for the %d sessions of the cursor", ErrSessions, len(cursor))
			continue
		}
		if s.placeKnown = s.placeKnown || !s.given; !s.listed {
			m.listUnlessOver(s, position.Sequence)
		}
		position.Life = s.named(position)
		m.confirm(s, position.Through(min(position.Sequence, MaxSequence+MaxMessages)), position.Life == 0)
		if position.Life > s.passed {
			m.passUnseen(s, position.Life)
			m.saveIn(s)
		}
		if !s.listed {
			m.dropFromCursor(s)
		}
	}
	return err
}

// listUnlessOver is for a stream in a cursor. This host may have heard of it before it had anything to deliver.
func (m *Mailbox) listUnlessOver(s *inStream, confirmed uint64) {
	age := m.age(m.env.Now())
	if confirmed > s.consumed.Sequence {
		s.keepUntil = max(s.keepUntil, age+RepeatWithin)
	}
	if s.keepUntil > age+markMargin {
		s.setListed(true)
		m.saveIn(s)
	}
}

// adopt returns a stream that an agent tells of, or nil if it is new and there is no room.
func (m *Mailbox) adopt(key Stream) *inStream {
	if s := m.in.streams[key]; s != nil {
		return s
	}
	m.sweepIn()
	s := m.inStream(key, &m.box(key.To).held, m.agents+len(m.env.Manifest().Hosts))
	if s != nil {
		s.keepUntil = m.age(m.env.Now()) + RepeatWithin
		s.setListed(true)
	}
	return s
}

// confirmKnown takes how far the sender's host has heard that a stream is consumed.
func (m *Mailbox) confirmKnown(s *inStream, known Mark) { m.confirm(s, known, false) }

// confirm finishes a stream up to a mark. For a cursor that is lifeless, the runs that it covers must tell which life it has reached.
func (m *Mailbox) confirm(s *inStream, to Mark, lifeless bool) {
	if to.Sequence <= s.consumed.Sequence {
		return
	}
	// gaps are those that this host knows of, and fresh the messages in whose place neither another life of it nor a client can have given one.
	var gaps, fresh []mark.Range
	before := s.consumed.Sequence
	next, finished := before+1, 0
	pass := func(through uint64) {
		if next <= through {
			gaps, next = append(gaps, mark.Range{First: next, Last: through}), through+1
		}
	}
	for _, r := range s.runs {
		if r.first > to.Sequence {
			break
		}
		pass(r.first - 1)
		through := min(r.last(), to.Sequence)
		switch {
		case r.isGap():
			if r.handed || r.handedBefore || !r.mayRepeat {
				pass(through)
			} else if last, missed := to.Stretch(r.first); missed { // The agent may have had these from an earlier life, and its cursor says how.
				pass(min(last, through))
			}
		case r.missing:
			s.lane.offer()
		default:
			if !r.mayRepeat && (r.handed || r.handedBefore) && m.env.Now() < r.Deadline {
				fresh = append(fresh, mark.Range{First: r.first, Last: through})
			}
			// A gap has no life, and the agent that got it has had nothing of this run's.
			last, missed := to.Stretch(r.first)
			if r.handed || r.handedBefore {
				s.pass(r.given, r.place)
			} else if lifeless && (!missed || last < through) && m.follows(&r.origin, s.lane, s.lane.head) {
				m.passUnseen(s, mark.LifeAfter(s.lane.head, r.life))
			}
			m.noteConfirmed(r, int(through-r.first+1))
		}
		if r.placed && !r.isGap() {
			m.withholdStatus(r, through)
		}
		m.yieldTo(&s.withheld, &r.run)
		next = through + 1
		if r.last() > to.Sequence {
			r.trim(to.Sequence)
			break
		}
		r.setMissing(false)
		m.releaseIn(r)
		finished++
	}
	s.runs = slices.Delete(s.runs, 0, finished)
	s.confirmOverdue(to.Sequence)
	// Beyond what this host has had, it knows of no gaps but the agent's.
	pass(min(to.Sequence, s.have))
	m.setConsumed(s, s.consumed.Extend(mark.Reconcile(s.consumed, mark.New(to.Sequence, gaps), to, fresh)))
	s.have, s.handed = max(s.have, to.Sequence), s.handed.Extend(to).After(to.Sequence)
	m.saveIn(s)
	if s.withheld.limit(to.Sequence) > before {
		s.statusDue(m.peerOf(s.From))
	}
	if s.former != nil && s.finished() {
		s.former.tellFormer(s, 0)
	}
}

// setConsumed keeps every gap apart until the sender's host is done with it, as far as the stream's accounts have room.
func (m *Mailbox) setConsumed(s *inStream, to Mark) {
	to = to.Settle(s.settled)
	if more := gapsCost(to) - gapsCost(s.consumed); more > 0 && !m.Limits.FitsSession(s.charged, more, m.agents+len(m.env.Manifest().Hosts)) {
		to = to.Keep(max(len(s.consumed.Gaps), mark.FewGaps))
	}
	s.charged.AddSessions(gapsCost(to) - gapsCost(s.consumed))
	s.consumed = to
}

func gapsCost(m Mark) int { return max(len(m.Gaps)-mark.FewGaps, 0) * room.GapBytes }

// nextPage returns the mark for the next status, and whether that is all.
func (s *inStream) nextPage() (page Mark, last bool) {
	safe := s.withheld.limit(s.consumed.Sequence)
	page = s.consumed.Through(safe).Settle(s.told)
	if len(page.Gaps) > mark.FewGaps+pageGaps {
		page = page.Through(page.Gaps[mark.FewGaps+pageGaps].First - 1)
	}
	if s.told, last = page.Sequence, page.Sequence == safe; last {
		// The sender's host takes no word of messages that it lacks, and its agent may be about to repeat them.
		v := s.voucher
		s.told = min(s.told, bit(v.peer == s.statusTo && v.epoch == s.statusTo.epoch, v.through))
	}
	return page, last
}
