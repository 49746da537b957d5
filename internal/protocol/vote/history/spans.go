package history

import "github.com/quarantine-mesh/qmesh/internal/format/interval"

type (
	// Span is a run of slots.
	Span = interval.Span
	// Spans is a set of slots.
	Spans = interval.Set
)
