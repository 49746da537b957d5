package mailbox

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A host that a receiver has left may come back at any time, and name the streams that were open at the move. One that nobody
// knows any more passes for lost. So the sender's host keeps those beyond their time, as a witness that they were confirmed.

func (m *Mailbox) keepWitnesses(lane *outLane) {
	for _, s := range lane.streams {
		if m.owesGaps(s) && !s.witness {
			s.witness = true
			m.env.Disk.Put(rows.Witnesses, s.row(), []byte{1})
		}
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

func (m *Mailbox) restoreWitness(key, _ *wire.Reader) bool {
	s := m.out.streams[readStream(key)]
	if key.Finish() != nil || s == nil {
		return false
	}
	s.witness = true
	return true
}
