package mailbox

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/credit"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// maxEarly bounds the words that wait, in order, for a channel that takes none. One that is left out is asked for again.
	maxEarly = 256 << 10
	// maxStrangers bounds the pairs that one host can have waiting for a manifest that allows them.
	maxStrangers = 4096
)

var errStrangers = errors.New("it sends for too many pairs of agents that the manifest does not allow")

// peer is the mailbox's end of the channel to one host.
type peer struct {
	m       *Mailbox
	channel *channel.Channel
	// due says that it is in Mailbox.duePeers, and hurried that it need not wait there for a confirm.
	due, hurried bool
	dueSince     time.Duration
	early        wire.Writer
	shortest     shortest
	// epoch counts the times that the channel has begun.
	epoch int
	// lives are those that the other host has named in this one. It has been told of this host's as of toldLives, and with toldAll of every one.
	lives     []uint32
	toldLives int
	toldAll   bool
	inquiries pace.Allowance
	checks    pace.Allowance
	// deposits wait for the channel, and deposited is the beginning of one that is coming.
	deposits  []outDeposit
	deposited []byte
	// redeemed has the rows of the sound ones that this channel has brought back.
	redeemed map[string]bool
	// reclaiming says that it has been asked for this host's own, and returnedAll that it has answered.
	reclaiming, returnedAll bool

	// As the sender's host.
	lanes   []*outLane
	turns   []*outLane // those with something to send
	rewinds []*outLane // those with runs that the other host has let go
	// clock is the place in the turns of the lane that last had one, and begun the bytes of the records that are partly sent.
	clock, begun int
	taken        []taken
	// line is those that wait to begin a large record, first come first.
	line []*outLane

	// As the receiver's host.
	held     room.Account
	statuses []*inStream
	blocked  map[pair]*block
	waiting  []*block // those that have not been told of room, oldest first
	owing    []*block // those that are owed a record
	pieces   pieces
	pulse    pulse
}

// spell is one epoch of the channel to a peer.
type spell struct {
	peer  *peer
	epoch int
}

func (p *peer) spell() spell { return spell{p, p.epoch} }

// block is a pair whose runs are being dropped for want of room.
type block struct {
	stream Stream // of the first run dropped
	size   int
	life   uint64
	// owed is the record still to send, or 0.
	owed recordKind
}

func newPeer(m *Mailbox, c *channel.Channel) *peer {
	return &peer{m: m, channel: c, shortest: shortest{lifetime: MaxExpiry}}
}

// Reset implements channel.End.
func (p *peer) Reset() {
	p.early, p.blocked, p.waiting, p.owing = nil, nil, nil, nil
	p.pieces, p.pulse, p.begun, p.taken = pieces{}, pulse{}, 0, nil
	p.epoch, p.lives, p.toldLives, p.toldAll = p.epoch+1, nil, 0, false
	p.deposits, p.deposited, p.redeemed = nil, nil, nil
	p.returnDeposits()
	if on := p.spell(); slices.ContainsFunc(p.m.out.list, func(l *outLane) bool { return l.former == p && l.held.Runs > 0 }) {
		p.m.env.After(orphanWait, func() {
			if on.current() {
				p.depositAgain()
			}
		})
	}
	if p.askAboutOrphans(); p.reclaiming {
		p.askForDeposits()
	}
	for _, lane := range p.lanes {
		if p.epoch == 1 {
			p.m.reclaim(lane)
		}
		lane.rest, lane.credit = nil, credit.Credit{}
		if lane.restart(); slices.ContainsFunc(lane.streams, func(s *outStream) bool { return s.notice() != nil }) {
			p.m.handing.By(p.m.env.Now() + orphanWait)
		}
	}
	for _, lane := range p.m.in.list {
		if lane.aheadOn.peer == p {
			p.retract(lane)
		}
		if a := lane.arrival; a != nil && p.m.env.Now() < a.until && slices.Contains(a.silent, p) {
			p.sayOfPair(kindArrived, lane.pair)
		}
		if host, ok := p.m.hostOf(lane.From); ok && host == p.channel.Host {
			for _, s := range lane.streams {
				s.lacks, s.told = false, 0 // All is about to come again.
			}
			if p.m.askAgain(lane); lane.mayHaveOrphans() {
				p.m.handing.By(p.m.env.Now() + orphanWait)
			}
		} else if slices.Contains(lane.move.silent, p) {
			p.sayOfPair(kindLeft, lane.pair)
		}
	}
}

// Leads implements channel.End.
func (p *peer) Leads() bool {
	return slices.ContainsFunc(p.lanes, func(l *outLane) bool { return l.held.Runs > 0 })
}

// Lifetime implements channel.End.
func (p *peer) Lifetime() time.Duration { return p.shortest.lifetime }

func (p *peer) noteLifetime(lifetime, now time.Duration) {
	p.shortest.note(lifetime, now)
	p.m.shortest.note(lifetime, now)
}

// Pending implements channel.End. Statuses can wait for the answers that are due.
func (p *peer) Pending() bool {
	p.collect(p.m.env.Now())
	return len(p.rewinds)+len(p.deposits) > 0 || slices.ContainsFunc(p.turns, (*outLane).hasMore) || !p.due && len(p.statuses)+len(p.early)+len(p.owing) > 0
}

// OwesAck implements channel.End.
func (p *peer) OwesAck() {
	if !p.due {
		p.due, p.dueSince = true, p.m.env.Now()
		p.m.duePeers = append(p.m.duePeers, p)
		p.m.later(p.dueSince + answerAfter)
	}
}

// Fill implements channel.End. The lane that has had fewest bytes goes next, so that no other waits for a large message.
func (p *peer) Fill(w *wire.Writer, size int) {
	for ; len(p.rewinds) > 0; p.rewinds = dropFirst(p.rewinds) {
		p.rewinds[0].rewind()
	}
	p.fillAnswers(w)
	p.fillDeposits(w, size)
	now := p.m.env.Now()
	_, segment := p.channel.Progress()
	p.collect(now)
	for len(*w) < size && len(p.early) == 0 {
		p.turns = slices.DeleteFunc(p.turns, func(l *outLane) bool {
			l.queued = l.hasMore()
			return !l.queued
		})
		p.tidyLine()
		var lane *outLane
		for _, l := range p.turns {
			l.place = max(l.place, p.clock)
			if p.mayBegin(l) && (lane == nil || l.place < lane.place) {
				lane = l
			}
		}
		if lane == nil {
			return
		}
		before := len(*w)
		lane.fade(now)
		p.fillLane(w, lane, size)
		p.clock, lane.place = lane.place, lane.place+len(*w)-before
		p.taken, lane.credit.Flying = append(p.taken, taken{lane, segment, len(*w) - before}), lane.credit.Flying+len(*w)-before
	}
}

func (p *peer) fillLane(w *wire.Writer, lane *outLane, size int) {
	if lane.written && lane.rest == nil {
		putRecord(w, kindWritten, lane.putWritten)
		return
	}
	if lane.resume {
		lane.resume = false
		putRecord(w, kindResume, lane.put)
		return
	}
	if lane.saysFarewell() {
		lane.farewell = false
		putRecord(w, kindFarewell, Stream{From: lane.From, To: lane.To}.put)
		return
	}
	if start := len(*w); lane.rest == nil {
		r := lane.unsent[0]
		if p.tellOrphans(r.stream.Stream) || p.tellLives(w, r.life != p.m.lifeOf(lane.From)) {
			return
		}
		lane.unsent, lane.inLine = dropFirst(lane.unsent), false
		p.fillRun(w, r)
		if len(*w) <= size+leastPiece {
			return
		}
		p.begin(lane, (*w)[start:])
		*w = (*w)[:start]
	}
	p.putPiece(w, lane, max(size-len(*w), leastPiece))
}

// tellLives reports whether it had to. Only a run of an earlier life needs them all.
func (p *peer) tellLives(w *wire.Writer, all bool) bool {
	tags, changes := p.m.lives.All(), p.m.lives.Changes+1
	if p.toldLives == changes && (p.toldAll || !all) {
		return false
	}
	if p.toldLives, p.toldAll = changes, all; !all {
		tags = tags[max(len(tags)-1-nearLives, 0):]
	}
	putRecord(w, kindLives, func(w *wire.Writer) { rows.PutTags(w, tags) })
	return true
}

// fillRun puts a gap in the place of a run that has expired. No later run may pass it unannounced, since a restart can bring it back to life.
func (p *peer) fillRun(w *wire.Writer, r *outRun) {
	now := p.m.env.Now()
	p.m.calendar.Redate(&r.Expiry, now)
	s, record := r.stream, r.run
	if r.done && r.blank == 0 {
		return
	}
	present, retaken := r.life == p.m.lifeOf(s.From), r.retakenBy(p.m.lifeOf(s.From)) >= r.last()
	lifetime := min(r.Deadline-r.takenAt, longLifetime)
	if r.owed && lifetime == longLifetime {
		lifetime = r.Deadline - r.takenAt + lifetimeUnit
	}
	switch r.owed = false; {
	case record.Deadline <= now || r.done || r.blank > 0 && !r.lost:
		record.makeBlank()
		record.lost, record.byWall = false, r.id == 0 && r.byWall
	case p.m.leftBehind(r) && retaken:
		present, retaken = true, false
	case p.m.leftBehind(r): // Only its agent's repeat can bring it back.
		record.makeBlank()
		record.lost = true
	}
	r.mayRepeat = r.mayRepeat || r.sentTo != 0 && r.sentTo != p.channel.Life()
	record.mayRepeat, r.sentTo = r.mayRepeat, p.channel.Life()
	record.ahead = !r.synced && record.blank == 0
	s.lane.sentAhead = s.lane.sentAhead || record.ahead
	putRun(w, runHeader{
		stream: s.Stream, known: s.consumed.Keep(mark.FewGaps), settled: s.doneWith(), brief: s.brief, left: s.lane.left, lifetime: lifetime,
		present: present, retaken: retaken, counterfoil: p.m.counterfoilFor(r),
	}, &record)
}

func (p *peer) fillAnswers(w *wire.Writer) {
	if len(p.early) > channel.MaxAnswers {
		r := wire.NewReader(p.early)
		for r.Offset() < channel.MaxAnswers && r.Err() == nil {
			w.Bytes(r.Bytes(channel.MaxAnswers))
		}
		p.early = r.Rest()
		return
	}
	w.Raw(p.early)
	p.early = nil
	sent := 0
	for sent < len(p.statuses) && len(*w) < channel.MaxAnswers {
		if s := p.statuses[sent]; s.statusTo == p {
			page, last := s.nextPage()
			held := s.nameHeld()
			last = last && len(held) < pageGaps
			flags := bit(s.asking, flagAsks) | bit(s.lacks, flagLacks) | bit(s.unordered, flagUnordered) | bit(s.dropped.shown.last > s.have, flagShows)
			flags = bit(last, flags) | bit(s.withheld.any() && s.withheld.yielded, flagUnsynced) | bit(p.m.env.NoStore, flagNoStore)
			putStatus(w, s.Stream, status{s.onDisk(p, p.m.env.Now()), held, page, flags, s.dropped.shown, s.withheld.span()})
			if !last {
				continue
			}
			s.statusTo, s.lacks, s.unordered = nil, false, false
		}
		sent++
	}
	p.statuses = slices.Delete(p.statuses, 0, sent)
	for ; len(p.owing) > 0 && len(*w) < channel.MaxAnswers; p.owing = dropFirst(p.owing) {
		b := p.owing[0]
		putRecord(w, b.owed, b.stream.pair().put)
		b.owed = 0
	}
}

// Record implements channel.End.
func (p *peer) Record(record []byte) error {
	r := wire.NewReader(record)
	switch kind := recordKind(r.Byte()); kind {
	case kindRun:
		if header, messages := readRun(r); r.Finish() == nil {
			return p.receiveRun(&header, messages)
		}
	case kindPiece:
		return p.receivePiece(r)
	case kindStatus:
		if stream, told := readStream(r), readStatus(r); r.Finish() == nil {
			p.receiveStatus(stream, told)
		}
	case kindWord:
		stream, said := readStream(r), readWord(r)
		if s := p.m.in.streams[stream]; r.Finish() == nil && s != nil && s.asking && p.maySend(stream.pair()) {
			p.m.takeWord(s, said)
		}
	case kindQuery:
		if stream := readStream(r); r.Finish() == nil && p.maySend(stream.pair()) {
			p.tellRoom(stream, p.m.in.streams[stream] != nil)
		}
	case kindRoom:
		stream, known, fullFor := readStream(r), r.Bool(), rows.ReadMillis(r)
		if lane := p.m.out.lanes[stream.pair()]; r.Finish() == nil && lane != nil && lane.peer == p {
			p.m.takeRoom(lane, stream, known, fullFor)
		}
	case kindBusy, kindReady:
		if lane := p.m.out.lanes[readPair(r)]; r.Finish() == nil && lane != nil && lane.peer == p {
			lane.paused = kind == kindBusy
			p.abandon(lane)
			if !lane.paused {
				lane.resume = true
				lane.rewind()
			}
		}
	case kindResume:
		if resumed := readPair(r); r.Finish() == nil {
			p.takeResume(resumed)
		}
	case kindWritten:
		p.receiveWritten(r)
	case kindLives:
		if tags := rows.ReadTags(r); r.Finish() == nil {
			p.lives = tags
		}
	case kindLeft:
		ofPair(r, p.answerLeft)
	case kindFarewell:
		ofPair(r, p.takeFarewell)
	case kindArrived:
		ofPair(r, p.answerArrived)
	case kindAllTold:
		ofPair(r, p.takeAllTold)
	case kindInquiry:
		if id, upTo, leaving := readStream(r).Session, r.Uint(), r.Bits(manifest.MaxHosts); r.Finish() == nil {
			p.answerInquiry(id, upTo, leaving)
		}
	case kindLeftovers:
		p.receiveLeftovers(r)
	case kindDropped:
		if stream, claim := readStream(r), readDropped(r); r.Finish() == nil {
			p.takeDropped(stream, claim)
		}
	case kindMovedOn:
		if stream, last := readStream(r), rows.ReadNumber(r); r.Finish() == nil {
			p.takeMovedOn(stream, last)
		}
	case kindStored:
		if stream, last := readStream(r), rows.ReadNumber(r); r.Finish() == nil {
			p.takeStored(stream, last)
		}
	case kindDeposit:
		p.receiveDeposit(r, p.keepDeposit)
	case kindReturned:
		p.receiveDeposit(r, p.redeem)
	case kindReclaim:
		ofPair(r, p.answerReclaim)
	case kindAllReturned:
		if p.receiveDeposit(r, func(deposit) {}); r.Err() == nil {
			p.takeAllReturned()
		}
	case kindConfirmed:
		p.answerConfirmed(r)
	case kindOrphan:
		p.receiveOrphan(r)
	default:
		r.Fail("unknown kind %d", kind)
	}
	return r.Err()
}

// ofPair reads what sayOfPair wrote.
func ofPair(r *wire.Reader, take func(pair)) {
	if stream := readStream(r); r.Finish() == nil {
		take(stream.pair())
	}
}

func (p *peer) receiveStatus(stream Stream, told status) {
	p.confirmOrphan(stream, told.consumed.Sequence)
	s := p.m.out.streams[stream]
	switch {
	case s == nil || s.lane.peer != p:
	case told.flags&flagGoneOn == 0:
		p.m.applyStatus(s, told)
	case s.lane.left:
		p.m.forgetGoneOn(s)
	}
	if told.flags&flagAsks != 0 { // The receiver may be back on that host, by a manifest that has yet to come here.
		p.answerAsk(stream, s, told.shown)
	}
}

// say sends a record about a stream ahead of all runs, unless too many are waiting.
func (p *peer) say(kind recordKind, stream Stream, rest func(*wire.Writer)) {
	if len(p.early) < maxEarly {
		putRecord(&p.early, kind, func(w *wire.Writer) {
			stream.put(w)
			rest(w)
		})
		p.channel.Wake()
	}
}

// maySend reports whether the pair runs from the peer's host to this one. It is what makes a message
// authentic: the channel vouches for the host, and the manifest for its agents.
func (p *peer) maySend(agents pair) bool {
	from, known := p.m.hostOf(agents.From)
	return known && from == p.channel.Host && p.m.local(agents.To)
}

func (p *peer) receiveRun(h *runHeader, r run) error {
	agents := h.stream.pair()
	sent := sentFor{p.spell(), r.Deadline, min(p.channel.Latest(r.Deadline), p.m.env.Now()+MaxExpiry)}
	r.Deadline = min(p.channel.Local(r.Deadline), p.m.env.Now()+MaxExpiry)
	allowed := p.maySend(agents)
	if allowed {
		p.m.askFormerInboxes(agents)
	}
	waits := allowed && p.m.awaitsFormer(agents, r.Deadline)
	if p.blocked[agents] != nil {
		return nil
	}
	come := &inRun{run: r, sent: sent}
	if allowed && !waits && p.m.takeRun(p, h, come) {
		return nil
	}
	if !allowed && h.left && p.wasLeft(agents) && p.m.takeLeft(p, h, &inRun{run: r}) {
		return nil
	}
	// A pair that is not allowed waits like one without room, for the manifest that the peer may have.
	if !allowed && len(p.blocked) >= maxStrangers {
		return errStrangers
	}
	p.block(&block{stream: h.stream, size: r.size, life: come.life})
	return nil
}

func (p *peer) block(b *block) {
	if p.blocked == nil {
		p.blocked = map[pair]*block{}
	}
	if !slices.Contains(p.m.in.blocking, p) {
		p.m.in.blocking = append(p.m.in.blocking, p)
	}
	p.blocked[b.stream.pair()], p.waiting = b, append(p.waiting, b)
	if lane := p.m.in.lanes[b.stream.pair()]; lane != nil { // Or all that is not synced would be sent again.
		lane.awaited = true
		p.m.savePromptly()
	}
	p.owe(b, kindBusy)
	p.OwesAck()
}

// takeResume ends a pair's block. A host also resumes unasked, when it may have missed a word on room. If a block
// still waits then, the pair is tried again from the start, so that neither host is left waiting for the other.
func (p *peer) takeResume(agents pair) {
	b := p.blocked[agents]
	if at := slices.Index(p.waiting, b); at >= 0 {
		p.waiting = slices.Delete(p.waiting, at, at+1)
		p.owe(b, kindReady)
	} else if b != nil && b.owed == 0 {
		delete(p.blocked, agents)
	}
}

func (p *peer) owe(b *block, kind recordKind) {
	if b.owed == 0 {
		p.owing = append(p.owing, b)
	}
	b.owed = kind
	p.channel.Wake()
}

// unblock tells peers of the pairs that there is room for. Some wait for time to pass, and not for bytes.
func (m *Mailbox) unblock() {
	m.in.blocking = slices.DeleteFunc(m.in.blocking, func(p *peer) bool {
		p.waiting = slices.DeleteFunc(p.waiting, func(b *block) bool {
			if !p.hasRoomAgain(b) {
				return false
			}
			p.owe(b, kindReady)
			return true
		})
		return len(p.waiting) == 0
	})
	if len(m.in.blocking) > 0 {
		m.later(m.env.Now() + sweepEvery)
	}
}

func (p *peer) hasRoomAgain(b *block) bool {
	m, agents := p.m, b.stream.pair()
	if !p.maySend(agents) {
		return p.wasLeft(agents) && m.admitLeft(p, b.stream, MaxSequence) != nil
	}
	if m.awaitsFormer(agents, m.env.Now()+MaxExpiry) {
		return false
	}
	s := m.admit(p, b.stream, MaxSequence)
	return s != nil && s.lane.hasRoomFor(b.life) && (s.hasRoom(p, b.size+m.Limits.ReadyBytes()) || s.lane.box.held.Runs == 0 && s.lane.box.reader != nil && s.hasRoom(p, b.size))
}
