package mailbox

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A host that a receiver has left may come back at any time, and name the streams that were open at the move. One that nobody
// knows any more passes for lost. So the sender's host keeps those beyond their time, as a witness that they were confirmed.

// keepWitnesses is for a lane whose receiver is about to leave its peer.
func (m *Mailbox) keepWitnesses(lane *outLane) {
	lane.former, lane.formerUntil = lane.peer, m.env.Chain.AgentSince(lane.To)
	for _, s := range lane.streams {
		if s.formerHad = 0; !m.owesGaps(s) {
			continue
		}
		for _, r := range s.runs {
			if r.held >= r.first || r.sentTo != 0 && r.sentTo == lane.peer.channel.Life() {
				s.formerHad = r.last()
			}
		}
		var w wire.Writer
		wire.PutID(&w, lane.peer.channel.Host)
		w.Uint(lane.formerUntil)
		w.Uint(s.formerHad)
		s.witness = true
		m.env.Disk.Put(rows.Witnesses, s.row(), w)
	}
}

// witnessesToSpare returns how many of a lane's must go like any other stream. None takes the room of a new session.
func (m *Mailbox) witnessesToSpare(lane *outLane) (spare int) {
	for _, s := range lane.streams {
		spare += change(false, s.witness)
	}
	if len(lane.streams) >= m.Limits.PairSessions() {
		return spare
	}
	return m.Limits.Spare(spare, m.out.held)
}

func (m *Mailbox) restoreWitness(key, r *wire.Reader) bool {
	s, host, until, had := m.out.streams[readStream(key)], wire.ID[core.HostID](r), r.Uint(), r.Uint()
	if key.Finish() != nil || r.Finish() != nil || s == nil {
		return false
	}
	if s.witness = true; until == m.env.Chain.AgentSince(s.To) && len(s.runs) > 0 && m.env.Manifest().Active(host) {
		s.lane.former, _ = m.channels.To(host).(*peer)
		s.lane.formerUntil, s.formerHad = until, had
		s.lane.former.channel.Wake()
	}
	return true
}
