package mailbox

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox/mark"
)

const (
	// idleSessions is how many of a pair's sessions are remembered without need.
	idleSessions = 64
	// A host may have as many streams here as are left of maxStreams, and ownStreams in any case.
	maxStreams, ownStreams = 1 << 15, 256
	// readerBytes is what an agent that is reading may hold, whatever absent ones have taken.
	readerBytes = 1 << 20
	// markMargin is how long a stream's mark outlasts the last of its messages' deadlines. Until then
	// an old copy of the sender's disk could bring them back.
	markMargin = time.Minute
	// cursorKeep stands in for those deadlines when only an agent's cursor tells of a stream.
	cursorKeep = 10 * time.Minute
	// readyBytes is the room that a full box must have again before senders are told.
	readyBytes = 256 << 10
)

type inbox struct {
	boxes   map[AgentID]*box
	lanes   map[pair]*inLane
	list    []*inLane // the same, in an order that does not vary
	streams map[Stream]*inStream
	bytes   int
	// blocking lists the peers that wait for room.
	blocking []*peer
}

// box is what one agent has to receive.
type box struct {
	lanes  []*inLane
	bytes  int
	reader *Port
}

func (in *inbox) hasRoom(b *box, size int) bool {
	return b.reader != nil && b.bytes < readerBytes || fits(size, b.bytes, in.bytes)
}

type inLane struct {
	pair
	box     *box
	streams []*inStream
}

type inStream struct {
	Stream
	box *box
	// charged is the peer whose allowance of streams this one uses.
	charged *peer
	// have is the highest number that has come, and synced the same as of the last sync.
	// Those above consumed.Sequence that are in none of the runs are gaps.
	have, synced uint64
	runs         []*inRun
	consumed     Mark
	handed       Mark // to the present reader
	keepUntil    time.Duration

	unsaved, gapDue bool
	statusTo        *peer // is due to get the status
}

type inRun struct {
	run
	stream *inStream
	handed bool
}

// takeRun takes a run from the sender's host, with what that host knows to be consumed.
// It reports false if there is no room.
func (m *Mailbox) takeRun(p *peer, key Stream, known Mark, r run) bool {
	s := m.inStream(key, p)
	if s == nil {
		return false
	}
	m.confirm(s, known)
	s.keepUntil = max(s.keepUntil, r.deadline+markMargin)
	s.statusDue(p) // Even for a repeat: its sender evidently does not know.
	if r.last() <= s.have {
		return true
	}
	if r.payloads.count == 0 || r.deadline <= m.env.Now() {
		s.have = r.last()
		s.noteGap()
		return true
	}
	if !m.in.hasRoom(s.box, r.size) {
		return false
	}
	r.trim(s.have)
	m.lastID++
	r.id, r.payloads.data = m.lastID, bytes.Clone(r.payloads.data)
	held := m.hold(s, r)
	m.unsaved.inRuns = append(m.unsaved.inRuns, held)
	m.commits.soon(r.payloads.count)
	if reader := s.box.reader; reader != nil {
		reader.waiting = append(reader.waiting, held)
		reader.wake(r.payloads.count)
	}
	return true
}

func (m *Mailbox) hold(s *inStream, r run) *inRun {
	held := &inRun{run: r, stream: s}
	s.have, s.runs = r.last(), append(s.runs, held)
	s.box.bytes += r.size
	m.in.bytes += r.size
	m.expiry.By(r.deadline)
	return held
}

// canTake reports whether a pair whose run of some size was dropped is worth asking for it again.
func (m *Mailbox) canTake(p *peer, key Stream, size int) bool {
	if !p.maySend(key.pair()) {
		return false
	}
	s := m.inStream(key, p)
	return s != nil && m.in.hasRoom(s.box, size+readyBytes)
}

func (m *Mailbox) box(agent AgentID) *box {
	b := m.in.boxes[agent]
	if b == nil {
		b = &box{}
		m.in.boxes[agent] = b
	}
	return b
}

// inStream returns a stream, or nil if it is new and its sender has too many.
func (m *Mailbox) inStream(key Stream, from *peer) *inStream {
	if s := m.in.streams[key]; s != nil {
		return s
	}
	lane := m.in.lanes[key.pair()]
	if lane == nil {
		lane = &inLane{pair: key.pair(), box: m.box(key.To)}
		m.in.lanes[lane.pair] = lane
		m.in.list = append(m.in.list, lane)
		lane.box.lanes = append(lane.box.lanes, lane)
	}
	m.forgetIdle(lane)
	if len(lane.streams) >= maxSessions || from != nil && from.streams >= max(ownStreams, maxStreams-len(m.in.streams)) {
		return nil
	}
	s := &inStream{Stream: key, box: lane.box, charged: from, keepUntil: m.env.Now() + markMargin}
	if from != nil {
		from.streams++
	}
	m.in.streams[key] = s
	lane.streams = append(lane.streams, s)
	return s
}

// forgetIdle drops marks that can no longer stop a repeat, while a pair has many.
func (m *Mailbox) forgetIdle(lane *inLane) {
	now, excess := m.env.Now(), len(lane.streams)-idleSessions
	lane.streams = slices.DeleteFunc(lane.streams, func(s *inStream) bool {
		if excess < 0 || len(s.runs) > 0 || s.keepUntil > now {
			return false
		}
		excess--
		delete(m.in.streams, s.Stream)
		m.saveIn(s)
		if s.charged != nil {
			s.charged.streams--
		}
		if reader := s.box.reader; reader != nil {
			reader.update.Forget = append(reader.update.Forget, s.Stream)
			reader.wake(0)
		}
		return true
	})
}

// Confirm marks everything up to the positions as consumed. That is not on disk until a Sync.
// It passes over positions that it has no room for.
func (m *Mailbox) Confirm(cursor []Position) {
	for _, position := range cursor {
		s := m.in.streams[position.Stream]
		if s == nil { // Also for a sender whose host is revoked: it may be readmitted with its old disk.
			if s = m.inStream(position.Stream, m.peerOf(position.From)); s != nil {
				s.keepUntil = m.env.Now() + cursorKeep
			}
		}
		if s != nil {
			m.confirm(s, position.Through(min(position.Sequence, MaxSequence+MaxMessages)))
		}
	}
}

func (m *Mailbox) confirm(s *inStream, to Mark) {
	if s.consumed.Merge(to).Equal(s.consumed) {
		return
	}
	p := m.peerOf(s.From)
	// pass moves over a gap. If the mark has to join two gaps for it, the sender first gets it as it
	// stands, and so need not doubt the messages between them.
	pass := func(through uint64) {
		if p != nil && through > s.consumed.Sequence && len(s.consumed.Gaps) == mark.MaxGaps {
			p.statusNow(s)
		}
		s.consumed = s.consumed.Miss(through)
	}
	finished := 0
	for _, r := range s.runs {
		if r.first > to.Sequence {
			break
		}
		pass(r.first - 1)
		s.consumed.Sequence = min(r.last(), to.Sequence)
		if r.last() > to.Sequence {
			r.trim(to.Sequence)
			break
		}
		m.releaseIn(r)
		finished++
	}
	s.runs = slices.Delete(s.runs, 0, finished)
	// Beyond what this host has had, it knows of no gaps but the agent's.
	pass(min(to.Sequence, s.have))
	s.consumed = s.consumed.Merge(to)
	s.have, s.handed = max(s.have, s.consumed.Sequence), s.handed.Merge(s.consumed)
	m.saveIn(s)
	s.statusDue(p)
}

func (m *Mailbox) releaseIn(r *inRun) {
	b := r.stream.box
	b.bytes -= r.size
	m.in.bytes -= r.size
	if r.handed {
		b.reader.unconfirmed -= r.size
		if len(b.reader.waiting) > 0 {
			b.reader.wake(0)
		}
	}
	m.release(&r.run, &m.unsaved.inDeletes)
}

// expireIn drops what no reader has taken in time. Its sender's host has given up on it by now.
func (m *Mailbox) expireIn(expired func(*run) bool) {
	for _, lane := range m.in.list {
		if lane.box.bytes == 0 {
			continue
		}
		dropped := false
		for _, s := range lane.streams {
			s.runs = slices.DeleteFunc(s.runs, func(r *inRun) bool {
				if r.handed || !expired(&r.run) {
					return false
				}
				m.releaseIn(r)
				s.noteGap()
				dropped = true
				return true
			})
		}
		if reader := lane.box.reader; dropped && reader != nil {
			reader.waiting = slices.DeleteFunc(reader.waiting, func(r *inRun) bool { return r.done })
		}
	}
}

// noteGap has the reader look for a gap at the end of the stream.
func (s *inStream) noteGap() {
	if reader := s.box.reader; reader != nil && !s.gapDue {
		s.gapDue = true
		reader.gaps = append(reader.gaps, s)
		reader.wake(0)
	}
}

// statusDue has the stream's status go to its sender's host by the next commit.
func (s *inStream) statusDue(p *peer) {
	if p == nil {
		return
	}
	if s.statusTo != p {
		s.statusTo = p
		p.statuses = append(p.statuses, s)
	}
	p.OwesAck()
}
