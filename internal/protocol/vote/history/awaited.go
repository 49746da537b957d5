package history

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxAwaited bounds the slots that a report calls awaited, and those that a host remembers of the voters' reports.
const maxAwaited = 64

// ownAwaited returns this host's slots with a round that has no outcome and has not expired, newest first.
func (l *Log) ownAwaited() (slots []uint64) {
	for slot := l.lastOpen(endOfTime); slot > 0 && len(slots) < maxAwaited; slot = l.lastOpen(slot) {
		if result, _ := l.Held(slot); l.env.Wall().Before(result.Expires) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Awaited returns the slots with a round that has not expired, and has no outcome here. Those that this host knows
// of only from the voters had none there when it asked them, at some time since the given one.
func (l *Log) Awaited(since time.Duration) []uint64 {
	slots := l.ownAwaited()
	for _, slot := range slices.Sorted(maps.Keys(l.heardAwaited)) {
		if l.heardAwaited[slot] >= since {
			slots = append(slots, slot)
		}
	}
	return slots
}

// noteAwaited keeps those of a report's awaited slots that an honest voter must have reported too.
func (k *lookup) noteAwaited(report *Report) {
	for _, slot := range report.Awaited {
		agrees := func(host core.HostID) bool {
			return k.reports[host] != nil && slices.Contains(k.reports[host].Awaited, slot)
		}
		vouches := func(a tally.Agreement) bool { return includesHonest(a, membersWhere(a, agrees)) }
		if at, had := k.heardAwaited[slot]; (had && at >= k.askedAt) || !slices.ContainsFunc(k.electorates, vouches) {
			continue
		}
		if k.heardAwaited[slot] = k.askedAt; len(k.heardAwaited) > 2*maxAwaited {
			delete(k.heardAwaited, slices.Min(slices.Collect(maps.Keys(k.heardAwaited))))
		}
	}
}
