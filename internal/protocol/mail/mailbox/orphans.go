package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// Once a sender's host has lost its disk, only the receiver's knows of the messages that wait there. So that one hands their
// counterfoil back, and the sender's host keeps it as a former host of the receiver would. A second loss then leaves a gap.

const (
	// orphanStep lets a new channel bring what its host still has. At most orphansAtOnce streams are handed back to one host in each.
	orphanStep, orphansAtOnce = time.Second, 16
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

// handBack tells senders' hosts of the waiting messages that their channels have not brought again.
func (m *Mailbox) handBack() {
	now, room := m.env.Now(), map[*peer]int{}
	for _, lane := range m.in.list {
		if lane.held.Runs == 0 && lane.missing == 0 || !m.local(lane.To) || m.local(lane.From) {
			continue
		}
		p := m.peerOf(lane.From)
		if _, seen := room[p]; !seen && p != nil && len(p.early) == 0 { // Or they would pile up for a host that is down.
			room[p] = orphansAtOnce
		}
		for _, s := range lane.streams {
			switch {
			case p == nil || p.epoch == 0 || s.handedBackOn == p.spell() || min(s.have, s.counterfoil.last) <= s.consumed.Sequence || s.voucher.covers(p, s.have):
			case room[p] == 0:
				m.handing.By(now + orphanStep)
			default:
				room[p]--
				p.sayOrphan(s, now)
			}
		}
	}
}

func (p *peer) sayOrphan(s *inStream, now time.Duration) {
	expires := now
	for _, r := range s.runs {
		expires = max(expires, r.expiresBy())
	}
	s.handedBackOn = p.spell()
	p.say(kindOrphan, s.Stream, func(w *wire.Writer) {
		s.unconfirmed().put(w)
		rows.PutMillis(w, expires-now)
	})
}

func (p *peer) receiveOrphan(r *wire.Reader) {
	m, ofPair := p.m, 0
	o := &orphan{Stream: readStream(r), claim: readDropped(r), expires: m.env.Now() + min(rows.ReadMillis(r), MaxExpiry)}
	o.claim.last = min(o.claim.last, o.claim.shown.last)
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
