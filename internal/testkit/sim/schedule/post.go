package schedule

import (
	"slices"
	"strconv"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// post is the agents that send messages, and the check of M1 and M2. Its senders never
// send twice; package mailbox has schedules of its own for retries, receipts and expiry.
type post struct {
	w       *world
	letters []*letter
	// cursors outlive their hosts, as the receiving agents do.
	cursors map[core.HostID][]mailbox.Position
}

type letter struct {
	from, to        core.HostID
	stream          mailbox.Stream
	sequence        uint64
	queued, arrived bool
	stormy          bool
}

func newPost(w *world) *post { return &post{w: w, cursors: map[core.HostID][]mailbox.Position{}} }

// attach gives an honest host its receiving agent. An agent cannot be on both twins, so hosts that may be cloned have none.
func (p *post) attach(n *node.Node) {
	self := n.Env.Self
	if p.w.faulty(self) {
		return
	}
	confirm := func() { n.Mailbox.Confirm(p.cursors[self]) }
	n.Env.Started.Watch(func() {
		port := n.Mailbox.Attach(firstAgent(self), func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				p.take(self, d)
			}
			n.Env.After(0, confirm)
			return true
		}, func(err error) { p.w.broke("M2", "host %d ended its agent's connection: %v", self, err) })
		confirm()
		port.Receive()
	})
}

func (p *post) sendAny() { p.send(p.w.anyHost().ID, p.w.anyHost().ID) }

func (p *post) send(from, to core.HostID) {
	w := p.w
	if w.faulty(from) || w.faulty(to) {
		return
	}
	// A paused host gets the storm's requests as it resumes, before it has the newest manifest.
	calm := !w.stormy
	w.Hosts[from].Do(func(n *node.Node) {
		l := &letter{from: from, to: to, stormy: w.stormy}
		payloads, err := mailbox.Pack([][]byte{strconv.AppendInt(nil, int64(len(p.letters)), 10)})
		if err == nil {
			l.stream, l.sequence, err = n.Mailbox.Send(mailbox.Batch{
				Stream: mailbox.Stream{From: firstAgent(from), To: firstAgent(to)}, Payloads: payloads, Expiry: 12 * time.Hour,
			})
		}
		if err != nil && calm && w.past.lastStart[from]+settleTime <= w.Now() && w.chain.Latest().Active(to) {
			w.broke("L1", "healthy host %d refused a message: %v", from, err)
		} else if err == nil {
			w.tell("host %d sends message %d to host %d", from, len(p.letters), to)
			p.letters = append(p.letters, l)
			n.Mailbox.Sync(func(err error) { l.queued = err == nil })
		}
	})
}

func (p *post) take(at core.HostID, d mailbox.Delivery) {
	w := p.w
	i := slices.IndexFunc(p.cursors[at], func(position mailbox.Position) bool { return position.Stream == d.Stream })
	if i < 0 {
		i, p.cursors[at] = len(p.cursors[at]), append(p.cursors[at], mailbox.Position{Stream: d.Stream})
	}
	position := &p.cursors[at][i]
	if d.First != position.Sequence+1 {
		w.broke("M1", "host %d delivered number %d of a stream after number %d", at, d.First, position.Sequence)
	}
	if d.Gap > 0 {
		position.Mark = position.Miss(position.Sequence + d.Gap)
	}
	for _, payload := range d.Payloads.Unpack() {
		position.Sequence++
		id, err := strconv.Atoi(string(payload))
		if err != nil || id < 0 || id >= len(p.letters) || p.letters[id].stream != d.Stream || p.letters[id].sequence != position.Sequence || p.letters[id].to != at {
			w.broke("M1", "host %d delivered %q, which agent %d did not send there under that number", at, payload, d.From)
		}
		l := p.letters[id]
		// A restored backup may bring back a message of a session that later ones have passed.
		if overtaken := slices.ContainsFunc(p.letters[id+1:], func(later *letter) bool {
			return later.arrived && later.from == l.from && later.to == at
		}); overtaken && l.from != w.forgetful {
			w.broke("M1", "host %d delivered message %d after a later one from its sender", at, id)
		}
		l.arrived = true
		w.count("messages delivered")
	}
}

// owed returns a queued message between two healthy hosts that has not arrived, or -1.
// These senders keep no copy, so what a lost disk took is not owed.
func (p *post) owed(healthy []core.HostID) int {
	return slices.IndexFunc(p.letters, func(l *letter) bool {
		return l.queued && !l.arrived && slices.Contains(healthy, l.from) && slices.Contains(healthy, l.to) && (!l.stormy || l.from != p.w.forgetful)
	})
}
