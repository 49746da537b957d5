package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Rows returns where up to limit outcomes lie, from a slot on.
func (l *Log) Rows(from uint64, limit int) []core.Stretch {
	return []core.Stretch{
		{Table: outcomeTable, From: l.key(from), Below: l.key(endOfTime), Most: limit},
		{Table: blockTable, From: l.key(from / blockSlots), Below: l.key(endOfTime), Most: limit/blockSlots + 1},
	}
}

// FirstUnshown returns the slot at which History.Unshown begins.
func (l *Log) FirstUnshown() uint64 { return l.marks.shown }

// rowsFor returns about the rows that the answer to a query takes, if those are many.
func (h *History) rowsFor(q query) (rows []core.Stretch) {
	switch r := wire.NewReader(q.body); {
	case q.kind == kindPages:
		for _, part := range readBatch(r) {
			rows = append(rows, h.rowsFor(part)...)
		}
	case q.kind == kindPage && int(q.authority) < len(h.env.Manifest().Authorities):
		if request := readPageRequest(r); r.Finish() == nil {
			rows = h.Log(q.authority).rowsOfPage(request)
		}
	}
	return rows[:min(len(rows), 2*pageSlots)]
}

// rowsOfPage returns the newest rows that the asker lacks, and one at each older gap in what it holds.
func (l *Log) rowsOfPage(q pageRequest) (rows []core.Stretch) {
	const filledGaps = 2
	lacked := interval.Set{q.Span}.Minus(q.have)
	for i, gap := range slices.Backward(lacked) {
		most := 1
		if i >= len(lacked)-filledGaps {
			most = pageEntries / 2 << q.doublings
		}
		rows = append(rows,
			core.Stretch{Table: outcomeTable, From: l.key(gap.From), Below: l.key(gap.Below), Most: most, Newest: true},
			core.Stretch{Table: blockTable, From: l.key(gap.From / blockSlots), Below: l.key(gap.Below/blockSlots + 1), Newest: true},
		)
	}
	return rows
}
