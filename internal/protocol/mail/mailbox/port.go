package mailbox

import "slices"

// maxUnread bounds the receipts kept for a port that takes none. Its agent can ask again.
const maxUnread = 1 << 15

// Port is one connection of an agent.
type Port struct {
	// OnManifest, if set on a reader, is called after each new manifest, before anything is delivered under it.
	OnManifest func()

	m      *Mailbox
	agent  AgentID
	offer  func(Update) bool
	ended  func(error)
	closed bool
	due    bool // in Mailbox.duePorts
	goesOn bool // Its next update waits for the loop.

	update Update
	untold []*outStream

	// While it is the agent's reader.
	box       *box
	resumed   bool      // It may hold deliveries from an earlier connection, and has not said which.
	namesHeld bool      // It says so whenever it connects.
	turns     []*inLane // those with something to deliver, next first
	offered   []offered
}

// Attach connects an agent of this host. offer must not block: if it returns false, its receipts are
// offered again later, with the deliveries that are due then. Its memory is used again, so offer keeps no part of it, and
// confirms nothing before it has read all. ended is called if the mailbox closes the port.
func (m *Mailbox) Attach(agent AgentID, offer func(Update) bool, ended func(error)) *Port {
	return &Port{m: m, agent: agent, offer: offer, ended: ended}
}

// Send is Mailbox.Send, with receipts in the port's updates. They include a refusal, of the new messages only.
func (p *Port) Send(b Batch) {
	if p.closed {
		return
	}
	b.From = p.agent
	accepted, last := uint64(0), b.First+uint64(b.Payloads.count)-1
	if s := p.m.out.streams[b.Stream]; s != nil {
		accepted = s.accepted
	}
	repeats := b.First > 0 && b.First <= accepted
	stream, _, err := p.m.Send(b)
	if err != nil {
		stream = b.Stream
		refused := Receipt{Stream: stream, First: b.First, Last: last, State: Refused, Refusal: err}
		if repeats {
			refused.First = accepted + 1
		}
		if !repeats || last > accepted {
			p.report(refused)
			p.m.hurry() // Until its agent knows, the stream's next batches are out of order.
		}
		if !repeats {
			return
		}
	}
	s := p.m.out.streams[stream]
	if s.port != p {
		s.port, s.untold = p, false
	}
	if repeats {
		s.repeat(b.First, min(last, accepted))
	}
}

// Close ends the port. What it was given and has not confirmed goes to the next reader.
func (p *Port) Close() {
	if p.box != nil {
		p.stopReading()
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
		p.wake()
	}
}

func (p *Port) wake() {
	p.markDue()
	p.m.soon()
}

func (p *Port) markDue() {
	if !p.due {
		p.due = true
		p.m.duePorts = append(p.m.duePorts, p)
	}
}

// Tell offers what is new now, without waiting for more.
func (p *Port) Tell() {
	if p.closed {
		return
	}
	p.gatherReceipts()
	p.gatherForgotten()
	more := p.gatherDeliveries()
	update := p.update
	update.Pause = p.m.hold()
	taken := len(update.Receipts)+len(update.Deliveries)+len(update.Forget) == 0 || p.offer(update)
	if p.closed {
		return
	}
	if taken {
		p.update = Update{Receipts: update.Receipts[:0]}
	} else {
		p.takeBack()
	}
	clear(update.Deliveries)
	clear(p.offered)
	p.update.Deliveries, p.offered = update.Deliveries[:0], p.offered[:0]
	if len(p.update.Receipts)+len(p.update.Forget) > maxUnread {
		p.end(ErrUnread)
		return
	}
	switch {
	case taken && more && len(p.turns) > 0:
		p.goOn()
	case !taken || len(p.turns) > 0:
		p.markDue()
		p.m.later(p.m.env.Now() + retryPause)
	}
}

// goOn follows an update that was full with the next, and waits for no tick. On a host that votes fill, those last for half a second.
func (p *Port) goOn() {
	if !p.goesOn {
		p.goesOn = true
		p.m.env.Later(func() {
			p.goesOn = false
			p.Tell()
		})
	}
}

func (p *Port) gatherReceipts() {
	for _, s := range p.untold {
		if s.port != p {
			continue
		}
		s.untold = false
		for _, r := range s.runs {
			if !r.synced {
				break
			}
			if state := r.state(); state > r.told && (state > Queued || p.m.vouchesForQueued(s.Stream)) {
				r.told = state
				p.update.Receipts = appendReceipt(p.update.Receipts, s.receipt(r.first, r.last(), state))
			}
		}
	}
	p.untold = p.untold[:0]
}

func (p *Port) gatherForgotten() {
	if p.box == nil {
		return
	}
	for _, s := range p.box.forget {
		s.forgetDue = false
		p.update.Forget = append(p.update.Forget, s.Stream)
	}
	p.box.forget = nil
	// A session may have gone on meanwhile, also since an update that was turned down.
	p.update.Forget = slices.DeleteFunc(p.update.Forget, func(key Stream) bool {
		s := p.m.in.streams[key]
		return s != nil && s.listed
	})
}
