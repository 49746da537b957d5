package history

import (
	"bytes"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// leftIDTable gives, for each id that a left branch has saved, when its slot ended. Its keys begin with the authority's name.
// The kept branch may use the same slot, give that name another identifier and period, or found it later.
const leftIDTable core.Table = "left-ids"

func leftIDKey(authority *manifest.Authority, id string) []byte {
	var w wire.Writer
	w.Text(authority.Name)
	return append(w, id...)
}

// rememberLeft notes an id that was saved on the branch of this host's chain, which it is leaving.
func (l *Log) rememberLeft(id string, slot uint64) {
	l.env.PutNumber(leftIDTable, leftIDKey(l.spec(), id), uint64(l.spec().SlotStart(slot+1).UnixNano()-1))
}

// leftSlot returns the slot of the kept branch that a row of leftIDTable falls in, unless its time is up.
func (l *Log) leftSlot(row []byte) (slot uint64, remembered bool) {
	ended, err := tally.Decode(row, (*wire.Reader).Uint)
	if err != nil {
		return 0, false
	}
	slot = l.spec().SlotAt(time.Unix(0, int64(ended)))
	return slot, slot >= l.RememberedFrom()
}

// leftRoundOf returns what is known of the round in which a left branch saved an id.
func (l *Log) leftRoundOf(id string) (Result, bool) {
	slot, remembered := l.leftSlot(l.env.Disk.Get(leftIDTable, leftIDKey(l.spec(), id)))
	return Result{Authority: l.id, Slot: slot, State: Archived, Reason: "a branch that was left saved this round: it is in that branch's archive"}, remembered
}

// forgetLeftIDs deletes those of the first ids whose time is up, and reports whether there may be more.
func (l *Log) forgetLeftIDs() (more bool) {
	var old [][]byte
	prefix := leftIDKey(l.spec(), "")
	l.env.Disk.Scan(leftIDTable, prefix, func(key, row []byte) bool {
		if _, remembered := l.leftSlot(row); remembered || !bytes.HasPrefix(key, prefix) {
			return false
		}
		old = append(old, key)
		return len(old) < batch
	})
	for _, key := range old {
		l.env.Disk.Delete(leftIDTable, key)
	}
	return len(old) == batch
}
