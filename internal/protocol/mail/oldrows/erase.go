package oldrows

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// Erase leaves a stopped host's disk with nothing of messages, in any format.
func Erase(disk core.Disk) {
	for _, table := range []core.Table{
		rows.Out.Runs, rows.Out.List, rows.Out.Streams, rows.In.Runs, rows.In.List, rows.In.Streams, rows.Starts, rows.Ages, rows.Lines, rows.Orphans,
		OutRuns, Sent, InRuns, Had, Read, Life,
	} {
		rows.Scan(disk, table, func(_, _ *wire.Reader) bool { return false })
	}
}
