package convert

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// keptLeases is how many leases a host kept. Older ones were forgotten.
const keptLeases = 16

// leases converts those of the versions before 4, under which a host endorsed tallies with no note on disk. Version 1 had one for all authorities.
// The host stays out of their slots, counts those as unnoted, and signs no stop before the last.
func leases(env *core.Env, id manifest.AuthorityID) {
	row := env.Disk.Get(marks, append([]byte("lease"), core.RowPrefix(id)...))
	if row == nil {
		row = env.Disk.Get(marks, []byte("lease"))
	}
	times, err := tally.Decode(row, func(r *wire.Reader) []interval.Span { return wire.List(r, len(row), interval.ReadSpan) })
	if err != nil || len(times) == 0 {
		return
	}
	if key := append([]byte("voting-lease"), core.RowPrefix(id)...); env.Disk.Get(marks, key) == nil {
		env.Disk.Put(marks, key, row)
	}
	if times = times[max(0, len(times)-keptLeases):]; len(times) == keptLeases {
		times[0].From = 0
	}
	spec := &env.Manifest().Authorities[id]
	noStop, _ := env.GetNumber(marks, core.RowKey(id, rowNoStop))
	var unnoted interval.Set
	for _, starts := range times { // In Unix nanoseconds.
		first, last := spec.SlotAt(time.Unix(0, int64(starts.From)).Add(spec.Period-1)), spec.SlotAt(time.Unix(0, int64(starts.Below-1)))
		unnoted, noStop = unnoted.With(interval.Span{From: first, Below: last + 1}), max(noStop, last)
	}
	env.Disk.Put(marks, core.RowKey(id, rowUnnoted), tally.Encode(unnoted))
	env.PutNumber(marks, core.RowKey(id, rowNoStop), noStop)
}
