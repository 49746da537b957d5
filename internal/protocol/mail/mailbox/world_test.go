package mailbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// world is a simulated mesh with one agent on each host. The agents outlive their hosts, and keep
// their side of the bargain as the client library does. They filter nothing: every repeat, hole
// or false receipt from a host fails the test.
type world struct {
	*sim.Mesh
	t      *testing.T
	agents []*agent
	// drops, if set, says which packets a host loses on their way to its mailbox.
	drops func(at core.HostID, p core.Packet) bool
	// trail, if set, replaces the path that a search has recorded.
	trail func(core.Path) core.Path
}

type agent struct {
	updates int
	pause   time.Duration
	w       *world
	id      mailbox.AgentID
	host    *sim.Host
	node    *node.Node // the incarnation that port belongs to
	port    *mailbox.Port
	// absent agents do not receive, and stuck ones receive but do not confirm.
	absent, stuck bool
	// A stuck agent that dawdles confirms all but the last message.
	dawdles bool

	sent    [][]*message // by receiver
	cursor  []mailbox.Position
	confirm bool
}

type message struct {
	to       mailbox.AgentID
	sequence uint64
	payload  []byte
	deadline time.Duration
	offers   int
	due      bool

	state     mailbox.State
	mayHave   bool
	refusal   error
	delivered time.Duration // 0 until it is
	inGap     bool
}

func (m *message) final() bool { return m.state >= mailbox.Consumed }

const session = 7

func newWorld(t *testing.T, edges string, seed uint64) *world {
	t.Helper()
	return newWorldOf(t, sim.Layout(edges), seed)
}

func newWorldOf(t *testing.T, body manifest.Body, seed uint64) *world {
	t.Helper()
	w := &world{t: t}
	w.Mesh = sim.New(sim.Options{Body: body, Seed: seed, Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		receive := env.Ports[core.PortMail]
		env.Ports[core.PortMail] = func(p core.Packet) {
			if w.drops == nil || !w.drops(env.Self, p) {
				receive(p)
			}
		}
		search := env.Ports[core.PortRoute]
		env.Ports[core.PortRoute] = func(p core.Packet) {
			if w.trail != nil {
				p.Path = w.trail(p.Path)
			}
			search(p)
		}
		return n
	}})
	for i, host := range w.Hosts {
		w.agents = append(w.agents, &agent{w: w, id: mailbox.AgentID(i), host: host, sent: make([][]*message, len(w.Hosts))})
	}
	var tick func()
	tick = func() {
		for _, a := range w.agents {
			a.tick()
		}
		w.After(20*time.Millisecond, tick)
	}
	tick()
	w.Run(time.Second)
	return w
}

func (w *world) agent(name string) *agent { return w.agents[w.Host(name).ID] }

// send numbers a message, which goes to the host at the next tick.
func (a *agent) send(to *agent, size int, expiry time.Duration) *message {
	m := &message{to: to.id, sequence: uint64(len(a.sent[to.id]) + 1), deadline: a.w.Now() + expiry, due: true}
	label := fmt.Appendf(nil, "secret %d>%d#%d;", a.id, to.id, m.sequence)
	m.payload = bytes.Repeat(label, size/len(label)+1)[:size]
	a.sent[to.id] = append(a.sent[to.id], m)
	return m
}

func (a *agent) sendMany(to *agent, count, size int, expiry time.Duration) (messages []*message) {
	for range count {
		messages = append(messages, a.send(to, size, expiry))
	}
	return messages
}

func (a *agent) tick() {
	for _, m := range slices.Concat(a.sent...) {
		if !m.final() && a.w.Now() > m.deadline+time.Second {
			m.state, m.mayHave = mailbox.Undeliverable, m.offers > 0
		}
	}
	a.host.Do(func(n *node.Node) {
		if a.node != n {
			a.attach(n)
		}
		if a.confirm && !a.stuck {
			_ = n.Mailbox.Confirm(a.cursor)
			a.confirm = false
		}
		if a.stuck { // It may stop anywhere, also within a run.
			for _, p := range a.cursor {
				if sent := a.w.agents[p.From].sent[a.id]; a.dawdles && p.Sequence > 1 && !sent[p.Sequence-1].inGap && !sent[p.Sequence-2].inGap {
					p.Mark = p.Through(p.Sequence - 1)
					_ = n.Mailbox.Confirm([]mailbox.Position{p})
				}
			}
		}
		for _, stream := range a.sent {
			a.offer(stream)
		}
	})
}

// reconnect has the agent attach again at its next tick.
func (a *agent) reconnect() {
	a.host.Do(func(n *node.Node) {
		if a.node == n {
			a.port.Close()
			a.node = nil
		}
	})
}

func (a *agent) attach(n *node.Node) {
	a.node = n
	a.port = n.Mailbox.Attach(a.id, a.update, func(err error) { a.w.t.Errorf("agent %d was ended: %v", a.id, err) })
	if !a.absent {
		_ = n.Mailbox.Confirm(a.cursor)
		a.port.Receive()
	}
	for _, m := range slices.Concat(a.sent...) {
		m.due = true
	}
}

func (a *agent) offer(stream []*message) {
	var previous uint64
	for i := 0; i < len(stream); i++ {
		m := stream[i]
		if m.final() || m.deadline <= a.w.Now() {
			continue
		}
		if m.due {
			payloads, size := [][]byte{m.payload}, len(m.payload)
			for _, next := range stream[i+1:] {
				size += len(next.payload)
				if next.final() || !next.due || next.deadline != m.deadline || next.offers != m.offers || size > 32<<10 {
					break
				}
				payloads = append(payloads, next.payload)
			}
			packed, err := mailbox.Pack(payloads)
			if err != nil {
				a.w.t.Fatal(err)
			}
			a.port.Send(mailbox.Batch{
				Stream: mailbox.Stream{To: m.to, Session: session}, First: m.sequence, Skip: m.sequence - 1 - previous,
				Payloads: packed, Expiry: m.deadline - a.w.Now(), FirstTry: m.offers == 0, NoLateRepeats: true,
			})
			for _, offered := range stream[i : i+len(payloads)] {
				offered.due = false
				offered.offers++
			}
			i += len(payloads) - 1
		}
		previous = stream[i].sequence
	}
}

func (a *agent) update(u mailbox.Update) bool {
	a.updates, a.pause = a.updates+1, u.Pause
	for _, r := range u.Receipts {
		for _, m := range a.sent[r.To][r.First-1 : r.Last] {
			if r.State == mailbox.Refused {
				m.offers--
				if m.offers > 0 || errors.Is(r.Refusal, mailbox.ErrOutOfOrder) {
					m.due = true
					continue
				}
			}
			if !m.final() && r.State > m.state {
				m.state, m.mayHave, m.refusal = r.State, r.MayHaveArrived, r.Refusal
			}
		}
	}
	for _, d := range u.Deliveries {
		a.take(d)
	}
	return true
}

func (a *agent) take(d mailbox.Delivery) {
	at := slices.IndexFunc(a.cursor, func(p mailbox.Position) bool { return p.Stream == d.Stream })
	if at < 0 {
		at, a.cursor = len(a.cursor), append(a.cursor, mailbox.Position{Stream: d.Stream})
	}
	position, sent := &a.cursor[at], a.w.agents[d.From].sent[a.id]
	if d.First != position.Sequence+1 {
		a.w.t.Fatalf("at %v, agent %d got %d from agent %d after %d", a.w.Now(), a.id, d.First, d.From, position.Sequence)
	}
	for range d.Gap {
		sent[position.Sequence].inGap = true
		position.Mark = position.Miss(position.Sequence + 1)
	}
	for _, payload := range d.Payloads.Unpack() {
		m := sent[position.Sequence]
		if !bytes.Equal(payload, m.payload) {
			a.w.t.Fatalf("message %d from agent %d to agent %d was altered", m.sequence, d.From, a.id)
		}
		m.delivered = a.w.Now()
		position.Sequence++
	}
	a.confirm = true
}

func (w *world) all() (messages []*message) {
	for _, a := range w.agents {
		messages = append(messages, slices.Concat(a.sent...)...)
	}
	return messages
}

// await runs until all of the messages have reached a state, and fails if any is in another.
func (w *world) await(limit time.Duration, state mailbox.State, messages ...*message) {
	w.t.Helper()
	for end := w.Now() + limit; w.Now() < end && slices.ContainsFunc(messages, func(m *message) bool { return m.state < state }); {
		w.Run(10 * time.Millisecond)
	}
	for _, m := range messages {
		if m.state != state {
			w.t.Fatalf("at %v, message %d to agent %d is in state %d (%v), want %d", w.Now(), m.sequence, m.to, m.state, m.refusal, state)
		}
	}
	w.checkReceipts()
}

// checkReceipts holds each final receipt against what the receiver got.
func (w *world) checkReceipts() {
	w.t.Helper()
	for _, m := range w.all() {
		if m.state == mailbox.Consumed && m.delivered == 0 {
			w.t.Fatalf("message %d to agent %d was reported consumed, and never arrived", m.sequence, m.to)
		}
		if m.state > mailbox.Consumed && !m.mayHave && m.delivered != 0 {
			w.t.Fatalf("message %d to agent %d arrived, against its receipt of state %d", m.sequence, m.to, m.state)
		}
	}
}

// restart crashes a host and starts it again on the given disk, or with nil on its own.
func restart(h *sim.Host, disk *sim.Disk) {
	h.Crash()
	if disk != nil {
		h.Disk = disk
	}
	h.Start()
}
