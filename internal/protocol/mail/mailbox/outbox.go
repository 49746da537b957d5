package mailbox

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// keptSessions is how many of a pair's sessions can still be asked for their receipts.
	keptSessions = 256
	// maxSessions bounds the sessions of a pair that have messages on their way.
	maxSessions = 4096
	// keptOutcomes is how many changes between consumed and undeliverable a stream remembers.
	keptOutcomes = 256
)

type outbox struct {
	lanes   map[pair]*outLane
	list    []*outLane // the same, in an order that does not vary
	streams map[Stream]*outStream
	bytes   int
}

// outLane is one pair's queue at the sender's host.
type outLane struct {
	pair
	peer    *peer // nil while the receiver is not in the manifest
	streams []*outStream
	// session is the one for batches that the host numbers. Each incarnation draws its own,
	// because it cannot know how far an earlier one counted.
	session uint64
	bytes   int
	// unsent is the runs that the present channel has still to carry, by id.
	unsent []*outRun
	// paused waits for the receiver's host to have room, and resume is the answer owed when it has.
	paused, resume bool
	queued         bool // in peer.turns
}

type outStream struct {
	Stream
	lane *outLane
	port *Port // hears the receipts
	// accepted is the highest number taken, and lastRun the id of its run.
	accepted, lastRun uint64
	runs              []*outRun // the unfinished, in order
	outcomes          []Receipt // the finished, in order
	consumed          Mark
	// acknowledged is the most that any incarnation of the receiver's host has had on disk,
	// and held is what the present one has.
	acknowledged, held uint64

	unsaved, untold, gapDue bool
}

type outRun struct {
	run
	stream *outStream
	// left is false while the run is sure not to have reached the receiver's host.
	left bool
	told State
}

// Send takes a batch, or refuses all of it. Messages that it has taken before are passed over.
// It returns the numbers of the batch, which are not on disk until a Sync.
func (m *Mailbox) Send(b Batch) (stream Stream, first uint64, err error) {
	if err := m.admit(&b); err != nil {
		return Stream{}, 0, err
	}
	lane := m.outLane(b.pair())
	if b.Session == 0 {
		if m.out.streams[Stream{b.From, b.To, lane.session}] == nil {
			lane.session = m.env.Rand.Uint64() | 1
		}
		b.Session, b.First, b.Skip, b.FirstTry = lane.session, 1, 0, true
		if s := m.out.streams[b.Stream]; s != nil {
			b.First += s.accepted
		}
	}
	s, accepted := m.out.streams[b.Stream], uint64(0)
	if s != nil {
		accepted = s.accepted
	}
	r := &outRun{
		run:  run{first: b.First, payloads: b.Payloads, deadline: m.env.Now() + b.Expiry, size: len(b.Payloads.data) + runOverhead},
		left: !b.FirstTry,
	}
	if r.last() <= accepted {
		return b.Stream, b.First, nil
	}
	if err := m.room(lane, r.size); err != nil {
		return Stream{}, 0, err
	}
	if b.First-1-b.Skip > accepted {
		return Stream{}, 0, fmt.Errorf("%w: this host has the session up to message %d; send those from %d to %d again, "+
			"or count them in skip if they are finished", ErrOutOfOrder, accepted, accepted+1, b.First-1-b.Skip)
	}
	if s == nil {
		if !m.makeRoomForSession(lane) {
			return Stream{}, 0, fmt.Errorf("%w: %d sessions have messages waiting for this receiver", ErrFull, maxSessions)
		}
		s = m.outStream(b.Stream)
	}
	m.lastID++
	r.id = m.lastID
	r.trim(accepted)
	m.enqueue(s, r)
	if lane.peer != nil {
		lane.peer.taken += int64(len(r.payloads.data) + usualRunHeader)
	}
	m.unsaved.outRuns = append(m.unsaved.outRuns, r)
	m.commits.soon(r.payloads.count)
	return b.Stream, b.First, nil
}

func (m *Mailbox) admit(b *Batch) error {
	manifest := m.env.Manifest()
	if host, ok := m.hostOf(b.From); !ok || host != m.env.Self {
		return fmt.Errorf("%w: the sender is not on this host in manifest %d", ErrUnknownAgent, manifest.Number)
	}
	switch _, ok := m.hostOf(b.To); {
	case !ok:
		return fmt.Errorf("%w: the receiver is not in manifest %d, or is retired", ErrUnknownAgent, manifest.Number)
	case b.Payloads.count == 0:
		return fmt.Errorf("%w: it has no payloads", ErrInvalid)
	case b.Expiry <= 0 || b.Expiry > MaxExpiry:
		return fmt.Errorf("%w: its expiry is %v, and must be above 0 and at most %v", ErrInvalid, b.Expiry, MaxExpiry)
	case b.Session == 0 && b.First != 0:
		return fmt.Errorf("%w: it has a first number but no session", ErrInvalid)
	case b.Session != 0 && (b.First == 0 || b.First > MaxSequence):
		return fmt.Errorf("%w: its first number is %d, and must be from 1 to %d", ErrInvalid, b.First, uint64(MaxSequence))
	case b.Session != 0 && b.Skip >= b.First:
		return fmt.Errorf("%w: it skips %d numbers before number %d", ErrInvalid, b.Skip, b.First)
	}
	return nil
}

// room says why new messages cannot be taken. A repeat is not asked, since a refusal must mean that
// the messages will never arrive.
func (m *Mailbox) room(lane *outLane, size int) error {
	receiver, _ := m.hostOf(lane.To)
	for _, host := range []core.HostID{m.env.Self, receiver} {
		if m.env.Standing.Quarantined(host) {
			return fmt.Errorf("%w, and there is a proof against host %s", ErrQuarantined, m.env.Manifest().Hosts[host].Name)
		}
	}
	if err := m.env.Disk.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	if !fits(size, lane.bytes, m.out.bytes) {
		return fmt.Errorf("%w: %d bytes are waiting for this receiver, and %d in all", ErrFull, lane.bytes, m.out.bytes)
	}
	return nil
}

// makeRoomForSession forgets the finished session that has been quiet for longest, if there are many.
// Only its receipts go: it is the receiver that drops repeats.
func (m *Mailbox) makeRoomForSession(lane *outLane) bool {
	if len(lane.streams) < keptSessions {
		return true
	}
	oldest := -1
	for i, s := range lane.streams {
		if len(s.runs) == 0 && (oldest < 0 || s.lastRun < lane.streams[oldest].lastRun) {
			oldest = i
		}
	}
	if oldest >= 0 {
		s := lane.streams[oldest]
		lane.streams = slices.Delete(lane.streams, oldest, oldest+1)
		delete(m.out.streams, s.Stream)
		m.saveOut(s)
	}
	return len(lane.streams) < maxSessions
}

func (m *Mailbox) outLane(p pair) *outLane {
	lane := m.out.lanes[p]
	if lane == nil {
		lane = &outLane{pair: p}
		m.out.lanes[p] = lane
		m.out.list = append(m.out.list, lane)
		lane.moveTo(m.peerOf(p.To))
	}
	return lane
}

func (m *Mailbox) outStream(key Stream) *outStream {
	s := m.out.streams[key]
	if s == nil {
		s = &outStream{Stream: key, lane: m.outLane(key.pair())}
		m.out.streams[key] = s
		s.lane.streams = append(s.lane.streams, s)
	}
	return s
}

func (m *Mailbox) enqueue(s *outStream, r *outRun) {
	r.stream, s.accepted, s.lastRun = s, max(s.accepted, r.last()), r.id
	s.runs = append(s.runs, r)
	s.lane.bytes += r.size
	m.out.bytes += r.size
	s.lane.unsent = append(s.lane.unsent, r)
	s.lane.askTurn()
	m.expiry.By(r.deadline)
}

func (l *outLane) askTurn() {
	if l.peer == nil || l.paused || len(l.unsent) == 0 && !l.resume {
		return
	}
	if !l.queued {
		l.queued = true
		l.peer.turns = append(l.peer.turns, l)
	}
	l.peer.channel.Wake()
}

func (l *outLane) moveTo(p *peer) {
	if l.peer == p {
		return
	}
	if old, isThis := l.peer, func(other *outLane) bool { return other == l }; old != nil {
		old.lanes, old.turns = slices.DeleteFunc(old.lanes, isThis), slices.DeleteFunc(old.turns, isThis)
	}
	if l.peer, l.queued = p, false; p != nil {
		p.lanes = append(p.lanes, l)
		l.restart()
	}
}

// restart sends everything again, to a host that may have none of it.
func (l *outLane) restart() {
	l.paused, l.resume = false, false
	for _, s := range l.streams {
		s.held = 0
		s.announceGap()
	}
	l.rewind()
}

// rewind sends again what the receiver's host is not known to hold.
func (l *outLane) rewind() {
	l.unsent = nil
	for _, s := range l.streams {
		for _, r := range s.runs {
			if r.last() > s.held {
				l.unsent = append(l.unsent, r)
			}
		}
	}
	slices.SortFunc(l.unsent, func(a, b *outRun) int { return cmp.Compare(a.id, b.id) })
	l.askTurn()
}

// announceGap tells the receiver of expired messages at the end of a stream. Any others show
// themselves by the number of the next run.
func (s *outStream) announceGap() {
	if p := s.lane.peer; p != nil && !s.gapDue && len(s.runs) == 0 && s.accepted > s.consumed.Sequence {
		s.gapDue = true
		p.gaps = append(p.gaps, s)
		p.channel.Wake()
	}
}

// applyStatus takes what the receiver's host says of a stream.
func (m *Mailbox) applyStatus(s *outStream, synced uint64, consumed Mark) {
	s.held = max(s.held, synced)
	if synced > s.acknowledged {
		s.acknowledged = synced
		s.tell()
	}
	// An old mark can finish runs too: those that an agent sent again after this host lost its disk.
	s.consumed = s.consumed.Merge(consumed)
	for _, gap := range s.consumed.Gaps {
		m.finishThrough(s, gap.First-1, Receipt{State: Consumed})
		m.finishThrough(s, gap.Last, Receipt{State: Undeliverable, MayHaveArrived: true})
	}
	m.finishThrough(s, s.consumed.Sequence, Receipt{State: Consumed})
	m.saveOut(s)
}

func (m *Mailbox) finishThrough(s *outStream, through uint64, outcome Receipt) {
	finished := 0
	for _, r := range s.runs {
		if r.first > through {
			break
		}
		outcome.Stream, outcome.First, outcome.Last = s.Stream, r.first, min(r.last(), through)
		s.record(outcome)
		s.port.report(outcome)
		if r.last() > through {
			r.trim(through)
			break
		}
		m.releaseOut(r)
		finished++
	}
	if s.runs = slices.Delete(s.runs, 0, finished); finished > 0 {
		s.announceGap()
	}
}

func (m *Mailbox) releaseOut(r *outRun) {
	r.stream.lane.bytes -= r.size
	m.out.bytes -= r.size
	m.release(&r.run, &m.unsaved.outDeletes)
}

func (m *Mailbox) expireOut(expired func(*run) bool) {
	for _, lane := range m.out.list {
		if lane.bytes == 0 {
			continue
		}
		for _, s := range lane.streams {
			held := len(s.runs)
			s.runs = slices.DeleteFunc(s.runs, func(r *outRun) bool {
				if !expired(&r.run) {
					return false
				}
				m.giveUp(r)
				return true
			})
			if len(s.runs) < held {
				m.saveOut(s)
				s.announceGap()
			}
		}
		lane.unsent = slices.DeleteFunc(lane.unsent, func(r *outRun) bool { return r.done })
	}
}

func (m *Mailbox) giveUp(r *outRun) {
	s := r.stream
	outcome := Receipt{Stream: s.Stream, First: r.first, Last: r.last(), State: Undeliverable, MayHaveArrived: r.left}
	s.record(outcome)
	m.releaseOut(r)
	if r.left {
		s.port.report(outcome)
		return
	}
	// "Never arrived" is a promise. Until the run is off the disk, a restart with the clock set back
	// could still send it.
	m.unsaved.waiters = append(m.unsaved.waiters, func(err error) {
		outcome.MayHaveArrived = err != nil
		s.port.report(outcome)
	})
}
