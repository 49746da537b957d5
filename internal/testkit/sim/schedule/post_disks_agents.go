package schedule

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// correspondence is the writer and the reader of mishaps. The reader keeps its cursor, with the highest life of each stream.
type correspondence struct {
	cards []*card
	// takings counts the times that a host has taken a message, and marked is the last of a message that came with AfterStart.
	takings, marked int
	// writerAt and readerAt are the starts that the two have last met.
	writerAt, readerAt *node.Node
	port               *mailbox.Port
	away               bool
	cursor             []mailbox.Position
}

// card is one message.
type card struct {
	text     []byte
	batch    mailbox.Batch
	numbered bool
	// first and last are its takings, and deadline that of the last.
	first, last int
	deadline    time.Duration
	state       mailbox.State
	// written says that an inbox has had its payload, and safe that it was acknowledged before any harm.
	written, safe   bool
	arrived, missed bool
}

// write sends no urgent message where all others are owed after a harm: it would rightly cut short the wait for one that comes again.
func (m *mishaps) write() {
	brief := time.Second
	if m.plot == oneHarm || m.plot == faithfulWriter {
		brief = time.Nanosecond
	}
	m.send(pick(m.Rand, longExpiry, longExpiry, longExpiry, brief))
}

// send goes on in one of the last sessions, begins one, or has the host number the message.
func (m *mishaps) send(expiry time.Duration) *card {
	m.meetHost()
	c := &card{text: fmt.Appendf(nil, "<card %d>", len(m.cards)), numbered: m.plot == faithfulWriter || m.Rand.IntN(4) > 0}
	c.batch = mailbox.Batch{Stream: mailbox.Stream{From: writer, To: reader}, Expiry: expiry, FirstTry: true}
	c.batch.Payloads, _ = mailbox.Pack([][]byte{c.text}) // One short payload is valid.
	if c.numbered {
		c.batch.Session, c.batch.First = uint64(1+len(m.cards)/3+m.Rand.IntN(2)), 1
		for _, earlier := range m.cards {
			if earlier.batch.Stream == c.batch.Stream {
				c.batch.First++
			}
		}
		c.batch.Skip = c.batch.First - 1
	}
	m.cards = append(m.cards, c)
	m.offer(c)
	return c
}

func (m *mishaps) offer(c *card) {
	m.hostOf(writer).Do(func(n *node.Node) {
		stream, first, err := n.Mailbox.Send(c.batch)
		if err != nil {
			m.broke("L1", "host %d refused %s: %v", n.Env.Self, c.text, err)
		}
		m.tell("host %d takes %s as number %d of session %d, for %v", n.Env.Self, c.text, first, stream.Session, c.batch.Expiry)
		m.takings++
		if c.first == 0 {
			c.first = m.takings
		}
		c.last, c.deadline = m.takings, m.Now()+c.batch.Expiry
		c.batch.Stream, c.batch.First, c.batch.FirstTry, c.batch.Again = stream, first, false, true
	})
}

func (m *mishaps) repeatAny() {
	if len(m.cards) > 0 {
		if c := pick(m.Rand, m.cards...); c.numbered {
			m.offer(c)
		}
	}
}

// meetHost has a faithful writer repeat what is unfinished to a start that has not had it.
func (m *mishaps) meetHost() {
	if n := m.hostOf(writer).Node; m.plot == faithfulWriter && n != m.writerAt {
		m.writerAt = n
		for _, c := range m.cards {
			if c.state < mailbox.Consumed && c.batch.Expiry == longExpiry {
				m.offer(c)
			}
		}
	}
}

// ask holds every receipt against what has happened.
func (m *mishaps) ask() {
	m.attach()
	m.hostOf(writer).Do(func(n *node.Node) {
		for _, c := range m.cards {
			harms := m.harms
			n.Mailbox.Receipts(c.batch.Stream, func(receipts []mailbox.Receipt, _ error) {
				for _, r := range receipts {
					if r.First <= c.batch.First && c.batch.First <= r.Last {
						m.told(c, r.State, harms)
					}
				}
			})
		}
	})
}

func (m *mishaps) told(c *card, state mailbox.State, harms int) {
	switch {
	case state == mailbox.Consumed && !c.arrived:
		m.broke("M2", "%s is called consumed, and never arrived", c.text)
	case state == mailbox.Acknowledged && !c.written:
		m.broke("M2", "%s is called acknowledged, and no inbox has written it", c.text)
	case state == mailbox.Undeliverable && c.arrived && c.batch.Expiry == longExpiry && m.plot != anything && c.state < mailbox.Consumed:
		m.broke("M2", "%s is called undeliverable, though it was confirmed in time", c.text)
	}
	c.state, c.safe = max(c.state, state), c.safe || state == mailbox.Acknowledged && harms == 0
}

func (m *mishaps) toggleReader() {
	if m.away = !m.away; m.away {
		m.detach()
	}
	m.tell("the reader is away: %t", m.away)
}

func (m *mishaps) detach() {
	if h := m.hostOf(reader); h.Node != nil && h.Node == m.readerAt {
		h.Do(func(*node.Node) { m.port.Close() })
	}
	m.readerAt = nil
}

// attach has both agents meet their hosts, which may have restarted by themselves.
func (m *mishaps) attach() {
	m.meetHost()
	if h := m.hostOf(reader); !m.away && h.Node != m.readerAt {
		h.Do(m.read)
	}
}

func (m *mishaps) read(n *node.Node) {
	confirm := func() {
		if err := n.Mailbox.Confirm(m.cursor); err != nil {
			m.broke("M2", "host %d refused its agent's cursor: %v", n.Env.Self, err)
		}
	}
	m.readerAt, m.port = n, n.Mailbox.Attach(reader, func(u mailbox.Update) bool {
		for _, d := range u.Deliveries {
			m.take(d)
		}
		n.Env.After(upTo(m.Rand, 300*time.Millisecond), confirm)
		return true
	}, func(err error) { m.broke("M2", "host %d ended its agent's connection: %v", n.Env.Self, err) })
	confirm()
	m.port.Receive()
}

func (m *mishaps) take(d mailbox.Delivery) {
	m.tell("session %d is delivered from number %d: %q, gap %d, life %x, after a start %t", d.Session, d.First, d.Payloads.Unpack(), d.Gap, d.Life, d.AfterStart)
	i := slices.IndexFunc(m.cursor, func(at mailbox.Position) bool { return at.Stream == d.Stream })
	if i < 0 {
		i, m.cursor = len(m.cursor), append(m.cursor, mailbox.Position{Stream: d.Stream})
	}
	at := &m.cursor[i]
	if d.First != at.Sequence+1 {
		m.broke("M1", "number %d of a stream came after number %d", d.First, at.Sequence)
	}
	next := func() *card {
		found := slices.IndexFunc(m.cards, func(c *card) bool { return c.batch.Stream == d.Stream && c.batch.First == at.Sequence+1 })
		if found < 0 {
			m.broke("M1", "number %d of session %d came, and was never sent", at.Sequence+1, d.Session)
		}
		return m.cards[found]
	}
	for range d.Gap {
		next().missed, at.Mark = true, at.Miss(at.Sequence+1)
	}
	for _, payload := range d.Payloads.Unpack() {
		m.arrive(next(), payload, d)
		at.Sequence, at.Life = at.Sequence+1, max(at.Life, d.Life)
	}
}

func (m *mishaps) arrive(c *card, payload []byte, d mailbox.Delivery) {
	if !bytes.Equal(payload, c.text) {
		m.broke("M1", "%q came in the place of %s", payload, c.text)
	}
	if late := m.Now() - c.deadline; late > lateAllowance && !d.MayBeLate {
		m.broke("M1", "%s was handed over %v after its expiry, with no mark", c.text, late)
	}
	if d.AfterStart {
		m.marked = max(m.marked, c.last)
	}
	for _, o := range m.cards {
		switch untold := o.state > 0 && !o.arrived && !o.missed && o.last < c.first; {
		case o.arrived && o.first > c.last:
			m.broke("M1", "%s came after a later one, %s", c.text, o.text)
		case untold && m.marked < o.first:
			m.broke("M2", "%s came with neither a gap nor a mark for %s", c.text, o.text)
		case untold:
			m.w.count("losses told by a mark")
		}
	}
	c.arrived = true
}
