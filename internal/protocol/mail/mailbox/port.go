package mailbox

import (
	"cmp"
	"slices"
)

const (
	// maxUnconfirmed is how much a reader is given ahead of its confirms.
	maxUnconfirmed = 4 << 20
	// maxUpdate is where an update stops taking further runs.
	maxUpdate = 1 << 20
	// maxUnread bounds the receipts kept for a port that takes none. Its agent can ask again.
	maxUnread = 1 << 15
	// usualUpdate is the most receipts or deliveries for which room is made ahead.
	usualUpdate = 64
)

// Port is one connection of an agent.
type Port struct {
	m      *Mailbox
	agent  AgentID
	offer  func(Update) bool
	ended  func(error)
	closed bool
	due    bool // in Mailbox.duePorts

	update Update
	untold []*outStream

	// While it is the agent's reader.
	box         *box
	waiting     []*inRun // by id
	gaps        []*inStream
	unconfirmed int
}

// Attach connects an agent of this host. offer must not block: if it returns false, the update is
// offered again later, with more in it. ended is called if the mailbox closes the port.
func (m *Mailbox) Attach(agent AgentID, offer func(Update) bool, ended func(error)) *Port {
	return &Port{m: m, agent: agent, offer: offer, ended: ended}
}

// Send is Mailbox.Send, with receipts in the port's updates. They include a refusal.
func (p *Port) Send(b Batch) {
	if p.closed {
		return
	}
	b.From = p.agent
	accepted := uint64(0)
	if s := p.m.out.streams[b.Stream]; s != nil {
		accepted = s.accepted
	}
	stream, first, err := p.m.Send(b)
	if err != nil {
		p.report(Receipt{Stream: b.Stream, First: b.First, Last: b.First + uint64(b.Payloads.count) - 1, State: Refused, Refusal: err})
		return
	}
	s := p.m.out.streams[stream]
	if s.port != p {
		s.port, s.untold = p, false
	}
	if first <= accepted {
		s.repeat(first, min(first+uint64(b.Payloads.count)-1, accepted))
	}
}

// Receive makes the port the agent's reader, in place of any other. It is given everything that has
// not been confirmed, so a cursor goes to Mailbox.Confirm first.
func (p *Port) Receive() {
	b := p.m.box(p.agent)
	if p.closed || b.reader == p {
		return
	}
	if b.reader != nil {
		b.reader.end(ErrReplaced)
	}
	b.reader, p.box = p, b
	if len(p.m.in.blocking) > 0 {
		p.m.commits.soon(0)
	}
	for _, lane := range b.lanes {
		for _, s := range lane.streams {
			s.handed, s.gapDue = s.consumed, false
			p.waiting = append(p.waiting, s.runs...)
			if s.have > s.consumed.Sequence {
				s.noteGap()
			}
		}
	}
	slices.SortFunc(p.waiting, func(a, b *inRun) int { return cmp.Compare(a.id, b.id) })
}

// Cursor returns the reader's place after the deliveries so far, that of an update on offer included.
func (p *Port) Cursor() []Position {
	var cursor []Position
	for _, lane := range p.m.box(p.agent).lanes {
		for _, s := range lane.streams {
			if s.handed.Sequence > 0 {
				cursor = append(cursor, Position{s.Stream, s.handed})
			}
		}
	}
	return cursor
}

// Close ends the port. What it was given and has not confirmed goes to the next reader.
func (p *Port) Close() {
	if p.box != nil {
		p.box.reader = nil
		for _, lane := range p.box.lanes {
			for _, s := range lane.streams {
				for _, r := range s.runs {
					r.handed = false
					p.m.expiry.By(r.deadline)
				}
			}
		}
	}
	*p = Port{m: p.m, agent: p.agent, closed: true}
}

func (p *Port) end(reason error) {
	ended := p.ended
	p.Close()
	ended(reason)
}

// report may be called on a nil port, for a stream that nobody listens to.
func (p *Port) report(r Receipt) {
	if p != nil && !p.closed {
		p.update.Receipts = appendReceipt(p.update.Receipts, r)
		p.wake(0)
	}
}

func (p *Port) wake(messages int) {
	if !p.due {
		p.due = true
		p.m.duePorts = append(p.m.duePorts, p)
	}
	p.m.tells.soon(max(messages, 1))
}

func (m *Mailbox) tell() {
	due := m.duePorts
	m.duePorts = nil
	for _, p := range due {
		p.due = false
		p.Tell()
	}
}

// Tell offers what is new now, without waiting for more.
func (p *Port) Tell() {
	if p.closed {
		return
	}
	p.gatherReceipts()
	if len(p.update.Deliveries) == 0 { // An update that was turned down gets no more, which bounds it.
		p.gatherDeliveries()
	}
	update := p.update
	if len(update.Receipts)+len(update.Deliveries)+len(update.Forget) == 0 {
		return
	}
	switch taken := p.offer(update); {
	case p.closed:
	case taken:
		p.update = Update{Receipts: make([]Receipt, 0, min(len(update.Receipts), usualUpdate))}
		if len(p.waiting) > 0 && p.unconfirmed < maxUnconfirmed || len(p.gaps) > 0 && len(p.waiting) == 0 {
			p.wake(0)
		}
	case len(update.Receipts)+len(update.Forget) > maxUnread:
		p.end(ErrUnread)
	case !p.due:
		p.due = true
		p.m.duePorts = append(p.m.duePorts, p)
		p.m.tells.after(retryPause)
	}
}

func (p *Port) gatherReceipts() {
	for _, s := range p.untold {
		if s.port != p {
			continue
		}
		s.untold = false
		for _, r := range s.runs {
			if state := r.state(); r.id <= p.m.durable && state > r.told {
				r.told = state
				p.update.Receipts = appendReceipt(p.update.Receipts, r.receipt(state))
			}
		}
	}
	p.untold = p.untold[:0]
}

func (p *Port) gatherDeliveries() {
	taken, bytes, now := 0, 0, p.m.env.Now()
	p.update.Deliveries = make([]Delivery, 0, min(len(p.waiting), usualUpdate))
	for ; taken < len(p.waiting) && p.unconfirmed < maxUnconfirmed && bytes < maxUpdate; taken++ {
		r := p.waiting[taken]
		if r.done || r.deadline <= now {
			continue
		}
		s := r.stream
		p.deliverGap(s, r.first-1)
		p.update.Deliveries = append(p.update.Deliveries, Delivery{Stream: s.Stream, First: r.first, Payloads: r.payloads})
		r.handed, s.handed.Sequence = true, r.last()
		p.unconfirmed += r.size
		bytes += r.size
	}
	if p.waiting = slices.Delete(p.waiting, 0, taken); len(p.waiting) > 0 {
		return
	}
	for _, s := range p.gaps {
		s.gapDue = false
		p.deliverGap(s, s.have)
	}
	p.gaps = nil
}

func (p *Port) deliverGap(s *inStream, through uint64) {
	if first := s.handed.Sequence + 1; first <= through {
		p.update.Deliveries = append(p.update.Deliveries, Delivery{Stream: s.Stream, First: first, Gap: through - first + 1})
		s.handed = s.handed.Miss(through)
	}
}
