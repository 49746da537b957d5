// Package mailbox keeps agents' messages from their sending to their confirmation.
//
// The sender's host holds a message until the receiving agent has confirmed it or it has expired,
// and sends it again whenever either host restarts. The receiver's host holds a second copy, and
// drops repeats by the Mark that it, the agent and the sender's host each keep. So no one disk
// matters. A first try waits for no sync, and a busy host never writes a
// message that is consumed before anybody asks for its receipt.
//
// Agents are told, senders' hosts answered and the disk written on the host's tick. Only lone messages do not wait for it.
package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/lives"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/spare"
)

const (
	// expiryStep spaces the searches for expired runs, each of which visits all that are held.
	expiryStep = 100 * time.Millisecond
	// confirmGrace is how long after its expiry a run that has left waits for a confirm that was given in time. That may have to
	// get past a relay that has just failed. The sender is told within half a second, and the Go library waits a whole one.
	confirmGrace = 495 * time.Millisecond
	// handedGrace is how long after its expiry a run that a reader has is kept for its confirm. Its sender has been told by then.
	handedGrace = 2 * time.Second
	// retryPause is the wait before trying again a disk that failed or an agent that was not reading.
	retryPause = 100 * time.Millisecond
)

// Mailbox is a host's outbox and inbox.
type Mailbox struct {
	// Limits may be changed before the host has started.
	Limits room.Limits

	env      *core.Env
	channels *channel.Set
	buffers  spare.Buffers
	lastID   uint64
	// agents counts those on this host.
	agents int
	// lastAge is how long the host had run on this disk before this start.
	lastAge rows.Age
	// starting holds for the batch of events in which the disk is read.
	starting bool
	// damaged has the tables that have lost rows, and listMended says that the inbox's runs have made up for what its list has.
	damaged    []core.Table
	listMended bool
	// undated says that runs were read from the disk, and the time is not yet known.
	undated  bool
	calendar *expiry.Calendar
	lives    *lives.Lives
	// eras remembers those of senders under the present manifest.
	eras map[AgentID]uint64
	// formers does the same for the hosts that they have left.
	formers   map[AgentID][]core.HostID
	inquiries map[uint64]*inquiry
	// caughtUpAt is the latest manifest up to caughtUpBy, when a neighbour has had time to bring those that this start lacked. That is 0 until one has linked.
	caughtUpAt uint64
	caughtUpBy time.Duration

	out      outbox
	in       inbox
	unsaved  unsaved
	shortest shortest

	// Peers that are owed a status or an acknowledgement, and ports that have news.
	duePeers []*peer
	duePorts []*Port

	// wanted asks for work on the next tick, and due for work after this batch of events.
	wanted, due                            bool
	alarm, rested, expiry, retell, handing *core.Alarm
}

// New returns the host's mailbox, which reads its disk when the host has started.
func New(env *core.Env) *Mailbox {
	m := &Mailbox{
		Limits:    room.DefaultLimits,
		env:       env,
		calendar:  expiry.NewCalendar(env),
		lives:     lives.New(env),
		eras:      map[AgentID]uint64{},
		formers:   map[AgentID][]core.HostID{},
		inquiries: map[uint64]*inquiry{},
		out:       outbox{lanes: map[pair]*outLane{}, streams: map[Stream]*outStream{}, senders: map[AgentID]*sender{}},
		in:        inbox{lanes: map[pair]*inLane{}, streams: map[Stream]*inStream{}, boxes: map[AgentID]*box{}},
	}
	env.Idle.Watch(m.followClocks)
	m.followTick()
	m.channels = channel.NewSet(env, func(c *channel.Channel) channel.End { return newPeer(m, c) })
	m.expiry = core.NewAlarm(env, func() { env.Later(m.expire) })
	m.retell = core.NewAlarm(env, m.tellDropped)
	m.handing = core.NewAlarm(env, m.handBack)
	m.lives.Moored.Watch(m.tellQueued)
	env.Started.Watch(m.restore)
	env.RowsLost.Watch(m.rowsLost)
	env.ManifestChanged.Watch(m.noteManifest)
	env.ManifestChanged.Watch(m.followManifest)
	env.StandingChanged.Watch(func() { m.withdraw(m.in.list) })
	env.CatchUp.Done.Watch(m.offerRestored)
	env.LinkUp.Watch(m.noteLink)
	env.ProofsHeard.Watch(m.offerAll)
	return m
}

// Usage is how much a mailbox holds, in bytes.
type Usage struct{ Outbox, Inbox int }

// Usage returns how much the mailbox holds.
func (m *Mailbox) Usage() Usage { return Usage{m.out.held.Runs, m.in.held.Runs} }

// age converts a time on Loop.Now's clock to one that goes on across restarts. It stands still while
// the host is down, so no wall clock can make the host forget a session early.
func (m *Mailbox) age(at time.Duration) time.Duration { return m.lastAge.Ran + at }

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

func (m *Mailbox) countAgents() {
	m.agents = 0
	for id := range m.env.Manifest().Agents {
		if m.local(AgentID(id)) {
			m.agents++
		}
	}
}

// followManifest redirects the messages for agents that have moved, and withdraws those from keys that are gone.
func (m *Mailbox) followManifest() {
	m.countAgents()
	clear(m.eras)
	clear(m.formers)
	m.followMoves()
	m.withdraw(m.in.list)
	for _, lane := range m.in.list {
		m.askAgain(lane)
	}
	for agent, b := range m.in.boxes {
		b.ticketSure = b.ticketSure && m.local(agent) // Another host may give a newer one.
	}
	for _, b := range m.in.boxList {
		if b.reader != nil && b.reader.OnManifest != nil {
			b.reader.OnManifest()
		}
	}
	m.soon()
}

func (m *Mailbox) expire() {
	now := m.env.Now()
	lookBy := func(at time.Duration) {
		if at > now {
			m.expiry.By(max(at, now+expiryStep))
		}
	}
	m.expireWithheld(lookBy)
	m.expireOut(func(r *outRun) bool {
		m.calendar.Redate(&r.Expiry, now)
		ends := r.Deadline
		if r.sentTo != 0 && r.blank == 0 {
			ends += confirmGrace
		}
		lookBy(ends)
		return ends <= now
	})
	m.expireIn(func(r *inRun) {
		if r.handed {
			if ends := r.expiresBy() + handedGrace; ends > now {
				lookBy(ends)
			} else {
				m.giveUpHanded(r)
			}
			return
		}
		if r.waitUntil > now {
			m.expiry.By(r.waitUntil)
		} else if r.missing && r.waitUntil > 0 {
			r.stream.lane.offer()
		}
		if until := r.doubtedUntil(now); until > now {
			m.expiry.By(max(until, now+expiryStep))
			return
		}
		m.expireRun(r, now)
		if !r.isGap() {
			lookBy(r.Deadline)
		}
	})
}
