package relay

import (
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// ReminderFor implements core.Reminders.
func (r *Relay) ReminderFor(neighbour core.HostID) []byte {
	var w wire.Writer
	if n := r.neighbours[neighbour]; n != nil && n.newest.Height > 0 {
		n.newest.Put(&w)
	}
	return w
}

// Recollect implements core.Reminders.
func (r *Relay) Recollect(reminder []byte) (signer core.Incarnation, forgotten bool) {
	from := wire.NewReader(reminder)
	h := block.ReadHeader(from)
	if statement := h.Statement(); from.Finish() != nil || h.Host != r.env.Self || statement.VerifyCurrent(r.env.Chain) != nil {
		return signer, false
	}
	return h.Incarnation, h.Incarnation == r.env.Incarnation && r.Builder.Disowns(&h)
}
