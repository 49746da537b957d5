package history

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Load decodes the row of an authority and a number. It returns nil if there is none, or if that is damaged.
func Load[T any](env *core.Env, table core.Table, id manifest.AuthorityID, number uint64, read func(*wire.Reader) *T) *T {
	data := env.Disk.Get(table, core.RowKey(id, number))
	if data == nil {
		return nil
	}
	value, err := tally.Decode(data, read)
	if err != nil {
		env.Log.Error("stored slot is damaged, and will be fetched again", "table", table, "authority", id, "slot", number, "error", err)
	}
	return value
}
