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

// HasForgotten implements core.Reminders.
func (r *Relay) HasForgotten(reminder []byte) bool {
	from := wire.NewReader(reminder)
	h := block.ReadHeader(from)
	if from.Finish() != nil || h.Host != r.env.Self || h.Incarnation != r.env.Incarnation || !r.Builder.Disowns(&h) {
		return false
	}
	statement := h.Statement()
	return statement.VerifyCurrent(r.env.Chain) == nil
}
