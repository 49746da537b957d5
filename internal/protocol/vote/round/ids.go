package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A voter endorses a tally only if every other tally of that id which it has endorsed has failed.
// Two quorums share an honest voter, so no id is saved twice, whatever the openers know of each other.
// Quorums of different hosts may share none, so a later term leaves an id to any round that is still open in an earlier one.

const refusedForID = "the motion's id is that of an earlier round, which has not failed"

func (a *authority) endorsedKey(id string) []byte { return append(core.RowPrefix(a.id), id...) }

// noteEndorsed writes down the opener's tally, for the sync that comes before the endorsement.
func (sl *slot) noteEndorsed(v *tally.Value) {
	sl.cause, sl.gaveUp = *v, false
	sl.env.PutNumber(endorsedTable, sl.auth.endorsedKey(v.Motion.ID), sl.Slot.Number)
}

// forgetPending deletes what the disk holds of an open slot.
func (a *authority) forgetPending(cause *tally.Value) {
	key := a.endorsedKey(cause.Motion.ID)
	if number, _ := a.env.GetNumber(endorsedTable, key); number == cause.Slot.Number {
		a.env.Disk.Delete(endorsedTable, key)
	}
	row := core.RowKey(a.id, cause.Slot.Number)
	a.env.Disk.Delete(pendingTable, row)
	a.pendingSlots(a.id).Remove(cause.Slot.Number)
	if a.env.Disk.Get(keptTable, row) != nil {
		a.env.Disk.Delete(keptTable, row)
	}
	if a.rivalIDs[cause.Slot.Number] != nil {
		delete(a.rivalIDs, cause.Slot.Number)
		a.env.Disk.Delete(rivalTable, row)
	}
}

func (a *authority) loadRivalIDs() {
	a.rivalIDs = map[uint64][]string{}
	a.env.ScanRows(rivalTable, a.id, 0, func(number uint64, row []byte) bool {
		a.rivalIDs[number] = wire.List(wire.NewReader(row), maxSeen, func(r *wire.Reader) string { return string(r.Bytes(len(row))) })
		return true
	})
}

// idsIn returns those of the rounds that this host has heard of in an open slot.
func (a *authority) idsIn(number uint64) []string {
	state := openSlots{a}.state(number)
	if state == nil {
		return nil
	}
	ids := a.rivalIDs[number]
	if !slices.Contains(ids, state.cause.Motion.ID) {
		ids = append(slices.Clip(ids), state.cause.Motion.ID)
	}
	return ids
}

// noteRival stores the id of another round in the slot.
func (sl *slot) noteRival(id string) {
	ids := sl.auth.idsIn(sl.Slot.Number)
	if slices.Contains(ids, id) || len(ids) >= maxSeen {
		return
	}
	ids = append(ids, id)
	sl.auth.rivalIDs[sl.Slot.Number] = ids
	var w wire.Writer
	wire.PutList(&w, ids, func(w *wire.Writer, id string) { w.Bytes([]byte(id)) })
	sl.env.Disk.Put(rivalTable, core.RowKey(sl.auth.id, sl.Slot.Number), w)
}

// openAmongOthers reports whether an earlier term's voters may yet save a motion's id in a slot.
func (a *authority) openAmongOthers(number uint64, m *tally.Motion) bool {
	state := openSlots{a}.state(number)
	return state != nil && a.history.AmongOthers(state.cause.Slot, m.Slot) && slices.Contains(a.idsIn(number), m.ID)
}

// passIDOn gives the ids of rounds that have ended to any that are still open with them, such as a retry.
func (a *authority) passIDOn(ended ...*tally.Motion) {
	for _, sl := range a.live() {
		if slices.ContainsFunc(ended, func(m *tally.Motion) bool { return m != nil && m.ID == sl.cause.Motion.ID }) {
			a.history.Index(sl.cause.Motion)
		}
	}
}

// vouchedLater reports whether this host has cast a ballot on a motion's id in a later slot, whose round may yet be saved.
func (a *authority) vouchedLater(m *tally.Motion) bool {
	for _, sl := range a.slots {
		if sl.voting.vouched && sl.Slot.Number > m.Slot.Number && sl.voting.followed.ID == m.ID {
			return true
		}
	}
	return false
}

// repeats reports whether a motion has the id of a round that was saved, or of a tally that this host may have endorsed.
// A tally that it has only been told of does not count: an opener can make one up for any id, and a true one has a quorum of endorsers.
func (a *authority) repeats(m *tally.Motion) bool {
	rival := func(p *pending) bool {
		return p != nil && p.cause.Slot.Number != m.Slot.Number && p.cause.Motion.ID == m.ID && p.cause.Saved()
	}
	if number, noted := a.env.GetNumber(endorsedTable, a.endorsedKey(m.ID)); noted && rival(openSlots{a}.state(number)) {
		return true
	}
	for number := range a.rivalIDs {
		if a.openAmongOthers(number, m) {
			return true
		}
	}
	for number, sl := range a.slots {
		if a.openAmongOthers(number, m) {
			return true
		}
		// The note may be lost with a disk. And an earlier term's endorsers may share no host with this term's.
		if rival(&sl.pending) && (sl.Lock != nil || sl.recovering() || sl.reloaded || sl.Slot.Term < m.Slot.Term) {
			return true
		}
		// Of a tally that this host endorsed just before it lost its disk, its referees may have seen only the motion.
		if sl.recovering() && sl.Slot.Number != m.Slot.Number && slices.ContainsFunc(sl.seen, func(v *tally.Value) bool { return v.Motion.ID == m.ID && v.Tally == nil }) {
			return true
		}
	}
	first, repeated := a.history.Repeats(m)
	return repeated && a.slots[first] == nil
}
