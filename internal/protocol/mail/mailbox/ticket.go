package mailbox

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A ticket is an incarnation's number and a count, so a newer receiver has a higher one. That fails on a host whose disk and clock
// have both gone back, until a neighbour tells it its number. So a receiver that began with this process beats any other.

// ticketBits is the part of a ticket that counts an agent's receivers within one incarnation.
const ticketBits = 18

// admitReceiver reports whether one with some ticket, or with 0 a new one, is the agent's newest. If so it gives it its ticket.
func (m *Mailbox) admitReceiver(agent AgentID, shown uint64) bool {
	b, life := m.box(agent), m.env.Incarnation
	if b.ticket == 0 && m.env.Replaces != 0 {
		r := wire.NewReader(m.env.Disk.Get(rows.Tickets, rows.Key(uint64(agent))))
		if number, ticket := r.Uint(), r.Uint(); r.Finish() == nil && number == m.env.Replaces {
			b.ticket, b.ticketShown, b.ticketSure = ticket, true, true
		}
	}
	// Two starts with one number begin their counts apart.
	first := min(life.Number, MaxSequence>>ticketBits-1)<<ticketBits + life.Nonce%(1<<(ticketBits-1))
	switch {
	case shown == 0:
		b.ticket, b.lastTicket, b.ticketSure = min(max(b.ticket+bit(b.ticketShown, 1), first), MaxSequence), 0, true
	case !b.ticketSure && shown >= b.ticket:
		b.ticket = shown
	case shown != b.ticket && shown != b.lastTicket:
		return false
	case b.ticket < first:
		b.ticket, b.lastTicket = first, shown
	}
	b.ticketShown = shown != 0
	return true
}

// Ticket returns the reader's place among its agent's receivers, or 0 for a port that does not read.
func (p *Port) Ticket() uint64 {
	b := p.box
	if b == nil {
		return 0
	}
	if b.ticketShown = true; b.ticketSure {
		var w wire.Writer
		w.Uint(p.m.env.Incarnation.Number)
		w.Uint(b.ticket)
		p.m.env.Disk.Put(rows.Tickets, rows.Key(uint64(p.agent)), w)
		p.m.env.Disk.Sync(func(error) {})
	}
	return b.ticket
}
