package mailbox

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox/mark"
)

// inbox has a lane for each pair that has ever been heard of. The manifest bounds those.
type inbox struct {
	boxes   map[AgentID]*box
	lanes   map[pair]*inLane
	streams map[Stream]*inStream
	// The boxes and lanes again, in an order that does not vary.
	boxList []*box
	list    []*inLane
	held    account
	sweepAt time.Duration
	// blocking lists the peers that wait for room.
	blocking []*peer
}

// box is what one agent has to receive. It pays for the sessions that only its own cursor tells of.
type box struct {
	lanes  []*inLane
	held   account
	listed int
	forget []*inStream
	reader *Port
	// confirmedAt is when the agent last confirmed a message.
	confirmedAt time.Duration
}

type inLane struct {
	pair
	box     *box
	held    account
	streams []*inStream
	listed  int
	order   order
	// restored holds the lane back after a start, until unsure of its streams have had their sender's word.
	restored bool
	unsure   int
	// awaited has the next save write all of the lane's runs.
	awaited bool
	window  window
	// For the present reader.
	waiting []*inRun // by id
	gaps    []*inStream
	queued  bool // in Port.turns
}

type inStream struct {
	Stream
	lane    *inLane
	charged accounts
	// have is the highest number that has come, and synced the same as of the last sync.
	// Those above consumed.Sequence that are in none of the runs are gaps.
	have, synced uint64
	runs         []*inRun
	consumed     Mark
	handed       Mark // to the present reader
	handedLife   uint64
	// dropped is the highest number that this host has had and let go unconfirmed. The agent is owed a gap for it, restart or not.
	dropped uint64
	// Those up to missing are gone, but their sender's host may send them again. At missingUntil they become a gap.
	missing      uint64
	missingUntil time.Duration
	// lapsed is the last of those that were on the disk at this start, and had expired by the wall clock.
	lapsed uint64
	// The ages until which it stays in the agent's cursor, and on this host.
	listUntil, keepUntil time.Duration
	// passed is where the last confirmed run stood in the order of its pair.
	passed place

	// inCursor says that its agent has presented a place in it since this host started.
	inCursor bool

	listed, unsure, asking     bool
	unsaved, gapDue, forgetDue bool
	statusTo                   *peer // is due to get the status
}

type inRun struct {
	run
	stream *inStream
	// key is that of the host that sent it, and owner pays for it.
	key    keys.Public
	owner  *account
	handed bool
	// vouched is the last number that has come again, unchanged, under a later key.
	vouched uint64
}

// takeRun takes a run from the sender's host, with what that host knows to be consumed.
// It reports false if there is no room.
func (m *Mailbox) takeRun(p *peer, h *runHeader, r run) bool {
	s := m.admit(p, h.stream, r.last())
	if s == nil {
		return false
	}
	m.confirm(s, h.known)
	s.keepUntil = max(s.keepUntil, m.age(r.deadline)+retention(h.brief))
	key, now := m.env.Manifest().Hosts[p.channel.Host].Key, m.env.Now()
	if r.first <= s.have {
		m.vouch(s, &r, key)
	}
	if r.last() <= s.have {
		s.statusDue(p) // Its sender evidently does not know.
		return true
	}
	s.setListed(true)
	s.listUntil = max(s.listUntil, m.age(r.deadline)+retention(h.brief || !m.local(s.From)))
	if r.payloads.count == 0 || r.deadline <= now || s.lane.order.overtaken(s, place{key, r.life}, h.serial, p.channel.Life()) {
		m.drop(s, r.last())
		return true
	}
	if !s.hasRoom(p, r.size) {
		return false
	}
	r.trim(s.have)
	m.lastID++
	r.id, r.takenAt, r.payloads.data = m.lastID, now, bytes.Clone(r.payloads.data)
	p.noteLifetime(h.lifetime)
	// If this run's mark reached the disk before the runs of an earlier life, a restart would find those overtaken.
	if r.prompt || s.lane.held.runs > 0 && r.life > s.lane.order.newest.life {
		s.lane.awaited = true
		m.savePromptly()
	}
	held := m.keep(s, &inRun{run: r, key: key, owner: &p.held})
	if o := &s.lane.order; r.life == o.newest.life {
		o.serial = h.serial
	}
	m.unsaved.inRuns = append(m.unsaved.inRuns, held)
	m.saveRunLater()
	m.answers.soon(r.payloads.count)
	if reader := s.lane.box.reader; reader != nil {
		s.lane.waiting = append(s.lane.waiting, held)
		reader.offerLane(s.lane, r.payloads.count)
		if r.lone {
			m.hurry(m.tells)
		}
	}
	return true
}

// admit returns the stream for a run that ends at last, or nil if the tables of sessions have no room for it.
func (m *Mailbox) admit(from *peer, key Stream, last uint64) *inStream {
	s := m.in.streams[key]
	if s != nil && (s.listed || last <= s.have) {
		return s
	}
	m.sweepIn()
	if !m.Limits.mayList(m.inLane(key.pair())) {
		return nil
	}
	return m.inStream(key, &from.held, len(m.env.Manifest().Hosts))
}

func (m *Mailbox) keep(s *inStream, r *inRun) *inRun {
	r.stream, s.have, s.runs = s, r.last(), append(s.runs, r)
	s.lane.order.note(s, place{r.key, r.life})
	r.charge(m, r.size)
	m.expiry.By(r.deadline)
	return r
}

func (r *inRun) charge(m *Mailbox, bytes int) {
	lane := r.stream.lane
	accounts{&lane.held, r.owner, &m.in.held}.addRuns(bytes)
	lane.box.held.runs += bytes
}

func (m *Mailbox) box(agent AgentID) *box {
	b := m.in.boxes[agent]
	if b == nil {
		b = &box{}
		m.in.boxes[agent] = b
		m.in.boxList = append(m.in.boxList, b)
	}
	return b
}

func (m *Mailbox) inLane(p pair) *inLane {
	lane := m.in.lanes[p]
	if lane == nil {
		lane = &inLane{pair: p, box: m.box(p.To)}
		m.in.lanes[p] = lane
		m.in.list = append(m.in.list, lane)
		lane.box.lanes = append(lane.box.lanes, lane)
	}
	return lane
}

// inStream returns a stream, or nil if it is new and its owner, one of so many, has no room.
func (m *Mailbox) inStream(key Stream, owner *account, owners int) *inStream {
	if s := m.in.streams[key]; s != nil {
		return s
	}
	if lane := m.inLane(key.pair()); !m.Limits.fitsSession(accounts{&lane.held, owner, &m.in.held}, sessionBytes, owners) {
		return nil
	}
	return m.addInStream(key, owner)
}

func (m *Mailbox) addInStream(key Stream, owner *account) *inStream {
	lane := m.inLane(key.pair())
	s := &inStream{Stream: key, lane: lane, charged: accounts{&lane.held, owner, &m.in.held}, keepUntil: m.age(m.env.Now()) + markMargin}
	s.charged.addSessions(sessionBytes)
	m.in.streams[key] = s
	lane.streams = append(lane.streams, s)
	return s
}

// Confirm marks everything up to the positions as consumed. That is not on disk until a Sync.
// After an error the agent must not receive, since it could get again what its cursor has passed.
func (m *Mailbox) Confirm(cursor []Position) (err error) {
	for _, position := range cursor {
		s := m.in.streams[position.Stream]
		if s == nil { // Also for a sender whose host is revoked: it may be readmitted with its old disk.
			s = m.adopt(position.Stream)
		}
		if s == nil {
			err = fmt.Errorf("%w: this host has no room for the %d sessions of the cursor", ErrSessions, len(cursor))
			continue
		}
		m.confirm(s, position.Through(min(position.Sequence, MaxSequence+MaxMessages)))
		if position.Life > s.passed.life {
			m.learnPlace(s, place{m.keyOf(s.From), position.Life})
		}
		if !s.listed {
			m.dropFromCursor(s)
		}
		s.inCursor = true
		m.offerIfSure(s.lane)
	}
	return err
}

// adopt makes a stream that only an agent's cursor tells of, if there is room.
func (m *Mailbox) adopt(key Stream) *inStream {
	m.sweepIn()
	s := m.inStream(key, &m.box(key.To).held, m.agents+len(m.env.Manifest().Hosts))
	if s != nil {
		age := m.age(m.env.Now())
		s.listUntil, s.keepUntil = age+cursorKeep, age+RepeatWithin
		if m.local(key.From) {
			s.listUntil = s.keepUntil
		}
		s.setListed(true)
	}
	return s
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
		s.consumed.Sequence, s.passed = min(r.last(), to.Sequence), place{r.key, r.life}
		m.noteConfirmed(r, int(s.consumed.Sequence-r.first+1))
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
	r.charge(m, -r.size)
	m.release(&r.run, &m.unsaved.inDeletes)
	if len(m.in.blocking) > 0 {
		m.answers.soon(0)
	}
}

// expireIn drops what no reader has taken in time. Its sender's host has given up on it by now.
func (m *Mailbox) expireIn(passed func(time.Duration) bool) {
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			s.runs = slices.DeleteFunc(s.runs, func(r *inRun) bool {
				if r.handed || !passed(r.deadline) {
					return false
				}
				m.releaseIn(r)
				m.drop(s, r.last())
				return true
			})
			if s.missing > s.have && passed(s.missingUntil) {
				m.drop(s, s.missing)
			}
		}
		lane.waiting = slices.DeleteFunc(lane.waiting, func(r *inRun) bool { return r.done })
	}
}

// drop makes a gap of all that is not held, up to a number.
func (m *Mailbox) drop(s *inStream, through uint64) {
	s.have, s.dropped = max(s.have, through), max(s.dropped, through)
	m.saveIn(s)
	s.noteGap()
}

// noteGap has the reader look for a gap at the end of the stream.
func (s *inStream) noteGap() {
	if reader := s.lane.box.reader; reader != nil && !s.gapDue {
		s.gapDue = true
		s.lane.gaps = append(s.lane.gaps, s)
		reader.offerLane(s.lane, 0)
	}
}

// statusDue has the stream's status go to its sender's host with the next answers.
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
