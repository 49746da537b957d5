package history_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The archivers' role has ended, so hosts 4 and 5 hold the only copies. Each host then loses one row of what it knows of marks.
func TestDamagedRowOfMarksDeletesNothingAndReopensNoSlot(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.age()
	w.amend(func(b *manifest.Body) { b.Issued, b.Archivers = b.Issued.Add(w.Hosts[0].ClockError), nil })
	var rows []uint64
	w.Hosts[4].Disk.Scan("round-marks", nil, func(key, _ []byte) bool {
		if len(key) == len(rowKey(0)) {
			rows = append(rows, binary.BigEndian.Uint64(key[4:]))
		}
		return true
	})
	sound := map[int]*sim.Disk{1: w.Hosts[1].Disk.Copy(), 4: w.Hosts[4].Disk.Copy()}
	for _, row := range rows {
		for _, host := range []int{1, 4} {
			disk := sound[host].Copy()
			disk.Delete("round-marks", rowKey(row))
			w.restart(host, disk)
		}
		w.Run(3 * time.Minute)
		if archived := w.Hosts[1].Node.Rounds.History.Log(0).Archived(old); !archived || len(w.holders(old)) != 2 {
			t.Errorf("without row %d: the voter takes the slot for archived: %v; hosts %v hold it", row, archived, w.holders(old))
		}
	}
}
