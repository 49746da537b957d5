package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// unfinishedFor is how long a host keeps what a listing had fetched when it was cut short.
const unfinishedFor = 2 * time.Minute

// unfinished holds those outcomes by slot, for up to three listings of an authority. Without it each listing
// would have to succeed whole, and those that failed would keep the archivers too busy for that.
type unfinished struct {
	found  map[uint64]Result
	expiry core.Timer
}

// keepUnfinished is called at the end of a lookup.
func (k *lookup) keepUnfinished() {
	owed := slices.ContainsFunc(slices.Collect(k.unknown.All()), k.archiverHolds)
	if !owed || k.forArchive {
		return
	}
	u := &k.unfinished
	if u.found != nil {
		u.expiry.Stop()
	}
	if u.found == nil || len(u.found) > 2*MaxSpan {
		u.found = map[uint64]Result{}
	}
	for _, result := range k.results {
		if result.Record != nil && !k.Decided(result.Slot) {
			u.found[result.Slot] = result
		}
	}
	u.expiry = k.env.After(unfinishedFor, func() { u.found = nil })
}
