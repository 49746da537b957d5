package history

import "github.com/quarantine-mesh/qmesh/internal/protocol/core"

// Rows returns where up to limit outcomes lie, from a slot on.
func (l *Log) Rows(from uint64, limit int) []core.Stretch {
	return []core.Stretch{
		{Table: outcomeTable, From: l.key(from), Below: l.key(endOfTime), Most: limit},
		{Table: blockTable, From: l.key(from / blockSlots), Below: l.key(endOfTime), Most: limit/blockSlots + 1},
	}
}

// FirstUnshown returns the slot at which History.Unshown begins.
func (l *Log) FirstUnshown() uint64 { return l.marks.shown }
