package play

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

const (
	// messengerTick and hostGrace are those of the lab's real agents and of their library.
	messengerTick, hostGrace = 35 * time.Millisecond, time.Second
	session                  = 1
)

// messenger is a host's messaging agent. It does what the client library does, and outlives the host's restarts.
type messenger struct {
	*member
	port    *mailbox.Port
	node    *node.Node // The incarnation that port belongs to.
	flows   []*flow
	cursor  []mailbox.Position
	confirm bool
	// pause is what the host has asked for between writes, and wroteAt the time of the last.
	pause, wroteAt time.Duration
}

// flow holds the unfinished batches for one receiver. A message's sequence is its number in the plan plus 1.
type flow struct {
	index, next int
	to          mailbox.AgentID
	batches     []*batch
}

type batch struct {
	first, last uint64
	deadline    history.Time
	// offers counts the writes that the host has not refused.
	offers int
	due    bool
}

func (p *play) startMessengers() {
	if len(p.plan.Flows) == 0 {
		return
	}
	for _, member := range p.members {
		m := &messenger{member: member, wroteAt: -history.Never}
		for index, f := range p.plan.Flows {
			if f.From == m.host {
				m.flows = append(m.flows, &flow{index: index, to: mailbox.AgentID(p.plan.Messengers[f.To])})
			}
		}
		p.at(-p.plan.Scenario.Warmup+messengerTick*time.Duration(m.host)/time.Duration(len(p.members)), m.tick)
	}
}

func (m *messenger) tick() {
	m.mesh.After(messengerTick, m.tick)
	now := m.now()
	if now < m.wroteAt+m.pause {
		return
	}
	work := m.confirm || m.node != m.main.Node
	for _, f := range m.flows {
		m.draw(f, now)
		for len(f.batches) > 0 && f.batches[0].deadline+hostGrace <= now {
			fate := history.NeverArrived
			if f.batches[0].offers > 0 {
				fate = history.Undeliverable
			}
			m.told(f, f.batches[0], fate)
			f.batches = f.batches[1:]
		}
		work = work || slices.ContainsFunc(f.batches, func(b *batch) bool { return b.due })
	}
	if work {
		m.wroteAt = now
		m.main.Do(m.write)
	}
}

// draw makes a batch of the messages that have come due.
func (m *messenger) draw(f *flow, now history.Time) {
	first, until := f.next, min(now, m.plan.Scenario.Duration)
	for m.plan.Due(f.index, f.next) < until {
		f.next++
	}
	if f.next > first {
		b := &batch{first: uint64(first + 1), last: uint64(f.next), deadline: now + m.plan.Scenario.Traffic.Expiry, due: true}
		f.batches = append(f.batches, b)
		m.told(f, b, history.Offered)
	}
}

func (m *messenger) told(f *flow, b *batch, fate history.Fate) {
	m.recorder.Told(f.index, fate, int(b.first-1), int(b.last-b.first+1), m.now())
}

func (m *messenger) write(n *node.Node) {
	attached := m.node == n
	if m.confirm || !attached {
		m.confirm, m.failure = false, errors.Join(m.failure, n.Mailbox.Confirm(m.cursor))
	}
	if !attached {
		m.node = n
		m.port = n.Mailbox.Attach(mailbox.AgentID(m.plan.Messengers[m.host]), m.update, func(err error) { m.failure = err })
		m.port.Receive()
	}
	for _, f := range m.flows {
		var previous uint64
		for _, b := range f.batches {
			if b.deadline <= m.now() {
				continue
			}
			if b.due || !attached {
				m.offer(f, b, b.first-1-previous)
			}
			previous = b.last
		}
	}
}

func (m *messenger) offer(f *flow, b *batch, skip uint64) {
	var payloads [][]byte
	for sequence := b.first; sequence <= b.last; sequence++ {
		payloads = append(payloads, m.plan.AppendPayload(nil, f.index, int(sequence-1)))
	}
	packed, err := mailbox.Pack(payloads)
	m.failure = errors.Join(m.failure, err)
	b.due, b.offers = false, b.offers+1
	m.port.Send(mailbox.Batch{
		Stream: mailbox.Stream{To: f.to, Session: session}, First: b.first, Skip: skip, Payloads: packed,
		Expiry: b.deadline - m.now(), FirstTry: b.offers == 1, NoLateRepeats: true,
	})
}

func (m *messenger) update(u mailbox.Update) bool {
	m.pause = u.Pause
	for _, r := range u.Receipts {
		m.apply(m.flows[slices.IndexFunc(m.flows, func(f *flow) bool { return f.to == r.To })], r)
	}
	for _, d := range u.Deliveries {
		m.take(d)
	}
	return true
}

func (m *messenger) apply(f *flow, r mailbox.Receipt) {
	fate := map[mailbox.State]history.Fate{
		mailbox.Queued: history.Queued, mailbox.Acknowledged: history.Acknowledged, mailbox.Consumed: history.Consumed,
		mailbox.Undeliverable: history.Undeliverable, mailbox.Refused: history.Refused,
	}[r.State]
	from, to := f.cut(r.First), f.cut(r.Last+1)
	unfinished := slices.DeleteFunc(f.batches[from:to], func(b *batch) bool {
		if r.State == mailbox.Refused {
			b.offers--
			b.due = b.offers > 0 || errors.Is(r.Refusal, mailbox.ErrOutOfOrder)
			if b.due {
				return false
			}
		}
		m.told(f, b, fate)
		if errors.Is(r.Refusal, mailbox.ErrFull) {
			m.told(f, b, history.BoxFull)
		}
		return r.State >= mailbox.Consumed
	})
	f.batches = slices.Delete(f.batches, from+len(unfinished), to)
}

// cut returns the index of the first batch that starts at or after sequence, splitting one if need be.
func (f *flow) cut(sequence uint64) int {
	for i, b := range f.batches {
		if b.first >= sequence {
			return i
		}
		if b.last >= sequence {
			tail := *b
			tail.first, b.last = sequence, sequence-1
			f.batches = slices.Insert(f.batches, i+1, &tail)
			return i + 1
		}
	}
	return len(f.batches)
}

func (m *messenger) take(d mailbox.Delivery) {
	at := slices.IndexFunc(m.cursor, func(p mailbox.Position) bool { return p.Stream == d.Stream })
	if at < 0 {
		at, m.cursor = len(m.cursor), append(m.cursor, mailbox.Position{Stream: d.Stream})
	}
	position := &m.cursor[at]
	m.confirm, position.Life = true, max(position.Life, d.Life)
	if d.Gap > 0 {
		position.Mark = position.Miss(d.First + d.Gap - 1)
	}
	for i, payload := range d.Payloads.Unpack() {
		position.Sequence = d.First + uint64(i)
		m.recorder.Received(m.plan.Agents[d.From].Host, m.host, payload, m.now())
	}
}
