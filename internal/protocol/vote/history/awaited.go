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

// maxLate bounds the late failures in a report.
const maxLate = 16

// ownAwaited returns this host's slots with a round that has no outcome and has not expired, newest first.
// An opener that was long cut off holds thousands that have expired, and each poll asks, so it looks only at the newest.
func (l *Log) ownAwaited() (slots []uint64) {
	for slot, looked := l.lastOpen(endOfTime), 0; slot > 0 && len(slots) < maxAwaited && looked < 4*maxAwaited; slot, looked = l.lastOpen(slot), looked+1 {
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

// noteLate remembers a failure in a slot that this host may have pledged. Readers that were told that it is empty must look again.
func (l *Log) noteLate(record *tally.Record) {
	if slot := record.Slot.Number; !record.Saved() && l.pledges.pledged.Has(slot) {
		l.late = append(l.late[max(0, len(l.late)-maxLate+1):], slot)
	}
}

// FailedLate returns the slots that have failed after a quorum may have called them empty, as far as this host has heard.
func (l *Log) FailedLate() Spans { return l.heardLate }

// hearOfOtherSlots keeps what a report says of slots that were not asked about, where an honest voter must have said it too.
func (k *lookup) hearOfOtherSlots(report *Report) {
	for _, slot := range report.Awaited {
		if at, had := k.heardAwaited[slot]; (had && at >= k.askedAt) || !k.honestlyListed(slot, func(r *Report) []uint64 { return r.Awaited }) {
			continue
		}
		if k.heardAwaited[slot] = k.askedAt; len(k.heardAwaited) > 2*maxAwaited {
			delete(k.heardAwaited, slices.Min(slices.Collect(maps.Keys(k.heardAwaited))))
		}
	}
	for _, slot := range report.Late {
		if !k.heardLate.Has(slot) && k.honestlyListed(slot, func(r *Report) []uint64 { return r.Late }) {
			k.heardLate, k.empty = k.heardLate.With(Span{slot, slot + 1}).newest(), k.empty.without(Span{slot, slot + 1})
		}
	}
}

func (k *lookup) honestlyListed(slot uint64, list func(*Report) []uint64) bool {
	lists := func(host core.HostID) bool {
		return k.reports[host] != nil && slices.Contains(list(k.reports[host]), slot)
	}
	return slices.ContainsFunc(k.electorates, func(a tally.Agreement) bool { return a.IncludesHonest(membersWhere(a, lists)) })
}
