package mailbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A deposit is passed over once a later run has left. So a host that may have lost its outbox sends a moved receiver
// nothing until the host that it has left has given back all that it keeps.

// maxQueuedDeposits bounds the answers that wait for a channel.
const maxQueuedDeposits = 1 << 12

// manifestsWithin is how long a neighbour that has linked takes to bring them.
const manifestsWithin = 500 * time.Millisecond

func (m *Mailbox) noteLink(core.HostID) {
	m.noteManifest()
	m.caughtUpBy = cmp.Or(m.caughtUpBy, m.env.Now()+manifestsWithin)
}

func (m *Mailbox) noteManifest() {
	if m.caughtUpBy == 0 || m.env.Now() < m.caughtUpBy {
		m.caughtUpAt = m.env.Manifest().Number
	}
}

// reclaim is for a lane that is new, or whose first channel begins. Only a move before this start can have left a deposit that it lacks.
func (m *Mailbox) reclaim(lane *outLane) {
	since := m.env.Chain.AgentSince(lane.To)
	if sawTheMove := m.caughtUpBy > 0 && since > m.caughtUpAt; since == 0 || sawTheMove || m.env.FirstStart || m.env.Continues != 0 || lane.left {
		return
	}
	before, err := m.env.Chain.At(since - 1)
	if err != nil || int(lane.To) >= len(before.Agents) {
		return
	}
	host := before.Agents[lane.To].Host
	if host == m.env.Self || !slices.Contains(m.formerHosts(lane.To), host) || !m.env.Manifest().Active(host) || m.env.Standing.Quarantined(host) {
		return
	}
	if former, _ := m.channels.To(host).(*peer); !former.returnedAll {
		former.askForDeposits()
		lane.reclaims = former
		m.awaitParts(lane, m.env.Now()+formerGrace, lane.runs()...)
		if lane.peer != nil {
			lane.peer.sayOfPair(kindReclaim, lane.pair)
		}
	}
}

func (p *peer) askForDeposits() {
	p.reclaiming = true
	p.sayOfPair(kindReclaim, pair{})
}

// answerReclaim sends an empty deposit, behind the first parts of those that began with the channel.
// The receiver's present host has a question of its own for the old one, and asks it now, so that the two waits overlap.
func (p *peer) answerReclaim(agents pair) {
	if p.maySend(agents) {
		p.m.askFormerInboxes(agents)
	} else if agents == (pair{}) && len(p.deposits) < maxQueuedDeposits {
		p.sayDeposit(kindAllReturned, deposit{})
	}
}

func (p *peer) takeAllReturned() {
	p.reclaiming, p.returnedAll = false, true
	for _, lane := range p.m.out.list {
		if lane.reclaims != p {
			continue
		}
		if lane.reclaims = nil; !slices.ContainsFunc(lane.unsent, func(r *outRun) bool { return r.lost }) {
			lane.partsUntil = 0
		}
		lane.askTurn()
	}
}
