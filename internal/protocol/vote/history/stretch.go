package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Rows returns where up to limit outcomes lie, from a slot on.
func (l *Log) Rows(from uint64, limit int) []core.Stretch {
	return l.rowsIn(Span{From: from, Below: endOfTime}, limit)
}

// rowsIn is Rows within a span. Its blocks may be nearly empty.
func (l *Log) rowsIn(span Span, limit int) []core.Stretch {
	if span.Empty() {
		return nil
	}
	blocks := limit/minPacked + 1
	if span.Below == endOfTime {
		blocks = limit/blockSlots + 1
	}
	return []core.Stretch{
		{Table: outcomeTable, From: l.key(span.From), Below: l.key(span.Below), Most: limit},
		{Table: blockTable, From: l.key(span.From / blockSlots), Below: l.key(span.Below / blockSlots), Most: blocks},
	}
}

// newestRowsIn returns where the last outcomes of a span lie.
func (l *Log) newestRowsIn(span Span, limit int) []core.Stretch {
	return []core.Stretch{
		{Table: outcomeTable, From: l.key(span.From), Below: l.key(span.Below), Most: limit, Newest: true},
		{Table: blockTable, From: l.key(span.From / blockSlots), Below: l.key(span.Below/blockSlots + 1), Most: limit / blockSlots, Newest: true},
	}
}

// RowsBehind is Rows for a reader that is usually up to date. It returns none unless this host has kept several outcomes since.
func (l *Log) RowsBehind(from uint64, limit int) []core.Stretch {
	if len(l.sizes) < minPacked || l.sizes[minPacked-1].slot < from {
		return nil
	}
	return l.Rows(from, limit)
}

// rowsFor returns about the rows that the answer to a query takes, if those are many.
func (h *History) rowsFor(q query) (rows []core.Stretch) {
	switch r := wire.NewReader(q.body); {
	case q.kind == kindPages:
		for _, part := range readBatch(r) {
			rows = append(rows, h.rowsFor(part)...)
		}
	case int(q.authority) >= len(h.env.Manifest().Authorities):
	case q.kind == kindPage:
		if request := readPageRequest(r); r.Finish() == nil {
			rows = h.Log(q.authority).rowsOfPage(request)
		}
	case q.kind == kindSurvey:
		s, l := readSurvey(r), h.Log(q.authority)
		if l.RowsBehind(s.From, 1) != nil {
			rows = l.rowsIn(Span{From: s.From, Below: s.From + uint64(s.Count)}, s.Count)
		}
		rows = append(rows, l.RowsBehind(l.floor(), 1)...) // Each report names the oldest outcome.
	case q.kind == kindChallenge:
		if c, l := tally.ReadChallenge(r), h.Log(q.authority); r.Finish() == nil && l.RowsBehind(c.From, 1) != nil {
			rows = l.rowsIn(Span{From: c.From, Below: c.From + uint64(c.Count)}, c.Count)
		}
	case q.kind == kindHolds:
		if slots := readHoldsRequest(r).slots; len(slots) > 0 {
			rows = h.Log(q.authority).rowsIn(slots[0].Hull(slots[len(slots)-1]), batch)
		}
	}
	return rows[:min(len(rows), 2*pageSlots)]
}

// rowsOfPage returns the newest rows that the asker lacks, and one at each older gap in what it holds.
func (l *Log) rowsOfPage(q pageRequest) (rows []core.Stretch) {
	const filledGaps = 2
	rows = l.newestRowsIn(q.Span, 1)
	lacked := interval.Set{q.Span}.Minus(q.have)
	for i, gap := range slices.Backward(lacked) {
		most := 1
		if i >= len(lacked)-filledGaps {
			most = pageEntries / 2 << q.doublings
		}
		rows = append(rows, l.newestRowsIn(gap, most)...)
	}
	return rows
}
