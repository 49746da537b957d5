package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/term"
)

// These begin the keys of each authority's soundFrom and doubtedAt.
const soundRow, doubtRow = "sound-from", "sound-since"

func (a *authority) keyOf(row string) []byte { return append([]byte(row), core.RowPrefix(a.id)...) }

// loadSoundFrom takes over the last incarnation's doubts, and has no more than those if a voucher speaks for the disk.
func (a *authority) loadSoundFrom() {
	if from, left := a.env.Bequest(term.MarkTable, a.keyOf(soundRow)); left && a.env.Continues != 0 {
		uptime, _ := a.env.Bequest(term.MarkTable, a.keyOf(doubtRow))
		a.doubtedAt = time.Duration(uptime)
		a.doubtBelow(from)
	} else {
		a.doubtDisk()
	}
}

// doubtDisk has this host recover in every slot in which an earlier incarnation may have voted.
func (a *authority) doubtDisk() {
	a.doubtedAt = a.env.Boot.Uptime + a.env.Now()
	last := max(a.currentSlot(), a.lastPending(a.id, endOfTime))
	for _, lease := range a.lease.inherited {
		last = max(last, a.spec().SlotAt(time.Unix(0, int64(lease.Below))))
	}
	if !a.env.Presence.MayVote(a.spec().SlotStart(last + 1)) { // The clock has stepped back a little.
		last = a.spec().SlotAt(a.spec().SlotStart(last + 1).Add(time.Minute))
	}
	a.doubtBelow(last + 1)
	for _, sl := range a.live() {
		if sl.restarted && !sl.recovering() {
			sl.Voter = agreement.Restart(sl.Agreement, sl.Place, sl.Durable, a.env.Rand.Uint64()|1)
		}
	}
}

func (a *authority) doubtBelow(slot uint64) {
	if a.soundFrom = max(a.soundFrom, slot); a.env.Memory != nil {
		a.env.Bequeath(term.MarkTable, a.keyOf(soundRow), a.soundFrom)
		a.env.Bequeath(term.MarkTable, a.keyOf(doubtRow), uint64(a.doubtedAt))
	}
}

// vouchedFrom returns the slot from which vouchers show that restarts have cost this host no promise.
// The clock may have been behind when the disk was last doubted, so it dates that moment by the present reading too.
func (a *authority) vouchedFrom() uint64 {
	if a.env.Continues == 0 {
		return endOfTime
	}
	return max(a.soundFrom, a.spec().SlotAt(a.env.Wall().Add(a.doubtedAt-a.env.Boot.Uptime-a.env.Now()))+1)
}

// resumes reports whether the disk holds all that earlier incarnations have promised in a slot.
func (a *authority) resumes(slot uint64) bool {
	return slot >= a.vouchedFrom() && !a.dropped.Has(slot)
}
