package history

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// RememberIDs is how long a saved round's motion id is remembered, even if the round is pruned sooner.
const RememberIDs = 24 * time.Hour

func (l *Log) idKey(id string) []byte { return append(core.RowPrefix(l.id), id...) }

// RememberedFrom returns the oldest slot whose motion id must be remembered.
func (l *Log) RememberedFrom() uint64 {
	return l.spec().SlotAt(l.passedUntil().Add(-l.RememberFor))
}

// Index notes which slot carries the id of a motion that has no outcome yet.
func (l *Log) Index(m *tally.Motion) {
	if _, taken := l.RoundOf(m.ID); !taken {
		l.env.PutNumber(idTable, l.idKey(m.ID), m.Slot.Number)
	}
}

// indexRecord gives an id to its saved round for good, and takes it from one that failed.
func (l *Log) indexRecord(record *tally.Record) {
	switch id, slot := record.Motion.ID, record.Slot.Number; {
	case l.rounds == nil:
		if _, begun := l.state(rowIndexed); begun {
			l.env.Disk.Delete(stateTable, l.key(rowIndexed))
		}
	case record.Saved():
		l.findSecondTally(record)
		l.env.PutNumber(idTable, l.idKey(id), slot)
	default:
		l.unindex(id, slot)
	}
}

func (l *Log) unindex(id string, slot uint64) {
	if indexed, _ := l.env.GetNumber(idTable, l.idKey(id)); indexed == slot {
		l.env.Disk.Delete(idTable, l.idKey(id))
	}
}

// RoundOf returns the round of a motion id, unless it has none or that has failed.
// If the round was saved and has been pruned, the result is Archived and has no motion.
func (l *Log) RoundOf(id string) (Result, bool) {
	own, taken := l.indexedRoundOf(id)
	if left, saved := l.leftRoundOf(id); saved && !taken {
		return left, true
	}
	return own, taken
}

func (l *Log) indexedRoundOf(id string) (Result, bool) {
	slot, indexed := l.env.GetNumber(idTable, l.idKey(id))
	if !indexed {
		return Result{}, false
	}
	if result, held := l.Held(slot); held && result.Motion != nil && result.Motion.ID == id {
		return result, result.State != Failed
	}
	return l.archivedResult(slot), string(l.env.Disk.Get(prunedIDTable, l.key(slot))) == id
}

// Repeats returns another slot with a round of the motion's id that was saved, or has a tally and may yet be, or is open among other voters.
// A left branch's round has no slot on this one, and gives 0.
func (l *Log) Repeats(m *tally.Motion) (uint64, bool) {
	if _, saved := l.leftRoundOf(m.ID); saved {
		return 0, true
	}
	first, taken := l.indexedRoundOf(m.ID)
	if !taken || first.Slot == m.Slot.Number || (first.Slot < l.RememberedFrom() && l.Archived(first.Slot)) { // Others may have pruned it.
		return 0, false
	}
	open, _ := l.rounds.Open(first.Slot)
	return first.Slot, open == nil || open.Saved() || l.AmongOthers(open.Slot, m.Slot)
}

// AmongOthers reports whether a slot is in an earlier term than another, whose hosts differ. The two quorums may then share no honest voter.
func (l *Log) AmongOthers(earlier, later tally.Slot) bool {
	if earlier.Term >= later.Term {
		return false
	}
	old, errOld := l.term(earlier.Term)
	next, errNext := l.term(later.Term)
	return errOld != nil || errNext != nil || !sameHosts(old, next)
}

// pruneID forgets the id of a round that is being deleted, or else notes that it is to be forgotten later.
func (l *Log) pruneID(record *tally.Record) {
	id, slot := record.Motion.ID, record.Slot.Number
	if record.Saved() && slot >= l.RememberedFrom() {
		l.env.Disk.Put(prunedIDTable, l.key(slot), []byte(id))
		return
	}
	l.unindex(id, slot)
}

// keepLockedID remembers the id of an open slot as a mark takes the slot away, if it may have been saved. A saved tally may be on a quorum
// only as a lock, and of a stranded slot's nothing but the motion may be left. So this host must go on as if it were saved.
func (l *Log) keepLockedID(slot uint64) {
	round := l.rounds.Share(slot)
	if round == nil || slot < l.RememberedFrom() || l.Decided(slot) || (!l.mayBeSaved(slot) && !l.Stranded(slot)) {
		return
	}
	id := round.Motion.ID
	if other, taken := l.RoundOf(id); taken && (other.State == Saved || other.State == Archived) {
		return
	}
	l.keepPrunedID(usedID{slot: slot, id: id})
	slots := l.onlyLocked().Within(Span{From: l.RememberedFrom(), Below: endOfTime}).Overstated(Span{From: slot, Below: slot + 1})
	l.env.Disk.Put(stateTable, l.key(rowOnlyLocked), tally.Encode(slots))
}

// onlyLocked returns the slots whose ids were kept so. Their rounds may have failed.
func (l *Log) onlyLocked() Spans {
	slots, _ := tally.Decode(l.env.Disk.Get(stateTable, l.key(rowOnlyLocked)), interval.ReadSet)
	return slots
}

// forgetIDs forgets a batch of the ids of pruned rounds whose time is up, and reports whether there may be more.
func (l *Log) forgetIDs() (more bool) {
	slots := l.numbers(prunedIDTable, Span{From: 0, Below: l.RememberedFrom()}, batch)
	for _, slot := range slots {
		l.unindex(string(l.env.Disk.Get(prunedIDTable, l.key(slot))), slot)
		l.env.Disk.Delete(prunedIDTable, l.key(slot))
	}
	return l.forgetLeftIDs() || len(slots) == batch
}

func (l *Log) indexed() bool {
	below, begun := l.state(rowIndexed)
	return begun && below == 0
}

// indexOld indexes, a batch at a time, the recent rounds, pruned or not, that were stored with no index: by
// an archiver while it did not follow the authority, or by a release in which only openers kept one.
func (l *Log) indexOld() {
	below, begun := l.state(rowIndexed)
	if !begun {
		below = endOfTime
	}
	if below == 0 {
		return
	}
	for i := 0; i < batch && below > 0; i++ {
		pruned, id, _ := l.env.LastRow(prunedIDTable, l.id, below)
		if below = max(pruned, l.LastDecided(below)); below < l.RememberedFrom() {
			below = 0
			break
		}
		if below == pruned && len(id) > 0 {
			l.env.PutNumber(idTable, l.idKey(string(id)), pruned)
		}
		if record := l.Record(below); record != nil && record.Saved() { // The id above may be a left branch's.
			l.Index(record.Motion)
		}
	}
	l.setState(rowIndexed, below)
	l.env.After(batchPause, l.indexOld)
}
