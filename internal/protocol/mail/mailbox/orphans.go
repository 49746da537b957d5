package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// Once a sender's host has lost its disk, only the receiver's knows of the messages that wait there. So that one hands their
// counterfoil back, and the sender's host keeps it as a former host of the receiver would. A second loss then leaves a gap.
// If the receiver's disk is lost first, the messages may wait long for room or for a thin line. So their counterfoil goes ahead, as a notice.

const (
	// orphanWait lets a new channel bring what its host still has.
	orphanWait = time.Second
	// At most orphansAtOnce streams are named to one host in each orphanStep, which is as many as it checks.
	orphanStep, orphansAtOnce = 250 * time.Millisecond, 24
	// maxOrphans bounds those that a host keeps, and maxPairOrphans those of one pair.
	maxOrphans, maxPairOrphans = 4096, 512
)

// orphan is the messages of a stream that the outbox has lost and their receiver has yet to confirm.
type orphan struct {
	Stream
	claim dropped
	// expires is no earlier than the last of their deadlines.
	expires time.Duration
	toldOn  spell
}

// handBack tells hosts of the messages that they had, and that their channels have not shown them to have still.
func (m *Mailbox) handBack() {
	now, said := m.env.Now(), map[*peer]int{}
	hasRoom := func(p *peer) bool {
		switch {
		case said[p] == 0 && len(p.early) > channel.MaxAnswers: // Or they would pile up for a host that is down.
			m.handing.By(now + orphanWait)
		case said[p] == orphansAtOnce:
			m.handing.By(now + orphanStep)
		default:
			said[p]++
			return true
		}
		return false
	}
	for _, lane := range m.in.list {
		if !lane.mayHaveOrphans() || !m.local(lane.To) || m.local(lane.From) {
			continue
		}
		p := m.peerOf(lane.From)
		for _, s := range lane.streams {
			if p == nil || p.epoch == 0 || s.handedBackOn == p.spell() {
				continue
			}
			if o := s.orphan(p); o != nil && hasRoom(p) {
				s.handedBackOn = p.spell()
				p.sayOrphan(o)
			}
		}
	}
	for _, lane := range m.out.list {
		if lane.held.Runs == 0 || lane.peer == nil || lane.peer.epoch == 0 || lane.left {
			continue
		}
		for _, s := range lane.streams {
			if o := s.notice(); o != nil && hasRoom(lane.peer) {
				s.noticedOn, o.claim.shown = lane.peer.spell(), m.counterfoilOf(s.Stream, o.claim.last)
				lane.peer.sayOrphan(o)
			}
		}
	}
}

func (l *inLane) mayHaveOrphans() bool { return l.held.Runs > 0 || l.missing > 0 || l.noticed }

// orphan returns what the sender's host may have lost of a stream, or nil.
func (s *inStream) orphan(p *peer) *orphan {
	o := &orphan{Stream: s.Stream, claim: s.unconfirmed()}
	if n := s.notice; n != nil && n.claim.last > s.have && !n.toldOn.current() {
		o.claim, o.expires = n.claim, n.expires
		o.claim.above = max(o.claim.above, s.consumed.Sequence)
	} else if min(s.have, s.counterfoil.last) <= s.consumed.Sequence || s.voucher.covers(p, s.have) {
		return nil
	}
	for _, r := range s.runs {
		o.expires = max(o.expires, r.expiresBy())
	}
	return o
}

// notice returns the acknowledged messages that the receiver's host has not named on this channel, or nil.
func (s *outStream) notice() *orphan {
	if s.noticedOn == s.lane.peer.spell() {
		return nil
	}
	o := orphan{Stream: s.Stream, claim: dropped{above: s.consumed.Sequence}}
	for _, r := range s.runs {
		if r.held >= r.first {
			o.claim.last, o.expires = min(r.held, r.last()), max(o.expires, r.Deadline)
		}
	}
	if o.claim.last <= max(s.held, o.claim.above) {
		return nil
	}
	return &o
}

func (p *peer) sayOrphan(o *orphan) {
	p.say(kindOrphan, o.Stream, func(w *wire.Writer) {
		o.claim.put(w)
		rows.PutMillis(w, max(o.expires-p.m.env.Now(), 0))
	})
}

// takeNotice keeps it in memory, to hand it back on the next channel.
func (p *peer) takeNotice(o *orphan) {
	m := p.m
	if s := m.admit(p, o.Stream, o.claim.last); s != nil && o.claim.last > s.have {
		s.notice, o.toldOn, s.lane.noticed = o, p.spell(), true
		s.keepUntil = max(s.keepUntil, m.age(o.expires)+markMargin)
	}
}

func (p *peer) receiveOrphan(r *wire.Reader) {
	m, ofPair := p.m, 0
	o := &orphan{Stream: readStream(r), claim: readDropped(r), expires: m.env.Now() + min(rows.ReadMillis(r), MaxExpiry)}
	if o.claim.last = min(o.claim.last, o.claim.shown.last); r.Finish() == nil && p.maySend(o.pair()) {
		p.takeNotice(o)
		return
	}
	if r.Finish() != nil || m.peerOf(o.To) != p || m.isOver(o) || !p.mayCheck() || !m.believes(o.Stream, o.claim.shown) {
		return
	}
	m.dropOrphans(func(other *orphan) bool {
		ofPair += change(false, other.pair() == o.pair() && other.Stream != o.Stream)
		return other.Stream == o.Stream
	})
	if len(m.out.orphans) >= maxOrphans || ofPair >= maxPairOrphans {
		return
	}
	var w wire.Writer
	o.claim.put(&w)
	m.putUntil(&w, o.expires)
	m.env.Disk.Put(rows.Orphans, o.row(), w)
	m.Sync(func(error) {})
	m.out.orphans = append(m.out.orphans, o)
	m.retell.By(m.env.Now() + resendGrace)
}

func (m *Mailbox) restoreOrphan(key, r *wire.Reader) bool {
	o := &orphan{Stream: readStream(key), claim: readDropped(r), expires: m.readUntil(r)}
	if key.Finish() != nil || r.Finish() != nil {
		return false
	}
	m.out.orphans = append(m.out.orphans, o)
	if p := m.peerOf(o.To); p != nil {
		p.channel.Wake() // To ask about it.
	}
	return true
}

// askAboutOrphans is for a channel that begins. Word of a confirm may have gone with the last.
func (p *peer) askAboutOrphans() {
	for _, o := range p.m.out.orphans {
		if host, placed := p.m.hostOf(o.To); placed && host == p.channel.Host {
			p.say(kindConfirmed, o.Stream, func(*wire.Writer) {})
		}
	}
}

func (p *peer) answerConfirmed(r *wire.Reader) {
	if s := p.m.in.streams[readStream(r)]; r.Finish() == nil && s != nil && (p.m.peerOf(s.From) == p || p.wasHostOf(s.From)) {
		p.say(kindMovedOn, s.Stream, func(w *wire.Writer) { w.Uint(s.consumed.Sequence) })
	}
}

// isOver reports whether the agent has sent or skipped the messages again, or their receiver is retired.
func (m *Mailbox) isOver(o *orphan) bool {
	s := m.out.streams[o.Stream]
	return s != nil && s.accepted >= o.claim.last || m.retired(o.To)
}

func (m *Mailbox) dropOrphans(over func(*orphan) bool) {
	m.out.orphans = slices.DeleteFunc(m.out.orphans, func(o *orphan) bool {
		if !over(o) {
			return false
		}
		m.env.Disk.Delete(rows.Orphans, o.row())
		return true
	})
}

// confirmOrphan takes a host's word that its agent has confirmed a stream up to some number.
func (p *peer) confirmOrphan(key Stream, through uint64) {
	p.m.dropOrphans(func(o *orphan) bool { return o.Stream == key && o.claim.last <= through && p.m.peerOf(o.To) == p })
}

// tellOrphans comes before each run of a stream, and reports whether it had to. Until a later message is about to pass
// them, or they have expired, no gap is due: their agent may yet send them again.
func (p *peer) tellOrphans(next Stream) bool {
	for _, o := range p.m.out.orphans {
		if o.pair() == next.pair() && o.Stream != next && o.toldOn != p.spell() && !p.m.isOver(o) {
			p.tellOrphan(o)
		}
	}
	return len(p.early) > 0
}

func (p *peer) tellOrphan(o *orphan) {
	o.toldOn = p.spell()
	p.say(kindDropped, o.Stream, o.claim.put)
}
