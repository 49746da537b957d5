// Package mailbox keeps agents' messages from their sending to their confirmation.
//
// The sender's host holds a message until the receiving agent has confirmed it or it has expired,
// and sends it again whenever either host restarts. The receiver's host holds a second copy, and
// drops repeats by the Mark that it, the agent and the sender's host each keep. So no one disk
// matters, and neither sending nor delivery waits for a sync: only the receipts do.
//
// Work is gathered for two clocks, each of which runs at once on a quiet host. One tells agents
// what is new. The other, slower, syncs and tells senders' hosts how far their streams have come.
package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
)

const (
	// longestTell is how long a busy host gathers deliveries for one write to an agent.
	longestTell = 40 * time.Millisecond
	// expiryStep spaces the searches for expired runs, each of which visits all that are held.
	expiryStep = 100 * time.Millisecond
	// retryPause is the wait before trying again a disk that failed or an agent that was not reading.
	retryPause = 100 * time.Millisecond

	// boxBytes is the budget of the outbox, and that of the inbox.
	boxBytes = 32 << 20
	// ownBytes is what a queue may hold even when others have used up the budget.
	ownBytes = 64 << 10
)

// Mailbox is a host's outbox and inbox.
type Mailbox struct {
	env      *core.Env
	channels *channel.Set
	recorder recorder
	lastID   uint64

	out outbox
	in  inbox

	unsaved unsaved
	// durable is the highest run id that a sync has covered.
	durable uint64
	// Peers that are owed a status or an acknowledgement, and ports that have news.
	duePeers []*peer
	duePorts []*Port

	commits, tells *clock
	expiry         *core.Alarm
}

// New returns the host's mailbox, which reads its disk when the host has started.
func New(env *core.Env) *Mailbox {
	m := &Mailbox{
		env: env,
		out: outbox{lanes: map[pair]*outLane{}, streams: map[Stream]*outStream{}},
		in:  inbox{lanes: map[pair]*inLane{}, streams: map[Stream]*inStream{}, boxes: map[AgentID]*box{}},
	}
	m.commits = newClock(env, channel.MaxAckDelay, m.commit)
	m.tells = newClock(env, longestTell, m.tell)
	// After the clocks, so that what they wake is sent in the same batch of events.
	m.channels = channel.NewSet(env, func(c *channel.Channel) channel.End { return &peer{m: m, channel: c} })
	m.expiry = core.NewAlarm(env, m.expire)
	env.Started.Watch(m.restore)
	env.ManifestChanged.Watch(m.followAgents)
	return m
}

// Usage is how much a mailbox holds, in bytes.
type Usage struct{ Outbox, Inbox int }

// Usage returns how much the mailbox holds.
func (m *Mailbox) Usage() Usage { return Usage{m.out.bytes, m.in.bytes} }

// fits reports whether a queue that holds own of a box's used bytes may take size more. A queue may
// grow as large as the space that is left, so each stuck one takes half of the rest at most.
func fits(size, own, used int) bool {
	return own+size <= boxBytes-used || own < ownBytes && used+size <= 2*boxBytes
}

// hostOf returns where an agent is now, if it is part of the network.
func (m *Mailbox) hostOf(agent AgentID) (core.HostID, bool) {
	manifest := m.env.Manifest()
	if int(agent) >= len(manifest.Agents) {
		return 0, false
	}
	a := &manifest.Agents[agent]
	return a.Host, !a.Retired && manifest.Active(a.Host)
}

// peerOf returns the peer for an agent's host, or nil.
func (m *Mailbox) peerOf(agent AgentID) *peer {
	host, ok := m.hostOf(agent)
	if !ok {
		return nil
	}
	p, _ := m.channels.To(host).(*peer)
	return p
}

// followAgents redirects the messages for agents that a new manifest has moved.
func (m *Mailbox) followAgents() {
	for _, lane := range m.out.list {
		lane.moveTo(m.peerOf(lane.To))
	}
	m.commits.soon(1)
}

func (m *Mailbox) expire() {
	now := m.env.Now()
	expired := func(r *run) bool {
		if r.deadline > now {
			m.expiry.By(max(r.deadline, now+expiryStep))
		}
		return r.deadline <= now
	}
	m.expireOut(expired)
	m.expireIn(expired)
}
