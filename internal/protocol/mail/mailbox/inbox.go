package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/lives"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// inbox has a lane for each pair that has ever been heard of. The manifest bounds those.
type inbox struct {
	boxes   map[AgentID]*box
	lanes   map[pair]*inLane
	streams map[Stream]*inStream
	// The boxes and lanes again, in an order that does not vary.
	boxList []*box
	list    []*inLane
	held    room.Account
	sweepAt time.Duration
	// syncing says that a sweep waits for the disk.
	syncing bool
	// blocking lists the peers that wait for room.
	blocking []*peer
	deposits []deposit
}

// box is what one agent has to receive. It pays for the sessions that only its own cursor tells of.
type box struct {
	lanes  []*inLane
	held   room.Account
	listed int
	forget []*inStream
	reader *Port
	// ticket is that of its newest receiver. One that nobody has been shown serves again, so that plain calls use none up.
	ticket      uint64
	ticketShown bool
	// ticketSure says that this process gave it, so any other is older. lastTicket is one that it has replaced, for the same receiver.
	ticketSure bool
	lastTicket uint64
	// confirmedAt is when the agent last confirmed a message.
	confirmedAt time.Duration
}

type inLane struct {
	pair
	box     *box
	held    room.Account
	streams []*inStream
	listed  int
	// head is the cursor's life after all that the reader has been given, and highest the most that it has been in this start, and since the receiver came.
	head, highest uint64
	// leapt is the head after this reader's leap, and raisedAt when the agent last named one that this host had not given.
	leapt    uint64
	raisedAt time.Duration
	// passed is the same for what the agent has confirmed. That was in the stream passedIn, and stood at the place passedAt if this host handed it over.
	passed, passedAt uint64
	passedIn         *inStream
	// recent has the tags of the last lives whose runs have come. newest is the last to come in order, and era the sender's highest.
	recent      []uint32
	newest, era uint64
	line        lives.Line
	// last is the run that was given the last place.
	last *inRun
	// aheadFrom is the place of the first tentative run, or 0, and aheadOn the channel that brought it.
	aheadFrom uint64
	aheadOn   spell
	// missing counts the runs that are, and waitedUntil is when the wait for the last to become a gap ran out.
	missing     int
	waitedUntil time.Duration
	// furtherFrom is when the last furtherGrace began.
	furtherFrom time.Duration
	// restored holds the lane back after a start or its agent's return, until unsure of its streams have had their sender's word, or until trustAt.
	restored bool
	unsure   int
	trustAt  time.Duration
	// since is the manifest in which its receiver last moved.
	since uint64
	move  move
	// arrival is nil until the former hosts of its receiver are asked. returned says that it has moved during this start.
	arrival  *arrival
	returned bool
	// noticed says that some stream has had a notice.
	noticed bool
	// awaited has the next save write all of the lane's runs.
	awaited bool
	window  window
	// For the present reader: the queue, which is out of date if changed.
	waiting []*inRun
	changed bool
	queued  bool // in Port.turns
}

type inStream struct {
	Stream
	lane    *inLane
	charged room.Accounts
	// have is the highest number that has come. Those above consumed.Sequence that are in none of the runs are gaps too.
	have       uint64
	runs       []*inRun
	consumed   Mark
	handed     Mark // to the present reader, with only the gaps beyond consumed
	handedLife uint64
	overdue    []overdue
	dropped    dropped
	withheld   withheld
	// counterfoil is the latest that covers all that has come, and counterfoilStored the number of that on the disk.
	counterfoil       counterfoil
	counterfoilStored uint64
	// handedBackOn is the channel that has taken it back to a sender's host which had lost the stream.
	handedBackOn spell
	// notice is for messages that this host has acknowledged, and lost.
	notice *orphan
	// heldThrough is how far the present reader has it from an earlier connection.
	heldThrough uint64
	// lasting is how far a sweep has made sure that the disk has it as consumed.
	lasting uint64
	// movedOn is how far the receiver has confirmed it at another host, by that host's word.
	movedOn uint64
	// storedElsewhere is how far that host has stored it, since the deposit came.
	storedElsewhere uint64
	// told is how far this channel has carried the mark, and settled how far the sender's host is done with it.
	told, settled uint64
	// former is a host that the sender has left, and that waits to hear that its gaps have come.
	former  *peer
	voucher voucher
	// These are as in the lane.
	era, passed, passedAt uint64
	// unanswered counts confirmed bytes up to fullBytes.
	unanswered int
	// keepUntil is the age at which this host may forget it.
	keepUntil time.Duration
	// forgotten is when other hosts may do so, if this one has been down since its last run came. It is zero otherwise.
	forgotten       core.Date
	forgottenStored bool

	// given says that this start has handed a message over. placeKnown says that one was new, or that the agent showed its place before any.
	given, placeKnown bool
	// markedThrough is the end of the last gap that was handed over without that knowledge. A new message behind it says nothing of it.
	markedThrough uint64

	listed, unsure           bool
	copied                   bool // in the list
	asking, lacks, unordered bool // for the next status
	unsaved, forgetDue       bool
	statusTo                 *peer // is due to get the status
}

type inRun struct {
	run
	stream *inStream
	// placed says that its place is on the disk, and unplaced that damage has left only a guess, which may be too early.
	placed, unplaced bool
	// key is that of the host that sent it, and owner pays for it.
	key   keys.Public
	owner *room.Account
	// again has other lives in which its sender's host has taken it. heardOn is the channel that last brought it from that host.
	again   []origin
	heardOn spell
	// given is the cursor's life with which it was handed over. cleared says that it was in order then: an agent may confirm later ones first.
	given   uint64
	cleared bool
	// waitUntil is how long a missing one holds up those behind it, or 0. askedIn is the epoch of the channel in which it was put off.
	waitUntil time.Duration
	askedIn   int
	// since is that of its lane when it came.
	since uint64
	sent  sentFor
	// restored says that its deadline is from the disk.
	restored bool
	// disputed is a later one that some of the wall clocks gave it, or 0.
	disputed time.Duration
	// outvoted is for one that is missing because the clocks have ended it, though not all of them.
	outvoted bool

	// handed is to the present reader, and handedBefore to an earlier one of this life.
	handed, handedBefore bool
	// named says that its sender's host has been told that it is synced.
	synced, named, missing, doubtful, retakenOnDisk bool
}

// takeRun takes a run from the sender's host, with what that host knows to be consumed.
// It reports false if there is no room.
func (m *Mailbox) takeRun(p *peer, h *runHeader, r *inRun) bool {
	s := m.admit(p, h.stream, r.last())
	if s == nil {
		return false
	}
	p.retract(s.lane)
	s.settled = max(s.settled, h.settled)
	s.vouch(p, r.last())
	m.confirmKnown(s, h.known)
	lane, now := s.lane, m.env.Now()
	s.keepCounterfoil(h.counterfoil)
	s.keepUntil = max(s.keepUntil, m.age(max(r.Deadline, now))+retention(h.brief))
	r.stream, r.key, r.owner, r.takenAt = s, m.env.Manifest().Hosts[p.channel.Host].Key, &p.held, now
	latest, takenSince := !m.lacksManifest(lane), h.lifetime != longLifetime && r.Deadline-h.lifetime-lifetimeUnit > lane.raisedAt
	r.origin, r.heardOn = p.originOf(s, r.origin, h.present, latest || takenSince), p.spell()
	m.lastID++
	if r.heardAt = m.lastID; h.retaken {
		r.again = []origin{p.originOf(s, origin{}, true, latest)}
		r.again[0].repeat, r.again[0].heardAt = true, r.heardAt
	}
	if r.blank == 0 {
		m.judgeArrival(r, now)
	}
	if r.first <= s.have && !m.takeAgain(p, s, r) {
		return false
	}
	if r.last() <= s.have {
		s.told = min(s.told, h.known.Sequence) // Its sender evidently does not know.
		s.statusDue(p)
		m.boundWait(lane)
		return true
	}
	r.trim(s.have)
	if r.lost && lane.missing == maxMissing-1 {
		m.joinLost(lane)
	}
	switch r.missing = r.missing || r.lost; {
	case r.isGap() || r.missing && lane.missing >= maxMissing:
		r.size, r.missing, r.lost, r.sent = 0, false, false, sentFor{}
		r.Deadline = now // The next search for expired runs joins it to its neighbours.
	case r.missing:
		r.size, r.sent = 0, sentFor{}
		lane.missing++
		s.noteLife(r.life)
		if !r.lost {
			s.askForMissing(p)
			m.hurryAnswer(s)
		}
	case !s.hasRoom(p, r.size) || !lane.hasRoomFor(r.life):
		return false
	default:
		p.noteLifetime(h.lifetime, now)
		m.extendLine(r)
		r.doubtful = m.doubtsOrder(r)
		// If this run's mark reached the disk before the runs of an earlier life, a restart would find those overtaken.
		if s.noteLife(r.life) && lane.held.Runs > 0 || r.prompt {
			lane.awaited = true
			m.savePromptly()
		}
	}
	m.appendRun(p, r)
	p.noteAhead(r)
	return true
}

// appendRun puts a run or a blank that has come at the end of its pair's queue.
func (m *Mailbox) appendRun(p *peer, r *inRun) {
	s, lane := r.stream, r.stream.lane
	m.keep(r)
	s.forgotten = core.Date{}
	s.have, s.runs = r.last(), append(s.runs, r)
	if lane.box.reader != nil {
		lane.waiting = append(lane.waiting, r)
		lane.offer()
		if r.lone || lane.held.Runs-lane.window.bytes >= fullBytes {
			m.hurry()
		}
	}
	if !s.listed {
		s.setListed(true)
		if p != nil && m.Limits.Crowded(lane.listed, lane.box.listed) {
			p.tellRoom(s.Stream, false)
		}
	}
}

// admit returns the stream for a run that ends at last, or nil if the tables of sessions have no room for it.
func (m *Mailbox) admit(from *peer, key Stream, last uint64) *inStream {
	s := m.in.streams[key]
	if s != nil && (s.listed || last <= s.have) {
		return s
	}
	m.sweepIn()
	if lane := m.inLane(key.pair()); lane.listed >= m.Limits.ListRoom(lane.box.listed) {
		return nil
	}
	return m.inStream(key, &from.held, len(m.env.Manifest().Hosts))
}

func (s *inStream) hasRoom(from *peer, size int) bool {
	m, box := from.m, s.lane.box
	return m.Limits.Admits(room.Held{Pair: s.lane.held.Runs, Receiver: box.held.Runs, Host: from.held.Runs, All: m.in.held.Runs}, box.reader != nil, size, m.agents)
}

// keep takes charge of a run that has come.
func (m *Mailbox) keep(r *inRun) {
	m.own(&r.run)
	r.stream.lane.notePlace(r)
	r.since = r.stream.lane.since
	m.unsaved.taken++
	m.saveLater()
	r.charge(m, r.size)
	m.expiry.By(max(r.Deadline, r.takenAt+expiryStep))
	m.unsaved.inRuns = append(m.unsaved.inRuns, r)
	m.boundWait(r.stream.lane)
}

// onDisk returns the number up to which the stream's messages are synced, where they are not gaps. A channel
// must bring even those once, in its order, since that tells where they stand in the running life.
func (s *inStream) onDisk(p *peer, now time.Duration) (through uint64) {
	for _, r := range s.runs {
		if r.synced {
			through = max(through, bit(r.heardOn == p.spell(), r.last()))
		} else if r.blank == 0 || r.holdsUp(now) || r.missing && s.lacks {
			break
		}
	}
	return through
}

// nameHeld returns the next of the synced messages that their sender's host has yet to hear of.
func (s *inStream) nameHeld() (held []mark.Range) {
	for _, r := range s.runs {
		switch n := len(held) - 1; {
		case !r.synced || r.named, r.doubtful && !r.retakenOnDisk:
		case r == s.runs[0] && s.withheld.any(): // Its sender's host takes word of the rest of a run only after that of its start.
		case n >= 0 && held[n].Last+1 == r.first:
			held[n].Last, r.named = r.last(), true
		case len(held) < pageGaps:
			held, r.named = append(held, mark.Range{First: r.first, Last: r.last()}), true
		}
	}
	return held
}

func (r *inRun) charge(m *Mailbox, bytes int) {
	lane := r.stream.lane
	room.Charged(&lane.held, r.owner, &m.in.held).AddRuns(bytes)
	lane.box.held.Runs += bytes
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
		lane = &inLane{pair: p, box: m.box(p.To), since: m.env.Chain.AgentSince(p.To)}
		m.in.lanes[p] = lane
		m.in.list = append(m.in.list, lane)
		lane.box.lanes = append(lane.box.lanes, lane)
	}
	return lane
}

// inStream returns a stream, or nil if it is new and its owner, one of so many, has no room.
func (m *Mailbox) inStream(key Stream, owner *room.Account, owners int) *inStream {
	s := m.in.streams[key]
	if s == nil && m.Limits.FitsSession(room.Charged(&m.inLane(key.pair()).held, owner, &m.in.held), room.SessionBytes, owners) {
		s = m.addInStream(key, owner)
	}
	return s
}

func (m *Mailbox) addInStream(key Stream, owner *room.Account) *inStream {
	lane := m.inLane(key.pair())
	s := &inStream{Stream: key, lane: lane, charged: room.Charged(&lane.held, owner, &m.in.held), keepUntil: m.age(m.env.Now()) + markMargin}
	s.charged.AddSessions(room.SessionBytes)
	m.in.streams[key] = s
	lane.streams = append(lane.streams, s)
	return s
}

func (m *Mailbox) releaseIn(r *inRun) {
	if r.blank == 0 {
		r.charge(m, -r.size)
	}
	m.deleteRetaken(r)
	m.release(&r.run, &rows.In)
	if len(m.in.blocking) > 0 {
		m.soon()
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
