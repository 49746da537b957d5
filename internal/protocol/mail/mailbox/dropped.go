package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// An inbox drops acknowledged messages when their receiver moves. Their sender's host sends them again, unless it has lost them.
// So the receiver's old host tells its present one of them, and that makes a gap of those that nobody has.

// dropped is the messages of a stream, above one number and up to another, that only a host which the receiver has left tells of.
type dropped struct {
	above, last uint64
	// proved says that their sender's host has owned to shown.
	shown  counterfoil
	proved bool
	// gapAt is when they become a gap, if their sender's host still has nothing, or 0.
	gapAt time.Duration
}

// awaitDropped takes the word of the sender's host. Its agent gets resendGrace to send them again.
func (m *Mailbox) awaitDropped(s *inStream, said word) {
	d, now := &s.dropped, m.env.Now()
	if d.last <= s.have || m.peerOf(s.From) == nil {
		return
	}
	mayBeInUse := !said.closed && (said.unfinished || said.known.Sequence > 0)
	if d.proved = said.kept < d.last && said.taken > max(s.have, d.above); d.proved && mayBeInUse {
		d.last = min(d.last, said.taken)
	}
	switch s.lane.offer(); {
	case mayBeInUse && !d.proved: // A former host has no say in it.
		*d = dropped{}
	case said.unfinished && (!d.proved || s.have < said.kept):
		s.asking, d.gapAt = true, 0
	case d.gapAt == 0:
		d.gapAt = now + resendGrace
		if a := s.lane.arrival; a != nil && d.proved {
			a.ends = d.gapAt + furtherGrace
		}
		m.env.After(resendGrace, func() { s.ask(m.peerOf(s.From)) })
	case !s.listed && !m.roomForFormer(s.lane):
	case now >= d.gapAt:
		m.giveUpDropped(s)
	}
}

// giveUpDropped puts the gap ahead of the other sessions' messages, which may be later.
func (m *Mailbox) giveUpDropped(s *inStream) {
	now := m.env.Now()
	if len(s.runs) == 0 { // Only the agent's cursor may end those that their sender's host has brought.
		m.confirmKnown(s, Mark{}.Miss(s.dropped.above))
	}
	s.keepUntil = max(s.keepUntil, m.age(now)+RepeatWithin)
	gap := run{place: 1, first: s.have + 1, blank: s.dropped.last - s.have, takenAt: now, Expiry: expiry.At(now), mayRepeat: true}
	if n := len(s.runs); n > 0 {
		gap.place = s.runs[n-1].place
	}
	m.appendRun(m.peerOf(s.From), &inRun{run: gap, stream: s, owner: m.ownerOf(s.Stream)})
	s.lane.changed = true
}

// tellDropped tells the new hosts of receivers that have left what those had yet to confirm, again and again until they have.
// It stops when others may have forgotten a stream, since they would take even its consumed messages for lost.
func (m *Mailbox) tellDropped() {
	now := m.env.Now()
	idle := map[*peer]bool{}
	ready := func(to AgentID) bool {
		p := m.peerOf(to)
		if p == nil {
			return false
		}
		m.retell.By(now + resendGrace)
		idle[p] = idle[p] || len(p.early) == 0 // Or they would pile up for a host that is down.
		return idle[p]
	}
	for _, lane := range m.in.list {
		for _, s := range lane.streams {
			if m.owesDropped(s) && ready(s.To) {
				m.peerOf(s.To).sayDropped(s)
			}
		}
	}
	m.sweepDeposits()
	m.dropOrphans(m.isOver)
	for _, o := range m.out.orphans {
		if ready(o.To) && (o.toldOn.current() || o.expires <= now) {
			m.peerOf(o.To).tellOrphan(o)
		}
	}
}

func (s *inStream) awaitsConfirm() bool { return s.have > max(s.consumed.Sequence, s.movedOn) }

func (m *Mailbox) owesDropped(s *inStream) bool {
	return s.awaitsConfirm() && s.keepUntil > m.age(m.env.Now()) && !m.local(s.To)
}

func (p *peer) sayDropped(s *inStream) {
	if !p.m.mayBeForgotten(s) {
		p.say(kindDropped, s.Stream, s.unconfirmed().put)
	}
}

func (s *inStream) unconfirmed() dropped {
	return dropped{above: s.consumed.Sequence, last: s.have, shown: s.counterfoil}
}

func readDropped(r *wire.Reader) dropped {
	return dropped{above: rows.ReadNumber(r), last: rows.ReadNumber(r), shown: readCounterfoil(r)}
}

func (d dropped) put(w *wire.Writer) {
	w.Uint(d.above)
	w.Uint(d.last)
	d.shown.put(w)
}

func (p *peer) takeMovedOn(key Stream, last uint64) {
	if s := p.m.in.streams[key]; s != nil && p.m.peerOf(s.To) == p {
		s.movedOn = last
		p.m.sweepDeposits()
	}
	p.confirmOrphan(key, last)
}

// takeDropped takes that word. One that comes before the manifest, or finds no room, comes again.
func (p *peer) takeDropped(key Stream, claim dropped) {
	m, last, orphaned := p.m, claim.last, p.maySend(key.pair()) || p.wasLeft(key.pair())
	if claim.above >= last || !m.local(key.To) || !orphaned && !p.wasHostOf(key.To) || m.peerOf(key.From) == nil {
		return
	}
	switch s := m.admitLeft(p, key, last); {
	case s == nil:
	case s.consumed.Sequence >= last:
		p.say(kindMovedOn, key, func(w *wire.Writer) { w.Uint(last) })
	case s.have < last:
		if s.dropped.last <= s.have {
			if s.dropped = claim; orphaned {
				m.holdForGaps(s.lane)
			}
		}
		s.ask(m.peerOf(key.From))
	case orphaned || m.local(key.From): // Within one host both copies are on one disk.
	case !slices.ContainsFunc(s.runs, func(r *inRun) bool { return r.first <= last && !r.synced && !r.isGap() }):
		p.say(kindStored, key, func(w *wire.Writer) { w.Uint(last) })
	}
}

func (p *peer) takeStored(key Stream, last uint64) {
	if s := p.m.in.streams[key]; s != nil && p.m.peerOf(s.To) == p {
		s.storedElsewhere = last
		p.m.sweepDeposits()
	}
}
