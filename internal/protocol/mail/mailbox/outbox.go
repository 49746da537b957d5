package mailbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/credit"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// loneAfter is how long an agent's last run may stay unfinished before its next is lone all the same.
const loneAfter = time.Second

type outbox struct {
	lanes   map[pair]*outLane
	list    []*outLane // the same, in an order that does not vary
	streams map[Stream]*outStream
	senders map[AgentID]*sender
	orphans []*orphan
	held    room.Account
	sweepAt time.Duration
}

// sender is one agent's part of the outbox.
type sender struct {
	held room.Account
	last *outRun
}

func (s *sender) idle(now time.Duration) bool {
	return s.last == nil || s.last.done || now-s.last.takenAt > loneAfter
}

// outLane is one pair's queue at the sender's host.
type outLane struct {
	pair
	peer    *peer // nil while the receiver is not in the manifest
	sender  *sender
	held    room.Account
	charged room.Accounts
	streams []*outStream
	// session is the one for batches that the host numbers. Each incarnation draws its own,
	// because it cannot know how far an earlier one counted.
	session uint64
	// fullUntil is how long the receiver's host has no room for new sessions, and queries how many it is yet to answer.
	fullUntil time.Duration
	queries   int
	// unsent is the runs that the present channel has still to carry, by place.
	unsent []*outRun
	// rest is what is left of the record, of begun bytes, of the one before them.
	rest  []byte
	begun int
	// place is its own in peer.turns, and grows with each byte that it sends.
	place  int
	credit credit.Credit
	// paused waits for the receiver's host to have room, and resume is the answer owed when it has.
	paused, resume bool
	queued, inLine bool // in peer.turns and peer.line
	// left says that the sender is no longer on this host, and farewell that the receiver's waits to hear that it has had all.
	left, farewell bool
	// lacked says that the receiver's host has asked for a run again, on this channel. It may be waiting for the agent's repeat.
	lacked bool
	// unwritten has the runs for its next save, which is at once if it is awaited. syncs counts its saves that wait for the disk.
	unwritten []*outRun
	awaited   bool
	syncs     int
	// sentAhead says that a run has left since the last of those, and written that the receiver's host is owed word of that save.
	sentAhead, written bool
	// partsUntil, unless 0, is how long the runs that have no payloads wait for the next part of a deposit.
	partsUntil time.Duration
	// reclaims is a host that may keep one, and for which all runs wait as long.
	reclaims *peer
	// former is the host that the receiver left in the manifest formerUntil, or nil.
	former      *peer
	formerUntil uint64
}

type outStream struct {
	Stream
	lane *outLane
	port *Port // hears the receipts
	// accepted is the highest number taken.
	accepted uint64
	// givenUp is the highest that was refused for good, and that later batches need not skip.
	givenUp  uint64
	runs     []*outRun // the unfinished, in order
	outcomes []outcome // the finished, in order
	consumed Mark
	withheld withheld
	// settled is how far the disk has that mark.
	settled uint64
	// acknowledged is how far the unfinished were at this start, and held how far the receiver's host needs none again.
	acknowledged, held uint64
	// covered is the number of the last counterfoil to leave since the lane was rewound.
	covered uint64
	// begun says that a run has left since then.
	begun bool
	// noticedOn is the channel that has taken a notice of it.
	noticedOn spell
	// life is that of the last run to be finished, which may be the receiver's head.
	life uint64
	// keepUntil is the age up to which its sender may ask about it.
	keepUntil time.Duration
	// oldest is the place of the first run that was unfinished at this start.
	oldest uint64
	// brief says that every batch has had NoLateRepeats.
	brief bool
	// restored says that it was read from the disk.
	restored bool
	// witness says that a former host of its receiver may yet name it.
	witness bool
	// formerHad is how far the lane's former host has been sent it.
	formerHad uint64

	unsaved, untold bool
}

type outRun struct {
	run
	stream *outStream
	synced bool
	told   State
	// held is how far the receiver's host has named its payloads as synced, and retaken how far its agent has repeated it in the life retakenIn.
	held, retaken, retakenIn uint64
	// owed says that the receiver's host may hold it, and not know of this life's part in it.
	owed bool
	// sentTo is the incarnation of the receiver's host that it last went to.
	sentTo uint64
	// settles is how far its stream was consumed when it was written.
	settles uint64
	// lasting is how far the receiver's host has said that no restart brings it back.
	lasting uint64
}

// Send takes a batch, or refuses all of it that is new. Messages that it has taken before are passed over.
// It copies the payloads, and returns the numbers of the batch, which are not on disk until a Sync.
func (m *Mailbox) Send(b Batch) (stream Stream, first uint64, err error) {
	if err := m.check(&b); err != nil {
		return Stream{}, 0, err
	}
	now := m.env.Now()
	b.Expiry -= max(0, Since(b.Written, now)-writtenError)
	if b.Expiry <= 0 {
		return Stream{}, 0, fmt.Errorf("%w: it expired before this host could read it", ErrInvalid)
	}
	if m.out.streams[b.Stream] == nil { // As it is for session 0.
		m.sweepOut()
	}
	lane := m.outLane(b.pair())
	// Within one host a single lost disk hides a repeat, so there a sender that says nothing may be sending again.
	again := b.Again || b.Session != 0 && !b.FirstTry && m.local(b.To)
	if b.Session == 0 {
		m.number(lane, &b)
	}
	s, accepted := m.out.streams[b.Stream], uint64(0)
	if s != nil {
		accepted = s.accepted
	}
	r := &outRun{run: run{
		first: b.First, payloads: b.Payloads, size: len(b.Payloads.data) + room.RunOverhead,
		takenAt: now, Expiry: expiry.At(now + b.Expiry), prompt: b.Prompt, lone: lane.sender.idle(now),
		ahead: b.FirstTry && !b.Prompt, mayRepeat: again, origin: origin{life: m.lifeOf(b.From)},
	}}
	if s != nil && b.NoLateRepeats {
		m.redateByAgent(s, r)
	}
	if s != nil {
		m.awaitUnknown(s, r.first, r.last())
		m.retake(s, r, &b)
	}
	if r.last() <= accepted {
		return b.Stream, b.First, nil
	}
	if err := m.room(lane, r); err != nil {
		return Stream{}, 0, err
	}
	if b.First-1-b.Skip > accepted && (s == nil || b.First-1-b.Skip > s.givenUp) {
		return Stream{}, 0, fmt.Errorf("%w: this host has the session up to message %d; send those from %d to %d again, "+
			"or count them in skip if they are finished", ErrOutOfOrder, accepted, accepted+1, b.First-1-b.Skip)
	}
	if err := lane.congested(r); err != nil {
		if s != nil && b.FirstTry {
			s.givenUp = r.last()
		}
		return Stream{}, 0, err
	}
	if err := m.roomForReceipts(lane, s, &b); err != nil {
		return Stream{}, 0, err
	}
	if s == nil {
		s = m.outStream(b.Stream)
	}
	if consumed := min(b.Consumed, r.first-1); consumed > accepted && len(s.runs) == 0 {
		s.consumed = s.consumed.Miss(consumed) // The receiver is owed no gap for these, though all have forgotten them.
	}
	s.brief = s.brief && b.NoLateRepeats
	r.trim(accepted)
	m.take(s, r)
	return b.Stream, b.First, nil
}

// A session that a host draws has a mark above its random bits, by which later incarnations know it.
const (
	drawnMark = 0xd7a3
	drawnBits = 48
)

func (s Stream) drawn() bool { return s.Session>>drawnBits == drawnMark }

// closed reports whether a stream gets no new messages: this host numbered it, and has gone on to another session.
func (s *outStream) closed() bool {
	return s.drawn() && s.Session != s.lane.session
}

// number gives a batch without a session the next numbers of the lane's own.
func (m *Mailbox) number(lane *outLane, b *Batch) {
	b.Session, b.First, b.Skip = lane.session, 1, 0
	if s := m.out.streams[b.Stream]; s != nil && len(s.outcomes) < m.Limits.MaxOutcomes() {
		b.First += s.accepted
		return
	}
	lane.session = drawnMark<<drawnBits | m.env.Rand.Uint64()>>(64-drawnBits)
	b.Session = lane.session
}

func (m *Mailbox) take(s *outStream, r *outRun) {
	m.lives.Use()
	m.own(&r.run)
	lane := s.lane
	lane.sender.last = r
	if m.enqueue(s, r); lane.partsUntil > 0 {
		m.awaitParts(lane, lane.partsUntil, r)
	}
	lane.peer.noteLifetime(r.Deadline-r.takenAt, r.takenAt)
	r.ahead = r.ahead && m.mayGoAhead(r)
	if m.saveRun(r, !r.ahead); r.lone {
		m.unsaved.restUntil = 0
	}
	if r.lone && m.hold() == 0 {
		m.channels.Hurry()
	}
}

func (m *Mailbox) check(b *Batch) error {
	manifest := m.env.Manifest()
	switch _, ok := m.hostOf(b.To); {
	case !m.local(b.From):
		return fmt.Errorf("%w: the sender is not on this host in manifest %d", ErrUnknownAgent, manifest.Number)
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
func (m *Mailbox) room(lane *outLane, r *outRun) error {
	for _, host := range [...]core.HostID{m.env.Self, lane.peer.channel.Host} {
		if m.env.Standing.Quarantined(host) {
			return fmt.Errorf("%w, and there is a proof against host %s", ErrQuarantined, m.env.Manifest().Hosts[host].Name)
		}
	}
	if err := m.env.Disk.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	if !m.Limits.FitsRun(lane.charged, r.size, m.agents) {
		return fmt.Errorf("%w: %d bytes are waiting for this receiver, %d from this sender, and %d in all",
			ErrFull, lane.held.Runs, lane.sender.held.Runs, m.out.held.Runs)
	}
	return nil
}

func (m *Mailbox) outLane(p pair) *outLane {
	lane := m.out.lanes[p]
	if lane != nil {
		return lane
	}
	lane = &outLane{pair: p, sender: core.Entry(m.out.senders, p.From), left: !m.local(p.From)}
	lane.charged = room.Charged(&lane.held, &lane.sender.held, &m.out.held)
	m.out.lanes[p] = lane
	m.out.list = append(m.out.list, lane)
	lane.moveTo(m.peerOf(p.To))
	m.reclaim(lane)
	return lane
}

func (m *Mailbox) outStream(key Stream) *outStream {
	s := m.out.streams[key]
	if s == nil {
		s = &outStream{Stream: key, lane: m.outLane(key.pair()), brief: true}
		m.out.streams[key] = s
		s.lane.streams = append(s.lane.streams, s)
		s.lane.charged.AddSessions(room.SessionBytes)
	}
	return s
}

func (m *Mailbox) enqueue(s *outStream, r *outRun) {
	m.charge(s, r)
	s.runs, s.lane.unsent = append(s.runs, r), append(s.lane.unsent, r)
	s.lane.askTurn()
}

func (m *Mailbox) charge(s *outStream, r *outRun) {
	r.stream, s.accepted = s, max(s.accepted, r.last())
	s.keepUntil = max(s.keepUntil, m.age(r.Deadline)+retention(s.brief))
	s.lane.charged.AddRuns(r.size)
	m.expiry.By(r.Deadline)
}

// hasMore lets word of a save go alone only once all before it has arrived. A relay may pass just small packets, and would then seem to work.
func (l *outLane) hasMore() bool {
	return l.written && l.credit.Flying <= 0 || !l.paused && (len(l.unsent) > 0 && l.mayLeave(l.unsent[0]) || l.rest != nil || l.resume || l.saysFarewell())
}

func (l *outLane) saysFarewell() bool {
	return l.farewell && l.left && len(l.unsent) == 0 && l.rest == nil
}

func (l *outLane) askTurn() {
	if l.peer == nil || !l.hasMore() {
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
	if old := l.peer; old != nil {
		old.abandon(l)
		isThis := func(other *outLane) bool { return other == l }
		old.lanes, old.turns, old.line = slices.DeleteFunc(old.lanes, isThis), slices.DeleteFunc(old.turns, isThis), slices.DeleteFunc(old.line, isThis)
	}
	for _, s := range l.streams {
		for _, r := range s.runs {
			r.mayRepeat = r.mayRepeat || r.sentTo != 0
		}
	}
	l.peer, l.queued, l.inLine, l.farewell, l.place, l.credit = p, false, false, false, 0, credit.Credit{}
	if p != nil {
		p.lanes, l.credit = append(p.lanes, l), credit.New(p.m.env.Now())
		l.reopen()
	}
}

// reopen is restart within a channel. The other host may still drop the pair's runs, for a cause that this lane has not heard of.
func (l *outLane) reopen() {
	l.restart()
	l.resume = true
	l.askTurn()
}

// restart sends everything again, to a host that may have none of it.
func (l *outLane) restart() {
	l.paused, l.resume, l.lacked, l.fullUntil = false, false, false, 0
	for _, s := range l.streams {
		s.held = 0
	}
	l.rewind()
}

// rewind sends again what the receiver's host is not known to hold.
func (l *outLane) rewind() {
	if l.peer == nil { // moveTo comes here again.
		return
	}
	l.peer.abandon(l)
	l.unsent = nil
	for _, s := range l.streams {
		l.unsent, s.covered, s.begun = append(l.unsent, s.unheld(s.latestDeadline(l.peer.m))...), 0, false
	}
	sortByPlace(l.unsent)
	l.askTurn()
}

func sortByPlace(runs []*outRun) {
	slices.SortStableFunc(runs, func(a, b *outRun) int { return cmp.Compare(a.place, b.place) })
}

// sendAgainFrom has the lane rewound before the channel takes more of it.
func (s *outStream) sendAgainFrom(first uint64) {
	p := s.lane.peer
	if s.held = min(s.held, first-1); !slices.Contains(p.rewinds, s.lane) {
		p.rewinds = append(p.rewinds, s.lane)
	}
	p.channel.Wake()
}

func (s *outStream) latestDeadline(m *Mailbox) time.Duration {
	return s.keepUntil - retention(s.brief) - m.lastAge.Ran
}

// unheld returns the runs that the receiver's host is not known to hold, and the gaps that its agent has not confirmed, in order.
// None of the stream's messages has a deadline after latest.
func (s *outStream) unheld(latest time.Duration) (runs []*outRun) {
	known := slices.DeleteFunc(slices.Clone(s.runs), func(r *outRun) bool { return r.blank > 0 && !r.lost })
	gap := func(place, first, before uint64, deadline time.Duration, guessed bool) *outRun {
		return &outRun{run: run{place: place, first: first, blank: before - first, Expiry: expiry.At(deadline), byWall: guessed, mayRepeat: s.restored}, stream: s}
	}
	for _, o := range s.outcomes {
		if o.last > s.consumed.Sequence {
			known = append(known, gap(o.place, o.first, o.last+1, 0, false))
		}
	}
	slices.SortFunc(known, func(a, b *outRun) int { return cmp.Compare(a.first, b.first) })
	next, place := s.consumed.Sequence+1, uint64(0)
	// unlisted is for messages that were skipped, or have lost both of their rows. The receiver's host may have a good copy.
	unlisted := func(before, limit uint64) {
		if next < before {
			place = max(place, min(s.oldest, limit))
			runs = append(runs, gap(place, next, before, latest, true))
		}
	}
	for _, r := range known {
		unlisted(r.first, r.place)
		if r.blank > 0 { // Older formats stored no place for it.
			r.place = max(r.place, place)
		}
		if r.blank > 0 || r.last() > s.held || r.owed {
			runs = append(runs, r)
		}
		next, place = max(next, r.last()+1), max(place, r.place)
	}
	unlisted(s.accepted+1, s.oldest)
	return runs
}

// applyStatus takes what the receiver's host says of a stream.
func (m *Mailbox) applyStatus(s *outStream, told status) {
	// An old mark can finish runs too: those that an agent sent again after this host lost its disk.
	s.held, s.consumed = max(s.held, told.synced), s.consumed.Extend(told.consumed.Through(min(told.consumed.Sequence, s.accepted)))
	s.noteLasting(&told)
	m.finishConsumed(s)
	if told.flags&flagLacks != 0 && len(s.runs) > 0 {
		s.lane.lacked = true
		s.sendAgainFrom(told.synced + 1)
	}
	if told.flags&flagUnordered != 0 {
		for _, other := range s.lane.streams {
			for _, r := range other.runs {
				r.owed = true
			}
		}
	}
	if m.local(s.To) { // Within one host both copies are on one disk.
		return
	}
	for _, named := range told.held {
		for _, r := range s.overlapping(named.First, named.Last) {
			if r.blank == 0 && named.First <= max(r.first, r.held+1) && named.Last > r.held {
				r.held = named.Last
				s.tell()
			}
		}
	}
}

// finishConsumed gives the receipts that a stream's mark implies.
func (m *Mailbox) finishConsumed(s *outStream) {
	m.saveOut(s)
	covered, bytes := s.overlapping(1, s.consumed.Sequence), 0
	left := slices.DeleteFunc(covered, func(r *outRun) bool {
		if bytes += r.size; r.lone || bytes >= fullBytes {
			m.hurry()
		}
		return m.finishRun(r)
	})
	s.runs = slices.Delete(s.runs, len(left), len(covered))
	through := s.accepted
	if len(s.runs) > 0 {
		through = s.runs[0].first - 1
	}
	kept := mark.FewGaps
	if len(left) > 0 { // No gaps may be joined across a run that waits.
		kept += 2*len(left) + len(s.outcomes)
	}
	s.consumed = s.consumed.Settle(through).Keep(kept)
}

// finishRun reports whether it has finished all of a run. The receiver's host reckons a deadline a little
// early, so as never to be late. A gap for a run that is about to expire therefore waits until it has.
func (m *Mailbox) finishRun(r *outRun) bool {
	s, now := r.stream, m.env.Now()
	for r.first <= s.consumed.Sequence {
		last, missed := s.consumed.Stretch(r.first)
		state := Consumed
		if missed {
			state = Undeliverable
			// Only a host that makes gaps up can split runs this finely. They are left to expire.
			madeUp := last < r.last() && len(s.outcomes) > 2*m.Limits.MaxOutcomes()
			if madeUp || now < r.Deadline && r.Deadline <= now+channel.MaxTransit {
				return false
			}
		} else if now < r.Deadline {
			if last = min(last, r.lasting); last < r.first {
				return false
			}
		}
		if state == Consumed && r.stored {
			m.withholdReceipt(r, min(last, r.last()))
		}
		m.yieldTo(&s.withheld, &r.run)
		s.finish(r, min(last, r.last()), state)
		if last >= r.last() {
			m.releaseOut(r)
			return true
		}
		r.trim(last)
	}
	return false
}

func (m *Mailbox) releaseOut(r *outRun) {
	r.stream.lane.charged.AddRuns(-r.size)
	m.release(&r.run, &rows.Out)
}

func (m *Mailbox) expireOut(passed func(*outRun) bool) {
	for _, lane := range m.out.list {
		if lane.held.Runs == 0 {
			continue
		}
		for _, s := range lane.streams {
			if len(s.runs) > 0 && s.runs[0].first <= s.consumed.Sequence {
				m.finishConsumed(s)
			}
			held := len(s.runs)
			s.runs = slices.DeleteFunc(s.runs, func(r *outRun) bool {
				if !passed(r) {
					return false
				}
				s.finish(r, r.last(), Undeliverable)
				m.releaseOut(r)
				r.makeBlank()
				return true
			})
			if len(s.runs) < held {
				m.saveOut(s)
			}
		}
		lane.tidy()
	}
}

// tidy takes what is finished out of the queue, and joins the gaps of a stream that follow each other.
func (l *outLane) tidy() {
	gaps := map[*outStream]*outRun{}
	l.unsent = slices.DeleteFunc(l.unsent, func(r *outRun) bool {
		if r.blank == 0 || r.lost && !r.done {
			return r.done
		}
		if before := gaps[r.stream]; before != nil && before.last()+1 == r.first {
			before.blank, before.mayRepeat = before.blank+r.blank, before.mayRepeat || r.mayRepeat
			return true
		}
		gaps[r.stream] = r
		return false
	})
}
