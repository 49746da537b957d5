package mailbox

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The store drops a row that it cannot read, and names only its table. What is left then has holes that no old disk has.

// rowsLost acts on what a start has found. Later on, memory has all that the rows held.
func (m *Mailbox) rowsLost(table core.Table) {
	switch {
	case !m.starting:
	case table == tableOutRuns || table == tableOutStreams:
		for _, lane := range m.out.list {
			m.assumeLongLives(lane)
			m.awaitRepeats(lane)
			m.awaitHoles(lane)
		}
	case table == tableInRuns || table == tableInStreams:
		for _, lane := range m.in.list {
			// If its sender has left the mesh, nothing more can come, in any order.
			if m.peerOf(lane.From) != nil && (table == tableInStreams || !lane.inOrder()) {
				m.startOver(lane)
			}
			m.oweLostRows(lane)
		}
		m.withdraw(m.in.list)
		m.tellDropped()
		m.save(-1, nil) // The next start sees no sign of the damage.
	}
}

// assumeLongLives is for streams that have lost their bound on deadlines. The runs that are left say nothing of those that are not.
func (m *Mailbox) assumeLongLives(lane *outLane) {
	for _, s := range lane.streams {
		if s.rowless {
			s.brief, s.keepUntil = false, m.age(m.env.Now()+MaxExpiry)+RepeatWithin
			m.saveOut(s)
		}
	}
	lane.rewind()
}

// awaitRepeats takes back the count of a lane's lost messages, as on an old disk, so that their agent can send them again.
// It may do so for resendGrace, and before anything new. Where a run is left, they could come out of order, and stay gaps.
func (m *Mailbox) awaitRepeats(lane *outLane) {
	if lane.held.runs > 0 || lane.left {
		return
	}
	for _, s := range lane.streams {
		known := s.consumed.Sequence
		if n := len(s.outcomes); n > 0 {
			known = max(known, s.outcomes[n-1].last)
		}
		if known < s.accepted && s.latestDeadline(m) > m.env.Now() {
			s.counted, s.accepted, lane.awaitsRepeats = s.accepted, known, true
		}
	}
	if lane.awaitsRepeats {
		lane.rewind()
		m.env.After(resendGrace, func() { m.endRepeats(lane) })
	}
}

// endRepeats makes gaps of the lost messages that have not come again.
func (m *Mailbox) endRepeats(l *outLane) {
	if !l.awaitsRepeats {
		return
	}
	l.awaitsRepeats = false
	m.countAgain(l, l.streams)
}

// endOlderRepeats does so for the sessions that began to wait before one that is being sent again. Their gaps must go first.
func (m *Mailbox) endOlderRepeats(s *outStream) {
	if !s.lane.awaitsRepeats {
		return
	}
	older := slices.DeleteFunc(slices.Clone(s.lane.streams), func(o *outStream) bool { return o.counted <= o.accepted || o.oldest >= s.oldest })
	if len(older) > 0 {
		m.countAgain(s.lane, older)
	}
}

func (m *Mailbox) countAgain(l *outLane, streams []*outStream) {
	for _, s := range streams {
		s.accepted = max(s.accepted, s.counted)
	}
	m.awaitHoles(l)
	l.rewind()
}

// awaitHoles does not wait for a repeat. By then the mark may have joined the gaps on both sides of a consumed message.
func (m *Mailbox) awaitHoles(lane *outLane) {
	for _, s := range lane.streams {
		m.awaitUnknown(s, s.consumed.Sequence+1, s.accepted)
	}
}

// inOrder reports whether no run of a lane can have stood behind one that is lost. That holds if it has lost none,
// or only the last of its only stream, which come again in order.
func (l *inLane) inOrder() bool {
	return !slices.ContainsFunc(l.streams, func(s *inStream) bool { return !s.unbroken() || len(l.streams) > 1 && !s.endsWhole() })
}

// endsWhole reports whether a stream still has its last row. Older formats did not say which that is.
func (s *inStream) endsWhole() bool { return s.lastRow <= s.have && s.lastRow >= s.lastStored() }

// oweLostRows counts the rows that are gone from the ends of a lane's streams as dropped.
func (m *Mailbox) oweLostRows(lane *inLane) {
	for _, s := range lane.streams {
		if s.lastRow > max(s.have, s.dropped.last) {
			s.dropped = dropped{last: s.lastRow}
			s.ask(m.peerOf(s.From))
			m.saveIn(s)
		}
	}
}

// unbroken reports whether a stream has no hole.
func (s *inStream) unbroken() bool {
	next := s.consumed.Sequence + 1
	for _, r := range s.runs {
		if r.first > next {
			return false
		}
		next = r.last() + 1
	}
	return true
}

// startOver empties a lane, for its sender's host to refill in order. Any of its runs may have stood behind one that is lost.
func (m *Mailbox) startOver(lane *inLane) {
	for _, s := range lane.streams {
		if s.finished() {
			continue
		}
		for _, r := range s.runs {
			r.setMissing(false)
			m.releaseIn(r)
		}
		s.runs, s.dropped, s.have, s.newest = nil, dropped{last: max(s.have, s.dropped.last)}, s.consumed.Sequence, s.passed
		m.saveIn(s)
	}
	lane.newest = lane.passed
}

// awaitUnknown is for messages that the outbox has counted, and has neither a run nor an outcome for. The receiver's
// host may have a good copy, so they stay unfinished, as runs with no payloads, until its mark covers them or they have expired.
func (m *Mailbox) awaitUnknown(s *outStream, first, last uint64) {
	if last = min(last, s.accepted); first > last || s.knows(first, last) {
		return
	}
	next, latest := uint64(1), s.latestDeadline(m)
	for _, known := range append(s.describe(1, s.accepted), Receipt{First: s.accepted + 1}) {
		if next < known.First && next <= last && first < known.First {
			r := &outRun{run: run{first: next, blank: known.First - next, size: runOverhead, deadline: latest}, stream: s, synced: true}
			at, _ := slices.BinarySearchFunc(s.runs, next, compareLast)
			s.runs = slices.Insert(s.runs, at, r)
			s.lane.charged.addRuns(r.size)
		}
		next = known.Last + 1
	}
	m.expiry.By(latest)
	m.finishConsumed(s)
}

// knows reports whether each of some messages has a run or an outcome.
func (s *outStream) knows(first, last uint64) bool {
	known := uint64(0)
	for _, r := range s.describe(first, last) {
		known += r.Last - r.First + 1
	}
	return known > last-first
}
