package history

import "github.com/quarantine-mesh/qmesh/internal/format/interval"

// Span is a run of slots, and Spans a set of them.
type (
	Span  = interval.Span
	Spans = interval.Set
)
